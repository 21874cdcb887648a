package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.ProducerCharge;
import io.ecstream.server.wire.RowRange;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Each event has one byte, so offsets and bytes are the same. */
class BacklogLimiterTest {
  private static final int BOUND_BYTES = 1_000_000;

  private final BacklogShares shares = new BacklogShares();
  private final BacklogLimiter limiter = new BacklogLimiter(shares, BOUND_BYTES, () -> 200_000, 2);
  private final MetadataSnapshot.Builder snapshot = MetadataSnapshot.newBuilder();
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
      shares.poll(seconds * 1_000_000_000);
    }
    assertThat(findRefusalReason("flood", 10_000)).isPresent();

    releaseBelow(10_000);

    assertThat(findRefusalReason("flood", 10_000)).isEmpty();
  }

  @Test
  void acceptsTheRetryOfALargeRequestOnceTheBacklogIsEmpty() {
    fillBacklog("large");
    assertThat(findRefusalReason("large", 900_000)).isPresent();

    releaseBelow(endOffset);

    assertThat(findRefusalReason("large", 900_000)).isEmpty();
  }

  @Test
  void chargesNoProducerForTheBacklogOfAnEarlierRelease() {
    commitEvents("quiet", 10_000);

    assertThat(limiter.findRefusalReason("quiet", 10_000, BOUND_BYTES - 20_000)).isEmpty();
    assertThat(limiter.findRefusalReason("quiet", 10_001, BOUND_BYTES - 20_000)).isPresent();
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
    List<String> producerIds = IntStream.range(0, 50).mapToObj(index -> "busy-" + index).toList();
    producerIds.forEach(producerId -> commitEvents(producerId, 500));
    shares.poll(0);

    for (String producerId : producerIds) {
      while (findRefusalReason(producerId, 1000).isEmpty()) {
        shares.addUncommittedBytes(producerId, 1000);
      }
    }

    assertThat(findRefusalReason("quiet", 10_000)).isEmpty();
  }

  @Test
  void reservesEntriesOfTheOrderForAQuietProducer() {
    commitEvents("flood", 100_000);

    assertThat(
            limiter.exceedsOrder("flood", 1, endOffset, createOrder(74_000, 0).getUsedFraction()))
        .isFalse();
    assertThat(
            limiter.exceedsOrder("flood", 1, endOffset, createOrder(76_000, 0).getUsedFraction()))
        .isTrue();
    assertThat(
            limiter.exceedsOrder("quiet", 1, endOffset, createOrder(99_000, 0).getUsedFraction()))
        .isFalse();
  }

  /** The order is full at 250,000 row ranges. */
  @Test
  void reservesRowRangesOfTheOrderForAQuietProducer() {
    commitEvents("flood", 100_000);

    assertThat(limiter.exceedsOrder("flood", 1, endOffset, createOrder(740, 250).getUsedFraction()))
        .isFalse();
    assertThat(limiter.exceedsOrder("flood", 1, endOffset, createOrder(760, 250).getUsedFraction()))
        .isTrue();
    assertThat(limiter.exceedsOrder("quiet", 1, endOffset, createOrder(990, 250).getUsedFraction()))
        .isFalse();
  }

  private static BatchOrder createOrder(int entryCount, int rowRangesPerEntry) {
    OrderedBatch entry =
        OrderedBatch.newBuilder()
            .addAllAcceptedRows(
                Collections.nCopies(rowRangesPerEntry, RowRange.getDefaultInstance()))
            .build();
    return MetadataState.fromSnapshot(
            MetadataSnapshot.newBuilder()
                .addAllBatches(Collections.nCopies(entryCount, entry))
                .build())
        .getOrder();
  }

  private void commitEvents(String producerId, int eventCount) {
    snapshot.addResultCharges(
        ProducerCharge.newBuilder()
            .setProducerId(producerId)
            .setFirstOffset(endOffset)
            .setChargedBytes(eventCount));
    endOffset += eventCount;
    publishCharges();
  }

  private void releaseBelow(long offset) {
    startOffset = offset;
    while (snapshot.getResultChargesCount() > 0
        && snapshot.getResultCharges(0).getFirstOffset() < offset) {
      snapshot.removeResultCharges(0);
    }
    publishCharges();
  }

  private void publishCharges() {
    shares.recordProposal(
        MetadataState.fromSnapshot(snapshot.build()).applyProposal(ByteString.EMPTY));
  }

  private void fillBacklog(String producerId) {
    while (findRefusalReason(producerId, 50_000).isEmpty()) {
      commitEvents(producerId, 50_000);
    }
  }

  private Optional<String> findRefusalReason(String producerId, long requestBytes) {
    return limiter.findRefusalReason(producerId, requestBytes, endOffset - startOffset);
  }
}
