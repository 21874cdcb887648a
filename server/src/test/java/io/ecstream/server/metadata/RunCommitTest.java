package io.ecstream.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.ecstream.server.metadata.command.BacklogCharge;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.wire.AddHolder;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.ClusterDefinition;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.EntrySkip;
import io.ecstream.server.wire.MarkedEntries;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.RowRange;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

final class RunCommitTest {
  private static final RecordReference RECORD =
      RecordReference.newBuilder()
          .setId(RecordId.newBuilder().setSourceId("node").setIndex(1))
          .setPayloadBytes(1000)
          .build();

  private final MetadataDriver driver = new MetadataDriver();

  @BeforeEach
  void openProducer() {
    driver.openProducer("a", 0);
  }

  @ParameterizedTest
  @ValueSource(ints = {ClusterVersion.V5, ClusterVersion.V6})
  void joinsTheAcceptedRequestsIntoMicroBatches(int clusterVersion) {
    driver.setClusterVersion(clusterVersion);

    // The third request repeats the second, and the last exceeds the limit by itself.
    commitRun(10, new int[][] {{0, 3}, {3, 4}, {3, 4}, {7, 3}, {10, 6}, {16, 11}});

    assertThat(listBatches())
        .extracting(
            OrderedBatch::getFirstOffset,
            OrderedBatch::getEventCount,
            OrderedBatch::getAcceptedRowsList)
        .containsExactly(
            tuple(0L, 10, List.of(createRows(0, 7), createRows(11, 3))),
            tuple(10L, 6, List.of(createRows(14, 6))),
            tuple(16L, 11, List.of(createRows(20, 11))));
  }

  @Test
  void aRejectedRequestMovesNoBoundaryFromVersion7() {
    driver.setClusterVersion(ClusterVersion.V7);

    // The second and the fifth request repeat committed events.
    commitRun(10, new int[][] {{0, 3}, {0, 3}, {3, 4}, {7, 3}, {0, 8}, {10, 3}, {13, 2}, {15, 11}});

    assertThat(listBatches())
        .extracting(OrderedBatch::getFirstOffset, OrderedBatch::getAcceptedRowsList)
        .containsExactly(
            tuple(0L, List.of(createRows(0, 3), createRows(6, 4))),
            tuple(7L, List.of(createRows(10, 3))),
            tuple(10L, List.of(createRows(21, 5))),
            tuple(15L, List.of(createRows(26, 11))));
  }

  @ParameterizedTest
  @ValueSource(ints = {0, ClusterVersion.V7})
  void aCommitOfAnEarlierFormatRemainsOneMicroBatch(int clusterVersion) {
    driver.setClusterVersion(clusterVersion);

    commitRun(0, new int[][] {{0, 400}, {400, 400}, {0, 400}});

    assertThat(listBatches())
        .extracting(OrderedBatch::getAcceptedRowsList)
        .containsExactly(List.of(createRows(0, 400), createRows(400, 400)));
  }

  @Test
  void chargesTheRecordOnceUntilItsLastMicroBatchIsReleased() {
    commitRun(10, new int[][] {{0, 10}, {10, 10}, {20, 10}});
    long charge = BacklogCharge.computeRecordCharge(RECORD.getPayloadBytes());
    assertThat(driver.state.getOrder().getChargedBytes()).isEqualTo(charge);

    driver.state.getOrder().advanceCheckpoint(Checkpoint.newBuilder().setNextBatch(2).build());
    driver.restoreFromSnapshot();

    BatchOrder order = driver.state.getOrder();
    assertThat(order.getChargedBytes()).isEqualTo(charge);
    assertThat(driver.state.isRecordObsolete(RECORD.getId())).isFalse();
    order.advanceCheckpoint(Checkpoint.newBuilder().setNextBatch(3).build());
    assertThat(order.getChargedBytes()).isZero();
    assertThat(driver.state.isRecordObsolete(RECORD.getId())).isTrue();
  }

