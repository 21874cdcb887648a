package io.ecstream.kafka.join;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.nio.ByteBuffer;
import java.time.Duration;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * An event, result or label that the join holds for an id. docs/formats.md has its layout.
 *
 * @param arrivalNanos the {@link JoinState}'s clock at the arrival, which is unique in a partition
 * @param stream null if it is unknown
 * @param value the label; the prediction, which is NaN if it is ambiguous; or the number of missing
 *     results
 */
record JoinEntry(
    Kind kind, long arrivalNanos, @Nullable String stream, double value, Origin origin) {
  static final byte FORMAT = 2;
  private static final byte FORMAT_WITHOUT_ORIGIN = 1;

  /** Has the layout of {@link #FORMAT}. Makes a release that lacks the kind refuse the entry. */
  private static final byte FORMAT_OF_MISSING_RESULTS = 3;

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
   * MISSING_RESULTS -> MISSING_RESULTS  its window ends while the results are still due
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
    DROPPED_EVENT,
    /** See {@link MissingResults}. */
    MISSING_RESULTS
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

  boolean isWrittenAfter(JoinEntry other) {
    return origin.timestampMillis > other.origin.timestampMillis;
  }

  /**
   * Returns whether the timestamp is known to be more than {@code delay} after that of {@code
   * other}.
   */
  boolean isWrittenAfter(JoinEntry other, Duration delay) {
    return !other.origin.equals(Origin.UNKNOWN)
        && isWrittenAfter(other)
        && origin.timestampMillis - other.origin.timestampMillis > delay.toMillis();
  }

  /** Returns whether both entries may concern the same stream. */
  boolean matchesStream(JoinEntry other) {
    return stream == null || other.stream == null || stream.equals(other.stream);
  }

  @SuppressWarnings("EnumOrdinal")
  byte[] toBytes() {
    byte[] name = stream == null ? new byte[0] : stream.getBytes(UTF_8);
    return ByteBuffer.allocate(FIXED_BYTES + name.length)
        .put(kind == Kind.MISSING_RESULTS ? FORMAT_OF_MISSING_RESULTS : FORMAT)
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
        format == FORMAT_WITHOUT_ORIGIN
            ? Origin.UNKNOWN
            : new Origin(input.getLong(), input.getInt()));
  }

  static byte readFormat(ByteBuffer input) {
    byte format = input.get();
    if (format < FORMAT_WITHOUT_ORIGIN || format > FORMAT_OF_MISSING_RESULTS) {
      throw new KafkaException(
          "the join's state has format %d, expected %d to %d; run the release that wrote it, or pass a new --application-id"
              .formatted(format, FORMAT_WITHOUT_ORIGIN, FORMAT_OF_MISSING_RESULTS));
    }
    return format;
  }
}
