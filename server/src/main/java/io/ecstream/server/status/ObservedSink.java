package io.ecstream.server.status;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.EnumNames;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.LatencyTimers;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.runtime.Timeouts;
import io.ecstream.server.scoring.ScoringMetrics;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RecordAdmission;
import io.ecstream.server.wire.SinkProgress;
import io.ecstream.server.wire.SourceReport;
import io.ecstream.server.wire.StageTime;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.distribution.TimeWindowMax;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/**
 * Runs a {@link SinkRole}, measures it, and publishes a {@link ClusterStatus} for other threads.
 */
public final class ObservedSink implements Role {
  /** A running sink fetches a gap of this size at once, so its results count as received. */
  private static final int MAX_COUNTED_GAP_RESULTS = 100_000;

  /** Half of the latency target: the nodes are pinged while their delay lasts. */
  private static final long LATE_AGE_MS = 100;

  private static final long MIN_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

  /** The time to reopen the connections that timed out in a pause, and to hear from each node. */
  private static final long RECOVERY_NANOS = 2 * Timeouts.LIVENESS_TIMEOUT_NANOS;

  private final Environment environment;
  private final ClusterConfig config;
  private final SinkRole sink;
  private final NodeObserver nodes;
  private final PairProgress pairs;
  private final TimeWindowMax maxPauseMs;
  private final ModelChangeTracker changes = new ModelChangeTracker();
  private final StatusGauges gauges;
  private final ChallengerGauges challengerGauges;
  private final ResultLatency resultLatency;
  private final EventLatency eventLatency;
  private final SourceReports sourceReports = new SourceReports();
  private final SubscriptionLags subscriptions;
  private final Counter resultCounter;
  private final ChartSamples history;
  private final Interval sampleInterval = Interval.ofMillis(1000);
  private final Interval statusInterval = Interval.ofMillis(250);
  private final long startNanos;
  private ModelQuality quality;
  private long qualityReplacementBatch = -1;

  /** The latest time at which the session was not open. */
  private long sessionStartNanos;

  private long pauseEndNanos;
  private long lastPollNanos;
  private long resultOffset;
  private long countedOffset;
  private boolean hasBeenHealthy;
  private volatile ClusterStatus status;

  public ObservedSink(Environment environment, ClusterConfig config, SinkRole sink) {
    this.environment = environment;
    this.config = config;
    this.sink = sink;
    MeterRegistry registry = environment.getMeterRegistry();
    startNanos = environment.getNanoTime();
    lastPollNanos = startNanos;
    nodes = new NodeObserver(environment);
    nodes.replaceNodes(config.nodes(), startNanos);
    sink.getView().addListener(current -> nodes.replaceNodes(current.nodes(), lastPollNanos));
    sessionStartNanos = startNanos;
    pauseEndNanos = startNanos - RECOVERY_NANOS;
    pairs = new PairProgress(registry);
    maxPauseMs = LatencyTimers.createRecentMax(registry);
    quality = new ModelQuality(config.job().loss(), 0, startNanos);
    resultLatency = new ResultLatency(registry);
    eventLatency = new EventLatency(registry);
    subscriptions = new SubscriptionLags(registry);
    resultCounter =
        Counter.builder("ecstream.sink.results")
            .description("Results that this sink and every other pair have reached")
            .register(registry);
    history = new ChartSamples(ScoringMetrics.register(registry), resultCounter);
    status = createStatus(List.of(), startNanos);
    gauges = new StatusGauges(registry, this::getStatus);
    gauges.registerGauges(config.job().loss());
    challengerGauges = new ChallengerGauges(registry, config.job().loss());
    sink.setResultListener((batch, nowNanos) -> quality.addResults(batch, nowNanos));
  }

  /** Returns the latest status. Thread-safe. */
  public ClusterStatus getStatus() {
    return status;
  }

  @Override
  public void handleMessage(String senderId, NodeMessage message) {
    nodes.recordMessage(senderId, message, lastPollNanos);
    if (message.hasSourceReport()) {
      recordSourceReport(senderId, message.getSourceReport());
    } else if (message.hasSinkProgress()) {
      SinkProgress report = message.getSinkProgress();
      pairs.recordReport(report.getSinkPair(), report.getNextBatch(), lastPollNanos);
    } else if (message.hasPairWithLostResults()) {
      pairs.recordLoss(message.getPairWithLostResults(), lastPollNanos);
    }
    sink.handleMessage(senderId, message);
  }

