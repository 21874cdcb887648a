package io.ecstream.server.sink;

import static io.ecstream.server.runtime.Timeouts.BUSY_POLL_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.SINK_PROGRESS_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.SINK_STALL_TIMEOUT_NANOS;

import com.google.common.base.Preconditions;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.holder.NodeServices;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.order.SkipHistory;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.results.ResultChecksums;
import io.ecstream.server.results.ResultStore;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.scoring.BatchListener;
import io.ecstream.server.scoring.ScoringPipeline;
import io.ecstream.server.tables.PeerCheckpoints;
import io.ecstream.server.tables.SinkTables;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.ResultShipment;
import io.ecstream.server.wire.SavedModel;
import io.ecstream.server.wire.SinkProgress;
import io.ecstream.server.wire.SurveyAnswer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Queue;
import java.util.stream.Collectors;

/**
 * Advances this sink's checkpoint, and reports it to the holders. Both sinks of a pair decode its
 * runs, so neither waits for the other. One that has missed messages does not have them repeated
 * while the other advances ahead of it: that one ships it its results until it has caught up
 * (journal/two-sinks.md).
 */
final class ResultProducer {
  /** The other sink is behind if it lacks what this one had this many reports ago. */
  private static final int LAG_REPORT_COUNT = 3;

  private final Environment environment;
  private final NodeServices services;
  private final ResultStore store;
  private final OwnPair pair;
  private final SinkTables tables;
  private final BatchListener listener;
  private final PeerMonitor peers;
  private final CreditWindow credit;
  private final OrderFreshness freshness;
  private final ProgressSender pairSender;
  private final ProgressSender otherNodeSender;
  private final Queue<Long> recentNextBatches =
      new ArrayDeque<>(Collections.nCopies(LAG_REPORT_COUNT, 0L));
  private ClusterConfig config;
  private ScoringPipeline pipeline;
  private PeerCheckpoints peerCheckpoints;

  /** Every retained result between the cluster's checkpoint and this one is in the store. */
  private Checkpoint checkpoint = Checkpoint.getDefaultInstance();

  private Checkpoint peerCheckpoint = Checkpoint.getDefaultInstance();

  /** The highest checkpoint from which this sink has returned to recompute results. */
  private Checkpoint abandonedCheckpoint = Checkpoint.getDefaultInstance();

  private SinkProgress report = SinkProgress.getDefaultInstance();
  private long reportNanos;
  private long periodStartNanos;
  private long ownProgressNanos;
  private long peerNextBatch;
  private long peerProgressNanos;
  private boolean hasPolled;
  private int skipCount;

  ResultProducer(
      Environment environment,
      ClusterConfig config,
      NodeServices services,
      ResultStore store,
      OwnPair pair,
      SinkTables tables,
      BatchListener listener) {
    this.listener = listener;
    this.tables = tables;
    peerCheckpoints = new PeerCheckpoints(services.getReplica(), tables.loader());
    this.environment = environment;
    this.config = config;
    this.services = services;
    this.store = store;
    this.pair = pair;
    peers = new PeerMonitor(environment.getNetwork());
    ownProgressNanos = environment.getNanoTime();
    reportNanos = ownProgressNanos;
    periodStartNanos = ownProgressNanos;
    credit = new CreditWindow(config.job().getBatchEventLimit(), ownProgressNanos);
    credit.setSourceCount(config.getNodeIds(NodeRole.SOURCE).size());
    freshness = new OrderFreshness(services.getReplica());
    pairSender = new ProgressSender(environment.getNetwork(), this::listPairIds);
    otherNodeSender = new ProgressSender(environment.getNetwork(), this::listOtherNodeIds);
    otherNodeSender.scaleInterval(config.getNodeIds(NodeRole.SOURCE).size());
    pipeline = createPipeline();
  }

