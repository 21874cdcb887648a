package io.ecstream.server.simulation;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.NodeMessage;
import java.util.List;
import java.util.Set;
import java.util.stream.Collectors;

/** The network of one process, which reaches only the peers that a real one is connected to. */
final class SimulatedConnections implements Network {
  private final SimulatedCluster cluster;
  private final NodeConfig node;
  private final Network endpoint;
  private Set<String> dialedIds = Set.of();
  private Set<String> acceptedIds;
  private boolean acceptsAnyPeer;

  SimulatedConnections(SimulatedCluster cluster, NodeConfig node, ClusterConfig fileConfig) {
    this.cluster = cluster;
    this.node = node;
    endpoint = cluster.network.getEndpoint(node.id());
    acceptedIds = collectIds(fileConfig.nodes());
    replaceDialedPeers(fileConfig.nodes());
  }

  @Override
  public boolean send(String nodeId, NodeMessage message) {
    if (!hasConnection(nodeId)) {
      return false;
    }
    cluster.witnesses.observeMessage(node.id(), nodeId, message);
    return endpoint.send(nodeId, message);
  }

  @Override
  public boolean isConnected(String nodeId) {
    return hasConnection(nodeId) && endpoint.isConnected(nodeId);
  }

  @Override
  public void replaceDialedPeers(List<NodeConfig> peers) {
    dialedIds = collectIds(peers);
  }

  @Override
  public void replaceAcceptedPeers(Set<String> peerIds) {
    acceptedIds = peerIds;
  }

  @Override
  public void setAcceptsAnyPeer(boolean acceptsAnyPeer) {
    this.acceptsAnyPeer = acceptsAnyPeer;
  }

  /** Leaves it to the endpoint whether the peer runs. */
  private boolean hasConnection(String peerId) {
    SimulatedConnections peer = cluster.findConnections(peerId);
    if (peer == null || peerId.equals(node.id())) {
      return true;
    }
    boolean isListener =
        !Members.isMemberRole(node.role()) && Members.isMemberRole(peer.node.role());
    return isListener ? peer.isDialing(this) : isDialing(peer);
  }

  private boolean isDialing(SimulatedConnections peer) {
    return dialedIds.contains(peer.node.id())
        && (peer.node.role() == NodeRole.PROCESSOR
            || peer.acceptsAnyPeer
            || peer.acceptedIds.contains(node.id()));
  }

  private static Set<String> collectIds(List<NodeConfig> nodes) {
    return nodes.stream().map(NodeConfig::id).collect(Collectors.toSet());
  }
}
