package io.ecstream.server.scoring;

import static io.ecstream.server.runtime.Timeouts.PIECE_TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.wire.EarlyBinding;
import io.ecstream.server.wire.Manifest;
import io.ecstream.server.wire.Manifests;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.RowRange;
import io.ecstream.server.wire.TrainingAssignment;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Each early dispatch has three micro-batches, of the rows 10 to 19, 20 to 29 and 30 to 39. */
final class UnboundManifestsTest {
  private static final int MAX_BYTES = 10_000;

  private final List<Map<Long, Integer>> bindings = new ArrayList<>();
  private final UnboundManifests unbound =
      new UnboundManifests(
          new MemoryAccount(1 << 30, 4 * MAX_BYTES).getBudget(MemoryUse.UNBOUND_MANIFESTS),
          (_, manifests, indexesByBatch) -> {
            assertThat(manifests.getManifestsList())
                .map(Manifest::getBatch)
                .containsExactlyElementsOf(indexesByBatch.keySet());
            assertThat(
                    manifests.getTraining().getEndBatch() - manifests.getTraining().getFirstBatch())
                .as("the micro-batches of the training assignment")
                .isEqualTo(indexesByBatch.size());
            bindings.add(indexesByBatch);
          });

  /** A micro-batch is written as the bounds of its row ranges. */
  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      value = {
        "0-10 10-20 20-30 30-40 40-45 | [{1=0, 2=1, 3=2}]",
        "10-20 30-40 | [{0=0, 1=2}]",
        "0-3-5-10 20-30 | [{1=1}]",
        "0-10 40-50 | []",
        "10-20 20-29 30-40 | [{0=0}, {2=2}]",
        "10-20 21-30 30-40 | [{0=0}, {2=2}]",
        "10-20 20-24-26-30 30-40 | [{0=0}, {2=2}]",
        "5-20 20-30 30-40 | [{1=1, 2=2}]",
        "10-20 20-30 30-41 | [{0=0, 1=1}]",
        "10-20 20-24-26-32 32-40 | [{0=0}]",
        "10-19 20-40 | []"
      })
  void bindsEachRangeOfCommittedMicroBatchesThatEqualDispatchedOnes(
      String committedRows, String expectedBindings) {
    unbound.addManifests("source-0", createManifests(1), 0);
    unbound.bindManifests(new MetadataState().getOrder(), 0);

    unbound.bindManifests(createOrder(1, committedRows), 0);

    assertThat(bindings).hasToString(expectedBindings);
  }

  @Test
  void bindsManifestsThatFollowTheirCommitOnce() {
    BatchOrder order = createOrder(1, "10-20");
    unbound.bindManifests(order, 0);

    unbound.addManifests("source-0", createManifests(1), 0);
    unbound.bindManifests(order, 0);
    unbound.bindManifests(createOrder(1, "10-20 20-30"), 0);

    assertThat(bindings).containsExactly(Map.of(0L, 0));
  }

  @Test
  void dropsTheOldestAtTheBound() {
    for (int index = 1; index <= 100; index++) {
      unbound.addManifests("source-0", createManifests(index), 0);
    }

    unbound.bindManifests(createOrder(1, "10-20 20-30"), 0);
    unbound.bindManifests(createOrder(100, "30-40"), 0);

    assertThat(bindings).as("bindings within the bound").containsExactly(Map.of(0L, 2));
  }

  @Test
  void dropsManifestsWhosePiecesHaveExpired() {
    unbound.addManifests("source-0", createManifests(1), 0);

    unbound.bindManifests(createOrder(1, "10-20"), PIECE_TIMEOUT_NANOS + 1);

    assertThat(bindings).isEmpty();
  }

  private static Manifests createManifests(int recordIndex) {
    Manifests.Builder manifests =
        Manifests.newBuilder()
            .setEarlyBinding(
                EarlyBinding.newBuilder()
                    .setRecordId(RecordId.newBuilder().setIndex(recordIndex))
                    .addAllRowBounds(List.of(10, 20, 30, 40)))
            .setTraining(TrainingAssignment.newBuilder().setEndBatch(3));
    for (int index = 0; index < 3; index++) {
      manifests.addManifestsBuilder().setBatch(index);
    }
    return manifests.build();
  }

  private static BatchOrder createOrder(int recordIndex, String committedRows) {
    RecordReference record =
        RecordReference.newBuilder().setId(RecordId.newBuilder().setIndex(recordIndex)).build();
    MetadataSnapshot.Builder snapshot = MetadataSnapshot.newBuilder();
    for (String batchRows : committedRows.split(" ", -1)) {
      int[] bounds = Arrays.stream(batchRows.split("-", -1)).mapToInt(Integer::parseInt).toArray();
      long batch = snapshot.getBatchesCount();
      var entry = snapshot.addBatchesBuilder().setBatch(batch).setRecord(record);
      for (int index = 0; index < bounds.length; index += 2) {
        entry.addAcceptedRows(
            RowRange.newBuilder()
                .setFirstRow(bounds[index])
                .setRowCount(bounds[index + 1] - bounds[index]));
      }
    }
    return MetadataState.fromSnapshot(snapshot.build()).getOrder();
  }
}
