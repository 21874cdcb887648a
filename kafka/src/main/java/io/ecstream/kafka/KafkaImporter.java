package io.ecstream.kafka;

import com.google.protobuf.ByteString;
import io.ecstream.client.Producer;
import java.time.Duration;
import java.util.Optional;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.common.KafkaException;

/**
 * Sends the records of a topic as events, exactly once. The offsets of all partitions are the
 * cursor of each request, so the cluster commits them atomically with the events. Offsets that
 * follow the last event, such as those of an aborted transaction, are committed by themselves.
 */
public final class KafkaImporter {
  private static final Duration CURSOR_COMMIT_INTERVAL = Duration.ofSeconds(1);

  private final Producer producer;
  private final TopicPosition position;
  private final ConnectorListener listener;
  private ByteString sentCursor;
  private long sentCursorNanos = System.nanoTime();

  private KafkaImporter(Producer producer, TopicPosition position, ConnectorListener listener) {
    this.producer = producer;
    this.position = position;
    this.listener = listener;
    this.sentCursor = producer.getCursor();
  }

  /** Continues at the cursor of {@code producer}, which nothing else may send to. */
  public static void importTopic(
      KafkaClients kafka, Producer producer, ImportOptions options, ConnectorListener listener)
      throws InterruptedException {
    try (Admin admin = kafka.createAdmin()) {
      TopicPosition position =
          new TopicPosition(KafkaClients.describeTopic(admin, options.topic()).topicId());
      if (!position.loadCursor(producer.getCursor()) && producer.getCommittedSequence() > 0) {
        throw new IllegalArgumentException(
            "the producer id has committed %d events of another input, or of an earlier topic named '%s'; pass an unused --producer-id"
                .formatted(producer.getCommittedSequence(), options.topic()));
      }
      StepDecoder decoder = new StepDecoder(producer, options);
      try (TopicReader reader =
          new TopicReader(kafka, admin, options, position, decoder, listener)) {
        reader.startReaders();
        new KafkaImporter(producer, position, listener).sendRecords(reader, options.stopsAtEnd());
      }
    }
  }

  private void sendRecords(TopicReader reader, boolean stopsAtEnd) throws InterruptedException {
    try {
      while (!stopsAtEnd || !reader.hasReachedInitialEnd()) {
        Optional<ImportStep> step = reader.pollStep();
        if (step.isPresent()) {
          sendStep(step.get());
        }
        if (System.nanoTime() - sentCursorNanos > CURSOR_COMMIT_INTERVAL.toNanos()) {
          commitPosition();
        }
      }
    } catch (KafkaException e) {
      commitPosition();
      throw e;
    }
    commitPosition();
  }

  // The next call of the producer throws the failure of any of its futures.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendStep(ImportStep step) throws InterruptedException {
    step.skippedRecords().forEach(listener::onSkip);
    if (step.request() != null) {
      int eventCount = step.request().getEventCount();
      producer
          .send(step.request(), updateSentCursor())
          .thenRun(() -> listener.onCommit(eventCount));
    }
    if (step.failure() != null) {
      throw step.failure();
    }
  }

  /** Returns once the position and every event before it are committed. */
  private void commitPosition() throws InterruptedException {
    if (position.toCursor().equals(sentCursor)) {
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
