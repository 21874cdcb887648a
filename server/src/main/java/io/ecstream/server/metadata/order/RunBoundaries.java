package io.ecstream.server.metadata.order;

import io.ecstream.server.wire.RecordId;
import java.util.ArrayList;
import java.util.List;
import java.util.function.ToIntFunction;

/** The rules by which the nodes divide a run, into micro-batches and into dispatches. */
public final class RunBoundaries {
  /** A run that takes more than this fraction of a window is dispatched in parts. */
  private static final int MAX_WITHHELD_DIVISOR = 4;

  private RunBoundaries() {}

  /**
   * Returns the requests of each micro-batch that a {@code RunCommit} forms if it accepts all. From
   * cluster version 7, this is a rule of the log.
   */
  public static <T> List<List<T>> splitRequests(
      List<T> requests, ToIntFunction<T> countEvents, int maxBatchEvents) {
    List<List<T>> batches = new ArrayList<>();
    int startIndex = 0;
    int eventCount = 0;
    for (int index = 0; index < requests.size(); index++) {
      eventCount += countEvents.applyAsInt(requests.get(index));
      if (index + 1 == requests.size()
          || eventCount + countEvents.applyAsInt(requests.get(index + 1)) > maxBatchEvents) {
        batches.add(requests.subList(startIndex, index + 1));
        startIndex = index + 1;
        eventCount = 0;
      }
    }
    return batches;
  }

  /**
   * Returns the start of the run that the window from {@code firstBatch} to {@code endBatch} cuts,
   * or else {@code endBatch}. Each part of a run costs as many messages as the whole, and a
   * finished part would open the window for another part, which the next run boundary cuts again
   * (journal/run-bookkeeping.md).
   */
  public static long findDispatchEnd(BatchOrder order, long firstBatch, long endBatch) {
    if (endBatch >= order.getNextBatch()) {
      return endBatch;
    }
    RecordId nextId = order.getBatch(endBatch).getRecord().getId();
    long minEndBatch = endBatch - (endBatch - firstBatch) / MAX_WITHHELD_DIVISOR;
    for (long batch = endBatch; batch >= minEndBatch && batch > firstBatch; batch--) {
      if (!order.getBatch(batch - 1).getRecord().getId().equals(nextId)) {
        return batch;
      }
    }
    return endBatch;
  }
}
