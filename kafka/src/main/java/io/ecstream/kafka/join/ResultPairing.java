package io.ecstream.kafka.join;

import io.ecstream.kafka.join.JoinEntry.Kind;
import io.ecstream.kafka.join.JoinEntry.Origin;
import java.util.List;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * Gives the events of an id their predictions. A result names only its event's stream and id, so
 * the pairing depends on the order, which the import keeps only within a partition.
 */
final class ResultPairing {
  private ResultPairing() {}

  /** Scores the events of each stream in which every event has a result. */
  static void pairResults(IdEntries entries, long barrierNanos) {
    entries.findEntries(Kind.UNSCORED_EVENT).stream()
        .collect(Collectors.groupingBy(event -> Objects.requireNonNull(event.stream())))
        .values()
        .forEach(events -> pairStream(entries, events, barrierNanos));
  }

  private static void pairStream(IdEntries entries, List<JoinEntry> events, long barrierNanos) {
    JoinEntry first = events.getFirst();
    List<JoinEntry> results =
        entries.findEntries(entry -> entry.kind() == Kind.RESULT && entry.matchesStream(first));
    // After the barrier, a result may be that of an event which has not arrived yet.
    if (results.size() < events.size() || results.getLast().arrivalNanos() > barrierNanos) {
      return;
    }
    boolean isCertain =
        results.size() == events.size()
            && entries.findEntries(Kind.DROPPED_EVENT).stream().noneMatch(first::matchesStream)
            && (results.stream().map(JoinEntry::value).distinct().count() == 1
                || (isOrdered(events) && isOrdered(results)));
    for (int index = 0; index < events.size(); index++) {
      entries.replaceEntry(
          events.get(index).withPrediction(isCertain ? results.get(index).value() : Double.NaN));
    }
    results.forEach(entries::removeEntry);
  }

  private static boolean isOrdered(List<JoinEntry> entries) {
    int partition = entries.getFirst().origin().partition();
    return partition != Origin.UNKNOWN.partition()
        && entries.stream().allMatch(entry -> entry.origin().partition() == partition);
  }
}
