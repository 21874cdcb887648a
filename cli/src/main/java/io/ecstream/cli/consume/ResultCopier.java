package io.ecstream.cli.consume;

import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.csv.ResultCsvWriter;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.client.UnknownOutcomeException;
import java.io.Flushable;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Writes a subscriber's results, and commits its position only after the output is synced. */
final class ResultCopier {
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(100);

  private final Subscriber subscriber;
  private final ResultCsvWriter writer;
  private final Flushable outputSync;
  private long writtenOffset;
  private volatile long committedOffset;

  /** {@code outputSync} makes flushed rows durable; it is called while later rows are written. */
  ResultCopier(Subscriber subscriber, ResultCsvWriter writer, Flushable outputSync) {
    this.subscriber = subscriber;
    this.writer = writer;
    this.outputSync = outputSync;
    this.writtenOffset = subscriber.getNextOffset();
    this.committedOffset = writtenOffset;
  }

  /** Returns once the results below {@code endOffset} are written, synced and committed. */
  void copyResults(long endOffset, ProgressReporter progress)
      throws IOException, InterruptedException, ExecutionException {
    Future<?> commit = startCommit();
    long commitNanos = System.nanoTime();
    while (writtenOffset < endOffset) {
      for (ResultColumns batch : subscriber.poll(COMMIT_INTERVAL)) {
        int rowCount = Math.clamp(endOffset - writtenOffset, 0, batch.getRowCount());
        writer.writeResults(batch, rowCount);
        writtenOffset += rowCount;
        progress.addCount(rowCount);
      }
      writer.flush();
      if (commit.isDone() && System.nanoTime() - commitNanos >= COMMIT_INTERVAL.toNanos()) {
        commit.get();
        commit = startCommit();
        commitNanos = System.nanoTime();
      }
    }
    commit.get();
    outputSync.flush();
    subscriber.commit(writtenOffset);
  }

  private Future<?> startCommit() {
    long offset = writtenOffset;
    FutureTask<Long> task = new FutureTask<>(() -> tryCommit(offset));
    Thread.ofVirtual().start(task);
    return task;
  }

  private long tryCommit(long offset) throws IOException, InterruptedException {
    if (offset > committedOffset) {
      outputSync.flush();
      try {
        subscriber.commit(offset);
        committedOffset = offset;
      } catch (UnknownOutcomeException _) {
        // The cluster is unreachable. The next attempt repeats the commit.
      }
    }
    return committedOffset;
  }
}
