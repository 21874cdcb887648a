package io.ecstream.peer.flink.driver;

import static io.ecstream.peer.flink.common.RecordFormat.BATCH_SIZE;

import io.ecstream.verify.workload.EventIds;
import java.time.Duration;
import java.util.Locale;
import java.util.function.DoubleFunction;

/**
 * An interval of open-loop load at a constant rate. Event {@code n} of the step is due {@code n /
 * eventsPerSecond} after its start, and micro-batch {@code b} goes to partition {@code b %
 * PARTITION_COUNT}.
 *
 * @param index the position in the run, and the producer index in the event ids
 */
record Step(
    int index,
    long eventsPerSecond,
    double labelShare,
    EventPool events,
    Fault fault,
    Duration duration) {

  /** What happens to the TaskManager that runs the trainer. */
  enum Fault {
    NONE,
    KILL,
    PAUSE
  }

  /** Parses {@code RATE:LABEL_SHARE[:FAULT]}; {@code pools} maps a label share to its events. */
  static Step parseStep(
      int index, String text, DoubleFunction<EventPool> pools, Duration duration) {
    if (!text.matches("[1-9][0-9]*:(0|1|0\\.[0-9]+|1\\.0+)(:(none|kill|pause))?")) {
      throw new IllegalArgumentException(
          "STEPS has the entry '%s'; expected RATE:LABEL_SHARE[:none|kill|pause]".formatted(text));
    }
    String[] fields = text.split(":");
    Fault fault =
        fields.length > 2 ? Fault.valueOf(fields[2].toUpperCase(Locale.ROOT)) : Fault.NONE;
    double labelShare = Double.parseDouble(fields[1]);
    return new Step(
        index, Long.parseLong(fields[0]), labelShare, pools.apply(labelShare), fault, duration);
  }

  static int getStepIndex(long eventId) {
    return EventIds.getProducer(eventId);
  }

  static long getEventNumber(long eventId) {
    return EventIds.getSequence(eventId);
  }

  long getFirstEventId(long batchNumber) {
    return EventIds.createEventId(index, batchNumber * BATCH_SIZE);
  }

  long getBatchCount() {
    return eventsPerSecond * duration.toSeconds() / BATCH_SIZE;
  }

  /** Returns the scheduled send time, relative to the start of the step. */
  long getSendNanos(long eventNumber) {
    return (long) (eventNumber * (1e9 / eventsPerSecond));
  }
}
