package io.ecstream.server.status;

import io.ecstream.server.scoring.ScoringMetrics;
import io.ecstream.server.status.ClusterStatus.Sample;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;

/** Turns counters into rates, and keeps the latest samples for the dashboard's charts. */
final class SampleHistory {
  private static final int MAX_SAMPLE_COUNT = 120;

  private final ScoringMetrics scoring;
  private final Counter results;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private final Map<Counter, Double> previousCounts = new HashMap<>();
  private long previousUptimeMs;

  SampleHistory(ScoringMetrics scoring, Counter results) {
    this.scoring = scoring;
    this.results = results;
  }

  void addSample(
      long uptimeMs,
      ResultLatency.Histogram latency,
      long backlogBytes,
      Optional<ModelQuality.Losses> losses) {
    double seconds = Math.max(1, uptimeMs - previousUptimeMs) / 1e3;
    previousUptimeMs = uptimeMs;
    samples.addLast(
        new Sample(
            uptimeMs,
            takeIncrease(results) / seconds,
            takeIncrease(scoring.codedUpdates()) / seconds,
            takeIncrease(scoring.lookaheadUpdates()) / seconds,
            takeIncrease(scoring.decodedErasures()) / seconds,
            takeIncrease(scoring.hedgedBatches()) / seconds,
            latency.computeQuantileMs(0.5),
            latency.computeQuantileMs(0.99),
            backlogBytes,
            losses.map(ModelQuality.Losses::model).orElse(null),
            losses.map(ModelQuality.Losses::baseline).orElse(null)));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  List<Sample> listSamples() {
    return List.copyOf(samples);
  }

  private double takeIncrease(Counter counter) {
    double count = counter.count();
    return count - Objects.requireNonNullElse(previousCounts.put(counter, count), 0.0);
  }
}
