package io.ecstream.server.transport;

import io.ecstream.server.config.ClusterConfig;
import io.ecstream.server.config.NodeConfig;
import io.ecstream.server.config.NodeRole;
import io.ecstream.server.wire.Handshake;
import io.netty.channel.Channel;
import io.netty.channel.ChannelInitializer;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The connections that peers have opened to this node. A new one replaces the one with the same
 * peer and index, which a restart or a partition has left half-open.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Acceptor extends ChannelInitializer<Channel> {
  private record ConnectionKey(String peerId, int connectionIndex) {}

  private record Connection(Channel channel, SendQueue sendQueue) {}

  private final NodeRole localRole;
  private final Map<String, LinkType> linkTypes = new HashMap<>();
  private final PipelineBuilder pipelineBuilder;
  private final Map<ConnectionKey, Connection> connections = new ConcurrentHashMap<>();

  Acceptor(ClusterConfig config, NodeRole localRole, PipelineBuilder pipelineBuilder) {
    this.localRole = localRole;
    this.pipelineBuilder = pipelineBuilder;
    for (NodeConfig peer : config.nodes()) {
      if (LinkType.isDialing(peer.role(), localRole)) {
        linkTypes.put(peer.id(), LinkType.selectType(peer.role(), localRole));
      }
    }
  }

  /** Returns the queue of the connection that {@code peerId} has opened, if any. Thread-safe. */
  @Nullable SendQueue getSendQueue(String peerId) {
    Connection connection = connections.get(new ConnectionKey(peerId, 0));
    return connection == null ? null : connection.sendQueue();
  }

  @Override
  protected void initChannel(Channel channel) {
    pipelineBuilder.startAcceptedHandshake(channel, handshake -> acceptPeer(channel, handshake));
  }

  private void acceptPeer(Channel channel, Handshake handshake) throws HandshakeException {
    String peerId = handshake.getSenderId();
    // A processor serves any node of the cluster, so a new source needs no restart of the fleet.
    LinkType type = localRole == NodeRole.PROCESSOR ? LinkType.PROCESSOR : linkTypes.get(peerId);
    if (type == null) {
      throw new HandshakeException(
          "node '%s' is not in this node's cluster.yaml with a role that may connect to it"
              .formatted(peerId));
    }
    ConnectionKey key = new ConnectionKey(peerId, handshake.getConnectionIndex());
    Connection connection =
        new Connection(channel, pipelineBuilder.startMessaging(channel, peerId, type));
    Connection replaced = connections.put(key, connection);
    channel.closeFuture().addListener(closed -> connections.remove(key, connection));
    if (replaced != null) {
      replaced.channel().close();
    }
  }
}
