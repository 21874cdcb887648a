package io.ecstream.client.receiving;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.SubscribeResponse;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One event commits per millisecond, and the sink sends each result at once. */
class SlowLinkDetectorTest {
  @ParameterizedTest
  @CsvSource({
    "2, 0, 0, false",
    "0.7, 0, 0, true",
    "0.95, 0, 0, true",
    "2, 3000, 0, false",
    "2, 0, 3000, false"
  })
  void leavesOnlyALinkThatIsSlowerThanTheResults(
      double linkEventsPerMilli, long backlogCount, long pauseMillis, boolean expected) {
    SlowLinkDetector detector = new SlowLinkDetector();
    boolean leavesSink = false;
    double arrivalMillis = 0;
    for (long offset = 10; offset <= 20_000; offset += 10) {
      long sendMillis = Math.max(0, offset - backlogCount);
      arrivalMillis = Math.max(arrivalMillis, (double) sendMillis) + 10 / linkEventsPerMilli;
      arrivalMillis += offset == 5_000 ? (double) pauseMillis : 0;
      SubscribeResponse response =
          SubscribeResponse.newBuilder()
              .setSendTimeMillis(sendMillis - 1_000_000)
              .setNextOffset(offset)
              .setEndOffset(sendMillis + backlogCount)
              .build();
      leavesSink |= detector.recordResponse(response, (long) arrivalMillis);
    }
    assertThat(leavesSink).isEqualTo(expected);
  }
}
