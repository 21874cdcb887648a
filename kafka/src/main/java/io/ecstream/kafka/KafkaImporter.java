package io.ecstream.kafka;

import com.google.protobuf.ByteString;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerInspector;
import io.ecstream.client.ProducerOptions;
import io.ecstream.protocol.v1.JobDescription;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;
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

  /**
   * Continues at the cursor of the producer id, and opens it again for each job update that changes
   * the fields.
   *
   * @param onOpen gets each producer that is opened
   */
  public static void importTopic(
      KafkaClients kafka,
      ClientConfig cluster,
      ImportOptions options,
      ConnectorListener listener,
      Consumer<Producer> onOpen)
      throws InterruptedException {
    try (ProducerInspector inspector = new ProducerInspector(cluster)) {
      boolean isComplete = false;
      while (!isComplete) {
        List<JobDescription> jobs = inspector.fetchJobs();
        ProducerOptions producerOptions =
            ProducerOptions.DEFAULTS.withJobEpoch(jobs.getLast().getJobEpoch());
        try (Producer producer = Producer.open(cluster, options.producerId(), producerOptions)) {
          onOpen.accept(producer);
          StepDecoder decoder =
              new StepDecoder(producer, options.createFormat().apply(jobs), options, listener);
          JobWatcher jobWatcher = new JobWatcher(inspector, jobs.getLast(), listener);
          isComplete = importUnderJob(kafka, producer, options, decoder, jobWatcher, listener);
        }
      }
    }
  }

  /** Returns true at the end of the import, and false after a job update. */
  private static boolean importUnderJob(
      KafkaClients kafka,
      Producer producer,
      ImportOptions options,
      StepDecoder decoder,
      JobWatcher jobWatcher,
      ConnectorListener listener)
      throws InterruptedException {
    try (Admin admin = kafka.createAdmin()) {
      TopicPosition position =
          new TopicPosition(KafkaClients.describeTopic(admin, options.topic()).topicId());
      if (!position.loadCursor(producer.getCursor()) && producer.getCommittedSequence() > 0) {
        throw new IllegalArgumentException(
            "the producer id has committed %d events of another input, or of an earlier topic named '%s'; pass an unused --producer-id"
                .formatted(producer.getCommittedSequence(), options.topic()));
      }
      try (TopicReader reader =
          new TopicReader(kafka, admin, options, position, decoder, jobWatcher, listener)) {
        reader.startReaders();
        new KafkaImporter(producer, position, listener).sendRecords(reader, options.stopsAtEnd());
        return !reader.isJobOutdated();
      }
    }
  }

  private void sendRecords(TopicReader reader, boolean stopsAtEnd) throws InterruptedException {
    try {
      while (!reader.isJobOutdated() && !(stopsAtEnd && reader.hasReachedInitialEnd())) {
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
    if (reader.isJobOutdated()) {
      // This fails if a later import has fenced this one, which must then not open the id again.
      producer.commitCursor(updateSentCursor());
    } else {
      commitPosition();
    }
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