  @Override
  public long poll() {
    long nowNanos = environment.getNanoTime();
    long delayNanos = sink.poll();
    if (!sink.isSessionOpen()) {
      sessionStartNanos = nowNanos;
    } else if (!isStarting(lastPollNanos)) {
      maxPauseMs.record((nowNanos - lastPollNanos) / 1e6);
    }
    if (nowNanos - lastPollNanos > MIN_PAUSE_NANOS) {
      pauseEndNanos = nowNanos;
    }
    lastPollNanos = nowNanos;
    recordProgress(nowNanos);
    quality.poll(nowNanos);
    // A ping of a starting sink would measure the time to connect.
    nodes.poll(
        !isStarting(nowNanos)
            && Math.max(status.pendingAgeMs(), resultLatency.getPendingAgeMs(nowNanos))
                > LATE_AGE_MS,
        nowNanos);
    boolean hasChange = changes.scanOrder(sink.getMetadata().getOrder());
    if (hasChange || statusInterval.tryRestart(nowNanos)) {
      followModelChanges(nowNanos);
      publishStatus(nowNanos);
    }
    return delayNanos;
  }

  @Override
  public boolean needsPoll() {
    return sink.needsPoll();
  }

  @Override
  public boolean isHealthy() {
    return sink.isHealthy();
  }

  @Override
  public Optional<String> findFailure() {
    return sink.findFailure();
  }

  private boolean isStarting(long nowNanos) {
    return nowNanos - sessionStartNanos < Timeouts.LIVENESS_TIMEOUT_NANOS;
  }

  /** The figures of a model end with the import, rollback or job update that replaces it. */
  private void followModelChanges(long nowNanos) {
    changes.scanSavedModels(sink.getMetadata().getModelHistory().listModels());
    changes.scanSavedModels(sink.getCheckpoint().getChangeModelsList());
    gauges.replaceLastChange(changes.findLastChange());
    if (changes.getReplacementBatch() > qualityReplacementBatch) {
      qualityReplacementBatch = changes.getReplacementBatch();
      quality = new ModelQuality(config.job().loss(), changes.getModelFirstOffset(), nowNanos);
      history.replaceQuality(quality.computeQuality(nowNanos));
    }
  }

  private void recordSourceReport(String sourceId, SourceReport report) {
    long clockOffsetNanos = sourceReports.recordReport(sourceId, report, environment.getNanoTime());
    if (sink.isSessionOpen()) {
      for (RecordAdmission admission : report.getAdmissionsList()) {
        eventLatency.recordAdmission(
            admission.getEndBatch(),
            admission.getEventCount(),
            admission.getAdmissionNanos() + clockOffsetNanos);
      }
    }
  }

  private void recordProgress(long nowNanos) {
    BatchOrder order = sink.getMetadata().getOrder();
    Checkpoint checkpoint = sink.getCheckpoint();
    long clusterOffset = order.getCheckpoint().getNextOffset();
    // A sink that was absent skips to the cluster's checkpoint, which is no throughput.
    if (!hasBeenHealthy || clusterOffset - countedOffset > MAX_COUNTED_GAP_RESULTS) {
      countedOffset = Math.max(countedOffset, clusterOffset);
    }
    hasBeenHealthy = hasBeenHealthy || sink.isHealthy();
    pairs.updateProgress(
        sink.getMetadata().getSinkPairs().listPairs(),
        sink.getPairNumber(),
        checkpoint.getNextBatch(),
        order,
        nowNanos);
    resultOffset =
        pairs.getNextBatch() < checkpoint.getNextBatch()
            ? PairProgress.findOffset(order, pairs.getNextBatch())
            : checkpoint.getNextOffset();
    if (resultOffset > countedOffset) {
      resultCounter.increment((double) (resultOffset - countedOffset));
      countedOffset = resultOffset;
    }
    resultLatency.recordProgress(order.getNextBatch(), pairs.getNextBatch(), nowNanos);
    eventLatency.recordProgress(pairs.getNextBatch(), nowNanos);
  }

