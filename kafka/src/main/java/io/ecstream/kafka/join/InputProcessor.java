package io.ecstream.kafka.join;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.InvalidEventException;
import java.util.List;
import org.apache.kafka.streams.processor.api.ContextualProcessor;
import org.apache.kafka.streams.processor.api.Record;
import org.apache.kafka.streams.processor.api.RecordMetadata;

/** Keys the records of the input topics by id, and reports the invalid ones. */
final class InputProcessor extends ContextualProcessor<byte[], byte[], Route, byte[]> {
  private final FormatCache<InputDecoder> decoders;
  private final InvalidRecordHandler invalidRecords;
  private final JoinServices services;
  private boolean hasReportedTombstone;

  InputProcessor(JoinOptions options, JoinServices services) {
    this.decoders =
        new FormatCache<>(
            services.latestFormat(),
            format -> new InputDecoder(options, format, services.maxRecordBytes()));
    this.invalidRecords = new InvalidRecordHandler(options, services);
    this.services = services;
  }

  @Override
  public void process(Record<byte[], byte[]> record) {
    RecordMetadata metadata = context().recordMetadata().orElseThrow();
    if (record.value() == null) {
      if (!hasReportedTombstone) {
        hasReportedTombstone = true;
        services
            .onSkip()
            .accept(
                "topic '%s', partition %d, offset %d, and any further tombstone"
                    .formatted(metadata.topic(), metadata.partition(), metadata.offset()));
      }
      return;
    }
    SourceRecord source =
        new SourceRecord(
            metadata.topic(),
            metadata.partition(),
            metadata.offset(),
            record.timestamp(),
            record.key() == null ? null : ByteString.copyFrom(record.key()),
            ByteString.copyFrom(record.value()));
    List<JoinInput> inputs;
    try {
      inputs = decoders.getValue().decodeInputs(source, record);
    } catch (InvalidEventException e) {
      invalidRecords.handleRecord(context(), source, record.headers(), e);
      return;
    }
    for (JoinInput input : inputs) {
      context()
          .forward(
              new Record<>(
                  Route.createInputRoute(input),
                  input.toBytes(),
                  context().currentSystemTimeMs(),
                  record.headers()));
    }
  }
}
