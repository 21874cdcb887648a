package io.ecstream.server.runtime;

import static io.ecstream.server.runtime.Timeouts.LIVENESS_PING_DELAY_NANOS;
import static io.ecstream.server.runtime.Timeouts.LIVENESS_SCAN_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.LIVENESS_TIMEOUT_NANOS;

import io.ecstream.config.NodeConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * Tracks which nodes answer, also in an idle cluster, by pinging those that are inactive. Unlike
 * {@link PeerMonitor} it affects no dispatch, so its timeout is long enough not to flap under load.
 */
public final class NodeLiveness {
  public enum State {
    UP,
    /** A controller that answers but is outside the others' quorum. Only a sink's status has it. */
    UNHEALTHY,
    /** Connected but unresponsive: paused, overloaded or cut off. */
    UNRESPONSIVE,
    /** Not connected. */
    DOWN
  }

  /** Each scan covers one slice of the nodes, so that pings leave in small groups. */
  static final int SLICE_COUNT = 8;

  private static final class Peer {
    /** The time from which the node's silence counts, which can be in the future. */
    long silenceStartNanos;

    boolean hasSentMessage;
  }

  private final Network network;
  private final Interval scanInterval = Interval.ofNanos(LIVENESS_SCAN_INTERVAL_NANOS);
  private final Map<String, Peer> peers = new HashMap<>();
  private List<NodeConfig> nodes = List.of();
  private int sliceIndex;

  public NodeLiveness(Network network) {
    this.network = network;
  }

  public void replaceNodes(List<NodeConfig> newNodes, long nowNanos) {
    Map<String, Peer> previousPeers = Map.copyOf(peers);
    nodes = newNodes;
    peers.clear();
    for (NodeConfig node : nodes) {
      Peer addedPeer = new Peer();
      addedPeer.silenceStartNanos = nowNanos;
      peers.put(node.id(), previousPeers.getOrDefault(node.id(), addedPeer));
    }
  }

  public void recordMessage(String senderId, long nowNanos) {
    recordMessage(senderId, nowNanos, 0);
  }

  /** Delays the next ping to {@code senderId}, and its timeout, by {@code extraDelayNanos}. */
  public void recordMessage(String senderId, long nowNanos, long extraDelayNanos) {
    Peer peer = peers.get(senderId);
    if (peer != null) {
      peer.silenceStartNanos = nowNanos + extraDelayNanos;
      peer.hasSentMessage = true;
    }
  }

  public void poll(long nowNanos) {
    if (!scanInterval.tryRestart(nowNanos)) {
      return;
    }
    sliceIndex = (sliceIndex + 1) % SLICE_COUNT;
    for (int index = sliceIndex; index < nodes.size(); index += SLICE_COUNT) {
      String nodeId = nodes.get(index).id();
      if (isInactive(nodeId, LIVENESS_PING_DELAY_NANOS, nowNanos) && network.isConnected(nodeId)) {
        network.send(nodeId, PeerMonitor.PING);
      }
    }
  }

  public List<NodeConfig> getNodes() {
    return nodes;
  }

  public State getState(String nodeId, long nowNanos) {
    if (!network.isConnected(nodeId)) {
      return State.DOWN;
    }
    return hasTimedOut(nodeId, nowNanos) ? State.UNRESPONSIVE : State.UP;
  }

  /**
   * Returns whether {@code nodeId}, connected or not, has sent nothing for {@link
   * Timeouts#LIVENESS_TIMEOUT_NANOS}.
   */
  public boolean hasTimedOut(String nodeId, long nowNanos) {
    return isInactive(nodeId, LIVENESS_TIMEOUT_NANOS, nowNanos);
  }

  /** Like {@link State#UP}, but a node that was just added must have sent a message. */
  public boolean isReachableBothWays(String nodeId, long nowNanos) {
    Peer peer = peers.get(nodeId);
    return peer != null && peer.hasSentMessage && getState(nodeId, nowNanos) == State.UP;
  }

  /** Returns whether {@code nodeId} is unknown or has sent nothing for {@code durationNanos}. */
  public boolean isInactive(String nodeId, long durationNanos, long nowNanos) {
    Peer peer = peers.get(nodeId);
    return peer == null || nowNanos - peer.silenceStartNanos >= durationNanos;
  }
}
