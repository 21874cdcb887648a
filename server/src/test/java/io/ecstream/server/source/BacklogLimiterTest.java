package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.wire.ProducerRange;
import java.util.Optional;
import org.junit.jupiter.api.Test;

/** Each event has one byte, so offsets and bytes are the same. */
class BacklogLimiterTest {
  private static final int BOUND_BYTES = 1_000_000;

  private final ProducerShares shares = new ProducerShares();
  private final BacklogLimiter limiter = new BacklogLimiter(shares, BOUND_BYTES, 200_000, 2);
  private long startOffset;
  private long endOffset;

  @Test
  void refusesAFloodingProducerBeforeAQuietOne() {
    fillBacklog("flood");

    assertThat(endOffset).isEqualTo(750_000);
    assertThat(findRefusalReason("quiet", 10_000)).isEmpty();
    assertThat(findRefusalReason("quiet", 260_000))
        .hasValueSatisfying(reason -> assertThat(reason).contains("backlog.max_bytes"));
  }

  @Test
  void refusesAFloodingProducerUntilItsEventsAreReleased() {
    fillBacklog("flood");
    for (long seconds = 0; seconds < 60; seconds++) {
      shares.poll(startOffset, endOffset, seconds * 1_000_000_000);
    }
    assertThat(findRefusalReason("flood", 10_000)).isPresent();

    startOffset = 10_000;

    assertThat(findRefusalReason("flood", 10_000)).isEmpty();
  }

  @Test
  void acceptsTheRetryOfALargeRequestOnceTheBacklogIsEmpty() {
    fillBacklog("large");
    assertThat(findRefusalReason("large", 900_000)).isPresent();

    startOffset = endOffset;

    assertThat(findRefusalReason("large", 900_000)).isEmpty();
  }

  @Test
  void reservesUncommittedBytesForAQuietProducer() {
    ProducerRange range = ProducerRange.newBuilder().setProducerId("flood").build();
    shares.addRequest(
        new PendingRequest(
            new ProduceCall(new FloodThrottleTest.DiscardingStream()), range, 150_000, 0));

    assertThat(findRefusalReason("flood", 10_000))
        .hasValueSatisfying(reason -> assertThat(reason).contains("overloaded"));
    assertThat(findRefusalReason("quiet", 10_000)).isEmpty();
  }

  private void fillBacklog(String producerId) {
    while (findRefusalReason(producerId, 50_000).isEmpty()) {
      shares.recordCommit(
          ProducerRange.newBuilder().setProducerId(producerId).setEventCount(50_000).build(), 0);
      endOffset += 50_000;
    }
  }

  private Optional<String> findRefusalReason(String producerId, long requestBytes) {
    return limiter.findRefusalReason(producerId, requestBytes, endOffset - startOffset, endOffset);
  }
}