  @Test
  void keepsTheEntriesOfEarlierVersionsInFewerSpans() {
    MetadataDriver current = createDriver(ClusterVersion.V5);
    MetadataDriver earlier = createDriver(ClusterVersion.V5 - 1);
    SplittableRandom random = new SplittableRandom(1);
    int maxSavedCount = 0;
    for (int step = 0; step < 300; step++) {
      Consumer<MetadataDriver> change = drawChange(random, current.state, step);
      change.accept(current);
      change.accept(earlier);

      BatchOrder order = current.state.getOrder();
      BatchOrder expected = earlier.state.getOrder();
      assertThat(listRetainedBatches(order)).isEqualTo(listRetainedBatches(expected));
      assertThat(order.getNextOffset()).isEqualTo(expected.getNextOffset());
      assertThat(order.getChargedBytes()).isEqualTo(expected.getChargedBytes());
      assertThat(order.getHolderAdditionCount()).isEqualTo(expected.getHolderAdditionCount());
      assertThat(earlier.state.toSnapshot().getBatchesList())
          .isEqualTo(listRetainedBatches(expected));
      assertThat(
              MetadataState.fromSnapshot(current.state.toSnapshot()).getOrder().getUsedFraction())
          .isEqualTo(order.getUsedFraction());
      maxSavedCount = Math.max(maxSavedCount, expected.getSpanCount() - order.getSpanCount());
    }
    assertThat(maxSavedCount).isGreaterThan(50);
  }

  @ParameterizedTest
  @CsvSource({"4, 100000", "5, 3000000"})
  void limitsTheRetainedMicroBatches(int clusterVersion, long expectedCount) {
    MetadataDriver tested = createDriver(clusterVersion);
    for (int index = 0; index <= expectedCount / 1000; index++) {
      CommitRecord.Builder commit = createCommit(index, /* maxBatchEvents= */ 1);
      for (int row = 0; row < 1000; row++) {
        commit.addRanges(MetadataDriver.createRange("a", 1, 1000L * index + row, 0));
      }
      tested.applyCommand(Command.newBuilder().setCommitRecord(commit));
    }

    assertThat(tested.state.getOrder().getNextBatch()).isEqualTo(expectedCount);
    assertThat(tested.state.toSnapshot().getSerializedSize()).isLessThan(24 << 20);
  }

  @ParameterizedTest
  @CsvSource({"100000, 100000, 33554431, 2", "100000, 0, 33554432, 43", "131072, 131072, 0, 43"})
  void startsAnotherSpanForValuesThatOneCannotHold(
      int eventCount, int labelledCount, int resultBytes, int expectedSpanCount) {
    MetadataDriver tested = createDriver(ClusterVersion.V5);
    CommitRecord.Builder commit = createCommit(0, /* maxBatchEvents= */ eventCount);
    for (int index = 0; index < 43; index++) {
      commit.addRanges(
          MetadataDriver.createRange("a", 1, (long) eventCount * index, 0).toBuilder()
              .setEventCount(eventCount)
              .setLabelledCount(labelledCount)
              .setResultBytes(resultBytes));
    }
    tested.applyCommand(Command.newBuilder().setCommitRecord(commit));

    BatchOrder order = tested.state.getOrder();
    assertThat(order.getSpanCount()).isEqualTo(expectedSpanCount);
    assertThat(listRetainedBatches(order))
        .hasSize(43)
        .allSatisfy(
            batch -> {
              assertThat(batch.getLabelledCount()).isEqualTo(labelledCount);
              assertThat(batch.getResultBytes()).isEqualTo(resultBytes);
              assertThat(batch.getAcceptedRowsList())
                  .containsExactly(createRows(eventCount * (int) batch.getBatch(), eventCount));
            });
  }

