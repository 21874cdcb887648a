package io.ecstream.kafka.join;

import com.google.protobuf.ByteString;
import io.ecstream.kafka.join.JoinEntry.Kind;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The steps of the join, applied to the entries of one id. Each call stores the changed entries.
 *
 * <p>The inputs arrive in any order, so an arrival decides nothing. A label is applied after the
 * {@link InputBarrier} that follows it, when every record that was written before it has arrived.
 */
final class IdJoin {
  /** Receives the labelled events. {@code servedPrediction} is NaN if it is ambiguous. */
  interface Output {
    void writeEvent(String stream, byte[] json, double label, double servedPrediction);
  }

  private static final long NO_ARRIVAL = -1;

  /** The most events that one call writes, and entries that it expires, to bound a transaction. */
  static final int MAX_STEP_ENTRY_COUNT = 2_000;

  private final JoinState state;
  private final String id;
  private final IdEntries entries;
  private final long barrierNanos;
  private final JoinOptions options;
  private final MissingResults missingResults;
  private final ResultPairing pairing;
  private final Output output;
  private int remainingWriteCount = MAX_STEP_ENTRY_COUNT;

  IdJoin(
      JoinState state,
      String id,
      EntryPages pages,
      long barrierNanos,
      JoinOptions options,
      Output output) {
    this.state = state;
    this.id = id;
    this.entries = new IdEntries(state, id, pages);
    this.barrierNanos = barrierNanos;
    this.options = options;
    this.missingResults = new MissingResults(state, entries);
    this.pairing = new ResultPairing(state, entries, missingResults, barrierNanos);
    this.output = output;
  }

  void addInput(JoinInput input, int maxEntryCount) {
    if (input.entry().isEvent()) {
      // A result that precedes the barrier cannot be that of the new event.
      pairing.pairResults();
    }
    JoinEntry entry = entries.appendEntry(input.entry(), input.json());
    if (!entries.findEntries(Kind.WAITING_LABEL).isEmpty()) {
      state.addPendingArrival(entry.arrivalNanos(), id);
    }
    entries.evictOldestEntries(maxEntryCount);
    entries.storeChanges();
  }

  /** Returns false if a further call is needed. */
  boolean applyLabels() {
    pairing.pairResults();
    boolean isComplete = resolveGroups(NO_ARRIVAL);
    entries.storeChanges();
    return isComplete;
  }

  /**
   * Expires the entry that arrived at {@code firstNanos}, and further ones up to {@code lastNanos}.
   * Every record that was written within their windows must precede the barrier. Returns false if
   * the first one needs a further call.
   */
  boolean expireEntries(long firstNanos, long lastNanos) {
    Predicate<JoinEntry> isExpired = entry -> entry.arrivalNanos() <= lastNanos;
    pairing.pairResults();
    entries.findEntries(isExpired).stream()
        .filter(entry -> entry.kind() == Kind.UNSCORED_EVENT || entry.kind() == Kind.RESULT)
        .map(entry -> Objects.requireNonNull(entry.stream()))
        .distinct()
        .forEach(pairing::pairAmbiguously);
    boolean isComplete = resolveGroups(lastNanos);
    if (isComplete) {
      if (!entries.containsArrival(firstNanos)) {
        state.deleteArrival(firstNanos);
      }
      entries.findEntries(isExpired).stream()
          .limit(MAX_STEP_ENTRY_COUNT)
          .forEach(this::expireEntry);
    }
    entries.storeChanges();
    return isComplete;
  }

  boolean hasChanges() {
    return entries.hasChanges();
  }

  private void expireEntry(JoinEntry entry) {
    // The expiry of an unscored event replaces its stream's count of missing results.
    if (entries.containsArrival(entry.arrivalNanos())) {
      removeExpiredEntry(entry);
      switch (entry.kind()) {
        case SCORED_EVENT ->
            entries.appendEntry(entry.withKind(Kind.EXPIRED_EVENT), ByteString.EMPTY);
        case UNSCORED_EVENT ->
            entries.appendEntry(entry.withKind(Kind.DROPPED_EVENT), ByteString.EMPTY);
        case MISSING_RESULTS ->
            missingResults.renewEntry(Objects.requireNonNull(entry.stream()), entry);
        case RESULT, EXPIRED_EVENT, DROPPED_EVENT, WAITING_LABEL, SETTLED_LABEL -> {}
      }
    }
  }

  private void removeExpiredEntry(JoinEntry entry) {
    entries.removeEntry(entry);
    countMissingResult(entry);
    switch (entry.kind()) {
      case SCORED_EVENT -> state.incrementCounter(JoinCounter.EXPIRED_EVENTS);
      case UNSCORED_EVENT -> state.incrementCounter(JoinCounter.UNSCORED_EVENTS);
      case WAITING_LABEL -> state.incrementCounter(JoinCounter.UNMATCHED_LABELS);
      case RESULT, EXPIRED_EVENT, DROPPED_EVENT, SETTLED_LABEL, MISSING_RESULTS -> {}
    }
  }

