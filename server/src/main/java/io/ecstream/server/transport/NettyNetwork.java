package io.ecstream.server.transport;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.HostResolver;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.security.NodeCertificates;
import io.ecstream.server.wire.NodeMessage;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The {@link Network} over TCP. A node sends to a peer that it dials (see {@link LinkType}) on its
 * own connections, and to any other peer on the connection that the peer has opened. Closing its
 * {@link TransportThreads} closes all connections.
 */
public final class NettyNetwork implements Network {
  private static final Logger LOGGER = LoggerFactory.getLogger(NettyNetwork.class);

  private final ClusterConfig config;
  private final NodeConfig localNode;
  private final EventLoopGroup group;
  private final Executor roleExecutor;
  private final TransportMetrics metrics;
  private final VersionGate versionGate;
  private final PipelineBuilder pipelineBuilder;
  private final Acceptor acceptor;
  private final Map<String, DialedPeer> dialedPeers = new ConcurrentHashMap<>();
  private final HostResolver resolver =
      new HostResolver(
          (failure, knownAddresses) ->
              LOGGER.warn(
                  "The DNS lookup failed ({}); until a lookup succeeds, the addresses of that name are {}",
                  failure.getMessage(),
                  knownAddresses));
  private volatile @Nullable BiConsumer<String, NodeMessage> messageHandler;

  /** {@code certificates} is null if the cluster runs without TLS. */
  public NettyNetwork(
      ClusterConfig config,
      String nodeId,
      @Nullable NodeCertificates certificates,
      TransportThreads threads,
      Executor roleExecutor,
      MeterRegistry registry,
      MemoryAccount memory) {
    this.config = config;
    this.localNode = config.getNode(nodeId);
    this.group = threads.setupGroup();
    this.roleExecutor = roleExecutor;
    this.metrics = new TransportMetrics(registry);
    this.versionGate = new VersionGate(roleExecutor, registry);
    this.pipelineBuilder =
        new PipelineBuilder(
            config,
            nodeId,
            certificates,
            threads,
            roleExecutor,
            this::deliverMessage,
            metrics,
            versionGate,
            memory);
    this.acceptor = new Acceptor(config, localNode.role(), pipelineBuilder);
  }

  /** Listens and dials. {@code messageHandler} receives sender and message on the role thread. */
  public void start(BiConsumer<String, NodeMessage> messageHandler) {
    this.messageHandler = messageHandler;
    EventLoops.bindListener(group, localNode.toListenAddress(localNode.address()), acceptor);
    replaceDialedPeers(config.nodes());
  }

  @Override
  public void replaceDialedPeers(List<NodeConfig> peers) {
    Set<String> removedIds = new HashSet<>(dialedPeers.keySet());
    for (NodeConfig peer : peers) {
      if (!peer.id().equals(localNode.id()) && LinkType.isDialing(localNode.role(), peer.role())) {
        removedIds.remove(peer.id());
        dialPeer(peer);
      }
    }
    removedIds.forEach(this::removePeer);
  }

  @Override
  public void replaceAcceptedPeers(Set<String> peerIds) {
    acceptor.replacePeers(peerIds);
  }

  @Override
  public void setAcceptsAnyPeer(boolean acceptsAnyPeer) {
    acceptor.setAcceptsAnyPeer(acceptsAnyPeer);
  }

  @Override
  public void raiseClusterVersion(int version) {
    versionGate.raiseVersion(version);
  }

  @Override
  public Optional<ClusterVersion.Range> findSupportedVersions(String nodeId) {
    return nodeId.equals(localNode.id())
        ? Optional.of(ClusterVersion.SUPPORTED)
        : versionGate.findVersions(nodeId);
  }

  private void removePeer(String peerId) {
    DialedPeer removedPeer = dialedPeers.remove(peerId);
    if (removedPeer != null) {
      removedPeer.stopDialing();
    }
  }

  /** Keeps connections to {@code peer} open, replacing those to an earlier address of it. */
  private void dialPeer(NodeConfig peer) {
    DialedPeer currentPeer = dialedPeers.get(peer.id());
    if (currentPeer != null && currentPeer.getAddress().equals(peer.address())) {
      return;
    }
    removePeer(peer.id());
    LinkType type = LinkType.selectType(localNode.role(), peer.role());
    List<Dialer> dialers = new ArrayList<>();
    for (int index = 0; index < type.connectionCount; index++) {
      dialers.add(new Dialer(peer, type, index, group.next(), resolver, pipelineBuilder));
    }
    dialedPeers.put(peer.id(), new DialedPeer(peer.address(), dialers));
    dialers.forEach(Dialer::startDialing);
  }

  @Override
  public boolean send(String nodeId, NodeMessage message) {
    if (nodeId.equals(localNode.id())) {
      roleExecutor.execute(() -> deliverMessage(nodeId, message));
      return true;
    }
    DialedPeer peer = dialedPeers.get(nodeId);
    SendQueue queue = peer != null ? peer.selectSendQueue(message) : acceptor.getSendQueue(nodeId);
    boolean isQueued =
        queue != null
            && !versionGate.isOutdated(nodeId)
            && message.getSerializedSize() <= MAX_MESSAGE_BYTES
            && queue.offerMessage(message);
    if (!isQueued) {
      metrics.droppedBytes.add(FrameEncoder.getFrameBytes(message));
    }
    return isQueued;
  }

  @Override
  public boolean isConnected(String nodeId) {
    DialedPeer peer = dialedPeers.get(nodeId);
    return peer != null
        ? peer.isConnected()
        : nodeId.equals(localNode.id()) || acceptor.getSendQueue(nodeId) != null;
  }

  /** Returns the cause if this node's configuration does not match that of its peers. */
  public Optional<String> findRejection() {
    // The other roles are unhealthy without their peers; a processor would only be idle.
    return pipelineBuilder
        .findConfigMismatch()
        .or(
            () ->
                localNode.role() == NodeRole.PROCESSOR
                    ? acceptor.findRejection()
                    : Optional.empty());
  }

  private void deliverMessage(String senderId, NodeMessage message) {
    Objects.requireNonNull(messageHandler, "start the network before the role thread")
        .accept(senderId, message);
  }
}
