package io.ecstream.kafka.join;

import com.google.protobuf.ByteString;
import io.ecstream.kafka.join.JoinEntry.Kind;
import java.util.List;
import java.util.function.Predicate;

/** The entries of one id, in the order of arrival. Keeps the arrival store consistent with them. */
final class IdEntries {
  /** Applies at an arrival, and leaves room for the {@link MissingResults} that an expiry adds. */
  static final int MAX_ENTRY_COUNT = 900;

  /**
   * Keeps an id's entries, with stream names of up to 1,024 bytes, within Kafka's 1 MB per record.
   */
  private static final int MAX_STORED_ENTRY_COUNT = 940;

  private final JoinState state;
  private final String id;
  private final List<JoinEntry> entries;
  private boolean isChanged;

  IdEntries(JoinState state, String id) {
    this.state = state;
    this.id = id;
    this.entries = state.readEntries(id);
  }

  List<JoinEntry> findEntries(Predicate<JoinEntry> condition) {
    return entries.stream().filter(condition).toList();
  }

  List<JoinEntry> findEntries(Kind kind) {
    return findEntries(entry -> entry.kind() == kind);
  }

  /** Includes the entries whose stream is unknown. */
  List<JoinEntry> findEntries(Kind kind, String stream) {
    return findEntries(
        entry -> entry.kind() == kind && (entry.stream() == null || stream.equals(entry.stream())));
  }

  /** Starts the window of {@code entry}, and returns it with its time of arrival. */
  JoinEntry appendEntry(JoinEntry entry, ByteString json) {
    isChanged = true;
    entries.add(state.addArrival(id, entry, json));
    return entries.getLast();
  }

  /** Replaces the entry that has the arrival time of {@code changed}. */
  void replaceEntry(JoinEntry changed) {
    isChanged = true;
    entries.replaceAll(entry -> entry.arrivalNanos() == changed.arrivalNanos() ? changed : entry);
  }

  void removeEntry(JoinEntry removed) {
    isChanged = true;
    entries.removeIf(entry -> entry.arrivalNanos() == removed.arrivalNanos());
    state.deleteArrival(removed.arrivalNanos());
  }

  /** Leaves a dropped event of an unknown stream, since the id's history is then incomplete. */
  void evictOldestEntries(int maxCount) {
    while (entries.size() > maxCount) {
      JoinEntry oldest = entries.getFirst();
      removeEntry(oldest);
      if (oldest.kind() != Kind.DROPPED_EVENT) {
        state.incrementCounter(JoinCounter.EVICTED_RECORDS);
      }
      if (findEntries(Kind.DROPPED_EVENT).stream().allMatch(entry -> entry.stream() != null)) {
        appendEntry(
            new JoinEntry(Kind.DROPPED_EVENT, 0, null, Double.NaN, oldest.origin()),
            ByteString.EMPTY);
      }
    }
  }

  void storeChanges() {
    if (isChanged) {
      evictOldestEntries(MAX_STORED_ENTRY_COUNT);
      state.writeEntries(id, entries);
    }
  }
}
