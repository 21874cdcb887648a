package io.ecstream.server.runtime;

import io.ecstream.config.NodeConfig;
import io.ecstream.server.wire.NodeMessage;
import java.util.List;
import java.util.Optional;
import java.util.Set;

/**
 * Unreliable messaging between nodes. Methods are thread-safe and never block. A message may be
 * lost, and may overtake an earlier one; it is never corrupted.
 */
public interface Network {
  /** The largest serialized message. */
  int MAX_MESSAGE_BYTES = 256 << 20;

  /**
   * Queues a message for {@code nodeId}, which may be this node.
   *
   * @return false if it was dropped because there is no connection or the send queue is full
   */
  boolean send(String nodeId, NodeMessage message);

  /** Returns whether a connection to {@code nodeId} is open. A paused node may stay connected. */
  boolean isConnected(String nodeId);

  /**
   * Keeps connections open to those of {@code peers} that this node dials, and to no other node.
   * For the role thread. A network without connections ignores it.
   */
  default void replaceDialedPeers(List<NodeConfig> peers) {}

  /** Like {@link #replaceDialedPeers}, for the nodes whose connections this one accepts. */
  default void replaceAcceptedPeers(Set<String> peerIds) {}

  /** While true, this node also accepts the cluster's nodes that are not its accepted peers. */
  default void setAcceptsAnyPeer(boolean acceptsAnyPeer) {}

  /**
   * Records the applied {@link ClusterVersion}. No later message reaches a node that does not
   * support it. For the role thread. A network among nodes of one build ignores it.
   */
  default void raiseClusterVersion(int version) {}

  /** Returns the cluster versions that {@code nodeId} supports, if it is connected. */
  default Optional<ClusterVersion.Range> findSupportedVersions(String nodeId) {
    return isConnected(nodeId) ? Optional.of(ClusterVersion.SUPPORTED) : Optional.empty();
  }
}
