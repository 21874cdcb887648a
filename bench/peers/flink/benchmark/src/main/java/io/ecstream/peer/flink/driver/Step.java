package io.ecstream.peer.flink.driver;

import static io.ecstream.peer.flink.common.RecordFormat.BATCH_SIZE;

import java.time.Duration;
import java.util.Locale;

/**
 * An interval of open-loop load at a constant rate. Event {@code n} of the step is due {@code n /
 * eventsPerSecond} after its start, and micro-batch {@code b} goes to partition {@code b %
 * PARTITION_COUNT}.
 *
 * @param index the position in the run, which forms the high bits of the event ids
 */
record Step(int index, long eventsPerSecond, double labelShare, Fault fault, Duration duration) {
  private static final int EVENT_NUMBER_BITS = 40;

  /** What happens to the TaskManager that runs the trainer. */
  enum Fault {
    NONE,
    KILL,
    PAUSE
  }

  /** Parses {@code RATE:LABEL_SHARE[:FAULT]}. */
  static Step parseStep(int index, String text, Duration duration) {
    if (!text.matches("[1-9][0-9]*:(0|1|0\\.[0-9]+|1\\.0+)(:(none|kill|pause))?")) {
      throw new IllegalArgumentException(
          "STEPS has the entry '%s'; expected RATE:LABEL_SHARE[:none|kill|pause]".formatted(text));
    }
    String[] fields = text.split(":");
    Fault fault =
        fields.length > 2 ? Fault.valueOf(fields[2].toUpperCase(Locale.ROOT)) : Fault.NONE;
    return new Step(
        index, Long.parseLong(fields[0]), Double.parseDouble(fields[1]), fault, duration);
  }

  static int getStepIndex(long eventId) {
    return (int) (eventId >>> EVENT_NUMBER_BITS);
  }

  static long getEventNumber(long eventId) {
    return eventId & ((1L << EVENT_NUMBER_BITS) - 1);
  }

  long getFirstEventId(long batchNumber) {
    return ((long) index << EVENT_NUMBER_BITS) + batchNumber * BATCH_SIZE;
  }

  long getBatchCount() {
    return eventsPerSecond * duration.toSeconds() / BATCH_SIZE;
  }

  /** Returns the scheduled send time, relative to the start of the step. */
  long getSendNanos(long eventNumber) {
    return (long) (eventNumber * (1e9 / eventsPerSecond));
  }
}
