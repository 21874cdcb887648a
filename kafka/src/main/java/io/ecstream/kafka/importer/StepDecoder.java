package io.ecstream.kafka.importer;

import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.Producer;
import io.ecstream.config.fields.UnknownCategoryReporter;
import io.ecstream.kafka.ConnectorListener;
import io.ecstream.kafka.DeadLetters;
import io.ecstream.kafka.format.EventDecoder;
import io.ecstream.kafka.format.EventFormat;
import io.ecstream.kafka.format.InvalidRecord;
import io.ecstream.kafka.loss.RecordFingerprint;
import io.ecstream.kafka.loss.TopicPosition;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;
import org.apache.kafka.common.utils.Utils;

/** Converts records to one request, up to the first that ends the import. Thread-safe. */
final class StepDecoder {
  private final Producer producer;
  private final EventDecoder decoder;
  private final UnknownCategoryReporter unknownCategories;
  private final boolean skipsInvalidRecords;
  private final ConnectorListener listener;
  private final Set<String> reportedNotices;
  private final Set<String> absentFeatures = ConcurrentHashMap.newKeySet();

  // The builders' buffers are reused for as long as the import runs.
  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<EventColumnsBuilder> builders =
      ThreadLocal.withInitial(EventColumnsBuilder::new);

  /** {@code reportedNotices} is the concurrent set of what the process reports only once. */
  StepDecoder(
      Producer producer,
      EventFormat format,
      ImportOptions options,
      ConnectorListener listener,
      Set<String> reportedNotices) {
    this.reportedNotices = reportedNotices;
    this.producer = producer;
    this.listener = listener;
    this.decoder = new EventDecoder(format, this::reportAbsentFeature);
    this.unknownCategories =
        new UnknownCategoryReporter(format.names().getJob(), listener::onWarning);
    this.skipsInvalidRecords = options.skipsInvalidRecords();
  }

  int getMaxRecordCount() {
    return producer.getJob().getMaxRequestEvents();
  }

  ImportStep decodeRecords(List<ConsumerRecord<byte[], ByteBuffer>> records) {
    EventColumnsBuilder events = builders.get();
    List<DeadLetters.Letter> skippedRecords = new ArrayList<>();
    KafkaException failure = null;
    int passedCount = 0;
    for (ConsumerRecord<byte[], ByteBuffer> record : records) {
      try {
        if (record.value() != null) {
          events.addEvent(decoder.decodeEventInPlace(record.key(), record.value()));
        } else if (reportedNotices.add("tombstone")) {
          listener.onSkip(
              "topic '%s', partition %d, offset %d, and any further tombstone, which holds no event"
                  .formatted(record.topic(), record.partition(), record.offset()));
        }
      } catch (InvalidEventException e) {
        byte[] value = Utils.toArray(record.value());
        InvalidRecord invalid =
            new InvalidRecord(record.topic(), record.partition(), record.offset(), value, e);
        if (!skipsInvalidRecords) {
          failure = invalid.createException();
          break;
        }
        skippedRecords.add(new DeadLetters.Letter(record, value, invalid.describeProblem()));
      }
      passedCount++;
    }
    Map<Integer, OffsetAndMetadata> nextOffsets = new HashMap<>();
    Map<Integer, RecordFingerprint> fingerprints = new HashMap<>();
    for (var last : findLastRecords(records.subList(0, passedCount)).values()) {
      nextOffsets.put(
          last.partition(),
          TopicPosition.markAsRead(
              new OffsetAndMetadata(last.offset() + 1, last.leaderEpoch(), "")));
      fingerprints.put(last.partition(), RecordFingerprint.hashRecord(last));
    }
    return new ImportStep(
        events.getEventCount() == 0 ? null : producer.prepareRequest(takeEvents(events)),
        nextOffsets,
        fingerprints,
        skippedRecords,
        failure);
  }

  private EventColumns takeEvents(EventColumnsBuilder builder) {
    EventColumns events = builder.takeColumns();
    unknownCategories.addEvents(events);
    return events;
  }

  private void reportAbsentFeature(String name) {
    if (!absentFeatures.contains(name)
        && absentFeatures.add(name)
        && reportedNotices.add("feature " + name)) {
      listener.onWarning(
          "a record has the features of an earlier job and lacks '%s', which is missing in all such records"
              .formatted(name));
    }
  }

  private static Map<Integer, ConsumerRecord<byte[], ByteBuffer>> findLastRecords(
      List<ConsumerRecord<byte[], ByteBuffer>> records) {
    Map<Integer, ConsumerRecord<byte[], ByteBuffer>> lastRecords = new HashMap<>();
    for (int index = 0; index < records.size(); index++) {
      ConsumerRecord<byte[], ByteBuffer> record = records.get(index);
      if (index + 1 == records.size() || records.get(index + 1).partition() != record.partition()) {
        lastRecords.put(record.partition(), record);
      }
    }
    return lastRecords;
  }
}
