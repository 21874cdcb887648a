package io.ecstream.client.receiving;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.SubscribeResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * One event commits per millisecond. After 5 s, a link may carry a tenth of the load for 100 ms.
 */
class ResultDelayDetectorTest {
  private static final long STALL_START_MILLIS = 5_000;
  private static final long SINK_CLOCK_ORIGIN_MILLIS = -1_000_000;

  @ParameterizedTest
  @CsvSource({"20, false, false", "150, false, false", "20, true, false", "20, false, true"})
  void leavesASinkOnlyIfALinkStalls(
      long usualLagMillis, boolean stallsSinkLink, boolean stallsClientLink) {
    ResultDelayDetector detector = new ResultDelayDetector();
    int detectionCount = 0;
    for (long millis = 200; millis <= STALL_START_MILLIS + 100; millis += 5) {
      long stallMillis = Math.max(0, millis - STALL_START_MILLIS) * 9 / 10;
      long sendMillis = millis - (stallsClientLink ? stallMillis : 0);
      SubscribeResponse response =
          SubscribeResponse.newBuilder()
              .setSendTimeMillis(SINK_CLOCK_ORIGIN_MILLIS + sendMillis)
              .setEndOffset(sendMillis)
              .setNextOffset(sendMillis - usualLagMillis - (stallsSinkLink ? stallMillis : 0))
              .build();
      detectionCount += detector.recordResponse(response, millis) ? 1 : 0;
    }
    assertThat(detectionCount).isEqualTo(stallsSinkLink || stallsClientLink ? 1 : 0);
  }
}
