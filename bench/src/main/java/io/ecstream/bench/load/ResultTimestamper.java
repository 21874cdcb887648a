package io.ecstream.bench.load;

import io.ecstream.bench.measure.RunClock;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.ResultBatch;
import java.util.List;

/**
 * Timestamps results on one thread and hands them to another, so that checking adds no latency. If
 * checking falls seconds behind, the queue fills and the delay does count as latency.
 */
public final class ResultTimestamper {
  /** About 500 MB of results, and 5 s at 3 million events/s. */
  private static final int MAX_QUEUED_BATCHES = 32_768;

  /** A micro-batch and the time at which the subscriber returned it. */
  public record Receipt(long timeNanos, ResultBatch batch) {}

  private final PolledQueue<Receipt> receipts = new PolledQueue<>(MAX_QUEUED_BATCHES);
  private volatile long receivedCount;
  private volatile boolean isStopRequested;

  /** Polls {@code source} until {@link #requestStop}. */
  public void receiveResults(ResultSource source, RunClock clock) throws InterruptedException {
    try {
      long eventCount = 0;
      while (!isStopRequested) {
        List<ResultBatch> batches = source.pollResults();
        long timeNanos = clock.getNanos();
        for (ResultBatch batch : batches) {
          receipts.addItem(new Receipt(timeNanos, batch));
          eventCount += Columns.countEvents(batch.getEvents());
        }
        receivedCount = eventCount;
      }
    } finally {
      receipts.markComplete();
    }
  }

  /** Passes every receipt to {@code consumer}, until {@link #receiveResults} has returned. */
  public void consumeReceipts(PolledQueue.ItemHandler<Receipt> consumer)
      throws InterruptedException {
    receipts.consumeItems(consumer);
  }

  public long getReceivedCount() {
    return receivedCount;
  }

  public void requestStop() {
    isStopRequested = true;
  }
}
