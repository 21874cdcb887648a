package io.ecstream.server.transport;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.HostPort;
import io.ecstream.config.NodeRole;
import io.ecstream.config.certificates.Identity;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.security.NodeCertificates;
import io.ecstream.server.security.TlsContexts;
import io.ecstream.server.wire.Handshake;
import io.ecstream.server.wire.NodeMessage;
import io.netty.channel.Channel;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sets up the handlers of a connection.
 *
 * <pre>
 * handshake:  [TLS] - HandshakeHandler - ConnectionErrorHandler
 * then:       socket - Connection - [TlsRecords] - FrameDecoder - MessageReceiver
 *             SendQueue - FrameEncoder - [TlsRecords] - SocketWriter - socket
 * </pre>
 */
final class PipelineBuilder {
  private static final String ERROR_HANDLER_NAME = "errors";
  private static final int ACCEPTED_HANDSHAKE_TIMEOUT_MILLIS = 10_000;

  /**
   * Processor links have no heartbeats, which would wake every processor 40 times a second. The
   * kernel closes them instead when sent data stays unacknowledged for this long.
   */
  private static final int PROCESSOR_TCP_USER_TIMEOUT_MILLIS = 2_000;

  /** A frame that would exhaust the heap closes its connection instead. */
  private static final int MAX_FRAME_BYTES =
      (int) Math.min(Network.MAX_MESSAGE_BYTES, Runtime.getRuntime().maxMemory() / 3);

  /**
   * A processor's heap is small, and independent of the number of nodes that send to it. This holds
   * two of the largest messages, or six full runs of rows that cannot be packed.
   */
  private static final int MAX_PROCESSOR_FRAME_BYTES = 12 << 20;

  private final NodeRole localRole;
  private final TransportThreads threads;
  private final HeartbeatTimer heartbeatTimer;
  private final @Nullable PartialFrames partialFrames;
  private final ConfigComparison configComparison;
  private final VersionGate versionGate;
  private final Handshake handshake;
  private final @Nullable NodeCertificates certificates;
  private final @Nullable Supplier<SslContext> serverTls;
  private final @Nullable Supplier<SslContext> clientTls;
  private final Optional<Identity> identity;
  private final Executor roleExecutor;
  private final BiConsumer<String, NodeMessage> messageHandler;
  private final TransportMetrics metrics;
  private final MemoryAccount memory;
  private final ConnectionErrorHandler errorHandler;
  private int bulkConnectionCount;

  PipelineBuilder(
      ClusterConfig config,
      String nodeId,
      @Nullable NodeCertificates certificates,
      TransportThreads threads,
      Executor roleExecutor,
      BiConsumer<String, NodeMessage> messageHandler,
      TransportMetrics metrics,
      VersionGate versionGate,
      MemoryAccount memory) {
    this.memory = memory;
    this.versionGate = versionGate;
    this.localRole = config.getNode(nodeId).role();
    this.threads = threads;
    this.heartbeatTimer = new HeartbeatTimer(threads.setupGroup().next());
    this.partialFrames =
        localRole == NodeRole.PROCESSOR ? new PartialFrames(MAX_PROCESSOR_FRAME_BYTES) : null;
    this.configComparison = new ConfigComparison(config, nodeId);
    this.handshake =
        Handshake.newBuilder()
            .setProtocolVersion(HandshakeHandler.PROTOCOL_VERSION)
            .setClusterId(config.clusterId())
            .setSenderId(nodeId)
            .setConfig(configComparison.getDigest())
            .build();
    this.certificates = certificates;
    this.serverTls =
        certificates == null ? null : certificates.addContext(TlsContexts::createServerContext);
    this.clientTls =
        certificates == null ? null : certificates.addContext(TlsContexts::createClientContext);
    this.identity = Optional.ofNullable(certificates).flatMap(NodeCertificates::getIdentity);
    this.roleExecutor = roleExecutor;
    this.messageHandler = messageHandler;
    this.metrics = metrics;
    this.errorHandler = new ConnectionErrorHandler(metrics);
  }

