package io.ecstream.cli.consume;

import com.google.common.base.Throwables;
import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.csv.ResultCsvWriter;
import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.client.EventsSkippedException;
import io.ecstream.client.ResultColumns;
import io.ecstream.client.Subscriber;
import io.ecstream.client.SubscriberFencedException;
import io.ecstream.client.UnknownOutcomeException;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Writes a subscriber's results, and commits only those whose delivery the output confirms. */
final class ResultCopier {
  private static final Duration COMMIT_INTERVAL = Duration.ofMillis(100);
  private static final int TARGET_WRITE_BYTES = 1 << 15;

  private final Subscriber subscriber;
  private final ResultOutput output;
  private final Consumer<String> skipListener;
  private final Queue<ResultColumns> polledBatches = new ArrayDeque<>();
  private final ByteArrayOutputStream buffer = new ByteArrayOutputStream();
  private final ResultCsvWriter writer;

  /** Follows the last written row. Only this is committed, so that a file's end can be verified. */
  private long writtenOffset;

  /** Follows the last row in {@code buffer}. */
  private long bufferedOffset;

  private volatile long committedOffset;

  /** The last lost events, until they are committed. */
  private @Nullable EventsSkippedException uncommittedSkip;

  /** The latest commit, which runs on a thread of its own, and its start. */
  private Future<?> commit = CompletableFuture.completedFuture(null);

  private long commitNanos = System.nanoTime();

  /** {@code skipListener} gets the description of each range of lost events. */
  ResultCopier(
      Subscriber subscriber,
      ResultOutput output,
      ResultFormat format,
      Consumer<String> skipListener) {
    this.skipListener = skipListener;
    this.writer = new ResultCsvWriter(buffer, format);
    this.subscriber = subscriber;
    this.output = output;
    this.writtenOffset = subscriber.getNextOffset();
    this.committedOffset = writtenOffset;
  }

  /**
   * Copies and commits the results below {@code endOffset}, or until {@code stopSignal} is
   * received, and finishes the output's file.
   */
  void copyResults(
      long endOffset, StopSignal stopSignal, ProgressReporter progress, WaitReasons waits)
      throws IOException, InterruptedException {
    waits.setSubscriber(subscriber);
    try {
      long nextOffset = writtenOffset;
      while (nextOffset < endOffset && !stopSignal.isReceived()) {
        waits.setNextOffset(nextOffset);
        progress.addCount(writeNextRows(endOffset, waits));
        nextOffset =
            polledBatches.isEmpty()
                ? subscriber.getNextOffset()
                : polledBatches.element().getFirstOffset();
        if (output.countRemainingBytes() == 0) {
          finishFile(waits);
        } else if (output.isCommitting()
            && commit.isDone()
            && System.nanoTime() - commitNanos >= COMMIT_INTERVAL.toNanos()) {
          awaitCommit();
          tryCommitSkip();
          startCommit();
        }
      }
      if (output.isCommitting()) {
        finishFile(waits);
      }
    } catch (ClosedPipeException e) {
      try {
        awaitCommit();
      } catch (ClosedPipeException _) {
        // The running commit has found the same, and has committed nothing.
      }
      throw e.describePosition(committedOffset);
    } catch (SubscriberFencedException e) {
      throw new IOException(
          "%s. The other reader can repeat the rows that this one has written from offset %d on"
              .formatted(e.getMessage(), committedOffset),
          e);
    }
  }

  /** Waits briefly for results below {@code endOffset}, writes some, and returns their count. */
  private int writeNextRows(long endOffset, WaitReasons waits)
      throws IOException, InterruptedException {
    int rowCount =
        fillBuffer(endOffset, Math.clamp(output.countRemainingBytes(), 1, TARGET_WRITE_BYTES));
    if (rowCount == 0) {
      output.verifyOutput();
      return 0;
    }
    waits.setWriting(true);
    output.writeRows(buffer.toByteArray(), bufferedOffset, subscriber.getHistoryToken());
    waits.setWriting(false);
    writtenOffset = bufferedOffset;
    return rowCount;
  }

  /** Commits every written row, however long the cluster is unreachable, and then finishes. */
  private void finishFile(WaitReasons waits) throws IOException, InterruptedException {
    awaitCommit();
    while (committedOffset < writtenOffset) {
      waits.setWriting(true);
      long deliveredOffset = output.confirmDelivery();
      waits.setWriting(false);
      tryCommit(deliveredOffset);
    }
    tryCommitSkip();
    output.finishFile();
  }

  /** Replaces the buffer's content with rows below {@code endOffset}, and returns their count. */
  private int fillBuffer(long endOffset, int targetBytes) throws IOException, InterruptedException {
    if (polledBatches.isEmpty()) {
      try {
        polledBatches.addAll(subscriber.poll(COMMIT_INTERVAL));
      } catch (EventsSkippedException e) {
        skipListener.accept("warning: " + e.getMessage());
        uncommittedSkip = e;
      }
    }
    buffer.reset();
    int rowCount = 0;
    while (!polledBatches.isEmpty() && buffer.size() < targetBytes) {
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

  private void startCommit() {
    long offset = writtenOffset;
    FutureTask<Long> task =
        new FutureTask<>(
            () -> offset > committedOffset ? tryCommit(output.confirmDelivery()) : offset);
    Thread.ofVirtual().start(task);
    commit = task;
    commitNanos = System.nanoTime();
  }

  private void awaitCommit() throws IOException, InterruptedException {
    try {
      commit.get();
    } catch (ExecutionException e) {
      Throwable cause = Objects.requireNonNull(e.getCause());
      Throwables.throwIfInstanceOf(cause, IOException.class);
      Throwables.throwIfUnchecked(cause);
      throw new IOException("the commit was interrupted", cause);
    }
  }

  /** The cluster holds a position at lost events, and a filter or shard may get no further row. */
  private void tryCommitSkip() throws InterruptedException {
    if (uncommittedSkip != null && committedOffset == writtenOffset) {
      try {
        subscriber.commitSkip(uncommittedSkip);
        uncommittedSkip = null;
      } catch (UnknownOutcomeException _) {
        // The cluster is unreachable. The next attempt, or the next run, repeats the commit.
      }
    }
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
