package io.ecstream.bench.load;

import io.ecstream.bench.measure.RunClock;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.ResultBatch;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.BlockingQueue;
import java.util.function.Consumer;

/**
 * Timestamps results on one thread and hands them to another, so that checking adds no latency. If
 * checking falls seconds behind, the queue fills and the delay does count as latency.
 */
public final class ResultReceiver {
  /** About 500 MB of results, and 5 s at 3 million events/s. */
  private static final int MAX_QUEUED_BATCHES = 32_768;

  /** The consuming thread polls, so that the receiving thread never has to wake it. */
  private static final long CONSUME_INTERVAL_MILLIS = 5;

  /** A micro-batch and the time at which the subscriber returned it. */
  public record Receipt(long timeNanos, ResultBatch batch) {}

  private final BlockingQueue<Receipt> receipts = new ArrayBlockingQueue<>(MAX_QUEUED_BATCHES);
  private volatile long receivedCount;
  private volatile boolean isStopRequested;
  private volatile boolean hasStopped;

  /** Polls {@code source} until {@link #requestStop}. */
  public void receiveResults(ResultSource source, RunClock clock) throws InterruptedException {
    try {
      long eventCount = 0;
      while (!isStopRequested) {
        List<ResultBatch> batches = source.pollResults();
        long timeNanos = clock.getNanos();
        for (ResultBatch batch : batches) {
          receipts.put(new Receipt(timeNanos, batch));
          eventCount += Columns.countEvents(batch.getEvents());
        }
        receivedCount = eventCount;
      }
    } finally {
      hasStopped = true;
    }
  }

  /** Passes every receipt to {@code consumer}, until {@link #receiveResults} has returned. */
  public void consumeReceipts(Consumer<Receipt> consumer) throws InterruptedException {
    List<Receipt> pending = new ArrayList<>();
    while (!hasStopped || !receipts.isEmpty()) {
      if (receipts.drainTo(pending, 256) == 0) {
        Thread.sleep(CONSUME_INTERVAL_MILLIS);
      }
      pending.forEach(consumer);
      pending.clear();
    }
  }

  public long getReceivedCount() {
    return receivedCount;
  }

  public void requestStop() {
    isStopRequested = true;
  }
}