  private double computePendingAgeMs(List<ClusterStatus.Source> sources, long nowNanos) {
    double committedAgeMs =
        Math.max(resultLatency.getPendingAgeMs(nowNanos), eventLatency.getPendingAgeMs(nowNanos));
    return sources.stream()
        .mapToDouble(ClusterStatus.Source::uncommittedAgeMs)
        .reduce(committedAgeMs, Math::max);
  }

  private void publishStatus(long nowNanos) {
    List<ClusterStatus.Source> sources = sourceReports.listSources(nowNanos);
    if (sampleInterval.tryRestart(nowNanos)) {
      subscriptions.replaceSubscriptions(sink.getMetadata().getSubscriptions().listSubscriptions());

      history.addSample(
          getUptimeMs(nowNanos),
          sources,
          eventLatency.finishPeriod(),
          computePendingAgeMs(sources, nowNanos),
          sink.getMetadata().getBacklogBytes(),
          quality.computeQuality(nowNanos));
    }
    status = createStatus(sources, nowNanos);
    challengerGauges.replaceSeries(status.model() == null ? null : status.model().challengers());
    if (status.hasLostResults()) {
      reportLostResults();
    }
  }

  private ClusterStatus createStatus(List<ClusterStatus.Source> sources, long nowNanos) {
    MetadataState state = sink.getMetadata();
    long retainedOffset = state.getSubscriptions().getRetainedOffset();
    return new ClusterStatus(
        config.clusterId(),
        environment.getNodeId(),
        state.getClusterVersion(),
        getUptimeMs(nowNanos),
        sink.isHealthy(),
        sink.hasLostResults(),
        config.dataPieceCount(),
        config.parityPieceCount(),
        EnumNames.format(config.job().loss()),
        sink.getModelVersion(),
        state.getOrder().getNextOffset(),
        resultOffset,
        state.getBacklogBytes(),
        config.settings().maxBacklogBytes(),
        computePendingAgeMs(sources, nowNanos),
        eventLatency.describeRecentPeriods(),
        nodes.describeNodes(state, nowNanos),
        state.getMembers().getMembership().getRemovedIdsList(),
        state.getSinkPairs().listPairs().stream()
            .filter(pair -> pair.getSinkIdsCount() > 0)
            .map(pair -> pairs.describePair(pair, retainedOffset, nowNanos))
            .toList(),
        sources,
        subscriptions.getTotalCount(),
        subscriptions.getHighestLags(),
        history.listSamples(),
        describeDelays(nowNanos),
        !sink.isSessionOpen()
            ? null
            : new ClusterStatus.ModelState(
                state.getOrder().isFrozen(),
                state.getOrder().getJobEpoch(),
                changes.getReplacementBatch() >= 0,
                changes.findLastChange(),
                sink.getChallengers()
                    .findLeadingReport()
                    .map(ClusterStatus.Challengers::fromReport)
                    .orElse(null)));
  }

  private ClusterStatus.Delays describeDelays(long nowNanos) {
    List<StageTime> ownTimes =
        StageTimes.listTimes(
            environment.getMeterRegistry(),
            environment.getNodeId(),
            "scoring",
            (long) (resultLatency.getMaxMs(nowNanos) * 1e6));
    return new ClusterStatus.Delays(
        LatencyTimers.RECENT_PERIOD_SECONDS * 1000L,
        isStarting(nowNanos),
        maxPauseMs.poll(),
        nowNanos - pauseEndNanos < RECOVERY_NANOS,
        Stream.concat(sourceReports.streamStageTimes(nowNanos), ownTimes.stream())
            .map(
                time ->
                    new ClusterStatus.Stage(
                        time.getStage(), time.getNodeId(), time.getMaxNanos() / 1e6))
            .toList());
  }

  private void reportLostResults() {
    NodeMessage message =
        NodeMessage.newBuilder().setPairWithLostResults(sink.getPairNumber()).build();
    for (String sinkId : sink.getMetadata().getSinkPairs().listSinkIds()) {
      environment.getNetwork().send(sinkId, message);
    }
  }

  private long getUptimeMs(long nowNanos) {
    return (nowNanos - startNanos) / 1_000_000;
  }
}
