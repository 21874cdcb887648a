package io.ecstream.client;

import io.ecstream.client.receiving.ResultRun;
import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.protocol.v1.OffsetRange;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The hand-over of results from the I/O thread to the polling thread. Thread-safe. */
final class ResultQueue {
  private static final long MAX_BYTES = 16L << 20;

  /**
   * {@code nextOffset} follows {@code batches} and any later results that the filter excludes. With
   * {@code skippedRange}, there are no batches, and it follows that range.
   */
  record PolledResults(
      List<ResultRun> batches,
      long nextOffset,
      HistoryToken historyToken,
      @Nullable OffsetRange skippedRange) {}

  private final Runnable onSpaceFreed;

  /** What precedes {@code batches}: each skipped range, and the results before it. */
  private final Queue<PolledResults> earlierResults = new ArrayDeque<>();

  private List<ResultRun> batches = new ArrayList<>();
  private long byteCount;
  private long nextOffset;
  private HistoryToken historyToken = HistoryToken.getDefaultInstance();
  private @Nullable RuntimeException failure;

  /** Creates a queue that calls {@code onSpaceFreed} when it ceases to be full. */
  ResultQueue(Runnable onSpaceFreed) {
    this.onSpaceFreed = onSpaceFreed;
  }

  /** Adds {@code runs}, which are the subscription's remaining results below {@code endOffset}. */
  synchronized void addResults(List<ResultRun> runs, long endOffset, HistoryToken token) {
    for (ResultRun run : runs) {
      batches.add(run);
      byteCount += run.heapBytes();
    }
    nextOffset = endOffset;
    historyToken = token;
    if (!runs.isEmpty()) {
      notifyAll();
    }
  }

  synchronized void addSkippedRange(OffsetRange range, HistoryToken token) {
    if (!batches.isEmpty()) {
      earlierResults.add(new PolledResults(batches, nextOffset, historyToken, null));
      batches = new ArrayList<>();
    }
    nextOffset = range.getEndOffset();
    historyToken = token;
    earlierResults.add(new PolledResults(List.of(), nextOffset, token, range));
    notifyAll();
  }

  /** Drops the results that are not taken. Call it after {@link #recordFailure}. */
  synchronized void clearResults() {
    earlierResults.clear();
    batches = new ArrayList<>();
    byteCount = 0;
  }

  synchronized boolean isFull() {
    return byteCount >= MAX_BYTES;
  }

  /** Makes {@link #takeBatches} throw {@code cause} once the queue is empty. */
  synchronized void recordFailure(RuntimeException cause) {
    failure = cause;
    notifyAll();
  }

  /** Waits up to {@code timeoutNanos} for a batch, and returns all that are queued. */
  synchronized PolledResults takeBatches(long timeoutNanos) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (batches.isEmpty() && earlierResults.isEmpty()) {
      if (failure != null) {
        throw failure;
      }
      long remainingNanos = Math.max(0, timeoutNanos) - (System.nanoTime() - startNanos);
      if (remainingNanos <= 0) {
        return new PolledResults(List.of(), nextOffset, historyToken, null);
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    // The last of the earlier results frees the space if no batches follow it.
    if (earlierResults.size() > (batches.isEmpty() ? 1 : 0)) {
      return earlierResults.remove();
    }
    if (isFull() && failure == null) {
      onSpaceFreed.run();
    }
    byteCount = 0;
    if (!earlierResults.isEmpty()) {
      return earlierResults.remove();
    }
    List<ResultRun> taken = batches;
    batches = new ArrayList<>();
    return new PolledResults(taken, nextOffset, historyToken, null);
  }
}