  void replaceConfig(ClusterConfig newConfig) {
    peers.replacePeers(newConfig.nodes().stream().map(NodeConfig::id).collect(Collectors.toSet()));
    config = newConfig;
    pipeline.replaceConfig(newConfig);
    credit.setSourceCount(newConfig.getNodeIds(NodeRole.SOURCE).size());
    otherNodeSender.scaleInterval(newConfig.getNodeIds(NodeRole.SOURCE).size());
  }

  Checkpoint getCheckpoint() {
    return checkpoint;
  }

  /** Returns the end of the results that either sink is known to have computed. */
  long getComputedOffset() {
    BatchOrder order = services.getReplica().getState().getOrder();
    // The results that a skip has kept were computed before it.
    boolean isAtSkip =
        skipCount > 0
            && checkpoint.getNextBatch() >= order.getCheckpoint().getNextBatch()
            && checkpoint.getNextBatch() < order.getNextBatch()
            && order.getBatch(checkpoint.getNextBatch()).hasSkip();
    return Math.max(
        checkpoint.getNextOffset()
            + (isAtSkip ? order.getBatch(checkpoint.getNextBatch()).getEventCount() : 0),
        peerCheckpoint.getNextOffset());
  }

  /**
   * Discards the micro-batches in flight at a skip. A skip never changes a sink's own checkpoint.
   */
  void followSkips(SkipHistory skips) {
    store.followSkips(skips);
    if (skipCount != skips.getCount()) {
      skipCount = skips.getCount();
      peerCheckpoints = new PeerCheckpoints(services.getReplica(), tables.loader());
      peerCheckpoint = Checkpoint.getDefaultInstance();
      pipeline = createPipeline();
    }
  }

  void describeProgress(SurveyAnswer.Builder answer) {
    long firstOffset = services.getReplica().getState().getOrder().getCheckpoint().getNextOffset();
    store.describeResults(answer, pair.getNumber(), firstOffset);
    pipeline.describeModels(answer);
    for (SavedModel saved : checkpoint.getChangeModelsList()) {
      answer.putModels(saved.getState().getNextBatch(), saved.getState().getModel());
    }
    for (Checkpoint state : List.of(checkpoint, abandonedCheckpoint, peerCheckpoint)) {
      answer.putModels(state.getNextBatch(), state.getModel());
    }
    Map.copyOf(answer.getModelsMap()).entrySet().stream()
        .filter(model -> !tables.commands().isAvailable(model.getValue()))
        .forEach(model -> answer.removeModels(model.getKey()));
    answer
        .setNextBatch(checkpoint.getNextBatch())
        .setMaxNextBatch(Math.max(checkpoint.getNextBatch(), abandonedCheckpoint.getNextBatch()));
  }

  boolean isStalled(long nowNanos) {
    return nowNanos - ownProgressNanos > SINK_STALL_TIMEOUT_NANOS;
  }

  /** Takes every message, and ignores the kinds that are not about scoring. */
  void handleMessage(String senderId, NodeMessage message, long nowNanos) {
    peers.recordMessage(senderId);
    switch (message.getKindCase()) {
      case MANIFESTS, TRAINED_MODELS -> pipeline.handleMessage(senderId, message);
      case PIECE_REPLIES ->
          credit.recordReply(pipeline.handleReplies(message.getPieceReplies()), nowNanos);
      case RESULT_SHIPMENT -> handleShipment(message.getResultShipment(), nowNanos);
      default -> {}
    }
  }

  boolean hasReadyInput() {
    return pipeline.hasReadyInput();
  }

