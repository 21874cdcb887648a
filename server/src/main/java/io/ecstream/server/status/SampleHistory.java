package io.ecstream.server.status;

import io.ecstream.server.scoring.ScoringMetrics;
import io.ecstream.server.status.ClusterStatus.Sample;
import io.ecstream.server.wire.ScoringRates;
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
  private static final int MAX_SAMPLE_COUNT = 60;

  /** The sinks sample out of phase, so one report may have to cover two samples. */
  private static final int MAX_PEER_RATES_USE_COUNT = 2;

  private final ScoringMetrics scoring;
  private final Counter results;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private final Map<Counter, Double> previousCounts = new HashMap<>();
  private long previousUptimeMs;
  private ScoringRates peerRates = ScoringRates.getDefaultInstance();
  private long peerRatesUseCount;

  SampleHistory(ScoringMetrics scoring, Counter results) {
    this.scoring = scoring;
    this.results = results;
  }

  /** Adds the other sink's work to the next samples. */
  void recordPeerRates(ScoringRates rates) {
    peerRates = rates;
    peerRatesUseCount = 0;
  }

  /** Returns this sink's own part of the new sample. */
  ScoringRates addSample(
      long uptimeMs,
      ResultLatency.Histogram latency,
      long backlogBytes,
      Optional<ModelQuality.Losses> losses) {
    double seconds = Math.max(1, uptimeMs - previousUptimeMs) / 1e3;
    previousUptimeMs = uptimeMs;
    ScoringRates ownRates =
        ScoringRates.newBuilder()
            .setCodedUpdates(takeIncrease(scoring.codedUpdates()) / seconds)
            .setLookaheadUpdates(takeIncrease(scoring.lookaheadUpdates()) / seconds)
            .setHandoffUpdates(takeIncrease(scoring.handoffUpdates()) / seconds)
            .setDecodedErasures(takeIncrease(scoring.decodedErasures()) / seconds)
            .setHedgedBatches(takeIncrease(scoring.hedgedBatches()) / seconds)
            .build();
    if (++peerRatesUseCount > MAX_PEER_RATES_USE_COUNT) {
      peerRates = ScoringRates.getDefaultInstance();
    }
    samples.addLast(
        new Sample(
            uptimeMs,
            takeIncrease(results) / seconds,
            ownRates.getCodedUpdates() + peerRates.getCodedUpdates(),
            ownRates.getLookaheadUpdates() + peerRates.getLookaheadUpdates(),
            ownRates.getHandoffUpdates() + peerRates.getHandoffUpdates(),
            ownRates.getDecodedErasures() + peerRates.getDecodedErasures(),
            ownRates.getHedgedBatches() + peerRates.getHedgedBatches(),
            latency.computeQuantileMs(0.5),
            latency.computeQuantileMs(0.99),
            backlogBytes,
            losses.map(ModelQuality.Losses::model).orElse(null),
            losses.map(ModelQuality.Losses::baseline).orElse(null)));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    return ownRates;
  }

  List<Sample> listSamples() {
    return List.copyOf(samples);
  }

  private double takeIncrease(Counter counter) {
    double count = counter.count();
    return count - Objects.requireNonNullElse(previousCounts.put(counter, count), 0.0);
  }
}
