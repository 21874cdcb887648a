package io.ecstream.kafka;

import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.Producer;
import io.ecstream.protocol.InvalidEventException;
import java.util.ArrayList;
import java.util.List;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.consumer.Consumer;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.ConsumerRecords;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Sends the records of a topic as events, exactly once. The offsets of all partitions are the
 * cursor of each request, so the cluster commits them atomically with the events.
 */
public final class KafkaImporter {
  /** A record's event, or else its fault. */
  private record DecodedRecord(int partition, long offset, @Nullable Event event, String fault) {}

  private final Producer producer;
  private final ImportOptions options;
  private final TopicPosition position;
  private final ConnectorListener listener;
  private final EventDecoder decoder;
  private final EventColumnsBuilder request = new EventColumnsBuilder();

  private KafkaImporter(
      Producer producer,
      ImportOptions options,
      TopicPosition position,
      ConnectorListener listener) {
    this.producer = producer;
    this.options = options;
    this.position = position;
    this.listener = listener;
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
      if (producer.getCommittedSequence() > 0 && !position.loadCursor(producer.getCursor())) {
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
      while (!options.stopsAtEnd() || !reader.hasReachedInitialEnd()) {
        ConsumerRecords<byte[], byte[]> records = reader.pollRecords();
        for (DecodedRecord record : decodeRecords(records)) {
          addRecord(record);
        }
        // These also pass transaction markers and aborted records.
        records
            .nextOffsets()
            .forEach(
                (partition, next) -> position.setNextOffset(partition.partition(), next.offset()));
        sendRequest();
      }
    } catch (KafkaException e) {
      sendRequest();
      producer.flush();
      throw e;
    }
    producer.flush();
  }

  /** Parsing JSON is most of the work, so it uses every core. The order is kept. */
  private List<DecodedRecord> decodeRecords(ConsumerRecords<byte[], byte[]> records) {
    List<ConsumerRecord<byte[], byte[]>> list = new ArrayList<>(records.count());
    records.forEach(list::add);
    return list.parallelStream().map(this::decodeRecord).toList();
  }

  private DecodedRecord decodeRecord(ConsumerRecord<byte[], byte[]> record) {
    try {
      Event event = decoder.decodeEvent(record.key(), record.value());
      return new DecodedRecord(record.partition(), record.offset(), event, "");
    } catch (InvalidEventException e) {
      return new DecodedRecord(record.partition(), record.offset(), null, e.getReason());
    }
  }

  private void addRecord(DecodedRecord record) throws InterruptedException {
    if (record.event() != null) {
      request.addEvent(record.event());
    } else {
      String problem =
          "topic '%s', partition %d, offset %d: %s"
              .formatted(options.topic(), record.partition(), record.offset(), record.fault());
      if (!options.skipsInvalidRecords()) {
        throw new KafkaException(problem + ". To continue without it, pass --skip-invalid");
      }
      listener.onSkip(problem);
    }
    position.setNextOffset(record.partition(), record.offset() + 1);
    if (request.getEventCount() == producer.getJob().getMaxRequestEvents()) {
      sendRequest();
    }
  }

  // The next call of the producer throws the failure of any of its futures.
  @SuppressWarnings("FutureReturnValueIgnored")
  private void sendRequest() throws InterruptedException {
    int eventCount = request.getEventCount();
    if (eventCount > 0) {
      producer
          .send(request.takeColumns(), position.toCursor())
          .thenRun(() -> listener.onCommit(eventCount));
    }
  }
}