  /** This sink's own scoring advances the checkpoint at most to {@code stopBatch}. */
  void poll(BatchOrder order, long stopBatch, long nowNanos) {
    adoptCheckpoints(order.getCheckpoint(), nowNanos);
    if (checkpoint.getNextBatch() >= order.getNextBatch() || !hasPolled) {
      ownProgressNanos = nowNanos;
    }
    hasPolled = true;
    SinkProgress peer =
        peers.isConnected(pair.getPeerId())
            ? services.getSinkReports().findCurrent(pair.getNumber(), pair.getPeerId(), nowNanos)
            : null;
    boolean mayRequest = peer == null || !isPeerAdvancingAhead(peer, nowNanos);
    Optional<ResultShipment> finished =
        isSurveyOpen()
            ? Optional.empty()
            : pipeline.poll(order, stopBatch, store.hasCapacity(), mayRequest, nowNanos);
    finished.ifPresent(shipment -> storeResults(shipment, nowNanos));
    credit.setPairCount(pair.countActivePairs());
    credit.setOrderStale(freshness.checkStale(nowNanos));
    credit.poll(checkpoint.getNextOffset(), order.getNextOffset(), nowNanos);
    peers.poll(nowNanos);

    boolean isPeriodOver = nowNanos - periodStartNanos >= SINK_PROGRESS_INTERVAL_NANOS;
    if (isPeriodOver) {
      periodStartNanos = nowNanos;
      recentNextBatches.remove();
      recentNextBatches.add(checkpoint.getNextBatch());
    }
    // Only the controllers can verify that no restore has discarded the history of these results.
    if (peer != null
        && services.getReplica().isConnected()
        && peer.getNextBatch() < recentNextBatches.element()
        && (isPeriodOver || finished.isPresent())) {
      shipResults(finished.orElse(ResultShipment.newBuilder().setCheckpoint(checkpoint).build()));
    }
    if (isWindowAwaited(order, nowNanos)) {
      updateReport(nowNanos);
      otherNodeSender.sendNow(report, nowNanos);
      pairSender.sendNow(report, nowNanos);
    } else if (isPeriodOver) {
      updateReport(nowNanos);
      otherNodeSender.sendIfDue(report, order.getNextBatch(), nowNanos);
      pairSender.sendIfDue(report, order.getNextBatch(), nowNanos);
    }
  }

  /** A sink that has stopped ahead of this one may receive nothing, and then ships nothing. */
  private boolean isPeerAdvancingAhead(SinkProgress peer, long nowNanos) {
    if (peer.getNextBatch() != peerNextBatch) {
      peerNextBatch = peer.getNextBatch();
      peerProgressNanos = nowNanos;
    }
    return peerNextBatch > checkpoint.getNextBatch()
        && nowNanos - peerProgressNanos < SINK_STALL_TIMEOUT_NANOS;
  }

  /** Returns whether holders may be waiting for this sink's latest progress. */
  private boolean isWindowAwaited(BatchOrder order, long nowNanos) {
    return checkpoint.getNextBatch() > report.getNextBatch()
        && pipeline.isWindowFull(order)
        && nowNanos - reportNanos >= BUSY_POLL_INTERVAL_NANOS * pair.countActivePairs();
  }

  private void updateReport(long nowNanos) {
    SinkProgress.Builder progress =
        pipeline
            .describeWindow(nowNanos)
            .setIncarnation(services.getReplica().getIncarnation())
            .setSequence(report.getSequence() + 1)
            .setNextBatch(checkpoint.getNextBatch())
            .setSinkPair(pair.getNumber())
            .setCreditEndOffset(pair.isActive() ? credit.getCreditEndOffset() : Long.MAX_VALUE)
            .addAllSilentPairs(pair.listSilentPairs(nowNanos))
            .addAllSuspectedIds(peers.listSuspectedIds(nowNanos));
    if (!pair.isActive()) {
      // Without runs of its own, this sink measures no round trips.
      progress.clearTrainer();
    }
    report = (store.hasCapacity() ? progress : progress.clearWindowBatches()).build();
    reportNanos = nowNanos;
  }

  /** This sink is a holder too, and so needs its own reports. */
  private List<String> listPairIds() {
    return List.of(environment.getNodeId(), pair.getPeerId());
  }

  private List<String> listOtherNodeIds() {
    List<String> nodeIds = new ArrayList<>(config.getNodeIds(NodeRole.SOURCE));
    nodeIds.addAll(services.getReplica().getState().getSinkPairs().listSinkIds());
    nodeIds.removeAll(listPairIds());
    return nodeIds;
  }

