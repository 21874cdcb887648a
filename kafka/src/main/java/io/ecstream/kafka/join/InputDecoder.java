package io.ecstream.kafka.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.ecstream.client.Event;
import io.ecstream.kafka.format.EventDecoder;
import io.ecstream.kafka.format.EventFormat;
import io.ecstream.kafka.format.JoinJson;
import io.ecstream.kafka.format.LabelKey;
import io.ecstream.kafka.format.Outcome;
import io.ecstream.kafka.join.JoinEntry.Kind;
import io.ecstream.kafka.join.JoinEntry.Origin;
import io.ecstream.protocol.EventValidator;
import io.ecstream.protocol.InvalidEventException;
import java.util.Arrays;
import java.util.Objects;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Converts a record of each input topic to an id and a {@link JoinInput}. Thread-safe. Throws
 * {@link InvalidEventException}.
 */
final class InputDecoder {
  /** Room for the id, the stream name, the label, the prediction and Kafka's headers. */
  private static final int RECORD_OVERHEAD_BYTES = 4096;

  /** {@link JoinJson#addLabel} writes a character of 4 bytes as two escape sequences of 6. */
  private static final int MAX_JSON_GROWTH_FACTOR = 3;

  private final JoinOptions options;
  private final EventFormat format;
  private final EventDecoder events;
  private final JoinJson json;
  private final int maxEventBytes;

  InputDecoder(JoinOptions options, EventFormat format, int maxRecordBytes) {
    this.options = options;
    this.format = format;
    this.events = new EventDecoder(format, _ -> {});
    this.json = new JoinJson(format.names().getJob(), format);
    this.maxEventBytes = maxRecordBytes - RECORD_OVERHEAD_BYTES;
  }

  /** Returns null if the join does not keep the id. */
  @Nullable String decodeId(String topic, byte[] value) {
    boolean isResult = topic.equals(options.topics().results());
    String id = JoinJson.decodeId(value, isResult ? EventFormat.DEFAULTS : format);
    byte[] idBytes = id.getBytes(UTF_8);
    if (!isKept(idBytes)) {
      return null;
    }
    checkLength("id", idBytes);
    return id;
  }

  /** Returns null for the result of an event that already had a label. */
  @Nullable JoinInput decodeInput(
      String topic, byte @Nullable [] key, byte[] value, Origin origin) {
    if (topic.equals(options.topics().results())) {
      Outcome result = JoinJson.decodeResult(value);
      checkLength("stream", Objects.requireNonNull(result.stream()).getBytes(UTF_8));
      return Double.isNaN(result.label())
          ? createInput(Kind.RESULT, result.stream(), result.prediction(), origin)
          : null;
    }
    if (topic.equals(options.topics().labels())) {
      Outcome label = json.decodeLabel(value);
      String stream =
          label.stream() != null || options.idsSpanStreams()
              ? label.stream()
              : LabelKey.decodeStream(key, label.id());
      return createInput(Kind.WAITING_LABEL, stream, label.label(), origin);
    }
    return decodeEvent(key, value, origin);
  }

  /** Returns what stands for an invalid record of {@code topic}, or null. */
  @Nullable JoinInput createPlaceholder(String topic, Origin origin) {
    return topic.equals(options.topics().events())
        ? createInput(Kind.DROPPED_EVENT, null, Double.NaN, origin)
        : null;
  }

  /** An event that already has a label has trained the model. */
  private JoinInput decodeEvent(byte @Nullable [] key, byte[] value, Origin origin) {
    Event event = events.decodeEvent(key, value);
    if (!Double.isNaN(event.label())) {
      return createInput(Kind.DROPPED_EVENT, event.stream(), Double.NaN, origin);
    }
    if (value.length > maxEventBytes / MAX_JSON_GROWTH_FACTOR) {
      int byteCount = Math.max(value.length, json.addLabel(value, 0, Double.NaN).length);
      if (byteCount > maxEventBytes) {
        throw new InvalidEventException(
            "the event takes %d bytes, expected at most %d, which is %d below the producer's max.request.size"
                .formatted(byteCount, maxEventBytes, RECORD_OVERHEAD_BYTES));
      }
    }
    return new JoinInput(
        new JoinEntry(Kind.UNSCORED_EVENT, 0, event.stream(), Double.NaN, origin),
        isFeatureless(event, key, value) ? ByteString.EMPTY : ByteString.copyFrom(value));
  }

  /** An import refuses such an event with a label. It is kept to take its result and its label. */
  private boolean isFeatureless(Event event, byte @Nullable [] key, byte[] value) {
    if (!Arrays.stream(event.features()).allMatch(Double::isNaN)) {
      return false;
    }
    try {
      events.decodeEvent(key, json.addLabel(value, 0, Double.NaN));
      return false;
    } catch (InvalidEventException _) {
      return true;
    }
  }

  /**
   * Every language's standard library has CRC-32, so a producer of labels can apply the same
   * filter.
   */
  private boolean isKept(byte[] id) {
    CRC32 hash = new CRC32();
    hash.update(id);
    return hash.getValue() < options.keptShare() * 0x1p32;
  }

  private static void checkLength(String name, byte[] text) {
    if (text.length > EventValidator.MAX_STREAM_BYTES) {
      throw new InvalidEventException(
          "the %s has %d bytes, expected at most %d"
              .formatted(name, text.length, EventValidator.MAX_STREAM_BYTES));
    }
  }

  private static JoinInput createInput(
      Kind kind, @Nullable String stream, double value, Origin origin) {
    return new JoinInput(new JoinEntry(kind, 0, stream, value, origin), ByteString.EMPTY);
  }
}
