package io.ecstream.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.server.metadata.MetadataDriver;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.order.EarlyBindings;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.EarlyBinding;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Compares the early dispatches of random runs with commits that reject random requests. */
final class UncommittedRunTest {
  private static final int RUN_COUNT = 2000;

  /** {@code entries} are the predicted micro-batches, and {@code acceptedRows} the run's rows. */
  private record CommittedDispatch(List<OrderedBatch> entries, BitSet acceptedRows) {
    EarlyBinding createBinding() {
      return EarlyBindings.createBinding(entries);
    }

    RecordId getRecordId() {
      return entries.getFirst().getRecord().getId();
    }
  }

  private final MetadataDriver driver = new MetadataDriver();
  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(ints = {ClusterVersion.V6, ClusterVersion.V7})
  void bindsExactlyTheMicroBatchesThatHaveTheDispatchedRows(int clusterVersion) {
    for (CommittedDispatch dispatch : commitRuns(clusterVersion)) {
      Map<Long, Integer> expectedIndexes = new HashMap<>();
      for (OrderedBatch entry : getOrder().listRunEntries(dispatch.getRecordId())) {
        int index =
            dispatch.entries().stream()
                .map(UncommittedRunTest::getRows)
                .toList()
                .indexOf(getRows(entry));
        if (index >= 0) {
          expectedIndexes.put(entry.getBatch(), index);
          OrderedBatch predicted = dispatch.entries().get(index);
          assertThat(entry.getLabelledCount()).isEqualTo(predicted.getLabelledCount());
          assertThat(entry.getResultBytes()).isEqualTo(predicted.getResultBytes());
        }
      }

      assertThat(EarlyBindings.matchBatches(dispatch.createBinding(), getOrder()))
          .isEqualTo(expectedIndexes);
    }
  }

  @Test
  void aRejectedRequestUnbindsOnlyItsOwnMicroBatch() {
    for (CommittedDispatch dispatch : commitRuns(ClusterVersion.V7)) {
      List<BitSet> expectedRows =
          dispatch.entries().stream()
              .map(UncommittedRunTest::getRows)
              .filter(rows -> rows.stream().allMatch(dispatch.acceptedRows()::get))
              .toList();

      assertThat(
              EarlyBindings.findBoundBatches(
                  dispatch.createBinding(), getOrder(), ClusterVersion.V7))
          .map(batch -> getRows(getOrder().getBatch(batch)))
          .isEqualTo(expectedRows);
    }
  }

  /** A sink of release 0.5.0 would wait for the remainder until it hedges. */
  @Test
  void aSourceRepeatsTheWholeDispatchBeforeVersion7() {
    for (CommittedDispatch dispatch : commitRuns(ClusterVersion.V6)) {
      List<BitSet> dispatchedRows =
          dispatch.entries().stream().map(UncommittedRunTest::getRows).toList();
      List<OrderedBatch> overlapping =
          getOrder().listRunEntries(dispatch.getRecordId()).stream()
              .filter(entry -> dispatchedRows.stream().anyMatch(getRows(entry)::intersects))
              .toList();
      boolean isEqual =
          overlapping.stream().map(UncommittedRunTest::getRows).allMatch(dispatchedRows::contains);

      assertThat(
              EarlyBindings.findBoundBatches(
                  dispatch.createBinding(), getOrder(), ClusterVersion.V6))
          .hasSize(isEqual ? overlapping.size() : 0);
    }
  }

  /** Returns one dispatch of each run, which is a random part of that run. */
  private List<CommittedDispatch> commitRuns(int clusterVersion) {
    driver.setClusterVersion(clusterVersion);
    driver.openProducer("a", 0);
    List<CommittedDispatch> dispatches = new ArrayList<>();
    for (int index = 0; index < RUN_COUNT; index++) {
      UncommittedRun run = drawRun(index);
      List<OrderedBatch> entries = run.predictEntries(getOrder(), /* sinkPair= */ 0);
      int startIndex = random.nextBoolean() ? 0 : random.nextInt(entries.size());
      int endIndex =
          random.nextBoolean() ? entries.size() : random.nextInt(startIndex, entries.size()) + 1;
      dispatches.add(new CommittedDispatch(entries.subList(startIndex, endIndex), commitRun(run)));
    }
    return dispatches;
  }

  /** A request is rejected if it repeats an earlier sequence, or skips one. */
  private UncommittedRun drawRun(int index) {
    int maxBatchEvents = random.nextInt(1, 20);
    int maxRequestEvents = random.nextInt(1, maxBatchEvents + 3);
    double rejectedShare = random.nextDouble() * random.nextDouble();
    long sequence = driver.state.getProducers().getCommittedSequence("a");
    List<ProducerRange> ranges = new ArrayList<>();
    for (int count = random.nextInt(1, 40); count > 0; count--) {
      int eventCount = random.nextInt(maxRequestEvents) + 1;
      boolean isRejected = random.nextDouble() < rejectedShare;
      long rejectedSequence =
          sequence >= eventCount && random.nextBoolean() ? sequence - eventCount : sequence + 1;
      ranges.add(
          MetadataDriver.createRange("a", 1, isRejected ? rejectedSequence : sequence, 0)
              .toBuilder()
              .setEventCount(eventCount)
              .setLabelledCount(random.nextInt(eventCount + 1))
              .setResultBytes(random.nextInt(1000))
              .build());
      sequence += isRejected ? 0 : eventCount;
    }
    RecordReference record =
        RecordReference.newBuilder()
            .setId(RecordId.newBuilder().setSourceId("node").setIndex(index))
            .build();
    return new UncommittedRun(record, ByteString.EMPTY, ranges, maxBatchEvents);
  }

  /** Returns the rows that the commit has accepted, according to its responses. */
  private BitSet commitRun(UncommittedRun run) {
    CommitRecord.Builder commit =
        CommitRecord.newBuilder()
            .setRecord(run.record())
            .addAllRanges(run.ranges())
            .setMaxBacklogBytes(Long.MAX_VALUE)
            .setMaxBatchEvents(run.maxBatchEvents());
    Outcome.RangeResponses outcome =
        (Outcome.RangeResponses) driver.applyCommand(Command.newBuilder().setCommitRecord(commit));
    BitSet acceptedRows = new BitSet();
    int firstRow = 0;
    for (int index = 0; index < run.ranges().size(); index++) {
      int endRow = firstRow + run.ranges().get(index).getEventCount();
      acceptedRows.set(firstRow, endRow, outcome.acceptedIndexes().get(index));
      firstRow = endRow;
    }
    BitSet orderedRows = new BitSet();
    getOrder()
        .listRunEntries(run.record().getId())
        .forEach(entry -> orderedRows.or(getRows(entry)));
    assertThat(orderedRows).isEqualTo(acceptedRows);
    return acceptedRows;
  }

  private BatchOrder getOrder() {
    return driver.state.getOrder();
  }

  private static BitSet getRows(OrderedBatch entry) {
    BitSet rows = new BitSet();
    if (entry.getAcceptedRowsCount() == 0) {
      rows.set(0, entry.getEventCount());
    }
    entry
        .getAcceptedRowsList()
        .forEach(range -> rows.set(range.getFirstRow(), range.getFirstRow() + range.getRowCount()));
    return rows;
  }
}
