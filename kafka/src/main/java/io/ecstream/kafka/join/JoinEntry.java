package io.ecstream.kafka.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * An event, result or label that the join holds for an id. docs/formats.md has its layout.
 *
 * @param arrivalNanos the {@link JoinState}'s clock at the arrival, which is unique in a partition
 * @param stream null if it is unknown
 * @param value the label, or the prediction, which is NaN if it is ambiguous
 */
record JoinEntry(
    Kind kind, long arrivalNanos, @Nullable String stream, double value, Origin origin) {
  static final byte FORMAT = 2;
  private static final byte FORMAT_WITHOUT_ORIGIN = 1;
  private static final int FIXED_BYTES = 2 + 2 * Long.BYTES + Double.BYTES + 2 * Integer.BYTES;

  /**
   * The ordinals are stored. The transitions are:
   *
   * <pre>
   * UNSCORED_EVENT -> SCORED_EVENT   its RESULT is present, and is removed
   * SCORED_EVENT   -> removed        it has a label; the labelled event is written
   * SCORED_EVENT   -> EXPIRED_EVENT  its window ends; a second window starts
   * UNSCORED_EVENT -> DROPPED_EVENT  likewise
   * (UN)SCORED_EVENT -> DROPPED_EVENT  its label is ambiguous
   * EXPIRED_EVENT  -> removed        it has a label
   * WAITING_LABEL  -> SETTLED_LABEL  its events are written, or can no longer be
   * any other      -> removed        its window ends
   * </pre>
   */
  enum Kind {
    UNSCORED_EVENT,
    RESULT,
    SCORED_EVENT,
    EXPIRED_EVENT,
    WAITING_LABEL,
    SETTLED_LABEL,
    /** Is never written. It keeps its label and its result from passing to another event. */
    DROPPED_EVENT
  }

  /** The timestamp and the partition of the input record. */
  record Origin(long timestampMillis, int partition) {
    /** Of an entry in format 1, which precedes every later entry. */
    static final Origin UNKNOWN = new Origin(Long.MIN_VALUE, -1);
  }

  JoinEntry withKind(Kind newKind) {
    return new JoinEntry(newKind, arrivalNanos, stream, value, origin);
  }

  JoinEntry withArrival(long newArrivalNanos) {
    return new JoinEntry(kind, newArrivalNanos, stream, value, origin);
  }

  JoinEntry withPrediction(double prediction) {
    return new JoinEntry(Kind.SCORED_EVENT, arrivalNanos, stream, prediction, origin);
  }

  boolean isWaitingEvent() {
    return kind == Kind.UNSCORED_EVENT || kind == Kind.SCORED_EVENT;
  }

  boolean isEvent() {
    return isWaitingEvent() || kind == Kind.EXPIRED_EVENT || kind == Kind.DROPPED_EVENT;
  }

  /** Returns whether both entries may concern the same stream. */
  boolean matchesStream(JoinEntry other) {
    return stream == null || other.stream == null || stream.equals(other.stream);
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
        .putLong(origin.timestampMillis)
        .putInt(origin.partition)
        .array();
  }

  static JoinEntry readEntry(ByteBuffer input) {
    byte format = readFormat(input);
    Kind kind = Kind.values()[input.get()];
    long arrivalNanos = input.getLong();
    double value = input.getDouble();
    int nameLength = input.getInt();
    byte[] name = new byte[Math.max(0, nameLength)];
    input.get(name);
    return new JoinEntry(
        kind,
        arrivalNanos,
        nameLength < 0 ? null : new String(name, UTF_8),
        value,
        format == FORMAT ? new Origin(input.getLong(), input.getInt()) : Origin.UNKNOWN);
  }

  static byte readFormat(ByteBuffer input) {
    byte format = input.get();
    if (format != FORMAT && format != FORMAT_WITHOUT_ORIGIN) {
      throw new KafkaException(
          "the join's state has format %d, expected %d or %d; run the release that wrote it, or pass a new --application-id"
              .formatted(format, FORMAT_WITHOUT_ORIGIN, FORMAT));
    }
    return format;
  }
}
