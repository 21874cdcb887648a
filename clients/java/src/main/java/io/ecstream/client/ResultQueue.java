package io.ecstream.client;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** The hand-over of results from the I/O thread to the polling thread. Thread-safe. */
final class ResultQueue {
  private static final long MAX_BYTES = 16L << 20;

  private final Runnable onSpaceFreed;
  private List<ResultColumns> batches = new ArrayList<>();
  private long byteCount;
  private @Nullable RuntimeException failure;

  /** Creates a queue that calls {@code onSpaceFreed} when it ceases to be full. */
  ResultQueue(Runnable onSpaceFreed) {
    this.onSpaceFreed = onSpaceFreed;
  }

  synchronized void addBatch(ResultColumns batch) {
    batches.add(batch);
    byteCount += batch.getMessage().getSerializedSize();
    notifyAll();
  }

  synchronized boolean isFull() {
    return byteCount >= MAX_BYTES;
  }

  /** Makes {@link #takeBatches} throw {@code cause} once the queue is empty. */
  synchronized void fail(RuntimeException cause) {
    failure = cause;
    notifyAll();
  }

  /** Waits up to {@code timeoutNanos} for a batch, and returns all that are queued. */
  synchronized List<ResultColumns> takeBatches(long timeoutNanos) throws InterruptedException {
    long startNanos = System.nanoTime();
    while (batches.isEmpty()) {
      if (failure != null) {
        throw failure;
      }
      long remainingNanos = timeoutNanos - (System.nanoTime() - startNanos);
      if (remainingNanos <= 0) {
        return List.of();
      }
      TimeUnit.NANOSECONDS.timedWait(this, remainingNanos);
    }
    if (isFull() && failure == null) {
      onSpaceFreed.run();
    }
    List<ResultColumns> taken = batches;
    batches = new ArrayList<>();
    byteCount = 0;
    return taken;
  }
}
