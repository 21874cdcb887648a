package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.OffsetRange;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SkipLostEventsRequest;
import io.ecstream.protocol.v1.SkipLostEventsResponse;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.wire.EntrySkip;
import io.ecstream.server.wire.OrderedBatch;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import java.util.stream.LongStream;

/** Skips lost input, and checks the outcome against the disks and a reference run. */
final class SkipChecker {
  private final LossRun run;
  private final SimulatedCluster cluster;
  private final List<OffsetRange> skippedRanges = new ArrayList<>();
  private final Set<Long> untrainedBatches = new HashSet<>();
  private final NavigableMap<Long, Long> versionIncrementsByBatch = new TreeMap<>();
  private final List<OrderedBatch> entries = new ArrayList<>();

  /** The results that a disk had at a skip, as they were computed before it. */
  private final List<ResultBatch> survivingResults = new ArrayList<>();

  SkipChecker(LossRun run) {
    this.run = run;
    cluster = run.cluster;
  }

  /** Returns the response or the status of one call. */
  Object callSink(SimulatedNode sink, SkipLostEventsRequest.Builder request) {
    SkipLostEventsRequest message =
        request.getToken() == 0
            ? request.setToken(cluster.random.nextLong() | 1).build()
            : request.build();
    return run.<SkipLostEventsResponse>callSink(
        sink, (role, call) -> role.getSkipRequests().skipLostEvents(message, call));
  }

  SkipLostEventsResponse skipLostEvents(boolean includesDependentEvents) {
    BatchOrder order = run.getOrder();
    entries.clear();
    LongStream.range(order.getCheckpoint().getNextBatch(), order.getNextBatch())
        .mapToObj(order::getBatch)
        .filter(OrderedBatch::hasRecord)
        .forEach(entries::add);
    Set<OrderedBatch> withInput = selectEntries(entry -> !run.listCopies(entry).isEmpty());
    Set<OrderedBatch> withResults =
        selectEntries(
            entry ->
                !isSkipped(entry.getFirstOffset())
                    && run.listMembers().stream()
                        .anyMatch(node -> node.holdsResults(entry.getFirstOffset())));
    ExpectedResults before = computeExpectedResults();
    withResults.forEach(
        entry -> survivingResults.add(addIncrements(before.getBatchAt(entry.getFirstOffset()))));
    Map<Long, EntrySkip> marksByBatch = new TreeMap<>();
    copyMarks(order, cluster.history.getState().getSkips().getHistory().getCount(), marksByBatch);

    Object outcome =
        callSink(
            cluster.pickNode(NodeRole.SINK),
            SkipLostEventsRequest.newBuilder().setIncludesDependentEvents(includesDependentEvents));

    assertThat(outcome).isInstanceOf(SkipLostEventsResponse.class);
    SkipLostEventsResponse response = (SkipLostEventsResponse) outcome;
    Set<OrderedBatch> skippedEarlier = selectEntries(entry -> isSkipped(entry.getFirstOffset()));
    skippedRanges.addAll(response.getSkippedRangesList());
    Set<OrderedBatch> skipped =
        selectEntries(
            entry -> isSkipped(entry.getFirstOffset()) && !skippedEarlier.contains(entry));
    assertThat(skipped).noneMatch(withResults::contains);
    if (!includesDependentEvents) {
      assertThat(skipped).noneMatch(withInput::contains);
    }
    run.waitUntil("the copy of the marks", () -> !marksByBatch.isEmpty());
    recordUntrainedBatches(response, marksByBatch);
    return response;
  }

  /** Checks that {@code subscriber} has exactly the results of the events that are not skipped. */
  void verifySubscriber(RecordingSubscriber subscriber) {
    run.waitUntil(
        "every result", () -> subscriber.getNextOffset() == run.getOrder().getNextOffset());
    ExpectedResults expected = computeExpectedResults();
    ExpectedResults original = cluster.history.getExpectedResults();
    long resultCount = 0;
    for (ResultBatch actual : subscriber.resultsByOffset.values()) {
      long offset = actual.getFirstOffset();
      ResultBatch reference =
          survivingResults.stream()
              .filter(batch -> batch.getBatch() == actual.getBatch())
              .findFirst()
              .orElse(
                  untrainedBatches.contains(actual.getBatch())
                      ? original.getBatchAt(offset)
                      : addIncrements(expected.getBatchAt(offset)));
      assertThat(actual).as("offset %d", offset).isEqualTo(Columns.sliceResults(reference, offset));
      resultCount += Columns.countResults(actual);
    }
    for (OffsetRange range : subscriber.skippedRanges) {
      assertThat(LongStream.range(range.getFirstOffset(), range.getEndOffset()))
          .allMatch(this::isSkipped);
      resultCount += range.getEndOffset() - range.getFirstOffset();
    }
    assertThat(resultCount).isEqualTo(original.getEndOffset());
  }

  boolean isSkipped(long offset) {
    return skippedRanges.stream()
        .anyMatch(range -> offset >= range.getFirstOffset() && offset < range.getEndOffset());
  }

  /** Copies the marks of the next skip, before a checkpoint releases their entries. */
  private void copyMarks(BatchOrder order, int skipCount, Map<Long, EntrySkip> marksByBatch) {
    if (cluster.history.getState().getSkips().getHistory().getCount() == skipCount) {
      cluster.scheduler.schedule(100_000, () -> copyMarks(order, skipCount, marksByBatch));
      return;
    }
    LongStream.range(order.getCheckpoint().getNextBatch(), order.getNextBatch())
        .mapToObj(order::getBatch)
        .filter(OrderedBatch::hasSkip)
        .forEach(entry -> marksByBatch.put(entry.getBatch(), entry.getSkip()));
  }

  /** Below the first changed offset, only a range whose model is lost does not train. */
  private void recordUntrainedBatches(
      SkipLostEventsResponse response, Map<Long, EntrySkip> marksByBatch) {
    boolean isModelLost = false;
    for (OrderedBatch entry : entries) {
      EntrySkip mark = marksByBatch.get(entry.getBatch());
      if (mark == null) {
        continue;
      }
      if (mark.getVersionIncrement() > entry.getSkip().getVersionIncrement()) {
        isModelLost = true;
        versionIncrementsByBatch.put(entry.getBatch(), mark.getVersionIncrement());
      }
      if (response.hasFirstChangedOffset()
          && (isModelLost || entry.getFirstOffset() >= response.getFirstChangedOffset())) {
        untrainedBatches.add(entry.getBatch());
      }
    }
  }

  private ExpectedResults computeExpectedResults() {
    return cluster.history.getExpectedResults().omitTraining(untrainedBatches);
  }

  private ResultBatch addIncrements(ResultBatch batch) {
    long increment =
        versionIncrementsByBatch.headMap(batch.getBatch()).values().stream()
            .mapToLong(Long::longValue)
            .sum();
    return batch.toBuilder().setModelVersion(batch.getModelVersion() + increment).build();
  }

  private Set<OrderedBatch> selectEntries(Predicate<OrderedBatch> condition) {
    return entries.stream().filter(condition).collect(Collectors.toSet());
  }
}
