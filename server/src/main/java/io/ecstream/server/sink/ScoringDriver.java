package io.ecstream.server.sink;

import static io.ecstream.server.runtime.Timeouts.DRIVER_HEARTBEAT_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.SINK_STALL_TIMEOUT_NANOS;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.holder.NodeServices;
import io.ecstream.server.metadata.BatchOrder;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.results.ResultChecksums;
import io.ecstream.server.results.ResultStore;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.runtime.RunningClock;
import io.ecstream.server.scoring.ScoringPipeline;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.DriverHeartbeat;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.ResultShipment;
import io.ecstream.server.wire.ScoringCredit;
import io.micrometer.core.instrument.Gauge;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Advances this sink's checkpoint, by driving the processors or by following the sink that does, as
 * {@link DriverSelection} decides.
 */
final class ScoringDriver {
  private static final Logger LOGGER = LoggerFactory.getLogger(ScoringDriver.class);

  private final Environment environment;
  private ClusterConfig config;
  private final PeerMonitor peers;
  private final JobCatalog jobs;
  private final ResultStore store;
  private final String peerId;
  private final List<String> sourceIds;
  private final HeartbeatChannel heartbeats;
  private final DriverSelection selection;
  private final CreditWindow credit;
  private final RunningClock clock = new RunningClock();
  private @Nullable ScoringPipeline pipeline;

  /** Every retained result between the cluster's checkpoint and this one is in the store. */
  private Checkpoint checkpoint = Checkpoint.getDefaultInstance();

  private Checkpoint peerCheckpoint = Checkpoint.getDefaultInstance();
  private final Interval heartbeatInterval = Interval.ofNanos(DRIVER_HEARTBEAT_INTERVAL_NANOS);
  private boolean hasPolled;
  private long ownProgressNanos;

  ScoringDriver(
      Environment environment,
      ClusterConfig config,
      NodeServices services,
      ResultStore store,
      String peerId) {
    this.environment = environment;
    this.config = config;
    peers = services.getPeers();
    jobs = services.getReplica().getJobs();
    this.store = store;
    this.peerId = peerId;
    sourceIds = config.getNodeIds(NodeRole.SOURCE);
    heartbeats =
        new HeartbeatChannel(
            environment.getNetwork(), peerId, sourceIds, services.getReplica()::getIncarnation);
    selection =
        new DriverSelection(
            config.getNodeIds(NodeRole.SINK).getFirst().equals(environment.getNodeId()));
    credit = new CreditWindow(config.job().getBatchEventLimit(), environment.getNanoTime());
    ownProgressNanos = environment.getNanoTime();
    Gauge.builder("ecstream.sink.driving", () -> pipeline == null ? 0 : 1)
        .description("1 while this sink drives the processors")
        .register(environment.getMeterRegistry());
  }

  boolean isDriving() {
    return pipeline != null;
  }

  void replaceProcessors(ClusterConfig newConfig) {
    List<String> remainingIds = newConfig.getNodeIds(NodeRole.PROCESSOR);
    // Clears the suspicion of a removed processor, which would otherwise be pinged forever.
    config.getNodeIds(NodeRole.PROCESSOR).stream()
        .filter(id -> !remainingIds.contains(id))
        .forEach(peers::recordMessage);
    config = newConfig;
    if (pipeline != null) {
      pipeline.replaceProcessors(newConfig);
    }
  }

  Checkpoint getCheckpoint() {
    return checkpoint;
  }

  /** Returns the end of the results that either sink is known to have computed. */
  long getComputedOffset() {
    return Math.max(checkpoint.getNextOffset(), peerCheckpoint.getNextOffset());
  }

  boolean isStalled(long nowNanos) {
    return nowNanos - ownProgressNanos > SINK_STALL_TIMEOUT_NANOS;
  }

  void handleProcessingMessage(NodeMessage message) {
    if (pipeline != null) {
      pipeline.handleMessage(message);
    }
  }

  void handleShipment(ResultShipment shipment, long nowNanos) {
    if (store.hasCapacity()) {
      shipment.getBatchesList().forEach(batch -> store.addResults(batch, nowNanos));
    }
    Checkpoint shipped = shipment.getCheckpoint();
    if (shipped.getNextBatch() > peerCheckpoint.getNextBatch()) {
      peerCheckpoint = shipped;
    }
  }

