package io.ecstream.server.holder;

import io.ecstream.config.ClusterConfig;
import io.ecstream.server.metadata.BatchOrder;
import io.ecstream.server.metadata.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.NodeLiveness;
import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.storage.NodeStorage;
import io.ecstream.server.training.HandoffTrainer;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RelayHeartbeat;
import java.util.Optional;

/**
 * The components that every source and sink runs: metadata replica, payload holder, handoff trainer
 * and failure detectors.
 */
public final class NodeServices {

  private final Environment environment;
  private final NodeStorage storage;
  private final MetadataReplica replica;
  private final PayloadHolder holder;
  private final HandoffTrainer trainer;
  private final PeerMonitor peers;
  private final NodeLiveness liveness;
  private final HolderReplacer replacer;

  public NodeServices(Environment environment, ClusterConfig config, NodeStorage storage) {
    this.environment = environment;
    this.storage = storage;
    replica = new MetadataReplica(environment, config, storage.historyLog());
    trainer =
        new HandoffTrainer(
            environment.getNodeId(),
            environment.getNetwork(),
            environment.getMaxQueueBytes(),
            this::findPreferredHolder);
    holder = new PayloadHolder(environment, replica, storage.payloadLog(), trainer);
    peers = new PeerMonitor(environment.getNetwork());
    liveness = new NodeLiveness(environment.getNetwork());
    liveness.replaceNodes(
        CopyPlacement.listPeers(config, environment.getNodeId()), environment.getNanoTime());
    replacer = new HolderReplacer(environment.getNodeId(), config, replica, liveness);
  }

  public MetadataReplica getReplica() {
    return replica;
  }

  public PayloadHolder getHolder() {
    return holder;
  }

  /** Returns whether labelled rows wait here for their model. */
  public boolean isUpdateChainBehind() {
    return trainer.hasWaitingRows();
  }

  public PeerMonitor getPeers() {
    return peers;
  }

  /** Returns the liveness of the other sources and sinks. */
  public NodeLiveness getLiveness() {
    return liveness;
  }

  /** Takes every message that the role receives, and ignores the kinds that the role handles. */
  public void handleMessage(String senderId, NodeMessage message) {
    peers.recordMessage(senderId);
    liveness.recordMessage(senderId, environment.getNanoTime());
    switch (message.getKindCase()) {
      case COMMIT_ANNOUNCEMENT ->
          replica.handleAnnouncement(senderId, message.getCommitAnnouncement());
      case METADATA_ENTRIES -> replica.handleEntries(senderId, message.getMetadataEntries());
      case METADATA_SNAPSHOT -> replica.handleSnapshot(message.getMetadataSnapshot());
      case STORE_RECORD -> holder.handleStoreRecord(senderId, message.getStoreRecord());
      case FETCH_RECORD -> holder.handleFetchRecord(senderId, message.getFetchRecord().getId());
      case DISPATCH -> holder.handleDispatch(senderId, message.getDispatch());
      case HANDOFF -> trainer.handleHandoff(message.getHandoff());
      case RELAY_HEARTBEAT -> relayHeartbeat(message.getRelayHeartbeat());
      case PING -> environment.getNetwork().send(senderId, PeerMonitor.PONG);
      default -> {}
    }
  }

  /** Call last in the role's poll, so that the commands and appends of that poll leave with it. */
  public void poll(long nowNanos) {
    liveness.poll(nowNanos);
    if (storage.payloadLog().isWritable()) {
      replacer.poll(nowNanos);
    }
    trainer.releaseRuns(replica.getState().getOrder().getCheckpoint().getNextBatch());

    replica.poll(nowNanos);
    holder.poll(nowNanos);
    peers.poll(nowNanos);
    storage.poll();
  }

  private void relayHeartbeat(RelayHeartbeat relay) {
    environment
        .getNetwork()
        .send(
            relay.getSinkId(),
            NodeMessage.newBuilder().setDriverHeartbeat(relay.getHeartbeat()).build());
  }

  private Optional<String> findPreferredHolder(long batch) {
    BatchOrder order = replica.getState().getOrder();
    return batch >= order.getCheckpoint().getNextBatch() && batch < order.getNextBatch()
        ? order.getBatch(batch).getRecord().getHolderIdsList().stream().findFirst()
        : Optional.empty();
  }
}
