package io.ecstream.kafka.join;

import io.ecstream.kafka.join.JoinEntry.Kind;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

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
  private static final Comparator<JoinEntry> BY_TIMESTAMP =
      Comparator.comparingLong(entry -> entry.origin().timestampMillis());

  static List<LabelGroup> formGroups(IdEntries entries, Duration reuseDelay) {
    List<JoinEntry> freeEvents = new ArrayList<>(entries.findEntries(JoinEntry::isEvent));
    freeEvents.sort(BY_TIMESTAMP);
    List<LabelGroup> groups = new ArrayList<>();
    entries.findEntries(Kind.SETTLED_LABEL).forEach(label -> addGroup(groups).labels.add(label));
    for (JoinEntry label :
        entries.findEntries(Kind.WAITING_LABEL).stream().sorted(BY_TIMESTAMP).toList()) {
      List<JoinEntry> events =
          freeEvents.stream()
              .filter(event -> event.matchesStream(label))
              .filter(event -> BY_TIMESTAMP.compare(event, label) <= 0)
              .toList();
      freeEvents.removeAll(events);
      LabelGroup group = selectGroup(groups, label, !events.isEmpty());
      for (JoinEntry event : events) {
        boolean isSuperseded = events.getLast().isWrittenAfter(event, reuseDelay);
        (isSuperseded ? group.supersededEvents : group.events).add(event);
      }
      group.labels.add(label);
    }
    for (LabelGroup group : groups) {
      if (group.lacksEvents()) {
        group.takeNextEvents(freeEvents, reuseDelay);
      }
    }
    return groups;
  }

  boolean isSettled() {
    return labels.getFirst().kind() == Kind.SETTLED_LABEL;
  }

  boolean containsArrival(long arrivalNanos) {
    return Stream.concat(events.stream(), labels.stream())
        .anyMatch(entry -> entry.arrivalNanos() == arrivalNanos);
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

  private static LabelGroup selectGroup(
      List<LabelGroup> groups, JoinEntry label, boolean hasEvents) {
    for (LabelGroup group : groups.reversed()) {
      boolean hasEqualStream = Objects.equals(group.labels.getFirst().stream(), label.stream());
      if (group.lacksEvents() ? hasEqualStream : !hasEvents && group.isRepeatedBy(label, groups)) {
        return group;
      }
    }
    return addGroup(groups);
  }

  /** A label without a stream corrects no stream's label if the id has labels of several. */
  private boolean isRepeatedBy(JoinEntry label, List<LabelGroup> groups) {
    return labels.getFirst().matchesStream(label)
        && events.stream().allMatch(label::matchesStream)
        && (label.stream() != null
            || isSettled()
            || groups.stream().allMatch(group -> group.hasStreamOf(labels.getFirst())));
  }

  private boolean hasStreamOf(JoinEntry label) {
    return labels.getFirst().matchesStream(label);
  }

  private void takeNextEvents(List<JoinEntry> freeEvents, Duration reuseDelay) {
    Set<@Nullable String> streams = new HashSet<>();
    for (JoinEntry event : freeEvents) {
      if (event.matchesStream(labels.getFirst())
          && !event.isWrittenAfter(labels.getLast(), reuseDelay)
          && streams.add(event.stream())) {
        events.add(event);
      }
    }
    freeEvents.removeAll(events);
  }

  private static LabelGroup addGroup(List<LabelGroup> groups) {
    groups.add(new LabelGroup(new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
    return groups.getLast();
  }
}
