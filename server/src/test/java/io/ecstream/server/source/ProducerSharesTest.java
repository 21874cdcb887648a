package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.source.ProducerShares.RateClass;
import io.ecstream.server.wire.ProducerRange;
import java.util.Map;
import org.junit.jupiter.api.Test;

class ProducerSharesTest {
  private static final int STEP_MILLIS = 20;

  private final ProducerShares shares = new ProducerShares();
  private long nowNanos;

  @Test
  void floodStaysFloodingWhileItIsThrottledDuringAStall() {
    commitEvents(2000, Map.of("flood", 100, "quiet", 10));
    assertThat(shares.classifyRate("quiet")).isEqualTo(RateClass.QUIET);

    commitEvents(2000, Map.of("flood", 10, "quiet", 10));

    assertThat(shares.classifyRate("flood")).isEqualTo(RateClass.FLOODING);
    assertThat(shares.classifyRate("quiet")).isNotEqualTo(RateClass.FLOODING);
  }

  @Test
  void floodEndsAtALowerRatioThanItStarts() {
    commitEvents(2000, Map.of("flood", 100, "quiet", 10));
    assertThat(shares.classifyRate("flood")).isEqualTo(RateClass.FLOODING);

    commitEvents(2000, Map.of("flood", 100, "quiet", 40));
    assertThat(shares.classifyRate("flood")).isEqualTo(RateClass.FLOODING);

    commitEvents(2000, Map.of("flood", 100, "quiet", 60));
    assertThat(shares.classifyRate("flood")).isEqualTo(RateClass.BUSY);
  }

  @Test
  void failoverOfOneProducerDoesNotMakeAnEqualOneFlooding() {
    commitEvents(2000, Map.of("first", 100, "second", 100));

    commitEvents(1000, Map.of("first", 100));

    assertThat(shares.classifyRate("first")).isEqualTo(RateClass.BUSY);
  }

  @Test
  void floodCountsAsBusyForOneRequestAfterAsManyEventsOfBusyProducers() {
    Map<String, Integer> eventCounts = Map.of("flood", 90, "busy", 60, "quiet", 20);
    commitEvents(2000, eventCounts);
    shares.addReleasedEvents("flood", 30);

    commitEvents(1000, Map.of("flood", 90, "quiet", 10));
    assertThat(shares.classifyRate("flood")).isEqualTo(RateClass.FLOODING);

    commitEvents(1000, eventCounts);
    assertThat(shares.classifyRate("flood")).isEqualTo(RateClass.BUSY);

    shares.addReleasedEvents("flood", 30);
    assertThat(shares.classifyRate("flood")).isEqualTo(RateClass.FLOODING);
  }

  private void commitEvents(int durationMillis, Map<String, Integer> eventCountsPerStep) {
    for (int millis = 0; millis < durationMillis; millis += STEP_MILLIS) {
      nowNanos += STEP_MILLIS * 1_000_000L;
      eventCountsPerStep.forEach(
          (producerId, eventCount) ->
              shares.recordCommit(
                  ProducerRange.newBuilder()
                      .setProducerId(producerId)
                      .setEventCount(eventCount)
                      .build(),
                  nowNanos));
      shares.poll(0, 0, nowNanos);
    }
  }
}
