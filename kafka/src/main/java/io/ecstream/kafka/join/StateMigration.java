package io.ecstream.kafka.join;

import com.google.protobuf.ByteString;
import io.ecstream.kafka.join.ArrivalQueue.Arrival;
import io.ecstream.kafka.join.EventSlot.Status;
import io.ecstream.kafka.join.LabelGroup.Member;
import io.ecstream.kafka.join.LegacyEntry.Kind;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import org.apache.kafka.common.KafkaException;
import org.jspecify.annotations.Nullable;

/**
 * Converts what releases 0.3.0 and 0.4.0 stored for an id, when the join next needs that id. A
 * window of state can take terabytes, so no start converts it all.
 *
 * <p>Those releases allowed several events per id, and ordered them with the labels by their
 * timestamps. Each stored label is applied by that rule. What remains becomes:
 *
 * <ul>
 *   <li>one waiting event: an {@link EventSlot}, which is also a member of the {@link LabelGroup}
 *       of its id, so that its label may name either field;
 *   <li>several: members of that group, without predictions, since their results are
 *       indistinguishable;
 *   <li>none: a slot with the waiting label or result, or one that marks the id as used.
 * </ul>
 */
record StateMigration(
    JoinState state, JoinOptions options, JoinOutput output, EventJoin events, GroupJoin groups) {
  private static final Comparator<LegacyEntry> BY_TIMESTAMP =
      Comparator.comparingLong(LegacyEntry::timestampMillis)
          .thenComparingLong(LegacyEntry::arrivalNanos);

  /** The waiting events that share a label, and the labels that follow them. */
  private record IdUse(Deque<LegacyEntry> events, List<LegacyEntry> labels) {}

  /**
   * Stores an unread repartition record of an earlier release as that release would have. All of
   * these precede the first record and the first barrier of this release, and so any conversion.
   */
  void addLegacyInput(ByteString key, byte[] bytes) {
    byte[] record = Objects.requireNonNullElse(state.readRecord(key), new byte[0]);
    if (record.length > 0 && !RecordCodec.isLegacyRecord(record)) {
      throw new KafkaException(
          "a join of an earlier release has written id '%s' beside this one; stop it, and pass a new --application-id"
              .formatted(key.toStringUtf8()));
    }
    ByteBuffer input = ByteBuffer.wrap(bytes);
    if (LegacyEntry.readEntry(input).isWaitingEvent()) {
      state.incrementCounter(JoinCounter.KEPT_EVENTS);
    }
    byte[] entry = Arrays.copyOf(bytes, input.position());
    long arrivalNanos = state.addArrival(key, ByteString.copyFrom(input));
    ByteBuffer.wrap(entry).putLong(LegacyEntry.ARRIVAL_INDEX, arrivalNanos);
    new LegacyPages(state, key, record).appendEntry(entry);
    state.getPendingArrivals().putArrival(arrivalNanos, key, ByteString.EMPTY);
  }

  /** Converts the record of {@code key} if it has an earlier format. Returns whether it had. */
  boolean migrateRecord(ByteString key) {
    byte[] record = state.readRecord(key);
    if (record == null || !RecordCodec.isLegacyRecord(record)) {
      return false;
    }
    String id = key.toStringUtf8();
    List<LegacyEntry> entries = new LegacyPages(state, key, record).takeEntries();
    entries.sort(BY_TIMESTAMP);
    List<String> streams =
        entries.stream()
            .filter(LegacyEntry::isWaiting)
            .map(LegacyEntry::stream)
            .filter(Objects::nonNull)
            .distinct()
            .toList();
    if (streams.size() > 1 && options.idsSpanStreams()) {
      migrateEntries(id, new EventSlot(key), entries);
    } else if (streams.size() > 1 && !options.matchesStreams()) {
      throw new KafkaException(
          "an earlier release has stored the id '%s' in the streams '%s' and '%s'; pass --match-streams if each stream has its own ids, or --ids-span-streams if one label applies to all these events"
              .formatted(id, streams.get(0), streams.get(1)));
    } else {
      migrateStreams(id, entries, streams);
    }
    return true;
  }

  /** Gives each stream a slot. The first one replaces the id's record. */
  private void migrateStreams(String id, List<LegacyEntry> entries, List<String> streams) {
    EventSlot firstSlot = new EventSlot(RecordCodec.createEventKey(id, null));
    if (streams.isEmpty()) {
      firstSlot.stream = entries.getLast().stream();
      migrateEntries(id, firstSlot, entries);
      return;
    }
    Map<String, List<LegacyEntry>> entriesByStream = new TreeMap<>();
    streams.forEach(stream -> entriesByStream.put(stream, new ArrayList<>()));
    for (LegacyEntry entry : entries) {
      if (entry.stream() != null) {
        entriesByStream.getOrDefault(entry.stream(), new ArrayList<>()).add(entry);
      } else if (entry.kind() == Kind.WAITING_LABEL && streams.size() > 1) {
        state.incrementCounter(JoinCounter.UNMATCHED_LABELS); // It names none of the streams.
      } else {
        entriesByStream.values().forEach(streamEntries -> streamEntries.add(entry));
      }
    }
    entriesByStream.forEach(
        (stream, streamEntries) -> {
          EventSlot slot =
              stream.equals(streams.getFirst())
                  ? firstSlot
                  : new EventSlot(RecordCodec.createEventKey(id, stream));
          slot.stream = stream;
          migrateEntries(id, slot, streamEntries);
        });
  }

  /** Fills and stores {@code slot}. {@code entries} are in the order of their timestamps. */
  private void migrateEntries(String id, EventSlot slot, List<LegacyEntry> entries) {
    List<IdUse> uses = listUses(entries);
    IdUse lastUse = uses.removeLast();
    uses.forEach(this::writeEvents);
    if (!lastUse.labels.isEmpty()) {
      slot.label = lastUse.labels.getLast().value();
    }
    boolean hasOtherEntries = !uses.isEmpty() || !entries.stream().allMatch(LegacyEntry::isWaiting);
    if (lastUse.events.size() == 1) {
      restoreEvent(id, slot, lastUse.events.getFirst(), entries);
    } else {
      slot.arrivalNanos = state.addArrival(slot.key, ByteString.EMPTY);
      // The hash 0 stands for events that are not known any more, so any further one conflicts.
      slot.hasEvent = hasOtherEntries || !lastUse.events.isEmpty();
      if (!slot.hasEvent) {
        restorePrediction(slot, entries);
      } else if (lastUse.events.isEmpty() || slot.hasLabel()) {
        writeEvents(lastUse);
        markAsUsed(slot, entries);
      } else {
        slot.status = Status.MIGRATED_TO_GROUP;
        for (LegacyEntry event : lastUse.events) {
          String stream = Objects.requireNonNull(event.stream());
          groups.addMember(id, new Member(id, stream, 0, event.arrivalNanos()));
        }
      }
    }
    // An entry of missing results does not have their number.
    slot.followsMissingResult = !filterEntries(entries, Kind.MISSING_RESULTS).isEmpty();
    slot.missingResultCount = (slot.followsMissingResult ? 1 : 0) + slot.countOwnMissingResults();
    events.storeSlot(slot);
  }

  /**
   * A label applies to the preceding events that have no earlier label. A label before the first
   * event repeats a settled label if there is one, and else applies to that event.
   */
  private List<IdUse> listUses(List<LegacyEntry> entries) {
    boolean hasSettledLabel = !filterEntries(entries, Kind.SETTLED_LABEL).isEmpty();
    List<IdUse> uses = new ArrayList<>(List.of(new IdUse(new ArrayDeque<>(), new ArrayList<>())));
    boolean hasEvent = false;
    for (LegacyEntry entry : entries) {
      if (entry.isEvent()) {
        if (hasEvent && !uses.getLast().labels.isEmpty()) {
          uses.add(new IdUse(new ArrayDeque<>(), new ArrayList<>()));
        }
        dropSupersededEntries(uses.getLast(), entry);
        hasEvent = true;
        if (entry.isWaitingEvent()) {
          uses.getLast().events.add(entry);
        }
      } else if (entry.kind() == Kind.WAITING_LABEL) {
        if (hasEvent || !hasSettledLabel) {
          uses.getLast().labels.add(entry);
        } else {
          state.incrementCounter(JoinCounter.DUPLICATE_LABELS);
        }
      }
    }
    return uses;
  }

  /**
   * Drops the events, or the labels without an event, that precede {@code nextEvent} by more than
   * two windows. The earlier release allowed such a reuse, and stored both uses from a backlog.
   */
  private void dropSupersededEntries(IdUse use, LegacyEntry nextEvent) {
    Duration reuseDelay = options.window().multipliedBy(2);
    while (!use.events.isEmpty() && use.events.getFirst().precedesBy(nextEvent, reuseDelay)) {
      state.getArrivals().deleteArrival(use.events.removeFirst().arrivalNanos());
      state.incrementCounter(JoinCounter.EXPIRED_EVENTS);
    }
    if (!use.labels.isEmpty() && use.labels.getLast().precedesBy(nextEvent, reuseDelay)) {
      use.labels.forEach(_ -> state.incrementCounter(JoinCounter.UNMATCHED_LABELS));
      use.labels.clear();
    }
  }

  /** The last label corrects the others, unless each may belong to one of several events. */
  private void writeEvents(IdUse use) {
    boolean isAmbiguous =
        use.events.size() > 1 && use.labels.stream().map(LegacyEntry::value).distinct().count() > 1;
    if (use.events.isEmpty() && !use.labels.isEmpty()) {
      state.incrementCounter(JoinCounter.EXPIRED_LABELS);
    }
    for (LegacyEntry event : use.events) {
      ByteString json = readJson(event);
      if (isAmbiguous) {
        state.incrementCounter(JoinCounter.AMBIGUOUS_EVENTS);
      } else if (json != null) {
        String stream = Objects.requireNonNull(event.stream());
        output.writeEvent(stream, json, use.labels.getLast().value(), event.value());
      }
      state.getArrivals().deleteArrival(event.arrivalNanos());
    }
  }

  /** The event keeps its window. Its result is certain only if no other event can own it. */
  private void restoreEvent(
      String id, EventSlot slot, LegacyEntry event, List<LegacyEntry> entries) {
    ByteString json = readJson(event);
    String stream = Objects.requireNonNull(event.stream());
    slot.stream = stream;
    slot.hasEvent = true;
    slot.arrivalNanos = event.arrivalNanos();
    if (json == null) {
      slot.status = Status.MATCHED;
      slot.arrivalNanos = state.addArrival(slot.key, ByteString.EMPTY);
      return;
    }
    slot.eventHash = EventSlot.computeEventHash(stream, json);
    state.getArrivals().putArrival(slot.arrivalNanos, slot.key, json);
    boolean hasOtherUnscoredEvent =
        filterEntries(entries, Kind.UNSCORED_EVENT).size() > 1
            || !filterEntries(entries, Kind.DROPPED_EVENT).isEmpty()
            || !filterEntries(entries, Kind.MISSING_RESULTS).isEmpty();
    if (event.kind() == Kind.SCORED_EVENT || hasOtherUnscoredEvent) {
      slot.hasResult = true;
      slot.prediction = event.value();
    } else {
      restorePrediction(slot, entries);
    }
    if (!slot.hasLabel()) {
      groups.addMember(id, new Member(id, stream, slot.eventHash, 0));
    }
  }

  private static void restorePrediction(EventSlot slot, List<LegacyEntry> entries) {
    List<LegacyEntry> results = filterEntries(entries, Kind.RESULT);
    // With --ids-span-streams, a result can belong to an unread event of another stream.
    boolean isCertain =
        results.stream().map(LegacyEntry::value).distinct().count() == 1
            && results.stream().allMatch(result -> Objects.equals(result.stream(), slot.stream));
    slot.hasResult = !results.isEmpty();
    slot.prediction = isCertain ? results.getFirst().value() : Double.NaN;
  }

  private static void markAsUsed(EventSlot slot, List<LegacyEntry> entries) {
    List<LegacyEntry> settledLabels = filterEntries(entries, Kind.SETTLED_LABEL);
    if (!slot.hasLabel() && !settledLabels.isEmpty()) {
      slot.label = settledLabels.getLast().value();
    }
    slot.status = slot.hasLabel() ? Status.MATCHED : Status.EXPIRED;
    slot.isInSecondWindow = true;
  }

  /** Returns null if the event is written already: release 0.3.0 could miss its tombstone. */
  private @Nullable ByteString readJson(LegacyEntry event) {
    Arrival arrival = state.getArrivals().readArrival(event.arrivalNanos());
    return arrival == null ? null : arrival.payload();
  }

  private static List<LegacyEntry> filterEntries(List<LegacyEntry> entries, Kind kind) {
    return entries.stream().filter(entry -> entry.kind() == kind).toList();
  }
}
