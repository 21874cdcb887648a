package io.ecstream.cli.replay;

import io.ecstream.client.Result;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;

/**
 * Compares results, in offset order, with the uncoded run of their events. Every method throws
 * {@link IllegalArgumentException} at the first disagreement.
 */
final class ReplayChecker {
  private final ReplayedRun run;
  private final EventFinder finder;
  private final boolean hasServedPredictions;
  private final int maxBatchEvents;
  private final RestartSearch search;

  // The current micro-batch.
  private final List<Result> results = new ArrayList<>();
  private final List<EventFinder.Event> events = new ArrayList<>();

  private long nextOffset;
  private long batchCount;

  ReplayChecker(ReplayedRun run, EventFinder finder, boolean hasServedPredictions) {
    this.hasServedPredictions = hasServedPredictions;
    this.run = run;
    this.finder = finder;
    search = new RestartSearch(run);
    nextOffset = run.getFirstOffset();
    maxBatchEvents = run.getJobsByEpoch().lastEntry().getValue().getBatchEventLimit();
  }

  void addResult(Result result, EventFinder.Key key) throws InterruptedException {
    if (result.offset() != nextOffset) {
      throw createMismatch(
          result,
          "expected offset %d; the results must be complete from %d"
              .formatted(nextOffset, run.getFirstOffset()));
    }
    if (!results.isEmpty() && result.batch() != results.getLast().batch()) {
      if (result.batch() < results.getLast().batch()) {
        throw createMismatch(result, "the batch number decreases to " + result.batch());
      }
      checkBatch();
    }
    if (results.size() == maxBatchEvents) {
      throw createMismatch(
          result, "batch %d has more than %d events".formatted(result.batch(), results.size()));
    }
    EventFinder.Event event =
        finder.takeEvent(key, candidate -> givesPrediction(candidate, result));
    if (event == null) {
      throw createMismatch(
          result,
          "the result is a duplicate or has no input event (" + key + ")" + run.getEpochAdvice());
    }
    if (hasServedPredictions
        && Double.compare(result.servedPrediction(), event.servedPrediction()) != 0) {
      throw createMismatch(
          result,
          "served_prediction is %s, expected %s"
              .formatted(result.servedPrediction(), event.servedPrediction()));
    }
    results.add(result);
    events.add(event);
    nextOffset++;
  }

  /** Checks the results that were added since the last call, as one micro-batch. */
  void checkBatch() {
    if (results.isEmpty()) {
      return;
    }
    search.checkBatch(new ResultBatch(List.copyOf(results), List.copyOf(events)));
    results.clear();
    events.clear();
    batchCount++;
  }

  long getBatchCount() {
    return batchCount;
  }

  /** The earlier micro-batches must have been checked. */
  private boolean givesPrediction(EventFinder.Event event, Result result) {
    return IntStream.range(0, event.producerJobs().countJobs(run.getEpochAtBatch(result.batch())))
        .anyMatch(jobIndex -> ResultBatch.givesPrediction(run, event, jobIndex, result));
  }

  private static IllegalArgumentException createMismatch(Result result, String reason) {
    return new ResultBatch.Mismatch(result.offset(), reason).createException();
  }
}
