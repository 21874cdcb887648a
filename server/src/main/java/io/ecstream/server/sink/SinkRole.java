package io.ecstream.server.sink;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Learner;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.holder.HolderNode;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.results.ResultChecksums;
import io.ecstream.server.results.ResultFetchHandler;
import io.ecstream.server.results.ResultStore;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.scoring.ModelCodec;
import io.ecstream.server.storage.NodeStorage;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.NodeMessage;
import java.util.function.ObjLongConsumer;

/**
 * Produces and serves results. {@link ScoringDriver} fills the {@link ResultStore}, {@link
 * SubscriberFeeds} sends from it, and {@link CheckpointReporter} lets the cluster release payload.
 */
public final class SinkRole implements Role {
  /** Results that every subscription consumes within this time are never written. */
  private static final long WRITE_DELAY_NANOS = 500_000_000;

  private final Environment environment;
  private final String peerId;
  private final Learner learner;
  private final HolderNode node;
  private final ResultStore store;
  private final ResultFetchHandler fetchHandler;
  private final LostResults lostResults;
  private final ResultRepair repair;
  private final ScoringDriver driver;
  private final CheckpointReporter reporter;
  private final SubscriberFeeds feeds;
  private final SinkRequests requests;

  public SinkRole(Environment environment, ClusterConfig config, NodeStorage storage) {
    this.environment = environment;
    peerId =
        config.getNodeIds(NodeRole.SINK).stream()
            .filter(sinkId -> !sinkId.equals(environment.getNodeId()))
            .findFirst()
            .orElseThrow();
    learner = new Learner(config.job());
    node = new HolderNode(environment, config, storage);
    store = new ResultStore(storage.resultLog(), environment.getMaxQueueBytes(), WRITE_DELAY_NANOS);
    fetchHandler = new ResultFetchHandler(environment.getNetwork(), node.getReplica(), store);
    lostResults = new LostResults(store);
    repair =
        new ResultRepair(
            environment, store, lostResults, peerId, config.getNodeIds(NodeRole.SOURCE));
    driver = new ScoringDriver(environment, config, node.getPeers(), learner, store, peerId);
    reporter = new CheckpointReporter(environment.getNodeId(), node.getReplica());
    feeds = new SubscriberFeeds(store, lostResults);
    requests = new SinkRequests(node.getReplica(), learner, feeds);
  }

  public SinkRequests getRequests() {
    return requests;
  }

  public MetadataState getMetadata() {
    return node.getReplica().getState();
  }

  /** Returns the state after the latest result. */
  public Checkpoint getPosition() {
    return driver.getPosition();
  }

  public long getModelVersion() {
    return ModelCodec.readModel(driver.getPosition(), learner).getVersion();
  }

  public boolean isSessionOpen() {
    return node.getReplica().isSessionOpen();
  }

  /** Returns the id of the other sink. */
  public String getPeerId() {
    return peerId;
  }

  public boolean isDriving() {
    return driver.isDriving();
  }

  /** {@code listener} receives each micro-batch that enters the store, and the time in ns. */
  public void setResultListener(ObjLongConsumer<ResultBatch> listener) {
    store.setResultListener(listener);
  }

  /** Sends later dispatches to the processors of {@code config}, which must have the same code. */
  public void replaceProcessors(ClusterConfig config) {
    driver.replaceProcessors(config);
  }

  @Override
  public void handleMessage(String senderId, NodeMessage message) {
    node.handleMessage(senderId, message);
    // Until the session is open, the stored results are not known to belong to this history.
    if (!node.getReplica().isSessionOpen() || !ResultChecksums.verifyMessage(senderId, message)) {
      return;
    }
    long nowNanos = environment.getNanoTime();
    switch (message.getKindCase()) {
      case MANIFESTS, TRAINED_MODELS, PIECE_REPLIES -> driver.handleProcessingMessage(message);
      case RESULT_SHIPMENT -> driver.handleShipment(message.getResultShipment(), nowNanos);
      case DRIVER_HEARTBEAT -> driver.handleHeartbeat(message.getDriverHeartbeat(), nowNanos);
      case FETCH_RESULTS -> fetchHandler.handleRequest(senderId, message.getFetchResults());
      case FETCHED_RESULTS ->
          repair.handleFetchedResults(senderId, message.getFetchedResults(), nowNanos);
      default -> {}
    }
  }

  @Override
  public long poll() {
    long nowNanos = environment.getNanoTime();
    MetadataState state = node.getReplica().getState();
    if (node.getReplica().isSessionOpen()) {
      store.poll(state.getSubscriptions().getRetainedOffset(), nowNanos);
      driver.poll(state.getOrder(), nowNanos);
      Checkpoint position = driver.getPosition();
      feeds.poll(
          state.getSubscriptions(),
          canProduceResults(),
          position.getNextOffset(),
          state.getOrder().getNextOffset(),
          nowNanos);
      requests.answerExports(position);
      repair.poll(driver.getComputedOffset(), nowNanos);
      reporter.poll(position, store, nowNanos);
    }
    node.poll(nowNanos);
    return driver.getPosition().getNextBatch() < state.getOrder().getNextBatch()
        ? HolderNode.BUSY_POLL_NANOS
        : HolderNode.IDLE_POLL_NANOS;
  }

  @Override
  public boolean isHealthy() {
    return canProduceResults() && !lostResults.hasConfirmedLoss();
  }

  private boolean canProduceResults() {
    return node.getReplica().isConnected() && !driver.isStalled(environment.getNanoTime());
  }
}
