package io.ecstream.kafka.join;

import java.nio.ByteBuffer;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * An event, result or label in formats 1 to 3, which {@link StateMigration} converts.
 *
 * @param arrivalNanos the key of its arrival, whose payload is a waiting event's JSON
 * @param stream null if it is unknown
 * @param value the label, or the prediction, which is NaN if it is ambiguous
 * @param timestampMillis of the input record; the least long in format 1
 */
record LegacyEntry(
    Kind kind, long arrivalNanos, @Nullable String stream, double value, long timestampMillis) {
  /** The index of {@link #arrivalNanos} in the stored bytes. */
  static final int ARRIVAL_INDEX = 2;

  private static final byte FORMAT_WITHOUT_TIMESTAMP = 1;
  private static final long UNKNOWN_TIMESTAMP = Long.MIN_VALUE;

  /** In the order of the stored numbers. */
  enum Kind {
    UNSCORED_EVENT,
    RESULT,
    SCORED_EVENT,
    /** A scored event whose window has ended. */
    EXPIRED_EVENT,
    WAITING_LABEL,
    /** A label whose events are written, or can no longer be. */
    SETTLED_LABEL,
    /** An event that is never written, but can still have a label and a result. */
    DROPPED_EVENT,
    /** Results are still due for events that no longer wait for them. */
    MISSING_RESULTS
  }

  boolean isWaitingEvent() {
    return kind == Kind.UNSCORED_EVENT || kind == Kind.SCORED_EVENT;
  }

  boolean isWaiting() {
    return isWaitingEvent() || kind == Kind.RESULT || kind == Kind.WAITING_LABEL;
  }

  boolean isEvent() {
    return isWaitingEvent() || kind == Kind.EXPIRED_EVENT || kind == Kind.DROPPED_EVENT;
  }

  /**
   * Returns whether this timestamp is known to be more than {@code delay} before {@code later}'s.
   */
  boolean precedesBy(LegacyEntry later, Duration delay) {
    return timestampMillis != UNKNOWN_TIMESTAMP
        && later.timestampMillis - timestampMillis > delay.toMillis();
  }

  static LegacyEntry readEntry(ByteBuffer input) {
    byte format = input.get();
    Kind kind = Kind.values()[input.get()];
    long arrivalNanos = input.getLong();
    double value = input.getDouble();
    String stream = RecordCodec.readOptionalText(input);
    long timestampMillis = UNKNOWN_TIMESTAMP;
    if (format != FORMAT_WITHOUT_TIMESTAMP) {
      timestampMillis = input.getLong();
      var _ = input.getInt(); // The input partition.
    }
    return new LegacyEntry(kind, arrivalNanos, stream, value, timestampMillis);
  }
}
