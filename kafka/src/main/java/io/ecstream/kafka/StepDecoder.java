package io.ecstream.kafka;

import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.client.Producer;
import io.ecstream.kafka.format.EventDecoder;
import io.ecstream.kafka.format.InvalidRecord;
import io.ecstream.protocol.InvalidEventException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.clients.consumer.OffsetAndMetadata;
import org.apache.kafka.common.KafkaException;

/** Converts records to one request, up to the first that ends the import. Thread-safe. */
final class StepDecoder {
  private final Producer producer;
  private final EventDecoder decoder;
  private final boolean skipsInvalidRecords;

  // The builders' buffers are reused for as long as the import runs.
  @SuppressWarnings("ThreadLocalUsage")
  private final ThreadLocal<EventColumnsBuilder> builders =
      ThreadLocal.withInitial(EventColumnsBuilder::new);

  StepDecoder(Producer producer, ImportOptions options) {
    this.producer = producer;
    this.decoder = new EventDecoder(producer.getJob(), options.format());
    this.skipsInvalidRecords = options.skipsInvalidRecords();
  }

  int getMaxRecordCount() {
    return producer.getJob().getMaxRequestEvents();
  }

  ImportStep decodeRecords(List<ConsumerRecord<byte[], byte[]>> records) {
    EventColumnsBuilder events = builders.get();
    List<String> skippedRecords = new ArrayList<>();
    KafkaException failure = null;
    int passedCount = 0;
    for (ConsumerRecord<byte[], byte[]> record : records) {
      try {
        events.addEvent(decoder.decodeEvent(record.key(), record.value()));
      } catch (InvalidEventException e) {
        InvalidRecord invalid =
            new InvalidRecord(
                record.topic(), record.partition(), record.offset(), record.value(), e);
        if (!skipsInvalidRecords) {
          failure = invalid.createException();
          break;
        }
        skippedRecords.add(invalid.describeProblem());
      }
      passedCount++;
    }
    return new ImportStep(
        events.getEventCount() == 0 ? null : producer.prepareRequest(events.takeColumns()),
        findNextOffsets(records.subList(0, passedCount)),
        skippedRecords,
        failure);
  }

  private static Map<Integer, OffsetAndMetadata> findNextOffsets(
      List<ConsumerRecord<byte[], byte[]>> records) {
    Map<Integer, OffsetAndMetadata> nextOffsets = new HashMap<>();
    for (int index = 0; index < records.size(); index++) {
      ConsumerRecord<byte[], byte[]> record = records.get(index);
      if (index + 1 == records.size() || records.get(index + 1).partition() != record.partition()) {
        nextOffsets.put(
            record.partition(),
            new OffsetAndMetadata(record.offset() + 1, record.leaderEpoch(), ""));
      }
    }
    return nextOffsets;
  }
}
