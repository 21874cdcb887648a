package io.ecstream.kafka.join;

import com.google.protobuf.ByteString;
import io.ecstream.kafka.join.JoinEntry.Kind;
import java.util.List;
import java.util.Objects;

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

  private final JoinState state;
  private final String id;
  private final IdEntries entries;
  private final long barrierNanos;
  private final boolean idsSpanStreams;
  private final Output output;

  IdJoin(JoinState state, String id, long barrierNanos, boolean idsSpanStreams, Output output) {
    this.state = state;
    this.id = id;
    this.entries = new IdEntries(state, id);
    this.barrierNanos = barrierNanos;
    this.idsSpanStreams = idsSpanStreams;
    this.output = output;
  }

  void addInput(JoinInput input) {
    if (input.entry().kind() == Kind.UNSCORED_EVENT) {
      state.incrementCounter(JoinCounter.KEPT_EVENTS);
    }
    if (input.entry().isEvent()) {
      // A result that precedes the barrier cannot be that of the new event.
      ResultPairing.pairResults(entries, barrierNanos);
    }
    JoinEntry entry = entries.appendEntry(input.entry(), input.json());
    if (!entries.findEntries(Kind.WAITING_LABEL).isEmpty()) {
      state.addPendingArrival(entry.arrivalNanos(), id);
    }
    entries.evictOldestEntries();
    entries.storeChanges();
  }

  void applyLabels() {
    resolveEntries();
    entries.storeChanges();
  }

  void expireEntry(long arrivalNanos) {
    resolveEntries();
    List<JoinEntry> expired = entries.findEntries(entry -> entry.arrivalNanos() == arrivalNanos);
    if (expired.isEmpty()) {
      state.deleteArrival(arrivalNanos);
    }
    for (JoinEntry entry : expired) {
      entries.removeEntry(entry);
      switch (entry.kind()) {
        case SCORED_EVENT -> {
          state.incrementCounter(JoinCounter.EXPIRED_EVENTS);
          entries.appendEntry(entry.withKind(Kind.EXPIRED_EVENT), ByteString.EMPTY);
        }
        case UNSCORED_EVENT -> {
          state.incrementCounter(JoinCounter.UNSCORED_EVENTS);
          entries.appendEntry(entry.withKind(Kind.DROPPED_EVENT), ByteString.EMPTY);
        }
        case WAITING_LABEL -> state.incrementCounter(JoinCounter.UNMATCHED_LABELS);
        case RESULT, EXPIRED_EVENT, DROPPED_EVENT, SETTLED_LABEL -> {}
      }
    }
    entries.storeChanges();
  }

  private void resolveEntries() {
    ResultPairing.pairResults(entries, barrierNanos);
    for (LabelGroup group : LabelGroup.formGroups(entries)) {
      List<JoinEntry> labels = group.labels().stream().filter(this::precedesBarrier).toList();
      if (group.isSettled()) {
        labels.stream()
            .skip(1)
            .forEach(
                label -> removeRepeat(label, labels.getFirst(), JoinCounter.CONFLICTING_LABELS));
      } else if (isComplete(group, labels)) {
        resolveGroup(group, labels);
      }
    }
  }

  /** After the barrier, only a duplicate label may have arrived. */
  private boolean isComplete(LabelGroup group, List<JoinEntry> labels) {
    return !group.lacksEvents()
        && group.events().stream().filter(JoinEntry::isWaitingEvent).allMatch(this::precedesBarrier)
        && precedesBarrier(group.labels().getFirst())
        && group.labels().stream()
            .allMatch(label -> precedesBarrier(label) || label.value() == labels.getLast().value());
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
    } else if (group.isAmbiguous(idsSpanStreams)) {
      for (JoinEntry event : events) {
        entries.replaceEntry(event.withKind(Kind.DROPPED_EVENT));
        state.incrementCounter(JoinCounter.AMBIGUOUS_EVENTS);
      }
    } else {
      List<JoinEntry> scoredEvents =
          events.stream().filter(event -> event.kind() == Kind.SCORED_EVENT).toList();
      scoredEvents.forEach(event -> writeEvent(event, label));
      if (scoredEvents.size() < events.size()) {
        return;
      }
      earlierLabelCounter = JoinCounter.CORRECTED_LABELS;
    }
    expiredEvents.forEach(entries::removeEntry);
    entries.replaceEntry(label.withKind(Kind.SETTLED_LABEL));
    for (JoinEntry earlier : labels.subList(0, labels.size() - 1)) {
      removeRepeat(earlier, label, earlierLabelCounter);
    }
  }

  private void writeEvent(JoinEntry event, JoinEntry label) {
    byte[] json = state.readJson(event);
    entries.removeEntry(event);
    // After it missed tombstones, release 0.3.0 could log an entry whose event it had removed.
    if (json != null) {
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
