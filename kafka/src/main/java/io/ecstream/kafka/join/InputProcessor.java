package io.ecstream.kafka.join;

import io.ecstream.kafka.DeadLetters;
import io.ecstream.kafka.format.InvalidRecord;
import io.ecstream.kafka.join.JoinEntry.Origin;
import io.ecstream.protocol.InvalidEventException;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.api.RecordMetadata;
import org.jspecify.annotations.Nullable;

/** Keys the records of the input topics by id, and reports the invalid ones. */
final class InputProcessor
    extends ContextualProcessor<byte[], byte[], InputProcessor.OutputKey, byte[]> {
  /** Has the id of a record for the join, or else the key of a dead letter. */
  @SuppressWarnings("ArrayRecordComponent")
  record OutputKey(@Nullable String id, byte @Nullable [] letterKey) {}

  private final FormatCache<InputDecoder> decoders;
  private final boolean skipsInvalidRecords;
  private final JoinServices services;
  private boolean hasReportedTombstone;

  InputProcessor(JoinOptions options, JoinServices services) {
    this.decoders =
        new FormatCache<>(
            services.latestFormat(),
            format -> new InputDecoder(options, format, services.maxRecordBytes()));
    this.skipsInvalidRecords = options.skipsInvalidRecords();
    this.services = services;
  }

  @Override
  public void process(Record<byte[], byte[]> record) {
    RecordMetadata source = context().recordMetadata().orElseThrow();
    if (record.value() == null) {
      if (!hasReportedTombstone) {
        hasReportedTombstone = true;
        services
            .onSkip()
            .accept(
                "topic '%s', partition %d, offset %d, and any further tombstone"
                    .formatted(source.topic(), source.partition(), source.offset()));
      }
      return;
    }
    InputDecoder decoder = decoders.getValue();
    Origin origin = new Origin(record.timestamp(), source.partition());
    String id = null;
    JoinInput input;
    try {
      id = decoder.decodeId(source.topic(), record.value());
      input =
          id == null
              ? null
              : decoder.decodeInput(source.topic(), record.key(), record.value(), origin);
    } catch (InvalidEventException e) {
      InvalidRecord invalid =
          new InvalidRecord(source.topic(), source.partition(), source.offset(), record.value(), e);
      if (!skipsInvalidRecords) {
        throw invalid.createException();
      }
      forwardLetter(record, source, invalid.describeProblem());
      services.onInvalidRecord().accept(invalid.describeProblem());
      input = decoder.createPlaceholder(source.topic(), origin);
    }
    if (id != null && input != null) {
      context()
          .forward(
              new Record<>(
                  new OutputKey(id, null), input.toBytes(), context().currentSystemTimeMs()));
    }
  }

  /** Kafka Streams commits the letter in one transaction with the offset of {@code record}. */
  private void forwardLetter(Record<byte[], byte[]> record, RecordMetadata source, String problem) {
    DeadLetters deadLetters = services.deadLetters();
    if (deadLetters == null) {
      return;
    }
    var copy =
        new ConsumerRecord<>(
            source.topic(), source.partition(), source.offset(), record.key(), record.value());
    record.headers().forEach(copy.headers()::add);
    var letter = deadLetters.createRecord(new DeadLetters.Letter(copy, record.value(), problem));
    context()
        .forward(
            new Record<>(
                new OutputKey(null, letter.key()),
                letter.value(),
                context().currentSystemTimeMs(),
                letter.headers()));
  }
}
