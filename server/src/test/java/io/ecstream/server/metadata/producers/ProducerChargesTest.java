package io.ecstream.server.metadata.producers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ProducerRange;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

final class ProducerChargesTest {
  private ProducerCharges charges = new ProducerCharges(MetadataSnapshot.getDefaultInstance());
  private long startOffset;
  private long endOffset;

  @Test
  void releasesTheOldestEventsFirst() {
    commitBatches("first", 1000, 500);
    commitBatches("second", 1000, 500);

    releaseBelow(250_000);
    assertThat(getBacklogFraction("first")).isCloseTo(1 / 3.0, within(0.01));

    releaseBelow(500_000);
    assertThat(getBacklogFraction("first")).isZero();
    assertThat(getBacklogFraction("second")).isEqualTo(1);
  }

  @Test
  void chargesAFloodOfOneEventRequestsForItsMicroBatches() {
    commitBatches("quiet", 1, 5000);
    commitBatches("flood", 200, 1);

    assertThat(getBacklogFraction("quiet")).isCloseTo(0.011, within(0.001));
    assertThat(charges.countProducers(0.02)).isOne();
  }

  @Test
  void chargesThePayloadUntilTheCheckpointAndTheResultsUntilTheirConsumption() {
    // The record has 40 rows, of which these are the first micro-batch.
    charges.chargeBatch(0, List.of(createRange("a", 5), createRange("b", 15)), 80_000 - 4096, 40);
    assertThat(charges.getChargedBytes("a")).isEqualTo(10_000 + 5 + 1024);
    assertThat(charges.getChargedBytes("b")).isEqualTo(30_000 + 15 + 3072);
    assertThat(charges.countProducers(0)).isEqualTo(2);

    charges = new ProducerCharges(createSnapshot());
    charges.releaseCharges(/* checkpointOffset= */ 5, /* retainedOffset= */ 0);
    assertThat(charges.getChargedBytes("a")).isEqualTo(5 + 1024);

    charges.releaseCharges(/* checkpointOffset= */ 5, /* retainedOffset= */ 20);
    assertThat(charges.getChargedBytes("a")).isZero();
    assertThat(charges.getChargedBytes("b")).isEqualTo(30_000);
  }

  @Test
  void keepsAFloodsShareAndABoundedSizeBesideManyProducers() {
    commitBatches("flood", 30_000, 1);
    for (int index = 0; index < 30_000; index++) {
      commitBatches("file-" + index, 1, 1);
    }

    assertThat(createSnapshot().getResultChargesCount())
        .isLessThanOrEqualTo(ChargeQueue.MAX_CHARGE_COUNT);
    assertThat(charges.getChargedBytes("flood") / (60_000 * 4097.0)).isBetween(0.45, 0.5);
  }

  /** The flood always has the same rows, which a fixed stride would miss or always hit. */
  @Test
  void samplesAMicroBatchOfManyRequestsInProportionToTheirEvents() {
    for (long offset = 0; offset < 1_000_000; offset += 500) {
      List<ProducerRange> ranges = new ArrayList<>();
      for (int index = 0; index < 50; index++) {
        ranges.add(createRange(index % 5 == 1 ? "flood" : "quiet-" + index, 10));
      }
      charges.chargeBatch(offset, ranges, 40_000, 500);
    }

    assertThat(charges.getChargedBytes() / (2000.0 * (40_000 + 500 + 2 * 4096)))
        .isCloseTo(1, within(0.001));
    assertThat(getBacklogFraction("flood")).isCloseTo(0.2, within(0.01));
    assertThat(getBacklogFraction("quiet-0")).isCloseTo(0.02, within(0.005));
  }

  @Test
  void continuesIdenticallyFromASnapshot() {
    commitBatches("flood", 1000, 1);
    ProducerCharges restored = new ProducerCharges(createSnapshot());
    commitBatches("flood", 1000, 1);
    MetadataSnapshot expected = createSnapshot();

    charges = restored;
    endOffset = 1000;
    commitBatches("flood", 1000, 1);

    assertThat(createSnapshot()).isEqualTo(expected);
  }

  private double getBacklogFraction(String producerId) {
    return (double) charges.getChargedBytes(producerId) / (double) charges.getChargedBytes();
  }

  private MetadataSnapshot createSnapshot() {
    MetadataSnapshot.Builder snapshot = MetadataSnapshot.newBuilder();
    charges.writeSnapshot(snapshot);
    return snapshot.build();
  }

  private static ProducerRange createRange(String producerId, int eventCount) {
    return ProducerRange.newBuilder()
        .setProducerId(producerId)
        .setEventCount(eventCount)
        .setResultBytes(eventCount)
        .build();
  }

  /** The checkpoint passes each micro-batch at once, so only its results stay charged. */
  private void commitBatches(String producerId, int batchCount, int eventCount) {
    ProducerRange range = createRange(producerId, eventCount);
    for (int index = 0; index < batchCount; index++) {
      charges.chargeBatch(endOffset, List.of(range), 0, eventCount);
      endOffset += eventCount;
      releaseBelow(startOffset);
    }
  }

  private void releaseBelow(long offset) {
    startOffset = offset;
    charges.releaseCharges(endOffset, startOffset);
  }
}
