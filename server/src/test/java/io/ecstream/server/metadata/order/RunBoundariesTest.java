package io.ecstream.server.metadata.order;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.wire.MetadataSnapshot;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The order has ten runs of ten micro-batches. */
final class RunBoundariesTest {
  @ParameterizedTest
  @CsvSource({
    "0, 50, 50",
    "0, 59, 50",
    "0, 100, 100",
    "35, 55, 50",
    // More than a quarter of the window would stay unused.
    "36, 55, 55",
    "50, 51, 51",
    "55, 55, 55"
  })
  void endsAWindowAtARunBoundary(long firstBatch, long endBatch, long expectedEndBatch) {
    MetadataSnapshot.Builder snapshot = MetadataSnapshot.newBuilder();
    for (int batch = 0; batch < 100; batch++) {
      snapshot
          .addBatchesBuilder()
          .setBatch(batch)
          .getRecordBuilder()
          .getIdBuilder()
          .setSourceId("source-" + batch / 10);
    }
    BatchOrder order = MetadataState.fromSnapshot(snapshot.build()).getOrder();

    assertThat(RunBoundaries.findDispatchEnd(order, firstBatch, endBatch))
        .isEqualTo(expectedEndBatch);
  }
}
