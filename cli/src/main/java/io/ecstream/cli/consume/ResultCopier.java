package io.ecstream.cli.consume;

import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.csv.ResultCsvWriter;
import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.client.UnknownOutcomeException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;

/** Writes a subscriber's results, and commits only those whose delivery the output confirms. */
final class ResultCopier {
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(100);
  private static final int TARGET_WRITE_BYTES = 1 << 15;

  private final Subscriber subscriber;
  private final ResultOutput output;
  private final Queue<ResultColumns> polledBatches = new ArrayDeque<>();
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private final ResultCsvWriter writer;

  /** Follows the last written row. Only this is committed, so that a file's end can be verified. */
  private long writtenOffset;

  /** Follows the last row in {@code buffer}. */
  private long bufferedOffset;

  private volatile long committedOffset;

  ResultCopier(Subscriber subscriber, ResultOutput output, ResultFormat format) {
    this.writer = new ResultCsvWriter(buffer, format);
    this.subscriber = subscriber;
    this.output = output;
    this.writtenOffset = subscriber.getNextOffset();
    this.committedOffset = writtenOffset;
  }

  /**
   * Copies and commits the results below {@code endOffset}, and returns the first unwritten offset.
   * That is below {@code endOffset} only if the output was rotated or {@code stopSignal} was
   * received.
   */
  long copyResults(
      long endOffset, StopSignal stopSignal, ProgressReporter progress, WaitReasons waits)
      throws IOException, InterruptedException, ExecutionException {
    waits.setSubscriber(subscriber);
    Future<?> commit = startCommit();
    long commitNanos = System.nanoTime();
    long nextOffset = writtenOffset;
    while (nextOffset < endOffset && !stopSignal.isReceived()) {
      waits.setNextOffset(nextOffset);
      int rowCount = fillBuffer(endOffset);
      if (rowCount > 0) {
        waits.setWriting(true);
        output.setHistoryToken(subscriber.getHistoryToken());
        boolean isWritten = output.tryWriteRows(buffer.toByteArray(), bufferedOffset);
        waits.setWriting(false);
        if (!isWritten) {
          break;
        }
        writtenOffset = bufferedOffset;
      } else if (output.isRotated()) {
        break;
      }
      nextOffset =
          polledBatches.isEmpty()
              ? subscriber.getNextOffset()
              : polledBatches.element().getFirstOffset();
      progress.addCount(rowCount);
      if (commit.isDone() && System.nanoTime() - commitNanos >= COMMIT_INTERVAL.toNanos()) {
        commit.get();
        commit = startCommit();
        commitNanos = System.nanoTime();
      }
    }
    commit.get();
    while (committedOffset < writtenOffset) {
      waits.setWriting(true);
      long deliveredOffset = output.confirmDelivery();
      waits.setWriting(false);
      tryCommit(deliveredOffset);
    }
    return nextOffset;
  }

  /** Replaces the buffer's content with rows below {@code endOffset}, and returns their count. */
  private int fillBuffer(long endOffset) throws IOException, InterruptedException {
    if (polledBatches.isEmpty()) {
      polledBatches.addAll(subscriber.poll(COMMIT_INTERVAL));
    }
    buffer.reset();
    int rowCount = 0;
    while (!polledBatches.isEmpty() && buffer.size() < TARGET_WRITE_BYTES) {
      ResultColumns batch = polledBatches.remove();
      int batchRowCount = Math.clamp(endOffset - batch.getFirstOffset(), 0, batch.getRowCount());
      if (batchRowCount > 0) {
        bufferedOffset = batch.getFirstOffset() + batchRowCount;
      }
      writer.writeResults(batch, batchRowCount);
      writer.flush();
      rowCount += batchRowCount;
    }
    return rowCount;
  }

  private Future<?> startCommit() {
    long offset = writtenOffset;
    FutureTask<Long> task =
        new FutureTask<>(
            () -> offset > committedOffset ? tryCommit(output.confirmDelivery()) : offset);
    Thread.ofVirtual().start(task);
    return task;
  }

  private long tryCommit(long offset) throws IOException, InterruptedException {
    if (offset > committedOffset) {
      try {
        subscriber.commit(offset);
        committedOffset = offset;
        output.recordCommit(offset);
      } catch (UnknownOutcomeException _) {
        // The cluster is unreachable. The next attempt repeats the commit.
      }
    }
    return committedOffset;
  }
}
