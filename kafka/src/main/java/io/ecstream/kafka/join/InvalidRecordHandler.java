package io.ecstream.kafka.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.ecstream.kafka.DeadLetters;
import io.ecstream.kafka.format.InvalidRecord;
import io.ecstream.protocol.InvalidEventException;
import java.util.Objects;
import org.apache.kafka.clients.consumer.ConsumerRecord;
import org.apache.kafka.common.header.Headers;
import org.apache.kafka.streams.processor.api.ProcessorContext;
import org.apache.kafka.streams.processor.api.Record;

/** Stops the join at an invalid record, or skips the record as the options allow. */
record InvalidRecordHandler(JoinOptions options, JoinServices services) {
  /**
   * Kafka Streams commits the dead letter in one transaction with the current record's offset.
   *
   * @param headers those of {@code source}, unless its content is omitted
   */
  void handleRecord(
      ProcessorContext<Route, byte[]> context,
      SourceRecord source,
      Headers headers,
      InvalidEventException fault) {
    byte[] value = Objects.requireNonNullElse(source.value(), ByteString.EMPTY).toByteArray();
    InvalidRecord invalid =
        new InvalidRecord(source.topic(), source.partition(), source.offset(), value, fault);
    if (!options.skipsInvalidRecords()) {
      throw invalid.createException();
    }
    DeadLetters deadLetters = services.deadLetters();
    if (deadLetters != null) {
      byte[] key = source.key() == null ? null : source.key().toByteArray();
      var copy =
          new ConsumerRecord<>(source.topic(), source.partition(), source.offset(), key, value);
      if (source.value() == null) {
        copy.headers().add("ecstream.omitted", "true".getBytes(UTF_8));
      } else {
        headers.forEach(copy.headers()::add);
      }
      var letter =
          deadLetters.createRecord(new DeadLetters.Letter(copy, value, invalid.describeProblem()));
      context.forward(
          new Record<>(
              new Route(Route.Destination.DEAD_LETTER_TOPIC, letter.key()),
              letter.value(),
              context.currentSystemTimeMs(),
              letter.headers()));
    }
    services.onInvalidRecord().accept(invalid.describeProblem());
  }
}
