package io.ecstream.kafka.join;

import io.ecstream.kafka.join.JoinEntry.Kind;
import io.ecstream.kafka.join.JoinEntry.Origin;
import java.util.List;
import java.util.Objects;

/**
 * Gives the events of an id their predictions. A result names only its event's stream and id, so
 * the pairing depends on the order, which the import keeps only within a partition.
 *
 * <p>Only the results that precede the barrier are paired. A later one may be that of an event
 * which has not arrived yet.
 */
record ResultPairing(
    JoinState state, IdEntries entries, MissingResults missingResults, long barrierNanos) {
  /** The number of unpaired results at which a stream's events stop waiting for a certain order. */
  static final int MAX_UNPAIRED_RESULT_COUNT = 100;

  void pairResults() {
    entries
        .findEntries(
            entry -> entry.kind() == Kind.UNSCORED_EVENT || entry.kind() == Kind.MISSING_RESULTS)
        .stream()
        .map(entry -> Objects.requireNonNull(entry.stream()))
        .distinct()
        .forEach(this::pairStream);
  }

  /** Scores, without a prediction, each event that one of the stream's results may belong to. */
  void pairAmbiguously(String stream) {
    List<JoinEntry> events = entries.findEntries(Kind.UNSCORED_EVENT, stream);
    List<JoinEntry> results =
        entries.findEntries(Kind.RESULT, stream).stream().filter(this::precedesBarrier).toList();
    if (results.isEmpty()) {
      return;
    }
    int eventCount = Math.clamp(results.size() - missingResults.getCount(stream), 0, events.size());
    for (int index = eventCount; index < events.size(); index++) {
      JoinEntry event = events.get(index);
      if (precedesBarrier(event) || !event.isWrittenAfter(results.getLast())) {
        eventCount = index + 1;
      }
    }
    events.subList(0, eventCount).forEach(event -> scoreEvent(event, Double.NaN));
    results.forEach(entries::removeEntry);
    missingResults.addCount(
        stream, eventCount - results.size(), eventCount == 0 ? null : events.get(eventCount - 1));
  }

  private void pairStream(String stream) {
    List<JoinEntry> events = entries.findEntries(Kind.UNSCORED_EVENT, stream);
    List<JoinEntry> results = entries.findEntries(Kind.RESULT, stream);
    if (results.isEmpty()) {
      return;
    }
    boolean isComplete = results.size() >= events.size() && precedesBarrier(results.getLast());
    if (hasIncompleteHistory(stream)) {
      pairAmbiguously(stream);
    } else if (isComplete && results.size() == events.size() && hasKnownOrder(events, results)) {
      pairInOrder(events, results);
    } else if (isComplete) {
      events.forEach(event -> scoreEvent(event, Double.NaN));
      results.forEach(entries::removeEntry);
    } else {
      int pairCount = countPrefixPairs(events, results);
      pairInOrder(events.subList(0, pairCount), results.subList(0, pairCount));
      long unpairedCount = results.stream().filter(this::precedesBarrier).count() - pairCount;
      if (unpairedCount >= MAX_UNPAIRED_RESULT_COUNT) {
        pairAmbiguously(stream);
      }
    }
  }

  private boolean hasIncompleteHistory(String stream) {
    return entries.hasEntry(Kind.MISSING_RESULTS, stream)
        || entries.hasEntry(Kind.DROPPED_EVENT, stream)
        || entries.hasEntry(Kind.DROPPED_EVENT, null);
  }

  /**
   * Returns the greatest n for which exactly n events and then n results were written before the
   * next event. The order alone would shift every prediction if the first event had no result.
   */
  private int countPrefixPairs(List<JoinEntry> events, List<JoinEntry> results) {
    if (!isOrdered(events) || !isOrdered(results)) {
      return 0;
    }
    for (int count = Math.min(events.size() - 1, results.size()); count > 0; count--) {
      JoinEntry lastResult = results.get(count - 1);
      JoinEntry nextEvent = events.get(count);
      if (precedesBarrier(lastResult)
          && precedesBarrier(nextEvent)
          && !events.get(count - 1).isWrittenAfter(lastResult)
          && nextEvent.isWrittenAfter(lastResult)
          && (count == results.size() || !nextEvent.isWrittenAfter(results.get(count)))) {
        return count;
      }
    }
    return 0;
  }

  private void pairInOrder(List<JoinEntry> events, List<JoinEntry> results) {
    for (int index = 0; index < events.size(); index++) {
      scoreEvent(events.get(index), results.get(index).value());
      state.recordScoredEvent(events.get(index));
    }
    results.forEach(entries::removeEntry);
  }

  private void scoreEvent(JoinEntry event, double prediction) {
    entries.replaceEntry(event.withPrediction(prediction));
  }

  private boolean precedesBarrier(JoinEntry entry) {
    return entry.arrivalNanos() <= barrierNanos;
  }

  /** The order of equal predictions is irrelevant. */
  private static boolean hasKnownOrder(List<JoinEntry> events, List<JoinEntry> results) {
    return results.stream().map(JoinEntry::value).distinct().count() == 1
        || (isOrdered(events) && isOrdered(results));
  }

  private static boolean isOrdered(List<JoinEntry> entries) {
    int partition = entries.getFirst().origin().partition();
    return partition != Origin.UNKNOWN.partition()
        && entries.stream().allMatch(entry -> entry.origin().partition() == partition);
  }
}
