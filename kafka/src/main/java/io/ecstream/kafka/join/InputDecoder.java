package io.ecstream.kafka.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.client.Event;
import io.ecstream.config.fields.FieldNames;
import io.ecstream.kafka.format.EventDecoder;
import io.ecstream.kafka.format.EventFormat;
import io.ecstream.kafka.format.EventOutcome;
import io.ecstream.kafka.format.JoinJson;
import io.ecstream.kafka.join.JoinInput.Kind;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.InvalidEventException;
import java.util.List;
import java.util.Objects;
import java.util.zip.CRC32;
import org.apache.kafka.common.header.Header;
import org.apache.kafka.streams.processor.api.Record;
import org.jspecify.annotations.Nullable;

/**
 * Converts a record of each input topic to {@link JoinInput}s. Thread-safe. Throws {@link
 * InvalidEventException}.
 */
final class InputDecoder {
  /** Room for two copies of the id, the stream and topic names, and Kafka's framing. */
  private static final int RECORD_OVERHEAD_BYTES = 4096;

  /** Bounds the two lengths of a header. */
  private static final int HEADER_OVERHEAD_BYTES = 10;

  /** {@link JoinJson#addLabel} writes a character of 4 bytes as two escape sequences of 6. */
  private static final int MAX_JSON_GROWTH_FACTOR = 3;

  private final JoinOptions options;
  private final EventFormat format;
  private final EventDecoder events;
  private final JoinJson json;
  private final int maxInputBytes;

  InputDecoder(JoinOptions options, EventFormat format, int maxRecordBytes) {
    this.options = options;
    this.format = format;
    this.events = new EventDecoder(format, _ -> {});
    this.json = new JoinJson(format.names().getJob(), format);
    this.maxInputBytes = maxRecordBytes - RECORD_OVERHEAD_BYTES;
  }

  /**
   * Returns nothing for an id that the join does not keep, and for an event that already has a
   * label and its result. Such an event has trained the model.
   *
   * @param record has the key and the value of {@code source}
   */
  List<JoinInput> decodeInputs(SourceRecord source, Record<byte[], byte[]> record) {
    List<JoinInput> inputs;
    if (source.topic().equals(options.topics().results())) {
      inputs = decodeResult(source, record.value());
    } else if (source.topic().equals(options.topics().labels())) {
      inputs = decodeLabel(source, record.value());
    } else {
      inputs = decodeEvent(source, record.key(), record.value());
    }
    if (!inputs.isEmpty()) {
      checkRecordSize(countBytes(record));
    }
    for (JoinInput input : inputs) {
      checkLength("id", input.eventId());
      checkLength(JoinJson.LABEL_ID_FIELD, input.labelId());
      checkLength("stream", Objects.requireNonNullElse(input.stream(), ""));
    }
    return inputs;
  }

  private List<JoinInput> decodeResult(SourceRecord source, byte[] value) {
    String id = JoinJson.decodeId(value, EventFormat.DEFAULTS);
    if (!isKept(id)) {
      return List.of();
    }
    EventOutcome result = JoinJson.decodeResult(value);
    return Double.isNaN(result.label())
        ? List.of(
            new JoinInput(Kind.RESULT, id, "", result.stream(), result.prediction(), 0, source))
        : List.of();
  }

  /** The share is one of event ids, so a label that names a label_id is always kept. */
  private List<JoinInput> decodeLabel(SourceRecord source, byte[] value) {
    String labelId = json.decodeLabelId(value);
    if (labelId == null && !isKept(JoinJson.decodeId(value, format))) {
      return List.of();
    }
    EventOutcome label = json.decodeLabel(value, labelId);
    if (options.matchesStreams() && label.stream() == null) {
      throw new InvalidEventException(
          "field '%s' is absent, which --match-streams requires in a label"
              .formatted(format.names().getName(FieldNames.STREAM)));
    }
    return List.of(
        labelId == null
            ? new JoinInput(Kind.LABEL, label.id(), "", label.stream(), label.label(), 0, source)
            : new JoinInput(
                Kind.GROUP_LABEL, "", labelId, label.stream(), label.label(), 0, source));
  }

  private List<JoinInput> decodeEvent(SourceRecord source, byte @Nullable [] key, byte[] value) {
    String id = JoinJson.decodeId(value, format);
    if (!isKept(id)) {
      return List.of();
    }
    Event event = events.decodeEvent(key, value);
    if (!Double.isNaN(event.label())) {
      return List.of();
    }
    if (value.length > maxInputBytes / MAX_JSON_GROWTH_FACTOR) {
      checkRecordSize(json.addLabel(value, 0, Double.NaN).length);
    }
    long hash = EventSlot.computeEventHash(event.stream(), Objects.requireNonNull(source.value()));
    JoinInput input = new JoinInput(Kind.EVENT, id, "", event.stream(), Double.NaN, hash, source);
    String labelId = json.decodeLabelId(value);
    if (labelId == null) {
      return List.of(input);
    }
    return List.of(
        input,
        new JoinInput(
            Kind.GROUP_MEMBER,
            id,
            labelId,
            event.stream(),
            Double.NaN,
            hash,
            source.omitContent()));
  }

  /**
   * Every language's standard library has CRC-32, so a producer of labels can apply the same
   * filter.
   */
  private boolean isKept(String id) {
    CRC32 hash = new CRC32();
    hash.update(id.getBytes(UTF_8));
    return hash.getValue() < options.keptShare() * 0x1p32;
  }

  private static long countBytes(Record<byte[], byte[]> record) {
    long byteCount =
        (long) record.value().length + (record.key() == null ? 0 : record.key().length);
    for (Header header : record.headers()) {
      byteCount += HEADER_OVERHEAD_BYTES + header.key().getBytes(UTF_8).length;
      byteCount += header.value() == null ? 0 : header.value().length;
    }
    return byteCount;
  }

  private void checkRecordSize(long byteCount) {
    if (byteCount > maxInputBytes) {
      throw new InvalidEventException(
          "the record takes %d bytes, expected at most %d, which is %d below the producer's max.request.size"
              .formatted(byteCount, maxInputBytes, RECORD_OVERHEAD_BYTES));
    }
  }

  private static void checkLength(String name, String text) {
    int byteCount = text.getBytes(UTF_8).length;
    if (byteCount > EventValidator.MAX_STREAM_BYTES) {
      throw new InvalidEventException(
          "the %s has %d bytes, expected at most %d"
              .formatted(name, byteCount, EventValidator.MAX_STREAM_BYTES));
    }
  }
}
