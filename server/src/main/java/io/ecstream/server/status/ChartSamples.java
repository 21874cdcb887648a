package io.ecstream.server.status;

import io.ecstream.server.scoring.ScoringMetrics;
import io.ecstream.server.status.ClusterStatus.Latency;
import io.ecstream.server.status.ClusterStatus.Quality;
import io.ecstream.server.status.ClusterStatus.Sample;
import io.ecstream.server.status.ClusterStatus.Source;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Turns counters into rates, and keeps the latest samples for the dashboard's charts. */
final class ChartSamples {
  static final int MAX_SAMPLE_COUNT = 60;

  private final ScoringMetrics scoring;
  private final Counter results;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private final CounterIncreases increases = new CounterIncreases();
  private long previousUptimeMs;

  ChartSamples(ScoringMetrics scoring, Counter results) {
    this.scoring = scoring;
    this.results = results;
  }

  void addSample(
      long uptimeMs,
      List<Source> sources,
      Latency latency,
      double pendingAgeMs,
      long backlogBytes,
      Quality quality) {
    double seconds = Math.max(1, uptimeMs - previousUptimeMs) / 1e3;
    previousUptimeMs = uptimeMs;

    samples.addLast(
        new Sample(
            uptimeMs,
            sources.stream().mapToDouble(Source::acceptedPerSecond).sum(),
            sources.stream().mapToDouble(Source::labelsPerSecond).sum(),
            sources.stream().mapToDouble(Source::refusedPerSecond).sum(),
            increases.takeIncrease(results) / seconds,
            increases.takeIncrease(scoring.codedUpdates()) / seconds,
            increases.takeIncrease(scoring.lookaheadUpdates()) / seconds,
            increases.takeIncrease(scoring.handoffUpdates()) / seconds,
            increases.takeIncrease(scoring.decodedErasures()) / seconds,
            increases.takeIncrease(scoring.hedgedBatches()) / seconds,
            latency,
            pendingAgeMs,
            backlogBytes,
            quality));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
  }

  List<Sample> listSamples() {
    return List.copyOf(samples);
  }

  /** Sets the model's figures in every sample. */
  void replaceQuality(Quality quality) {
    List<Sample> replaced = samples.stream().map(sample -> sample.withQuality(quality)).toList();
    samples.clear();
    samples.addAll(replaced);
  }
}