  /** The checkpoint must not advance after this sink has answered a survey. */
  private boolean isSurveyOpen() {
    return services.getReplica().getState().getSkips().findSurvey() != null;
  }

  private ScoringPipeline createPipeline() {
    return new ScoringPipeline(
        environment,
        config,
        peers,
        services.getReplica().getJobs(),
        pair,
        store::isOffsetMissing,
        tables.loader(),
        listener,
        checkpoint);
  }

  private void storeResults(ResultShipment shipment, long nowNanos) {
    long endOffset = shipment.getCheckpoint().getNextOffset();
    Preconditions.checkState(
        endOffset >= checkpoint.getNextOffset(),
        "scoring has moved the checkpoint back from offset %s to %s",
        checkpoint.getNextOffset(),
        endOffset);
    Preconditions.checkState(
        shipment.getBatchesCount() == 0
            || ResultStore.getEndOffset(shipment.getBatchesList().getLast()) <= endOffset,
        "scoring has finished results beyond its checkpoint at offset %s",
        endOffset);
    shipment.getBatchesList().forEach(batch -> store.addResults(batch, nowNanos));
    checkpoint = shipment.getCheckpoint();
    ownProgressNanos = nowNanos;
  }

  private void shipResults(ResultShipment shipment) {
    NodeMessage message =
        NodeMessage.newBuilder().setResultShipment(ResultChecksums.addChecksum(shipment)).build();
    environment.getNetwork().send(pair.getPeerId(), message);
  }

  private void handleShipment(ResultShipment shipment, long nowNanos) {
    MetadataReplica replica = services.getReplica();
    if (!replica.isConnected()
        && shipment.getCheckpoint().getNextBatch() > replica.getState().getOrder().getNextBatch()) {
      // A replica without controllers releases nothing, so these results would have no bound.
      return;
    }
    if (store.hasCapacity()) {
      shipment.getBatchesList().forEach(batch -> store.addResults(batch, nowNanos));
    }
    Checkpoint shipped = shipment.getCheckpoint();
    if (shipped.getNextBatch() > peerCheckpoint.getNextBatch()) {
      peerCheckpoint = shipped;
    }
  }

  private void adoptCheckpoints(Checkpoint clusterCheckpoint, long nowNanos) {
    long completeOffset = store.getCompleteOffset();
    if (clusterCheckpoint.getNextBatch() > checkpoint.getNextBatch()) {
      skipToCheckpoint(clusterCheckpoint, nowNanos);
    } else if (completeOffset >= clusterCheckpoint.getNextOffset()
        && completeOffset < checkpoint.getNextOffset()) {
      // A stored result has become unreadable, and its payload is still retained.
      if (checkpoint.getNextBatch() > abandonedCheckpoint.getNextBatch()) {
        abandonedCheckpoint = checkpoint;
      }
      checkpoint = clusterCheckpoint;
      ownProgressNanos = nowNanos;
      pipeline = createPipeline();
    }
    if (peerCheckpoint.getNextBatch() > checkpoint.getNextBatch()
        && !isSurveyOpen()
        && store.findGap(checkpoint.getNextOffset()) >= peerCheckpoint.getNextOffset()) {
      Checkpoint loaded =
          peerCheckpoints.selectCheckpoint(
              peerCheckpoint, checkpoint.getNextBatch(), pair.getPeerId(), nowNanos);
      if (loaded.getNextBatch() > checkpoint.getNextBatch()) {
        skipToCheckpoint(loaded, nowNanos);
      }
    }
  }

  private void skipToCheckpoint(Checkpoint newCheckpoint, long nowNanos) {
    checkpoint = newCheckpoint;
    ownProgressNanos = nowNanos;
    pipeline.skipToCheckpoint(newCheckpoint, nowNanos);
  }
}
