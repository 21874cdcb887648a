package io.ecstream.server.metadata;

import io.ecstream.server.wire.RecordId;

/** The rule by which holders and sinks end the part of a window that is dispatched. */
public final class RunBoundaries {
  /** A run that takes more than this fraction of a window is dispatched in parts. */
  private static final int MAX_WITHHELD_DIVISOR = 4;

  private RunBoundaries() {}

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
