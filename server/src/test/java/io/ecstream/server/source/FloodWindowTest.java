package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.SCORING_OUTAGE_TIMEOUT_NANOS;
import static io.ecstream.server.source.ProducerShares.RateClass.BUSY;
import static io.ecstream.server.source.ProducerShares.RateClass.FLOODING;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.wire.ProducerRange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class FloodWindowTest {
  private static final long FAILOVER_LIMIT_NANOS = 1_000_000_000;
  private static final long CAPACITY_PER_MILLI = 1000;

  private final FloodWindow window = new FloodWindow(10, 1, 0);
  private long nowNanos;
  private long scoredOffset;
  private long endOffset;

  /** Without a latency sample the target is at its maximum; with this one it is 60 ms. */
  @BeforeEach
  void recordLatencySample() {
    PendingRequest request =
        new PendingRequest(
            new ProduceCall(new FloodThrottleTest.DiscardingStream()),
            ProducerRange.getDefaultInstance(),
            0,
            0);
    window.recordRelease(request, 0);
    window.recordAnswer(request, 0);
  }

  @Test
  void staysFullForAFloodDuringAFailoverButNotDuringAnOutage() {
    endOffset = 1000;
    window.poll(0, endOffset, 0);

    assertThat(window.hasCapacity(FLOODING, endOffset, FAILOVER_LIMIT_NANOS)).isFalse();
    assertThat(window.hasCapacity(FLOODING, endOffset, SCORING_OUTAGE_TIMEOUT_NANOS + 1)).isTrue();
  }

  @Test
  void floodKeepsMostOfItsWindowAfterAShortStall() {
    runLoad(2000, CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);

    runLoad(300, 0, 0);

    assertThat(window.hasCapacity(FLOODING, endOffset + 45 * CAPACITY_PER_MILLI, nowNanos))
        .isTrue();
  }

  @Test
  void newFloodGetsMostOfItsWindowWithinTheTargetLatency() {
    runLoad(60, CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);

    assertThat(window.hasCapacity(FLOODING, endOffset + 35 * CAPACITY_PER_MILLI, nowNanos))
        .isTrue();
    assertThat(window.hasCapacity(FLOODING, endOffset + 60 * CAPACITY_PER_MILLI, nowNanos))
        .isFalse();
  }

  @ParameterizedTest
  @ValueSource(ints = {2, 4, 10})
  void keepsAboutOneSecondOfEventsUnscoredUnderOverload(int loadFactor) {
    runLoad(200_000, loadFactor * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);

    assertThat(scoredOffset).isEqualTo(200_000 * CAPACITY_PER_MILLI);
    assertThat((endOffset - scoredOffset) / CAPACITY_PER_MILLI).isBetween(1000L, 1500L);
  }

  @Test
  void keepsItsLimitWhenTheLagFallsBrieflyUnderOverload() {
    runLoad(60_000, 2 * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI);
    runLoad(1000, CAPACITY_PER_MILLI, CAPACITY_PER_MILLI * 3 / 2);

    runLoad(3000, 10 * CAPACITY_PER_MILLI, CAPACITY_PER_MILLI * 3 / 2);

    assertThat((endOffset - scoredOffset) / (CAPACITY_PER_MILLI * 3 / 2)).isBetween(1000L, 1500L);
  }

  @ParameterizedTest
  @ValueSource(ints = {200, 900, 1500, 60_000})
  void acceptsANormalLoadDuringAndAfterAPauseOfScoring(int pauseMillis) {
    long offeredPerMilli = CAPACITY_PER_MILLI * 3 / 4;

    runLoad(1000, offeredPerMilli, CAPACITY_PER_MILLI);
    runLoad(pauseMillis, offeredPerMilli, 0);
    runLoad(10_000, offeredPerMilli, CAPACITY_PER_MILLI);

    assertThat(endOffset).isEqualTo((11_000 + pauseMillis) * offeredPerMilli);
  }

  /** Offers the events of producers with equal rates, and discards those that must wait. */
  private void runLoad(int durationMillis, long offeredPerMilli, long capacityPerMilli) {
    for (int millis = 0; millis < durationMillis; millis++) {
      nowNanos += 1_000_000;
      window.poll(scoredOffset, endOffset, nowNanos);
      endOffset += window.hasCapacity(BUSY, endOffset, nowNanos) ? offeredPerMilli : 0;
      scoredOffset = Math.min(endOffset, scoredOffset + capacityPerMilli);
    }
  }
}
