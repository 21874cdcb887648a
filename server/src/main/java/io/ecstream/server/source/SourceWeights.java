package io.ecstream.server.source;

import io.ecstream.protocol.v1.SourceWeight;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.LoadReport;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.LongStream;

/**
 * The weight of each source: the percentage of the producers that prefer it which should use it.
 * Results leave in one order, so a slow source delays all of them unless its load moves.
 *
 * <p>Each source sets its own weight, and publishes it with its latency in its commits, which all
 * sources apply. The weight falls while that latency is clearly above that of the fastest third of
 * the sources, and rises otherwise. So that third keeps its load (journal/source-weights.md).
 */
final class SourceWeights {
  private static final int FULL_WEIGHT = 100;
  private static final int WEIGHT_STEP = 10;
  private static final long UPDATE_INTERVAL_NANOS = 20_000_000;

  private static final double SLOWDOWN_FACTOR = 1.5;
  private static final double MARGIN_NANOS = 10e6;

  /** The weight changes at its full rate once the latency is this fraction away from its limit. */
  private static final double PROPORTIONAL_RANGE = 0.25;

  private static final double MAX_DECREASE_PER_UPDATE = 4;
  private static final double MAX_INCREASE_PER_UPDATE = 1;

  /** The report of a source that has failed, restarted or left must not stay in force. */
  private static final long REPORT_TIMEOUT_NANOS = 3_000_000_000L;

  private static final long SHEDDING_PROBE_INTERVAL_NANOS = 250_000_000;
  private static final long REFERENCE_PROBE_INTERVAL_NANOS = 500_000_000;

  /** For this many updates after requests had to wait, only stalls lower the weight. */
  private static final int UPDATES_PER_BACKLOG = 10;

  private record Report(LoadReport figures, int payloadBytes, long timeNanos) {
    long getReportedNanos() {
      return 1_000 * figures.getLatencyMicros();
    }

    /** A source that has failed is as slow as its next run or probe is overdue. */
    long estimateLatencyNanos(long nowNanos) {
      return Math.max(getReportedNanos(), nowNanos - timeNanos - REFERENCE_PROBE_INTERVAL_NANOS);
    }
  }

  private final String sourceId;
  private final LatencyMeter meter;
  private final SlowStart slowStart;
  private final Map<String, Report> reportsByOtherSource = new TreeMap<>();
  private final Interval updateInterval = Interval.ofNanos(UPDATE_INTERVAL_NANOS);
  private double weight = FULL_WEIGHT;
  private int publishedWeight = FULL_WEIGHT;
  private int backlogUpdateCount;
  private boolean isClusterBusy;
  private boolean mayPeerBeSlow;
  private List<SourceWeight> reducedWeights = List.of();

  SourceWeights(String sourceId, LatencyMeter meter, SlowStart slowStart) {
    this.slowStart = slowStart;
    this.sourceId = sourceId;
    this.meter = meter;
  }

  void registerGauges(MeterRegistry registry) {
    Gauge.builder("ecstream.source.weight", this::getOwnWeight)
        .description("The percentage of the producers that prefer this source which should use it")
        .register(registry);
    Gauge.builder("ecstream.source.latency", () -> (double) meter.getTotalLatencyNanos() / 1e9)
        .baseUnit("seconds")
        .description("The estimate that decides the weight: storing, committing and stalls")
        .register(registry);
  }

  void recordProposal(MetadataState.AppliedProposal proposal, long nowNanos) {
    for (Command command : proposal.commands()) {
      if (command.getCommitRecord().hasReport()) {
        recordCommit(command.getCommitRecord(), nowNanos);
      }
    }
  }

  void recordCommit(CommitRecord commit, long nowNanos) {
    String senderId = commit.getRecord().getId().getSourceId();
    if (senderId.equals(sourceId)) {
      publishedWeight = commit.getReport().getWeight();
      isClusterBusy = false;
      if (commit.getReport().getWaitingCallCount() > 0) {
        backlogUpdateCount = UPDATES_PER_BACKLOG;
      }
    } else {
      slowStart.recordOtherRun(commit.getRangesList(), nowNanos);
      reportsByOtherSource.put(
          senderId, new Report(commit.getReport(), commit.getRecord().getPayloadBytes(), nowNanos));
      isClusterBusy |= commit.getRangesCount() > 0;
    }
  }

