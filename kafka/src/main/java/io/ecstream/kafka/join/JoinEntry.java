package io.ecstream.kafka.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * An event, result or label that the join holds for an id. docs/formats.md has its layout.
 *
 * @param arrivalNanos the {@link JoinState}'s clock at the arrival, which is unique in a partition
 * @param stream null for a label of all streams
 * @param value the prediction or the label
 */
record JoinEntry(Kind kind, long arrivalNanos, @Nullable String stream, double value) {
  private static final byte FORMAT = 1;
  private static final int FIXED_BYTES = 2 + Long.BYTES + Double.BYTES + Integer.BYTES;

  /**
   * The ordinals are stored. The transitions are:
   *
   * <pre>
   * UNSCORED_EVENT -> SCORED_EVENT   its RESULT is present, and is removed
   * SCORED_EVENT   -> removed        a label is present; the labelled event is written
   * SCORED_EVENT   -> EXPIRED_EVENT  its window ends; a second window starts
   * WAITING_LABEL  -> SETTLED_LABEL  it labels an event, or is counted as expired
   * any other      -> removed        its window ends
   * </pre>
   */
  enum Kind {
    UNSCORED_EVENT,
    RESULT,
    SCORED_EVENT,
    EXPIRED_EVENT,
    WAITING_LABEL,
    SETTLED_LABEL
  }

  JoinEntry withKind(Kind newKind) {
    return new JoinEntry(newKind, arrivalNanos, stream, value);
  }

  JoinEntry withPrediction(double prediction) {
    return new JoinEntry(Kind.SCORED_EVENT, arrivalNanos, stream, prediction);
  }

  boolean isLabel() {
    return kind == Kind.WAITING_LABEL || kind == Kind.SETTLED_LABEL;
  }

  /** Returns whether this entry concerns every stream that {@code other} does. */
  boolean coversStream(JoinEntry other) {
    return stream == null || stream.equals(other.stream);
  }

  @SuppressWarnings("EnumOrdinal")
  byte[] toBytes() {
    byte[] name = stream == null ? new byte[0] : stream.getBytes(UTF_8);
    return ByteBuffer.allocate(FIXED_BYTES + name.length)
        .put(FORMAT)
        .put((byte) kind.ordinal())
        .putLong(arrivalNanos)
        .putDouble(value)
        .putInt(stream == null ? -1 : name.length)
        .put(name)
        .array();
  }

  static JoinEntry readEntry(ByteBuffer input) {
    byte format = input.get();
    if (format != FORMAT) {
      throw new KafkaException(
          "the join's state has format %d, expected %d; run the release that wrote it, or pass a new --application-id"
              .formatted(format, FORMAT));
    }
    Kind kind = Kind.values()[input.get()];
    long arrivalNanos = input.getLong();
    double value = input.getDouble();
    int nameLength = input.getInt();
    byte[] name = new byte[Math.max(0, nameLength)];
    input.get(name);
    return new JoinEntry(
        kind, arrivalNanos, nameLength < 0 ? null : new String(name, UTF_8), value);
  }
}
