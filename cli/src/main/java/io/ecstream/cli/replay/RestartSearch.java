package io.ecstream.cli.replay;

import io.ecstream.cli.replay.ResultBatch.Mismatch;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Replays micro-batches, and backtracks to find where producers restarted under a later job, which
 * results do not record. The limits can only cause a mismatch: each accepted micro-batch has been
 * recomputed from the state that the accepted ones before it give.
 */
final class RestartSearch {
  private static final long MAX_RETAINED_BYTES = 128L << 20;

  /** Bounds the work of the search for one micro-batch. */
  private static final long MAX_REPLAYED_BYTES = 16 * MAX_RETAINED_BYTES;

  /** A micro-batch, the state before it, and its untried candidates. */
  private static final class ChoicePoint {
    final ResultBatch batch;
    final ReplayedRun.Snapshot snapshot;
    final Map<ProducerJobs, Integer> startIndexes;
    final long byteCount;
    @Nullable Iterator<int[]> candidates;

    ChoicePoint(
        ResultBatch batch, ReplayedRun.Snapshot snapshot, Map<ProducerJobs, Integer> startIndexes) {
      this.batch = batch;
      this.snapshot = snapshot;
      this.startIndexes = startIndexes;
      byteCount = batch.estimateBytes() + snapshot.estimateBytes();
    }
  }

  private final ReplayedRun run;
  private final Deque<ChoicePoint> choicePoints = new ArrayDeque<>();
  private long retainedBytes;

  /** A producer that is absent has the job index 0. */
  private Map<ProducerJobs, Integer> jobIndexesByProducer = Map.of();

  RestartSearch(ReplayedRun run) {
    this.run = run;
  }

  /** Throws {@link IllegalArgumentException} with the highest offset that any candidate reached. */
  void checkBatch(ResultBatch batch) {
    if (choicePoints.isEmpty() && !mayHaveRestart(batch)) {
      Mismatch mismatch = batch.replayEvents(run, listCurrentIndexes(batch));
      if (mismatch != null) {
        throw mismatch.createException();
      }
      return;
    }
    Mismatch mismatch = appendBatch(batch);
    if (mismatch != null) {
      searchRestarts(mismatch);
    }
    while (retainedBytes > MAX_RETAINED_BYTES) {
      retainedBytes -= choicePoints.removeFirst().byteCount;
    }
  }

  private void searchRestarts(Mismatch firstMismatch) {
    Deque<ResultBatch> pendingBatches = new ArrayDeque<>();
    Mismatch furthestMismatch = firstMismatch;
    Mismatch mismatch = firstMismatch;
    long replayedBytes = 0;
    while (mismatch != null || !pendingBatches.isEmpty()) {
      if (mismatch != null && mismatch.offset() > furthestMismatch.offset()) {
        furthestMismatch = mismatch;
      }
      if (choicePoints.isEmpty() || replayedBytes > MAX_REPLAYED_BYTES) {
        throw furthestMismatch.createException();
      }
      ChoicePoint point = choicePoints.getLast();
      replayedBytes += point.byteCount;
      if (mismatch == null) {
        mismatch = appendBatch(pendingBatches.pop());
        continue;
      }
      run.restoreSnapshot(point.snapshot);
      jobIndexesByProducer = point.startIndexes;
      if (point.candidates == null) {
        point.candidates =
            new RestartCandidates(run, point.batch, point.startIndexes).listCandidates().iterator();
      }
      if (point.candidates.hasNext()) {
        mismatch = replayCandidate(point.batch, point.candidates.next());
      } else {
        retainedBytes -= choicePoints.removeLast().byteCount;
        pendingBatches.push(point.batch);
      }
    }
  }

  /** Replays {@code batch} without a restart. */
  private @Nullable Mismatch appendBatch(ResultBatch batch) {
    choicePoints.add(new ChoicePoint(batch, run.takeSnapshot(), jobIndexesByProducer));
    retainedBytes += choicePoints.getLast().byteCount;
    return batch.replayEvents(run, listCurrentIndexes(batch));
  }

  private @Nullable Mismatch replayCandidate(ResultBatch batch, int[] jobIndexes) {
    jobIndexesByProducer = new HashMap<>(jobIndexesByProducer);
    for (int row = 0; row < jobIndexes.length; row++) {
      jobIndexesByProducer.put(batch.events().get(row).producerJobs(), jobIndexes[row]);
    }
    return batch.replayEvents(run, jobIndexes);
  }

  private int[] listCurrentIndexes(ResultBatch batch) {
    return batch.events().stream().mapToInt(this::getCurrentIndex).toArray();
  }

  private boolean mayHaveRestart(ResultBatch batch) {
    long epoch = run.getEpochAtBatch(batch.results().getFirst().batch());
    return batch.events().stream()
        .anyMatch(event -> getCurrentIndex(event) + 1 < event.producerJobs().countJobs(epoch));
  }

  private int getCurrentIndex(EventFinder.Event event) {
    return jobIndexesByProducer.getOrDefault(event.producerJobs(), 0);
  }
}