  private static MetadataDriver createDriver(int clusterVersion) {
    MetadataDriver created = new MetadataDriver();
    created.state =
        MetadataState.fromSnapshot(
            MetadataSnapshot.newBuilder()
                .setDefinition(ClusterDefinition.newBuilder().setFormatVersion(clusterVersion))
                .build());
    created.openProducer("a", 0);
    return created;
  }

  private static Consumer<MetadataDriver> drawChange(
      SplittableRandom random, MetadataState state, int step) {
    BatchOrder order = state.getOrder();
    long batch =
        order.getCheckpoint().getNextBatch() + random.nextInt(order.getRetainedCount() + 1);
    long endBatch = Math.min(order.getNextBatch(), batch + random.nextInt(8));
    long offset =
        batch < order.getNextBatch()
            ? order.getBatch(batch).getFirstOffset()
            : order.getNextOffset();
    Checkpoint checkpoint =
        Checkpoint.newBuilder().setNextBatch(batch).setNextOffset(offset).build();
    MarkedEntries marked =
        MarkedEntries.newBuilder()
            .setFirstBatch(batch)
            .setEndBatch(endBatch)
            .setSkip(EntrySkip.getDefaultInstance())
            .build();
    AddHolder addition =
        AddHolder.newBuilder().addExpectedHolderIds("node").setEndBatch(batch).build();
    Command.Builder commit = drawCommit(random, state, step);
    return switch (random.nextInt(10)) {
      case 0 -> tested -> tested.state.getOrder().advanceCheckpoint(checkpoint);
      case 1 -> tested -> tested.state.getOrder().markEntries(marked);
      case 2 -> tested -> tested.state.getOrder().addHolder("other", addition);
      case 3 -> MetadataDriver::restoreFromSnapshot;
      default -> tested -> tested.applyCommand(commit);
    };
  }

  /** A tenth of the ranges are repeated, and so rejected. */
  private static Command.Builder drawCommit(
      SplittableRandom random, MetadataState state, int index) {
    CommitRecord.Builder commit = createCommit(index, /* maxBatchEvents= */ 10);
    long sequence = state.getProducers().getCommittedSequence("a");
    for (int count = 1 + random.nextInt(40); count > 0; count--) {
      ProducerRange range =
          MetadataDriver.createRange("a", 1, sequence, 0).toBuilder()
              .setEventCount(1 + random.nextInt(10))
              .setLabelledCount(random.nextInt(2))
              .setResultBytes(random.nextInt(1000))
              .build();
      commit.addAllRanges(Collections.nCopies(random.nextInt(10) == 0 ? 2 : 1, range));
      sequence += range.getEventCount();
    }
    return Command.newBuilder().setCommitRecord(commit);
  }

  private static CommitRecord.Builder createCommit(int index, int maxBatchEvents) {
    return CommitRecord.newBuilder()
        .setRecord(
            RECORD.toBuilder()
                .setId(RECORD.getId().toBuilder().setIndex(index))
                .addHolderIds("node"))
        .setMaxBacklogBytes(Long.MAX_VALUE)
        .setMaxBatchEvents(maxBatchEvents);
  }

  private static List<OrderedBatch> listRetainedBatches(BatchOrder order) {
    return LongStream.range(order.getCheckpoint().getNextBatch(), order.getNextBatch())
        .mapToObj(order::getBatch)
        .toList();
  }

  /** Each request is its first sequence and its number of events. */
  private void commitRun(int maxBatchEvents, int[][] requests) {
    CommitRecord.Builder commit = createCommit(1, maxBatchEvents);
    for (int[] request : requests) {
      commit.addRanges(
          MetadataDriver.createRange("a", 1, request[0], 0).toBuilder().setEventCount(request[1]));
    }
    driver.applyCommand(Command.newBuilder().setCommitRecord(commit));
  }

  private List<OrderedBatch> listBatches() {
    return listRetainedBatches(driver.state.getOrder());
  }

  private static RowRange createRows(int firstRow, int rowCount) {
    return RowRange.newBuilder().setFirstRow(firstRow).setRowCount(rowCount).build();
  }
}