  void poll(long nowNanos) {
    if (!updateInterval.tryRestart(nowNanos)) {
      return;
    }
    reportsByOtherSource
        .values()
        .removeIf(report -> nowNanos - report.timeNanos() > REPORT_TIMEOUT_NANOS);
    updateOwnWeight(nowNanos);
    List<SourceWeight> weights = new ArrayList<>();
    addIfReduced(weights, sourceId, getOwnWeight());
    reportsByOtherSource.forEach(
        (otherId, report) -> addIfReduced(weights, otherId, report.figures().getWeight()));
    reducedWeights = weights;
  }

  /** Returns the figures for this source's next commit. */
  LoadReport.Builder createReport() {
    return LoadReport.newBuilder()
        .setLatencyMicros(meter.getTotalLatencyNanos() / 1_000)
        .setWeight(getOwnWeight());
  }

  int getOwnWeight() {
    return WEIGHT_STEP * (int) Math.ceil(weight / WEIGHT_STEP);
  }

  boolean keepsMostProducers() {
    return getOwnWeight() > FULL_WEIGHT / 2;
  }

  /** Returns the sources whose weight is below 100. */
  List<SourceWeight> listReducedWeights() {
    return reducedWeights;
  }

  /** Returns whether {@code nodeId} is another source with a weight below 100. */
  boolean isSlow(String nodeId) {
    Report report = reportsByOtherSource.get(nodeId);
    return report != null && report.figures().getWeight() < FULL_WEIGHT;
  }

  /**
   * Returns whether this source must commit after {@code idleNanos} without a run: to publish a
   * weight, or as a reference for a source that may be slow. Either counts only if other sources
   * have committed events since its last commit, so that an idle cluster has no probes.
   */
  boolean needsProbe(long idleNanos) {
    boolean isShedding = Math.min(publishedWeight, getOwnWeight()) < FULL_WEIGHT;
    return isClusterBusy
        && (isShedding
            ? idleNanos >= SHEDDING_PROBE_INTERVAL_NANOS
            : mayPeerBeSlow && idleNanos >= REFERENCE_PROBE_INTERVAL_NANOS);
  }

  /** Returns the median size of the other sources' latest records, or 0 without any. */
  int getTypicalPayloadBytes() {
    int[] sizes =
        reportsByOtherSource.values().stream().mapToInt(Report::payloadBytes).sorted().toArray();
    return sizes.length == 0 ? 0 : sizes[sizes.length / 2];
  }

  private void updateOwnWeight(long nowNanos) {
    long latencyNanos = meter.getTotalLatencyNanos();
    Collection<Report> reports = reportsByOtherSource.values();
    mayPeerBeSlow =
        latencyNanos > MARGIN_NANOS
            || reports.stream().anyMatch(report -> report.getReportedNanos() > MARGIN_NANOS);
    long[] latenciesNanos =
        LongStream.concat(
                LongStream.of(latencyNanos),
                reports.stream().mapToLong(report -> report.estimateLatencyNanos(nowNanos)))
            .sorted()
            .toArray();
    double limitNanos =
        MARGIN_NANOS + SLOWDOWN_FACTOR * (double) latenciesNanos[(latenciesNanos.length - 1) / 3];
    // A flood makes its source's runs slow, and would do the same at any other source.
    long ownNanos = backlogUpdateCount > 0 ? meter.getStallLatencyNanos() : latencyNanos;
    backlogUpdateCount = Math.max(0, backlogUpdateCount - 1);
    double slack = Math.clamp((1 - (double) ownNanos / limitNanos) / PROPORTIONAL_RANGE, -1, 1);
    double maxChange = slack < 0 ? MAX_DECREASE_PER_UPDATE : MAX_INCREASE_PER_UPDATE;
    double maxWeight = FULL_WEIGHT * slowStart.getMaxWeightFraction(nowNanos);
    weight = Math.clamp(weight + slack * maxChange, 0, maxWeight);
  }

  private static void addIfReduced(List<SourceWeight> weights, String sourceId, int weight) {
    if (weight < FULL_WEIGHT) {
      weights.add(SourceWeight.newBuilder().setSourceId(sourceId).setWeight(weight).build());
    }
  }
}
