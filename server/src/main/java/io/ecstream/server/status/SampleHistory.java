package io.ecstream.server.status;

import io.ecstream.server.scoring.ScoringMetrics;
import io.ecstream.server.status.ClusterStatus.Latency;
import io.ecstream.server.status.ClusterStatus.Quality;
import io.ecstream.server.status.ClusterStatus.Sample;
import io.ecstream.server.status.ClusterStatus.Source;
import io.ecstream.server.wire.ScoringRates;
import io.micrometer.core.instrument.Counter;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/** Turns counters into rates, and keeps the latest samples for the dashboard's charts. */
final class SampleHistory {
  static final int MAX_SAMPLE_COUNT = 60;

  /** The sinks sample out of phase, so one report may have to cover two samples. */
  private static final int MAX_PEER_RATES_USE_COUNT = 2;

  private final ScoringMetrics scoring;
  private final Counter results;
  private final Deque<Sample> samples = new ArrayDeque<>();
  private final CounterIncreases increases = new CounterIncreases();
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
      List<Source> sources,
      Latency latency,
      double pendingAgeMs,
      long backlogBytes,
      Quality quality) {
    double seconds = Math.max(1, uptimeMs - previousUptimeMs) / 1e3;
    previousUptimeMs = uptimeMs;
    ScoringRates ownRates =
        ScoringRates.newBuilder()
            .setCodedUpdates(increases.takeIncrease(scoring.codedUpdates()) / seconds)
            .setLookaheadUpdates(increases.takeIncrease(scoring.lookaheadUpdates()) / seconds)
            .setHandoffUpdates(increases.takeIncrease(scoring.handoffUpdates()) / seconds)
            .setDecodedErasures(increases.takeIncrease(scoring.decodedErasures()) / seconds)
            .setHedgedBatches(increases.takeIncrease(scoring.hedgedBatches()) / seconds)
            .build();
    if (++peerRatesUseCount > MAX_PEER_RATES_USE_COUNT) {
      peerRates = ScoringRates.getDefaultInstance();
    }
    samples.addLast(
        new Sample(
            uptimeMs,
            sources.stream().mapToDouble(Source::acceptedPerSecond).sum(),
            sources.stream().mapToDouble(Source::labelsPerSecond).sum(),
            sources.stream().mapToDouble(Source::refusedPerSecond).sum(),
            increases.takeIncrease(results) / seconds,
            ownRates.getCodedUpdates() + peerRates.getCodedUpdates(),
            ownRates.getLookaheadUpdates() + peerRates.getLookaheadUpdates(),
            ownRates.getHandoffUpdates() + peerRates.getHandoffUpdates(),
            ownRates.getDecodedErasures() + peerRates.getDecodedErasures(),
            ownRates.getHedgedBatches() + peerRates.getHedgedBatches(),
            latency,
            pendingAgeMs,
            backlogBytes,
            quality));
    if (samples.size() > MAX_SAMPLE_COUNT) {
      samples.removeFirst();
    }
    return ownRates;
  }

  List<Sample> listSamples() {
    return List.copyOf(samples);
  }
}