  void handleHeartbeat(DriverHeartbeat heartbeat, long nowNanos) {
    if (heartbeats.acceptHeartbeat(heartbeat)) {
      selection.handleHeartbeat(heartbeat, clock.getRunningNanos(nowNanos));
    }
  }

  void poll(BatchOrder order, long nowNanos) {
    long runningNanos = clock.advanceClock(nowNanos);
    adoptCheckpoints(order.getCheckpoint(), nowNanos);
    if (checkpoint.getNextBatch() >= order.getNextBatch() || !hasPolled) {
      ownProgressNanos = nowNanos;
    }
    hasPolled = true;
    selection.poll(
        new DriverSelection.Status(
            checkpoint.getNextBatch(),
            pipeline == null ? checkpoint.getNextBatch() : pipeline.getWindowEndBatch(),
            order.getCheckpoint().getNextBatch(),
            order.getNextBatch(),
            store.hasCapacity(),
            environment.getNetwork().isConnected(peerId)),
        runningNanos);
    applySelection();
    if (pipeline != null) {
      pipeline
          .poll(order, store.hasCapacity() && !selection.isDraining(), nowNanos)
          .ifPresent(shipment -> emitResults(shipment, nowNanos));
    }
    credit.poll(checkpoint.getNextOffset(), order.getNextOffset(), nowNanos);
    if (heartbeatInterval.tryRestart(nowNanos)) {
      heartbeats.sendHeartbeat(selection.createHeartbeat(runningNanos));
      if (isDriving()) {
        sendCredit();
      }
    }
  }

  private void sendCredit() {

    NodeMessage message =
        NodeMessage.newBuilder()
            .setScoringCredit(ScoringCredit.newBuilder().setEndOffset(credit.getCreditEndOffset()))
            .build();
    sourceIds.forEach(id -> environment.getNetwork().send(id, message));
  }

  private void applySelection() {
    if (selection.isDriving() && pipeline == null) {
      LOGGER.info("Driving the processors from micro-batch {}", checkpoint.getNextBatch());
      pipeline = createPipeline();
      if (selection.isPeerHandingOver()) {
        pipeline.recordHandover();
      }
    } else if (!selection.isDriving() && pipeline != null) {
      LOGGER.info("Following {} from micro-batch {}", peerId, checkpoint.getNextBatch());
      pipeline = null;
    }
  }

  private ScoringPipeline createPipeline() {
    return new ScoringPipeline(environment, config, peers, jobs, checkpoint);
  }

  private void emitResults(ResultShipment shipment, long nowNanos) {
    shipment.getBatchesList().forEach(batch -> store.addResults(batch, nowNanos));
    checkpoint = shipment.getCheckpoint();
    ownProgressNanos = nowNanos;
    environment
        .getNetwork()
        .send(
            peerId,
            NodeMessage.newBuilder()
                .setResultShipment(ResultChecksums.addChecksum(shipment))
                .build());
  }

  private void adoptCheckpoints(Checkpoint clusterCheckpoint, long nowNanos) {
    long completeOffset = store.getCompleteOffset();
    boolean hasRecomputableGap =
        completeOffset >= clusterCheckpoint.getNextOffset()
            && completeOffset < checkpoint.getNextOffset();
    boolean isOvertaken = clusterCheckpoint.getNextBatch() > checkpoint.getNextBatch();
    if (isOvertaken && hasPolled) {
      selection.handleOvertakingCheckpoint(clock.getRunningNanos(nowNanos));
    }
    if (isOvertaken || hasRecomputableGap) {
      adoptCheckpoint(clusterCheckpoint, nowNanos);
    }
    if (peerCheckpoint.getNextBatch() > checkpoint.getNextBatch()
        && selection.followsPeer(clock.getRunningNanos(nowNanos))
        && store.findGap(checkpoint.getNextOffset()) >= peerCheckpoint.getNextOffset()) {
      selection.yieldToPeer(clock.getRunningNanos(nowNanos));
      adoptCheckpoint(peerCheckpoint, nowNanos);
    }
  }

  private void adoptCheckpoint(Checkpoint newCheckpoint, long nowNanos) {
    checkpoint = newCheckpoint;
    ownProgressNanos = nowNanos;
    if (pipeline != null) {
      pipeline = createPipeline();
    }
  }
}