  Optional<String> findConfigMismatch() {
    return configComparison.findMismatch();
  }

  void startAcceptedHandshake(Channel channel, HandshakeHandler.Completion completion) {
    if (certificates != null && serverTls != null) {
      certificates.secureNodeConnection(
          channel, () -> serverTls.get().newHandler(channel.alloc()), null);
    }
    startHandshake(channel, handshake, ACCEPTED_HANDSHAKE_TIMEOUT_MILLIS, completion);
  }

  /** {@code replaceTask} runs when a certificate of the connection is outdated. */
  void startDialedHandshake(
      Channel channel,
      String peerId,
      HostPort address,
      LinkType type,
      int connectionIndex,
      Runnable replaceTask,
      HandshakeHandler.Completion completion) {
    if (certificates != null && clientTls != null) {
      certificates.secureNodeConnection(
          channel,
          () -> clientTls.get().newHandler(channel.alloc(), address.host(), address.port()),
          replaceTask);
    }
    Handshake indexed =
        handshake.toBuilder().setReceiverId(peerId).setConnectionIndex(connectionIndex).build();
    startHandshake(channel, indexed, type.handshakeTimeoutMillis, completion);
  }

  private void startHandshake(
      Channel channel,
      Handshake localHandshake,
      int timeoutMillis,
      HandshakeHandler.Completion completion) {
    HandshakeHandler handler =
        new HandshakeHandler(
            versionGate.addVersions(localHandshake),
            identity,
            timeoutMillis,
            peer -> {
              versionGate.admitPeer(channel, peer);
              configComparison.recordHandshake(peer);
              completion.acceptPeer(peer);
            });
    channel
        .pipeline()
        .addLast(ERROR_HANDLER_NAME, errorHandler)
        .addBefore(ERROR_HANDLER_NAME, null, handler);
  }

  /** Starts delivering the messages of {@code peerId}, and returns the queue for those to it. */
  SendQueue startMessaging(Channel channel, String peerId, LinkType type, int connectionIndex) {
    channel.attr(ConnectionErrorHandler.PEER_ID).set(peerId);
    EpollSocketChannel socket = (EpollSocketChannel) channel;
    IoLoop loop = selectLoop(type, connectionIndex);
    MessageReceiver receiver =
        new MessageReceiver(
            loop,
            roleExecutor,
            message -> messageHandler.accept(peerId, message),
            new QueueLimit(memory.getBudget(MemoryUse.RECEIVE_QUEUES), type.maxReceiveQueueBytes),
            metrics);
    FrameDecoder decoder = new FrameDecoder(MAX_FRAME_BYTES, partialFrames, receiver);
    Connection connection =
        new Connection(
            socket,
            loop,
            decoder,
            receiver,
            new QueueLimit(memory.getBudget(MemoryUse.SEND_QUEUES), type.maxSendQueueBytes),
            metrics,
            errorHandler);
    // A channel that closes before the takeover must release its messages too.
    channel.closeFuture().addListener(_ -> connection.getSendQueue().close());
    if (type == LinkType.PROCESSOR) {
      socket.config().setTcpUserTimeout(PROCESSOR_TCP_USER_TIMEOUT_MILLIS);
    } else {
      heartbeatTimer.addConnection(connection);
      channel.closeFuture().addListener(_ -> heartbeatTimer.removeConnection(connection));
    }
    channel.pipeline().addBefore(ERROR_HANDLER_NAME, null, new ConnectionTakeover(connection));
    return connection.getSendQueue();
  }

  /**
   * A source's link to a processor carries pieces, whereas a sink's carries the smaller replies.
   */
  private IoLoop selectLoop(LinkType type, int connectionIndex) {
    boolean isBulk =
        connectionIndex > 0 || (type == LinkType.PROCESSOR && localRole == NodeRole.SOURCE);
    List<IoLoop> bulkLoops = threads.bulkLoops();
    return isBulk && !bulkLoops.isEmpty()
        ? bulkLoops.get(Math.floorMod(bulkConnectionCount++, bulkLoops.size()))
        : threads.mainLoop();
  }
}
