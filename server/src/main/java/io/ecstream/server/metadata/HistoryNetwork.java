package io.ecstream.server.metadata;

import io.ecstream.config.NodeConfig;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.NodeMessage;
import java.util.List;
import java.util.Set;

/**
 * Adds the replica's position, for the receiver's {@link HistoryFilter}, to the messages whose
 * content can enter a result.
 */
record HistoryNetwork(Network network, MetadataReplica replica) implements Network {
  @Override
  public boolean send(String nodeId, NodeMessage message) {
    return network.send(
        nodeId,
        switch (message.getKindCase()) {
          case DISPATCH_REQUEST,
              MANIFESTS,
              PIECES,
              HANDOFF,
              TRAINED_MODELS,
              RESULT_SHIPMENT,
              FETCHED_RESULTS ->
              message.toBuilder().setHistoryPosition(replica.getSegmentPosition()).build();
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
}
