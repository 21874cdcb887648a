package io.ecstream.kafka.join;

import io.ecstream.kafka.join.JoinEntry.Kind;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Forms the {@link LabelGroup}s of an id in one pass over its entries, by their timestamps. */
final class LabelGrouping {
  private static final Comparator<JoinEntry> BY_TIMESTAMP =
      Comparator.<JoinEntry>comparingLong(entry -> entry.origin().timestampMillis())
          .thenComparingLong(JoinEntry::arrivalNanos);
  private static final int NO_INDEX = -1;

  private final Duration reuseDelay;
  private final List<LabelGroup> groups = new ArrayList<>();

  /** The indexes in {@link #groups}, by the stream of the group's first label. */
  private final Map<@Nullable String, List<Integer>> groupIndexes = new HashMap<>();

  /** The events that the pass has reached and that have no group, by stream. */
  private final Map<@Nullable String, Deque<JoinEntry>> freeEvents = new LinkedHashMap<>();

  private LabelGrouping(Duration reuseDelay) {
    this.reuseDelay = reuseDelay;
  }

  /** {@code entries} are in the order of arrival. */
  static List<LabelGroup> formGroups(List<JoinEntry> entries, Duration reuseDelay) {
    LabelGrouping grouping = new LabelGrouping(reuseDelay);
    entries.stream()
        .filter(entry -> entry.kind() == Kind.SETTLED_LABEL)
        .forEach(label -> grouping.addGroup(label).labels().add(label));
    List<JoinEntry> sorted = entries.stream().sorted(BY_TIMESTAMP).toList();
    Deque<JoinEntry> events = new ArrayDeque<>(sorted.stream().filter(JoinEntry::isEvent).toList());
    for (JoinEntry entry : sorted) {
      if (entry.kind() == Kind.WAITING_LABEL) {
        while (!events.isEmpty() && !events.getFirst().isWrittenAfter(entry)) {
          grouping.addFreeEvent(events.removeFirst());
        }
        grouping.addLabel(entry);
      }
    }
    events.forEach(grouping::addFreeEvent);
    grouping.groups.stream().filter(LabelGroup::lacksEvents).forEach(grouping::takeNextEvents);
    return grouping.groups;
  }

  private void addFreeEvent(JoinEntry event) {
    freeEvents.computeIfAbsent(event.stream(), _ -> new ArrayDeque<>()).add(event);
  }

  private void addLabel(JoinEntry label) {
    List<JoinEntry> events = new ArrayList<>();
    for (String stream : listMatchingStreams(label)) {
      Deque<JoinEntry> streamEvents = freeEvents.remove(stream);
      if (streamEvents != null) {
        events.addAll(streamEvents);
      }
    }
    events.sort(BY_TIMESTAMP);
    LabelGroup group = selectGroup(label, !events.isEmpty());
    for (JoinEntry event : events) {
      boolean isSuperseded = events.getLast().isWrittenAfter(event, reuseDelay);
      (isSuperseded ? group.supersededEvents() : group.events()).add(event);
    }
    group.labels().add(label);
  }

  private LabelGroup selectGroup(JoinEntry label, boolean hasEvents) {
    int lastIndex = groupIndexes.getOrDefault(label.stream(), List.of(NO_INDEX)).getLast();
    int index = hasEvents ? lastIndex : findRepeatedGroup(label, lastIndex);
    return index == NO_INDEX || (hasEvents && !groups.get(index).lacksEvents())
        ? addGroup(label)
        : groups.get(index);
  }

  /**
   * Returns the index of the last group that {@code label} repeats. That is at least {@code
   * lastIndex}, the last group whose first label has an equal stream.
   */
  private int findRepeatedGroup(JoinEntry label, int lastIndex) {
    if (label.stream() == null) {
      // A label without a stream corrects no stream's label if the id has labels of several.
      boolean hasOneStream = groupIndexes.size() - (lastIndex == NO_INDEX ? 0 : 1) == 1;
      for (int index = groups.size() - 1; index > lastIndex; index--) {
        LabelGroup group = groups.get(index);
        if (group.isSettled() || (hasOneStream && !group.lacksEvents())) {
          return index;
        }
      }
      return lastIndex;
    }
    return groupIndexes.getOrDefault(null, List.of()).reversed().stream()
        .takeWhile(index -> index > lastIndex)
        .filter(index -> !groups.get(index).lacksEvents())
        .filter(index -> groups.get(index).events().stream().allMatch(label::matchesStream))
        .findFirst()
        .orElse(lastIndex);
  }

  private void takeNextEvents(LabelGroup group) {
    for (String stream : listMatchingStreams(group.labels().getFirst())) {
      Deque<JoinEntry> events = freeEvents.get(stream);
      if (events != null
          && !events.isEmpty()
          && !events.getFirst().isWrittenAfter(group.labels().getLast(), reuseDelay)) {
        group.events().add(events.removeFirst());
      }
    }
    group.events().sort(BY_TIMESTAMP);
  }

  private List<@Nullable String> listMatchingStreams(JoinEntry label) {
    return label.stream() == null
        ? new ArrayList<>(freeEvents.keySet())
        : Arrays.<@Nullable String>asList(label.stream(), null);
  }

  private LabelGroup addGroup(JoinEntry firstLabel) {
    groupIndexes.computeIfAbsent(firstLabel.stream(), _ -> new ArrayList<>()).add(groups.size());
    groups.add(new LabelGroup(new ArrayList<>(), new ArrayList<>(), new ArrayList<>()));
    return groups.getLast();
  }
}
