package io.ecstream.client;

import io.ecstream.client.receiving.ResultReceiver;
import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.protocol.v1.ResultBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The hand-over of results from the I/O thread to the polling thread. Thread-safe. */
final class ResultQueue {
  private static final long MAX_BYTES = 16L << 20;

  /** {@code nextOffset} follows {@code batches} and any later results that the filter excludes. */
  record PolledResults(List<ResultColumns> batches, long nextOffset, HistoryToken historyToken) {}

  private final Runnable onSpaceFreed;
  private List<ResultColumns> batches = new ArrayList<>();
  private long byteCount;
  private long nextOffset;
  private HistoryToken historyToken = HistoryToken.getDefaultInstance();
  private @Nullable RuntimeException failure;

  /** Creates a queue that calls {@code onSpaceFreed} when it ceases to be full. */
  ResultQueue(Runnable onSpaceFreed) {
    this.onSpaceFreed = onSpaceFreed;
  }

  /** Adds {@code runs}, which are the subscription's remaining results below {@code endOffset}. */
  synchronized void addResults(List<ResultBatch> runs, long endOffset, HistoryToken token) {
    for (ResultBatch run : runs) {
      batches.add(new ResultColumns(run));
      byteCount += ResultReceiver.estimateHeapBytes(run);
    }
    nextOffset = endOffset;
    historyToken = token;
    if (!runs.isEmpty()) {
      notifyAll();
    }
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
    while (batches.isEmpty()) {
      if (failure != null) {
        throw failure;
      }
      long remainingNanos = timeoutNanos - (System.nanoTime() - startNanos);
      if (remainingNanos <= 0) {
        return new PolledResults(List.of(), nextOffset, historyToken);
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    if (isFull() && failure == null) {
      onSpaceFreed.run();
    }
    List<ResultColumns> taken = batches;
    batches = new ArrayList<>();
    byteCount = 0;
    return new PolledResults(taken, nextOffset, historyToken);
  }
}
