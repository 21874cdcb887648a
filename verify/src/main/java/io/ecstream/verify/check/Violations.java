package io.ecstream.verify.check;

import java.util.EnumMap;
import java.util.List;
import java.util.Map;

/** Counts violations per invariant, and keeps the first message of each. Thread-safe. */
public final class Violations {
  private record Entry(long count, String firstMessage) {}

  private final Map<Invariant, Entry> entries = new EnumMap<>(Invariant.class);

  public synchronized void addViolation(Invariant invariant, String message) {
    entries.merge(
        invariant,
        new Entry(1, message),
        (earlier, _) -> new Entry(earlier.count() + 1, earlier.firstMessage()));
  }

  public synchronized List<Invariant> getViolatedInvariants() {
    return List.copyOf(entries.keySet());
  }

  /** Returns one line per violated invariant. */
  public synchronized List<String> describeViolations() {
    return entries.entrySet().stream()
        .map(
            entry ->
                "%s %s (%d times): %s"
                    .formatted(
                        entry.getKey().getPromise(),
                        entry.getKey(),
                        entry.getValue().count(),
                        entry.getValue().firstMessage()))
        .toList();
  }
}
