package io.ecstream.kafka.importer;

import com.google.protobuf.ByteString;
import io.ecstream.client.Producer;
import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.ConnectorStage;
import io.ecstream.kafka.loss.TopicPosition;
import java.time.Duration;
import java.util.Optional;
import org.apache.kafka.common.KafkaException;

/**
 * Sends the records of a shard as events, exactly once. The offsets of its partitions are the
 * cursor of each request, so the cluster commits them atomically with the events. Offsets that
 * follow the last event, such as those of an aborted transaction, are committed by themselves.
 */
final class StepSender {
  private static final Duration CURSOR_COMMIT_INTERVAL = Duration.ofSeconds(1);

  /** An idle shard learns only from a commit that a restore has discarded its events. */
  private static final Duration IDLE_COMMIT_INTERVAL = Duration.ofSeconds(5);

  private final Producer producer;
  private final TopicPosition position;
  private final ConnectorListener listener;
  private ByteString sentCursor;
  private long sentCursorNanos = System.nanoTime();

  StepSender(Producer producer, TopicPosition position, ConnectorListener listener) {
    this.producer = producer;
    this.position = position;
    this.listener = listener;
    this.sentCursor = producer.getCursor();
  }

  void sendRecords(TopicReader reader, boolean stopsAtEnd) throws InterruptedException {
    try {
      while (!reader.isJobOutdated() && !(stopsAtEnd && reader.hasReachedInitialEnd())) {
        Optional<ImportStep> step = reader.pollStep();
        if (step.isPresent()) {
          sendStep(step.get());
        } else {
          producer.flush(Duration.ZERO); // Throws if another process has fenced the last request.
        }
        if (System.nanoTime() - sentCursorNanos > CURSOR_COMMIT_INTERVAL.toNanos()) {
          commitPosition();
        }
      }
    } catch (KafkaException e) {
      // This throws instead if the shard is fenced, whose position says nothing about a loss.
      producer.commitCursor(updateSentCursor());
      throw e;
    }
    commitPosition();
  }

  // The next call of the producer throws the failure of any of its futures.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendStep(ImportStep step) throws InterruptedException {
    step.skippedRecords().forEach(skipped -> listener.onInvalidRecord(skipped.problem()));
    if (step.request() != null) {
      int eventCount = step.request().getEventCount();
      long startNanos = System.nanoTime();
      producer
          .send(step.request(), updateSentCursor())
          .thenRun(
              () -> {
                listener.onStageEnd(ConnectorStage.COMMIT, System.nanoTime() - startNanos);
                listener.onCommit(eventCount);
              });
    }
    if (step.failure() != null) {
      throw step.failure();
    }
  }

  /** Returns once the position and every event before it are committed. */
  private void commitPosition() throws InterruptedException {
    boolean isIdleCommitDue =
        producer.getCommittedSequence() > 0
            && System.nanoTime() - sentCursorNanos > IDLE_COMMIT_INTERVAL.toNanos();
    if (position.toCursor().equals(sentCursor) && !isIdleCommitDue) {
      producer.flush();
    } else {
      producer.commitCursor(updateSentCursor());
    }
  }

  private ByteString updateSentCursor() {
    sentCursor = position.toCursor();
    sentCursorNanos = System.nanoTime();
    return sentCursor;
  }
}
