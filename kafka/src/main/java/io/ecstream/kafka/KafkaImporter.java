package io.ecstream.kafka;

import com.google.protobuf.ByteString;
import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.Producer;
import io.ecstream.protocol.InvalidEventException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.TopicPartition;
import org.jspecify.annotations.Nullable;

/**
 * Sends the records of a topic as events, exactly once. The offsets of all partitions are the
 * cursor of each request, so the cluster commits them atomically with the events. Offsets that
 * follow the last event, such as those of an aborted transaction, are committed by themselves.
 */
public final class KafkaImporter {
  private static final Duration CURSOR_COMMIT_INTERVAL = Duration.ofSeconds(1);

  /** A record's event, or else its fault. */
  private record DecodedRecord(
      ConsumerRecord<byte[], byte[]> source, @Nullable Event event, String fault) {}

  private record DecodedPoll(
      List<DecodedRecord> records, Map<TopicPartition, OffsetAndMetadata> nextOffsets) {}

  private final Producer producer;
  private final ImportOptions options;
  private final TopicPosition position;
  private final ConnectorListener listener;
  private final EventDecoder decoder;
  private final EventColumnsBuilder request = new EventColumnsBuilder();
  private ByteString sentCursor;
  private long sentCursorNanos = System.nanoTime();

  private KafkaImporter(
      Producer producer,
      ImportOptions options,
      TopicPosition position,
      ConnectorListener listener) {
    this.producer = producer;
    this.options = options;
    this.position = position;
    this.listener = listener;
    this.sentCursor = producer.getCursor();
    this.decoder = new EventDecoder(producer.getJob(), options.allowsAbsentFeatures());
  }

  /** Continues at the cursor of {@code producer}, which nothing else may send to. */
  public static void importTopic(
      KafkaClients kafka, Producer producer, ImportOptions options, ConnectorListener listener)
      throws InterruptedException {
    try (Admin admin = kafka.createAdmin();
        Consumer<byte[], byte[]> consumer = kafka.createConsumer()) {
      TopicPosition position =
          new TopicPosition(KafkaClients.describeTopic(admin, options.topic()).topicId());
      if (!position.loadCursor(producer.getCursor()) && producer.getCommittedSequence() > 0) {
        throw new IllegalArgumentException(
            "the producer id has committed %d events of another input, or of an earlier topic named '%s'; pass an unused --producer-id"
                .formatted(producer.getCommittedSequence(), options.topic()));
      }
      new KafkaImporter(producer, options, position, listener)
          .sendRecords(new TopicReader(admin, consumer, options, position, listener));
    }
  }

  private void sendRecords(TopicReader reader) throws InterruptedException {
    try {
      reader.validatePosition();
      if (options.stopsAtEnd()) {
        reader.reportOpenTransactions();
      }
      while (!options.stopsAtEnd() || !reader.hasReachedInitialEnd()) {
        addPolledRecords(reader);
        sendRequest();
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

  private void addPolledRecords(TopicReader reader) throws InterruptedException {
    DecodedPoll poll = reader.pollRecords(this::decodeRecords);
    for (DecodedRecord record : poll.records()) {
      reader.checkGap(record.source().partition(), record.source().offset());
      addRecord(record);
    }
    // These also pass transaction markers and aborted records.
    for (Map.Entry<TopicPartition, OffsetAndMetadata> next : poll.nextOffsets().entrySet()) {
      reader.checkGap(next.getKey().partition(), next.getValue().offset());
      position.setNextOffset(next.getKey().partition(), next.getValue());
    }
  }

  /** Parsing JSON is most of the work, so it uses every core. The order is kept. */
  private DecodedPoll decodeRecords(ConsumerRecords<byte[], byte[]> records) {
    List<ConsumerRecord<byte[], byte[]>> list = new ArrayList<>(records.count());
    records.forEach(list::add);
    return new DecodedPoll(
        list.parallelStream().map(this::decodeRecord).toList(), records.nextOffsets());
  }

  private DecodedRecord decodeRecord(ConsumerRecord<byte[], byte[]> record) {
    try {
      Event event = decoder.decodeEvent(record.key(), record.value());
      return new DecodedRecord(record, event, "");
    } catch (InvalidEventException e) {
      return new DecodedRecord(record, null, e.getReason());
    }
  }

  private void addRecord(DecodedRecord record) throws InterruptedException {
    ConsumerRecord<byte[], byte[]> source = record.source();
    if (record.event() != null) {
      request.addEvent(record.event());
    } else {
      String problem =
          "topic '%s', partition %d, offset %d: %s"
              .formatted(options.topic(), source.partition(), source.offset(), record.fault());
      if (!options.skipsInvalidRecords()) {
        throw new KafkaException(problem + ". To continue without it, pass --skip-invalid");
      }
      listener.onSkip(problem);
    }
    position.setNextOffset(
        source.partition(), new OffsetAndMetadata(source.offset() + 1, source.leaderEpoch(), ""));
    if (request.getEventCount() == producer.getJob().getMaxRequestEvents()) {
      sendRequest();
    }
  }

  /** Returns once the position and every event before it are committed. */
  private void commitPosition() throws InterruptedException {
    sendRequest();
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

  // The next call of the producer throws the failure of any of its futures.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendRequest() throws InterruptedException {
    int eventCount = request.getEventCount();
    if (eventCount > 0) {
      producer
          .send(request.takeColumns(), updateSentCursor())
          .thenRun(() -> listener.onCommit(eventCount));
    }
  }
}
