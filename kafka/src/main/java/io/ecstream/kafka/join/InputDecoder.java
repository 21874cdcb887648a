package io.ecstream.kafka.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.ecstream.client.Event;
import io.ecstream.kafka.format.EventDecoder;
import io.ecstream.kafka.format.EventFormat;
import io.ecstream.kafka.format.JoinJson;
import io.ecstream.kafka.format.Outcome;
import io.ecstream.kafka.join.JoinEntry.Kind;
import java.util.Objects;
import java.util.zip.CRC32;
import org.apache.kafka.streams.KeyValue;
import org.jspecify.annotations.Nullable;

/**
 * Converts a record of each input topic to an id and a {@link JoinInput}, or to null if the join
 * does not keep it. Thread-safe. Throws {@link io.ecstream.protocol.InvalidEventException}.
 */
final class InputDecoder {
  private final JoinOptions options;
  private final EventDecoder events;
  private final JoinJson json;

  InputDecoder(JoinOptions options, JoinJson json) {
    this.options = options;
    this.events = new EventDecoder(options.format(), _ -> {});
    this.json = json;
  }

  @Nullable KeyValue<String, JoinInput> decodeRecord(
      String topic, byte @Nullable [] key, byte @Nullable [] value) {
    boolean isResult = topic.equals(options.topics().results());
    String id = JoinJson.decodeId(value, isResult ? EventFormat.DEFAULTS : options.format());
    if (!isKept(id)) {
      return null;
    }
    JoinInput input;
    if (isResult) {
      input = decodeResult(value);
    } else if (topic.equals(options.topics().labels())) {
      input = decodeLabel(value);
    } else {
      input = decodeEvent(key, Objects.requireNonNull(value));
    }
    return input == null ? null : KeyValue.pair(id, input);
  }

  /** An event that already has a label has trained the model, so it and its result are left out. */
  private @Nullable JoinInput decodeEvent(byte @Nullable [] key, byte[] value) {
    Event event = events.decodeEvent(key, value);
    return Double.isNaN(event.label())
        ? new JoinInput(
            new JoinEntry(Kind.UNSCORED_EVENT, 0, event.stream(), Double.NaN),
            ByteString.copyFrom(value))
        : null;
  }

  private static @Nullable JoinInput decodeResult(byte @Nullable [] value) {
    Outcome result = JoinJson.decodeResult(value);
    return Double.isNaN(result.label())
        ? new JoinInput(
            new JoinEntry(Kind.RESULT, 0, result.stream(), result.prediction()), ByteString.EMPTY)
        : null;
  }

  private JoinInput decodeLabel(byte @Nullable [] value) {
    Outcome label = json.decodeLabel(value);
    return new JoinInput(
        new JoinEntry(Kind.WAITING_LABEL, 0, label.stream(), label.label()), ByteString.EMPTY);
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
}