  private void countMissingResult(JoinEntry dropped) {
    if (dropped.kind() == Kind.UNSCORED_EVENT) {
      missingResults.addCount(Objects.requireNonNull(dropped.stream()), 1, dropped);
    }
  }

  /**
   * A group with an entry that arrived up to {@code expiringNanos} waits for no further correction.
   * Returns false if it stops at {@link #MAX_STEP_ENTRY_COUNT}.
   */
  private boolean resolveGroups(long expiringNanos) {
    List<JoinEntry> candidates = entries.findEntries(entry -> entry.kind() != Kind.RESULT);
    for (LabelGroup group : LabelGrouping.formGroups(candidates, options.getReuseDelay())) {
      List<JoinEntry> labels = group.labels().stream().filter(this::precedesBarrier).toList();
      if (group.isSettled()) {
        labels.stream()
            .skip(1)
            .forEach(
                label -> removeRepeat(label, labels.getFirst(), JoinCounter.CONFLICTING_LABELS));
      } else if (isComplete(group)
          && (group.containsArrivalUpTo(expiringNanos) || !awaitsCorrection(group, labels))) {
        resolveGroup(group, labels);
      }
      if (remainingWriteCount == 0) {
        return false;
      }
    }
    return true;
  }

  private boolean isComplete(LabelGroup group) {
    return !group.lacksEvents()
        && group.events().stream().filter(JoinEntry::isWaitingEvent).allMatch(this::precedesBarrier)
        && precedesBarrier(group.labels().getFirst());
  }

  /** Returns whether a label other than a duplicate has arrived after the barrier. */
  private boolean awaitsCorrection(LabelGroup group, List<JoinEntry> labels) {
    return group.labels().stream()
        .anyMatch(label -> !precedesBarrier(label) && label.value() != labels.getLast().value());
  }

  private void resolveGroup(LabelGroup group, List<JoinEntry> labels) {
    JoinEntry label = labels.getLast();
    List<JoinEntry> events = group.events().stream().filter(JoinEntry::isWaitingEvent).toList();
    List<JoinEntry> expiredEvents =
        group.events().stream().filter(event -> event.kind() == Kind.EXPIRED_EVENT).toList();
    JoinCounter earlierLabelCounter = JoinCounter.CONFLICTING_LABELS;
    if (events.isEmpty()) {
      state.incrementCounter(
          expiredEvents.isEmpty() ? JoinCounter.UNMATCHED_LABELS : JoinCounter.EXPIRED_LABELS);
    } else if (group.isAmbiguous(options.idsSpanStreams())) {
      for (JoinEntry event : events) {
        entries.replaceEntry(event.withKind(Kind.DROPPED_EVENT));
        countMissingResult(event);
        state.incrementCounter(JoinCounter.AMBIGUOUS_EVENTS);
      }
    } else {
      List<JoinEntry> scoredEvents =
          events.stream()
              .filter(event -> event.kind() == Kind.SCORED_EVENT)
              .limit(remainingWriteCount)
              .toList();
      remainingWriteCount -= scoredEvents.size();
      scoredEvents.forEach(event -> writeEvent(event, label));
      if (scoredEvents.size() < events.size()) {
        if (!scoredEvents.isEmpty()) {
          group.supersededEvents().forEach(this::removeExpiredEntry);
        }
        return;
      }
      earlierLabelCounter = JoinCounter.CORRECTED_LABELS;
    }
    group.supersededEvents().forEach(this::removeExpiredEntry);
    expiredEvents.forEach(entries::removeEntry);
    settleLabel(label);
    for (JoinEntry earlier : labels.subList(0, labels.size() - 1)) {
      removeRepeat(earlier, label, earlierLabelCounter);
    }
  }

  /** A repeat is compared with only the last settled label of its stream. */
  private void settleLabel(JoinEntry label) {
    entries.findEntries(Kind.SETTLED_LABEL, label.stream()).forEach(entries::removeEntry);
    entries.replaceEntry(label.withKind(Kind.SETTLED_LABEL));
  }

  private void writeEvent(JoinEntry event, JoinEntry label) {
    byte[] json = state.readJson(event);
    entries.removeEntry(event);
    // After it missed tombstones, release 0.3.0 could log an entry whose event it had removed.
    if (json != null && json.length == 0) {
      state.incrementCounter(JoinCounter.FEATURELESS_EVENTS);
    } else if (json != null) {
      output.writeEvent(Objects.requireNonNull(event.stream()), json, label.value(), event.value());
      state.incrementCounter(JoinCounter.LABELLED_EVENTS);
      if (Double.isNaN(event.value())) {
        state.incrementCounter(JoinCounter.AMBIGUOUS_PREDICTIONS);
      }
    }
  }

  private void removeRepeat(JoinEntry repeat, JoinEntry settled, JoinCounter differenceCounter) {
    entries.removeEntry(repeat);
    state.incrementCounter(
        repeat.value() == settled.value() ? JoinCounter.DUPLICATE_LABELS : differenceCounter);
  }

  private boolean precedesBarrier(JoinEntry entry) {
    return entry.arrivalNanos() <= barrierNanos;
  }
}
