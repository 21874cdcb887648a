package io.ecstream.server.transport;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.security.TlsConnection;
import io.ecstream.server.wire.Handshake;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelInitializer;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * The connections that peers have opened to this node. A new one replaces the one with the same
 * peer and index, which a restart or a partition has left half-open, or whose certificates are
 * outdated.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Acceptor extends ChannelInitializer<Channel> {
  private record ConnectionKey(String peerId, int connectionIndex) {}

  private record AcceptedConnection(Channel channel, SendQueue sendQueue) {}

  private final NodeRole localRole;
  private final PipelineBuilder pipelineBuilder;
  private final Map<ConnectionKey, AcceptedConnection> connections = new ConcurrentHashMap<>();

  /** The queue of each peer's connection 0. */
  private final Map<String, SendQueue> sendQueues = new ConcurrentHashMap<>();

  private final HandshakeFailures handshakeFailures = new HandshakeFailures();
  private final ConnectionEvictor pendingHandshakes = new ConnectionEvictor();
  private volatile Set<String> peerIds;
  private volatile boolean acceptsAnyPeer;

  Acceptor(ClusterConfig config, NodeRole localRole, PipelineBuilder pipelineBuilder) {
    this.localRole = localRole;
    this.pipelineBuilder = pipelineBuilder;
    peerIds =
        config.nodes().stream()
            .filter(peer -> LinkType.isDialing(peer.role(), localRole))
            .map(NodeConfig::id)
            .collect(Collectors.toUnmodifiableSet());
  }

  /** Accepts only {@code newPeerIds}, and closes the connections of other nodes. Thread-safe. */
  void replacePeers(Set<String> newPeerIds) {
    peerIds = Set.copyOf(newPeerIds);
    closeRefusedConnections();
  }

  /** Thread-safe. */
  void setAcceptsAnyPeer(boolean acceptsAnyPeer) {
    this.acceptsAnyPeer = acceptsAnyPeer;
    closeRefusedConnections();
  }

  private boolean isAccepted(String peerId) {
    return acceptsAnyPeer || peerIds.contains(peerId);
  }

  private void closeRefusedConnections() {
    connections.forEach(
        (key, connection) -> {
          if (!isAccepted(key.peerId())) {
            connection.channel().close();
          }
        });
  }

  /** Returns the queue of the connection that {@code peerId} has opened, if any. Thread-safe. */
  @Nullable SendQueue getSendQueue(String peerId) {
    return sendQueues.get(peerId);
  }

  Optional<String> findRejection() {
    return handshakeFailures.findRejection(
        connections.keySet().stream().map(ConnectionKey::peerId).collect(Collectors.toSet()));
  }

  @Override
  protected void initChannel(Channel channel) {
    pendingHandshakes.addConnection(channel);

    // Deferred, because SslHandler closes the channel before it reports the error.
    ChannelFutureListener failureListener =
        closed -> channel.eventLoop().execute(() -> recordHandshakeFailure(channel));
    channel.closeFuture().addListener(failureListener);
    pipelineBuilder.startAcceptedHandshake(
        channel,
        handshake -> {
          acceptPeer(channel, handshake);
          pendingHandshakes.removeConnection(channel);
          channel.closeFuture().removeListener(failureListener);
        });
  }

  /** All peers that fail before they name themselves, as in TLS, count as one. */
  private void recordHandshakeFailure(Channel channel) {
    String error = channel.attr(ConnectionErrorHandler.ERROR).get();
    if (error != null) {
      String peerId = channel.attr(ConnectionErrorHandler.PEER_ID).get();
      handshakeFailures.recordFailure(Objects.requireNonNullElse(peerId, ""), error);
    }
  }

  private void acceptPeer(Channel channel, Handshake handshake) throws HandshakeException {
    String peerId = handshake.getSenderId();
    // A processor serves any node of the cluster, so a new source needs no restart of the fleet.
    if (localRole != NodeRole.PROCESSOR && !isAccepted(peerId)) {
      throw new HandshakeException(
          "node '%s' is no member of the cluster with a role that may connect to this node"
              .formatted(peerId));
    }
    // Only sources and sinks dial another role, and only controllers dial controllers besides.
    LinkType type = LinkType.selectType(NodeRole.SOURCE, localRole);
    ConnectionKey key = new ConnectionKey(peerId, handshake.getConnectionIndex());
    AcceptedConnection connection =
        new AcceptedConnection(
            channel, pipelineBuilder.startMessaging(channel, peerId, type, key.connectionIndex()));
    AcceptedConnection replaced = connections.put(key, connection);
    if (key.connectionIndex() == 0) {
      sendQueues.put(peerId, connection.sendQueue());
    }
    channel
        .closeFuture()
        .addListener(
            closed -> {
              connections.remove(key, connection);
              sendQueues.remove(peerId, connection.sendQueue());
            });
    if (replaced == null) {
      return;
    }
    if (TlsConnection.hasOtherCertificates(replaced.channel(), channel)) {
      ConnectionDrain.closeAfterDrain(replaced.channel(), channel);
    } else {
      replaced.channel().close();
    }
  }
}
