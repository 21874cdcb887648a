package io.ecstream.server.status;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.EnumNames;
import io.ecstream.config.NodeConfig;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.NodeLiveness;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.scoring.ScoringMetrics;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.status.ClusterStatus.SubscriptionLag;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.ScoringRates;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/**
 * Runs a {@link SinkRole}, measures it, and publishes a {@link ClusterStatus} for other threads.
 */
public final class ObservedSink implements Role {
  private final Environment environment;
  private final ClusterConfig config;
  private final SinkRole sink;
  private final NodeLiveness liveness;
  private final ModelQuality quality;
  private final ResultLatency latency;
  private final Counter resultCounter;
  private final SampleHistory history;
  private final StatusGauges gauges;
  private final Interval sampleInterval = Interval.ofMillis(1000);
  private final Interval statusInterval = Interval.ofMillis(250);
  private final long startNanos;
  private long lastPollNanos;
  private boolean hasOpenedSession;
  private long countedOffset;
  private volatile ClusterStatus status;

  public ObservedSink(Environment environment, ClusterConfig config, SinkRole sink) {
    this.environment = environment;
    this.config = config;
    this.sink = sink;
    MeterRegistry registry = environment.getMeterRegistry();
    startNanos = environment.getNanoTime();
    lastPollNanos = startNanos;
    liveness = new NodeLiveness(environment.getNetwork());
    liveness.replaceNodes(config.nodes(), startNanos);
    quality = new ModelQuality(config.job().loss());
    latency = new ResultLatency(registry);
    resultCounter =
        Counter.builder("ecstream.sink.results")
            .description("Results that this sink computed or received")
            .register(registry);
    history = new SampleHistory(ScoringMetrics.register(registry), resultCounter);
    status = createStatus(startNanos);
    gauges = new StatusGauges(registry, config.job().loss(), this::getStatus);
    sink.setResultListener(quality::sampleResults);
  }

  /** Returns the latest status. Thread-safe. */
  public ClusterStatus getStatus() {
    return status;
  }

  /** Uses the processors of {@code newConfig} from now on. */
  public void replaceProcessors(ClusterConfig newConfig) {
    sink.replaceProcessors(newConfig);
    liveness.replaceNodes(newConfig.nodes(), lastPollNanos);
  }

  @Override
  public void handleMessage(String senderId, NodeMessage message) {
    liveness.recordMessage(senderId, lastPollNanos);
    if (message.hasScoringRates()) {
      history.recordPeerRates(message.getScoringRates());
    }
    sink.handleMessage(senderId, message);
  }

  @Override
  public long poll() {
    long nowNanos = environment.getNanoTime();
    long delayNanos = sink.poll();
    lastPollNanos = nowNanos;
    recordProgress(nowNanos);
    liveness.poll(nowNanos);
    if (statusInterval.tryRestart(nowNanos)) {
      publishStatus(nowNanos);
    }
    return delayNanos;
  }

  @Override
  public boolean isHealthy() {
    return sink.isHealthy();
  }

  private void recordProgress(long nowNanos) {
    MetadataState state = sink.getMetadata();
    Checkpoint checkpoint = sink.getCheckpoint();
    latency.recordProgress(state.getOrder().getNextBatch(), checkpoint.getNextBatch(), nowNanos);
    // After a restart the checkpoint jumps to the cluster's checkpoint, which is no throughput.
    if (hasOpenedSession && checkpoint.getNextOffset() > countedOffset) {
      resultCounter.increment((double) (checkpoint.getNextOffset() - countedOffset));
    }
    countedOffset = Math.max(countedOffset, checkpoint.getNextOffset());
    hasOpenedSession = hasOpenedSession || sink.isSessionOpen();
  }

  private void publishStatus(long nowNanos) {
    boolean isSampleDue = sampleInterval.tryRestart(nowNanos);
    if (isSampleDue) {
      ScoringRates ownRates =
          history.addSample(
              getUptimeMs(nowNanos),
              latency.takeHistogram(),
              sink.getMetadata().getBacklogBytes(),
              quality.computeLosses());
      NodeMessage report = NodeMessage.newBuilder().setScoringRates(ownRates).build();
      environment.getNetwork().send(sink.getPeerId(), report);
    }
    status = createStatus(nowNanos);
    if (isSampleDue) {
      gauges.updateSubscriptions();
    }
  }

  private ClusterStatus createStatus(long nowNanos) {
    MetadataState state = sink.getMetadata();
    return new ClusterStatus(
        config.clusterId(),
        environment.getNodeId(),
        getUptimeMs(nowNanos),
        sink.isHealthy(),
        sink.isDriving(),
        config.dataPieceCount(),
        config.parityPieceCount(),
        EnumNames.format(config.job().loss()),
        sink.getModelVersion(),
        state.getOrder().getNextOffset(),
        sink.getCheckpoint().getNextOffset(),
        state.getBacklogBytes(),
        config.settings().maxBacklogBytes(),
        liveness.getNodes().stream().map(node -> describeNode(node, nowNanos)).toList(),
        state.getSubscriptions().listSubscriptions().stream()
            .map(entry -> new SubscriptionLag(entry.getName(), entry.getPosition(), entry.getLag()))
            .toList(),
        history.listSamples());
  }

  private ClusterStatus.Node describeNode(NodeConfig node, long nowNanos) {
    return new ClusterStatus.Node(
        node.id(),
        EnumNames.format(node.role()),
        node.group(),
        node.httpAddress(),
        EnumNames.format(liveness.getState(node.id(), nowNanos)));
  }

  private long getUptimeMs(long nowNanos) {
    return (nowNanos - startNanos) / 1_000_000;
  }
}
