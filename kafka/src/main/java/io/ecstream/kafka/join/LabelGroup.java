package io.ecstream.kafka.join;

import io.ecstream.kafka.join.JoinEntry.Kind;
import java.util.List;
import java.util.stream.Stream;

/**
 * The events that a label applies to, and that label with its repeats and corrections.
 *
 * <p>In the order of the timestamps, a label applies to the events of its stream that precede it
 * and have no earlier label. If there are none, it repeats the preceding label. The first label of
 * a stream then applies to the next event instead. A settled label applies to no further event.
 *
 * <p>A backlog can hold records that a running join would have expired. So an event is superseded
 * by one that follows it after the reuse delay, and a label waits for no event beyond that delay.
 *
 * @param supersededEvents precede the label, but belong to an earlier use of the id
 * @param labels in the order of their timestamps; only the first can be settled
 */
record LabelGroup(
    List<JoinEntry> events, List<JoinEntry> supersededEvents, List<JoinEntry> labels) {
  boolean isSettled() {
    return labels.getFirst().kind() == Kind.SETTLED_LABEL;
  }

  boolean containsArrivalUpTo(long lastNanos) {
    return Stream.concat(events.stream(), labels.stream())
        .anyMatch(entry -> entry.arrivalNanos() <= lastNanos);
  }

  boolean lacksEvents() {
    return events.isEmpty() && !isSettled();
  }

  /**
   * Returns whether a label may belong to only some of the events: it names none of their several
   * streams, or the labels differ, so that each event may have its own.
   */
  boolean isAmbiguous(boolean idsSpanStreams) {
    boolean hasUnknownStream =
        labels.getLast().stream() == null
            && events.stream().map(JoinEntry::stream).distinct().count() > 1;
    return (hasUnknownStream && !idsSpanStreams)
        || (events.size() > 1 && labels.stream().map(JoinEntry::value).distinct().count() > 1);
  }
}
