package io.ecstream.kafka.join;

import com.google.protobuf.ByteString;
import io.ecstream.kafka.join.JoinEntry.Kind;
import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;

/**
 * The rules of the join, applied to the entries of one id. Each call stores the changed entries.
 */
final class IdJoin {
  /**
   * Keeps an id's entries, with stream names of up to 1,024 bytes, within Kafka's 1 MB per record.
   */
  static final int MAX_ENTRY_COUNT = 900;

  /** Receives the labelled events. */
  interface Output {
    void writeEvent(String stream, byte[] json, double label, double servedPrediction);
  }

  private final JoinState state;
  private final String id;
  private final List<JoinEntry> entries;

  IdJoin(JoinState state, String id) {
    this.state = state;
    this.id = id;
    this.entries = state.readEntries(id);
  }

  void addInput(JoinInput input, Output output) {
    JoinEntry entry = input.entry();
    switch (entry.kind()) {
      case UNSCORED_EVENT -> addEvent(entry, input.json());
      case RESULT -> addResult(entry);
      case WAITING_LABEL -> addLabel(entry);
      default ->
          throw new IllegalArgumentException("an input cannot have the kind " + entry.kind());
    }
    labelScoredEvents(output);
    if (entries.size() > MAX_ENTRY_COUNT) {
      state.deleteArrival(entries.removeFirst());
      state.incrementCounter(JoinCounter.EVICTED_RECORDS);
    }
    state.writeEntries(id, entries);
  }

  void expireEntry(long arrivalNanos) {
    JoinEntry entry =
        entries.remove(findIndex(candidate -> candidate.arrivalNanos() == arrivalNanos));
    state.deleteArrival(entry);
    switch (entry.kind()) {
      case SCORED_EVENT -> {
        state.incrementCounter(JoinCounter.EXPIRED_EVENTS);
        appendEntry(entry.withKind(Kind.EXPIRED_EVENT), ByteString.EMPTY);
      }
      case UNSCORED_EVENT -> state.incrementCounter(JoinCounter.UNSCORED_EVENTS);
      case WAITING_LABEL -> state.incrementCounter(JoinCounter.UNMATCHED_LABELS);
      case RESULT, EXPIRED_EVENT, SETTLED_LABEL -> {}
    }
    state.writeEntries(id, entries);
  }

  /** The events of one stream and id are paired with their results in order. */
  private void addEvent(JoinEntry event, ByteString json) {
    state.incrementCounter(JoinCounter.KEPT_EVENTS);
    int resultIndex = findCoveredIndex(event, Kind.RESULT);
    appendEntry(resultIndex < 0 ? event : event.withPrediction(removeResult(resultIndex)), json);
  }

  private double removeResult(int index) {
    JoinEntry result = entries.remove(index);
    state.deleteArrival(result);
    return result.value();
  }

  private void addResult(JoinEntry result) {
    int eventIndex = findCoveredIndex(result, Kind.UNSCORED_EVENT);
    if (eventIndex < 0) {
      appendEntry(result, ByteString.EMPTY);
    } else {
      entries.set(eventIndex, entries.get(eventIndex).withPrediction(result.value()));
    }
  }

  private void addLabel(JoinEntry label) {
    int earlierIndex = findLabelIndex(label);
    if (earlierIndex >= 0) {
      boolean isEqual = entries.get(earlierIndex).value() == label.value();
      state.incrementCounter(
          isEqual ? JoinCounter.DUPLICATE_LABELS : JoinCounter.CONFLICTING_LABELS);
    } else if (findCoveredIndex(label, Kind.EXPIRED_EVENT) >= 0
        && findCoveredIndex(label, Kind.SCORED_EVENT) < 0
        && findCoveredIndex(label, Kind.UNSCORED_EVENT) < 0) {
      state.incrementCounter(JoinCounter.EXPIRED_LABELS);
      appendEntry(label.withKind(Kind.SETTLED_LABEL), ByteString.EMPTY);
    } else {
      appendEntry(label, ByteString.EMPTY);
    }
  }

  private void labelScoredEvents(Output output) {
    for (int index = 0; index < entries.size(); index++) {
      JoinEntry label = entries.get(index);
      int eventIndex = label.isLabel() ? findCoveredIndex(label, Kind.SCORED_EVENT) : -1;
      while (eventIndex >= 0) {
        entries.set(index, label.withKind(Kind.SETTLED_LABEL));
        JoinEntry event = entries.remove(eventIndex);
        if (eventIndex < index) {
          index--;
        }
        output.writeEvent(
            Objects.requireNonNull(event.stream()),
            state.takeJson(event),
            label.value(),
            event.value());
        state.incrementCounter(JoinCounter.LABELLED_EVENTS);
        eventIndex = findCoveredIndex(label, Kind.SCORED_EVENT);
      }
    }
  }

  private void appendEntry(JoinEntry entry, ByteString json) {
    entries.add(state.addArrival(id, entry, json));
  }

  private int findLabelIndex(JoinEntry covered) {
    return findIndex(entry -> entry.isLabel() && entry.coversStream(covered));
  }

  private int findCoveredIndex(JoinEntry covering, Kind kind) {
    return findIndex(entry -> entry.kind() == kind && covering.coversStream(entry));
  }

  /** Returns the index of the oldest entry that meets {@code condition}, or -1. */
  private int findIndex(Predicate<JoinEntry> condition) {
    for (int index = 0; index < entries.size(); index++) {
      if (condition.test(entries.get(index))) {
        return index;
      }
    }
    return -1;
  }
}
