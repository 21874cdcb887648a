package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.metadata.BacklogCharge;
import io.ecstream.server.wire.ProducerRange;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each event has one byte, so offsets and bytes are the same. */
class BacklogLimiterTest {
  private static final int BOUND_BYTES = 1_000_000;

  private final BacklogShares shares = new BacklogShares();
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
    shares.addUncommittedBytes("flood", 150_000);

    assertThat(findRefusalReason("flood", 10_000))
        .hasValueSatisfying(reason -> assertThat(reason).contains("overloaded"));
    assertThat(findRefusalReason("quiet", 10_000)).isEmpty();
  }

  @Test
  void reservesUncommittedBytesWhenManyBusyProducersMoveToThisSource() {
    List<ProducerRange> ranges =
        IntStream.range(0, 50)
            .mapToObj(
                index ->
                    ProducerRange.newBuilder()
                        .setProducerId("busy-" + index)
                        .setEventCount(500)
                        .build())
            .toList();
    shares.recordRun(ranges, 500);
    endOffset = 25_000;

    for (ProducerRange range : ranges) {
      while (findRefusalReason(range.getProducerId(), 1000).isEmpty()) {
        shares.addUncommittedBytes(range.getProducerId(), 1000);
      }
    }

    assertThat(findRefusalReason("quiet", 10_000)).isEmpty();
  }

  @Test
  void chargesAFloodOfOneEventRequestsForItsMicroBatches() {
    shares.recordRun(List.of(createRange("quiet", 5000)), 5000);
    endOffset = 5000;
    long backlogBytes = BacklogCharge.computeRecordCharge(5000);
    while (limiter.findRefusalReason("flood", 4097, backlogBytes, endOffset).isEmpty()) {
      shares.recordRun(List.of(createRange("flood", 1)), 5000);
      endOffset++;
      backlogBytes += BacklogCharge.computeRecordCharge(1);
    }

    assertThat(backlogBytes).isLessThanOrEqualTo(750_000);
    assertThat(limiter.findRefusalReason("quiet", 100_000, backlogBytes, endOffset)).isEmpty();
  }

  private static ProducerRange createRange(String producerId, int eventCount) {
    return ProducerRange.newBuilder()
        .setProducerId(producerId)
        .setEventCount(eventCount)
        .setResultBytes(eventCount)
        .build();
  }

  private void fillBacklog(String producerId) {
    while (findRefusalReason(producerId, 50_000).isEmpty()) {
      shares.recordRun(List.of(createRange(producerId, 50_000)), 50_000);
      endOffset += 50_000;
    }
  }

  private Optional<String> findRefusalReason(String producerId, long requestBytes) {
    return limiter.findRefusalReason(producerId, requestBytes, endOffset - startOffset, endOffset);
  }
}
