package io.ecstream.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ProducerRange;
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
    assertThat(charges.countProducers(0.02, endOffset)).isOne();
  }

  @Test
  void chargesNoProducerForTheEventsOfAnEarlierRelease() {
    endOffset = 9000;

    commitBatches("quiet", 1, 1000);

    assertThat(getBacklogFraction("quiet")).isCloseTo(0.1, within(1e-9));
  }

  @Test
  void keepsAFloodsShareAndABoundedSizeBesideManyProducers() {
    commitBatches("flood", 30_000, 1);
    for (int index = 0; index < 30_000; index++) {
      commitBatches("file-" + index, 1, 1);
    }

    assertThat(createSnapshot().getProducerChargesCount())
        .isLessThanOrEqualTo(ProducerCharges.MAX_CHARGE_COUNT);
    assertThat(getBacklogFraction("flood")).isBetween(0.45, 0.5);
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
    return charges.getBacklogFraction(producerId, endOffset - startOffset);
  }

  private MetadataSnapshot createSnapshot() {
    MetadataSnapshot.Builder snapshot = MetadataSnapshot.newBuilder();
    charges.writeSnapshot(snapshot);
    return snapshot.build();
  }

  private void commitBatches(String producerId, int batchCount, int eventCount) {
    ProducerRange range =
        ProducerRange.newBuilder()
            .setProducerId(producerId)
            .setEventCount(eventCount)
            .setResultBytes(eventCount)
            .build();
    for (int index = 0; index < batchCount; index++) {
      charges.chargeBatch(endOffset, List.of(range));
      endOffset += eventCount;
      releaseBelow(startOffset);
    }
  }

  private void releaseBelow(long offset) {
    startOffset = offset;
    charges.releaseCharges(startOffset);
  }
}
