package io.ecstream.kafka.join;

import com.google.protobuf.ByteString;
import io.ecstream.kafka.join.JoinEntry.Kind;
import io.ecstream.kafka.join.JoinEntry.Origin;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Counts, per stream of an id, the results that are still due for events which no longer wait for
 * them. The import or the export can be down for any time, so no window bounds their delay.
 */
record MissingResults(JoinState state, IdEntries entries) {
  int getCount(String stream) {
    return entries.findEntries(Kind.MISSING_RESULTS, stream).stream()
        .mapToInt(entry -> (int) entry.value())
        .sum();
  }

  /** {@code lastEvent} is the newest of the events that {@code difference} adds, if it adds any. */
  void addCount(String stream, int difference, @Nullable JoinEntry lastEvent) {
    if (difference == 0) {
      return;
    }
    int count = getCount(stream) + difference;
    List<JoinEntry> previous = entries.findEntries(Kind.MISSING_RESULTS, stream);
    previous.forEach(entries::removeEntry);
    if (count > 0) {
      appendCount(stream, count, (lastEvent != null ? lastEvent : previous.getFirst()).origin());
    }
  }

  /**
   * Starts another window for a removed entry. Once a later event of the input partition has been
   * scored, the results are lost or about to arrive, so the count becomes 0 for a last window.
   */
  void renewEntry(String stream, JoinEntry expired) {
    if (expired.value() > 0 && !expired.origin().equals(Origin.UNKNOWN)) {
      int count = state.hasScoredLaterEvent(expired) ? 0 : (int) expired.value();
      appendCount(stream, count, expired.origin());
    }
  }

  private void appendCount(String stream, int count, Origin origin) {
    entries.appendEntry(
        new JoinEntry(Kind.MISSING_RESULTS, 0, stream, count, origin), ByteString.EMPTY);
  }
}
