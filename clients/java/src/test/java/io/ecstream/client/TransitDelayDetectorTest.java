package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The producer sends one request per millisecond. */
class TransitDelayDetectorTest {
  private static final int HEARTBEAT_INTERVAL_MILLIS = 20;
  private static final long STALLED_DELAY_MILLIS = 1_000_000;

  private final TransitDelayDetector detector = new TransitDelayDetector();
  private long nowMillis;
  private long sentCount;
  private long receivedCount;

  @Test
  void detectsAStallOfAFastLinkWithinThreeHeartbeats() {
    assertThat(countDetections(5_000, 5)).isZero();
    assertThat(countDetections(3 * HEARTBEAT_INTERVAL_MILLIS, STALLED_DELAY_MILLIS)).isOne();
  }

  @ParameterizedTest
  @ValueSource(longs = {25, 80, 150})
  void acceptsAConstantDelay(long delayMillis) {
    assertThat(countDetections(60_000, delayMillis)).isZero();
  }

  @Test
  void adaptsToALinkThatBecomesSaturated() {
    assertThat(countDetections(5_000, 5)).isZero();
    assertThat(countDetections(60_000, 400)).isBetween(1, 3);
  }

  @Test
  void acceptsTheDelayOfABurstOnALinkThatKeepsItsRate() {
    assertThat(countDetections(5_000, 5)).isZero();
    detector.recordSentRequests(100);
    sentCount += 100;
    assertThat(countDetections(1_000, 105)).isZero();
  }

  @Test
  void idleTimeDoesNotShortenTheTimeout() {
    for (; nowMillis < 10_000; nowMillis += HEARTBEAT_INTERVAL_MILLIS) {
      detector.recordHeartbeat(0, nowMillis);
    }
    assertThat(countDetections(1_000, 100)).isZero();
  }

  /** Each detection starts a new call. */
  private int countDetections(long durationMillis, long delayMillis) {
    int detectionCount = 0;
    for (long endMillis = nowMillis + durationMillis; nowMillis < endMillis; ) {
      nowMillis += HEARTBEAT_INTERVAL_MILLIS;
      sentCount += HEARTBEAT_INTERVAL_MILLIS;
      receivedCount = Math.max(receivedCount, sentCount - delayMillis);
      detector.recordSentRequests(HEARTBEAT_INTERVAL_MILLIS);
      detector.recordHeartbeat(receivedCount, nowMillis);
      if (detector.isDelayed()) {
        detectionCount++;
        detector.startCall();
        sentCount = 0;
        receivedCount = 0;
      }
    }
    return detectionCount;
  }
}
