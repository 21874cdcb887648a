package io.ecstream.kafka.join;

import io.ecstream.kafka.format.InvalidRecord;
import io.ecstream.protocol.InvalidEventException;
import java.util.function.Consumer;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.api.RecordMetadata;

/** Keys the records of the input topics by id, and reports the invalid ones. */
final class InputProcessor extends ContextualProcessor<byte[], byte[], String, byte[]> {
  private final InputDecoder decoder;
  private final boolean skipsInvalidRecords;
  private final Consumer<String> onSkip;

  InputProcessor(InputDecoder decoder, boolean skipsInvalidRecords, Consumer<String> onSkip) {
    this.decoder = decoder;
    this.skipsInvalidRecords = skipsInvalidRecords;
    this.onSkip = onSkip;
  }

  @Override
  public void process(Record<byte[], byte[]> record) {
    RecordMetadata source = context().recordMetadata().orElseThrow();
    try {
      KeyValue<String, JoinInput> input =
          decoder.decodeRecord(source.topic(), record.key(), record.value());
      if (input != null) {
        context()
            .forward(
                new Record<>(input.key, input.value.toBytes(), context().currentSystemTimeMs()));
      }
    } catch (InvalidEventException e) {
      InvalidRecord invalid =
          new InvalidRecord(source.topic(), source.partition(), source.offset(), record.value(), e);
      if (!skipsInvalidRecords) {
        throw invalid.createException();
      }
      onSkip.accept(invalid.describeProblem());
    }
  }
}
