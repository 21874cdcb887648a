package io.ecstream.bench.measure;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * The increases of one node's counters since its first snapshot, summed over restarts. A killed
 * process counts up to its last snapshot. Thread-safe.
 */
public final class NodeCounters {
  private record Sample(long timeNanos, Map<String, Double> increases) {}

  private final Map<String, Double> increases = new TreeMap<>();
  private @Nullable MetricsSnapshot lastSnapshot;
  private @Nullable Sample firstSample;
  private @Nullable Sample lastSample;

  public synchronized void addSnapshot(MetricsSnapshot snapshot) {
    if (lastSnapshot != null) {
      snapshot
          .computeCounterIncreases(lastSnapshot)
          .forEach((series, increase) -> increases.merge(series, increase, Double::sum));
    }
    lastSnapshot = snapshot;
  }

  /** Extends the period of {@link #getRate} to the last snapshot, taken at {@code timeNanos}. */
  public synchronized void extendRatePeriod(long timeNanos) {
    Sample sample = new Sample(timeNanos, getIncreases());
    if (firstSample == null) {
      firstSample = sample;
    } else {
      lastSample = sample;
    }
  }

  public synchronized Map<String, Double> getIncreases() {
    return new TreeMap<>(increases);
  }

  /** Returns the increases within the period of {@link #getRate}. */
  public synchronized Map<String, Double> getPeriodIncreases() {
    if (firstSample == null || lastSample == null) {
      return Map.of();
    }
    Map<String, Double> periodIncreases = new TreeMap<>(lastSample.increases());
    firstSample
        .increases()
        .forEach((series, earlier) -> periodIncreases.merge(series, -earlier, Double::sum));
    return periodIncreases;
  }

  /** Returns the mean increase per second; NaN if the period has fewer than two snapshots. */
  public synchronized double getRate(String series) {
    if (firstSample == null || lastSample == null) {
      return Double.NaN;
    }
    double increase = getPeriodIncreases().getOrDefault(series, 0.0);
    return increase * 1e9 / (lastSample.timeNanos() - firstSample.timeNanos());
  }
}
