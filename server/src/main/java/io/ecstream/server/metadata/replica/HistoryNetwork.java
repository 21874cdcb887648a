package io.ecstream.server.metadata.replica;

import io.ecstream.config.NodeConfig;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.NodeMessage;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Adds the replica's position, for the receiver's {@link HistoryFilter}, to the messages whose
 * content can enter a result, or that describe the sender's micro-batches and offsets.
 *
 * @param maxSkipCount once the replica has applied more skips, nothing is sent
 */
record HistoryNetwork(Network network, MetadataReplica replica, int maxSkipCount)
    implements Network {
  HistoryNetwork(Network network, MetadataReplica replica) {
    this(network, replica, Integer.MAX_VALUE);
  }

  @Override
  public boolean send(String nodeId, NodeMessage message) {
    HistoryPosition position = replica.getSegmentPosition();
    if (position.getSkipCount() > maxSkipCount) {
      return false;
    }
    return network.send(
        nodeId,
        switch (message.getKindCase()) {
          case DISPATCH_REQUEST,
              MANIFESTS,
              PIECES,
              MODEL_VERSIONS,
              HANDOFF,
              TRAINED_MODELS,
              RESULT_SHIPMENT,
              FETCHED_RESULTS,
              SINK_PROGRESS,
              COPY_REPORT ->
              message.toBuilder().setHistoryPosition(position).build();
          default -> message;
        });
  }

  @Override
  public boolean isConnected(String nodeId) {
    return network.isConnected(nodeId);
  }

  @Override
  public void replaceDialedPeers(List<NodeConfig> peers) {
    network.replaceDialedPeers(peers);
  }

  @Override
  public void replaceAcceptedPeers(Set<String> peerIds) {
    network.replaceAcceptedPeers(peerIds);
  }

  @Override
  public void setAcceptsAnyPeer(boolean acceptsAnyPeer) {
    network.setAcceptsAnyPeer(acceptsAnyPeer);
  }

  @Override
  public void raiseClusterVersion(int version) {
    network.raiseClusterVersion(version);
  }

  @Override
  public Optional<ClusterVersion.Range> findSupportedVersions(String nodeId) {
    return network.findSupportedVersions(nodeId);
  }
}
