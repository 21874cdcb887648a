package io.ecstream.server.status;

import io.micrometer.core.instrument.Counter;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Remembers the previous reading of each counter. */
final class CounterIncreases {
  private final Map<Counter, Double> previousCounts = new HashMap<>();

  /** Returns the increase since the previous call with {@code counter}. */
  double takeIncrease(Counter counter) {
    double count = counter.count();
    return count - Objects.requireNonNullElse(previousCounts.put(counter, count), 0.0);
  }
}
