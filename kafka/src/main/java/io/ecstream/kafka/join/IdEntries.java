package io.ecstream.kafka.join;

import com.google.protobuf.ByteString;
import io.ecstream.kafka.join.JoinEntry.Kind;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The entries of one id, in the order of arrival. Keeps the arrival store consistent with them. */
final class IdEntries {
  /** Bounds the heap and the duration of a step, which reads all entries of its id. */
  static final int MAX_ENTRY_COUNT = 200_000;

  private record IndexKey(Kind kind, @Nullable String stream) {}

  private final JoinState state;
  private final String id;
  private final EntryPages pages;
  private final NavigableMap<Long, JoinEntry> entries = new TreeMap<>();
  private final Map<IndexKey, NavigableMap<Long, JoinEntry>> index = new HashMap<>();
  private boolean isChanged;

  IdEntries(JoinState state, String id, EntryPages pages) {
    this.state = state;
    this.id = id;
    this.pages = pages;
    pages.readEntries().forEach(this::putEntry);
  }

  List<JoinEntry> findEntries(Predicate<JoinEntry> condition) {
    return entries.values().stream().filter(condition).toList();
  }

  List<JoinEntry> findEntries(Kind kind) {
    return findEntries(entry -> entry.kind() == kind);
  }

  /** A null {@code stream} selects the entries whose stream is unknown. */
  List<JoinEntry> findEntries(Kind kind, @Nullable String stream) {
    return List.copyOf(getIndexedEntries(kind, stream).values());
  }

  boolean hasEntry(Kind kind, @Nullable String stream) {
    return !getIndexedEntries(kind, stream).isEmpty();
  }

  boolean containsArrival(long arrivalNanos) {
    return entries.containsKey(arrivalNanos);
  }

  /** Starts the window of {@code entry}, and returns it with its time of arrival. */
  JoinEntry appendEntry(JoinEntry entry, ByteString json) {
    isChanged = true;
    JoinEntry appended = state.addArrival(id, entry, json);
    putEntry(appended);
    return appended;
  }

  /** Replaces the entry that has the arrival time of {@code changed}. */
  void replaceEntry(JoinEntry changed) {
    isChanged = true;
    putEntry(changed);
  }

  void removeEntry(JoinEntry removed) {
    isChanged = true;
    removeFromIndex(entries.remove(removed.arrivalNanos()));
    state.deleteArrival(removed.arrivalNanos());
  }

  /** Leaves a dropped event of an unknown stream, since the id's history is then incomplete. */
  void evictOldestEntries(int maxCount) {
    while (entries.size() > maxCount) {
      JoinEntry oldest = entries.firstEntry().getValue();
      removeEntry(oldest);
      if (oldest.kind() != Kind.DROPPED_EVENT) {
        state.incrementCounter(JoinCounter.EVICTED_RECORDS);
      }
      if (!hasEntry(Kind.DROPPED_EVENT, null)) {
        appendEntry(
            new JoinEntry(Kind.DROPPED_EVENT, 0, null, Double.NaN, oldest.origin()),
            ByteString.EMPTY);
      }
    }
  }

  boolean hasChanges() {
    return isChanged;
  }

  void storeChanges() {
    if (isChanged) {
      pages.writeEntries(entries);
    }
  }

  private void putEntry(JoinEntry entry) {
    removeFromIndex(entries.put(entry.arrivalNanos(), entry));
    getIndexedEntries(entry.kind(), entry.stream()).put(entry.arrivalNanos(), entry);
  }

  private void removeFromIndex(@Nullable JoinEntry entry) {
    if (entry != null) {
      getIndexedEntries(entry.kind(), entry.stream()).remove(entry.arrivalNanos());
    }
  }

  private NavigableMap<Long, JoinEntry> getIndexedEntries(Kind kind, @Nullable String stream) {
    return index.computeIfAbsent(new IndexKey(kind, stream), _ -> new TreeMap<>());
  }
}
