package io.ecstream.server.transport;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.HostPort;
import io.ecstream.config.NodeRole;
import io.ecstream.config.certificates.Identity;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.security.NodeCertificates;
import io.ecstream.server.security.TlsContexts;
import io.ecstream.server.wire.Handshake;
import io.ecstream.server.wire.NodeMessage;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelPipeline;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.handler.ssl.SslContext;
import java.util.Optional;
import java.util.concurrent.Executor;
import java.util.function.BiConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sets up the handlers of a connection.
 *
 * <pre>
 * at first:  [TLS] - FrameDecoder - HandshakeHandler - ConnectionErrorHandler
 * then:      [TLS] - [HeartbeatHandler] - FrameDecoder - MessageReceiver - ConnectionErrorHandler
 * </pre>
 */
final class PipelineBuilder {
  private static final String DECODER_NAME = "decoder";
  private static final String ERROR_HANDLER_NAME = "errors";
  private static final int ACCEPTED_HANDSHAKE_TIMEOUT_MILLIS = 10_000;
  private static final int MIN_READ_BYTES = 2 << 10;
  private static final int MAX_READ_BYTES = 256 << 10;

  /** Bounds the time for which one busy connection delays the others of its event loop. */
  private static final int MAX_READS_PER_PASS = 4;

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
  private static final ThreadLocal<PartialFrames> PROCESSOR_FRAMES =
      ThreadLocal.withInitial(() -> new PartialFrames(12 << 20));

  private final boolean isProcessor;
  private final ConfigComparison configComparison;
  private final VersionGate versionGate;
  private final Handshake handshake;
  private final @Nullable Supplier<SslContext> serverTls;
  private final @Nullable Supplier<SslContext> clientTls;
  private final Optional<Identity> identity;
  private final Executor roleExecutor;
  private final BiConsumer<String, NodeMessage> messageHandler;
  private final TransportMetrics metrics;
  private final ConnectionErrorHandler errorHandler;

  PipelineBuilder(
      ClusterConfig config,
      String nodeId,
      @Nullable NodeCertificates certificates,
      Executor roleExecutor,
      BiConsumer<String, NodeMessage> messageHandler,
      TransportMetrics metrics,
      VersionGate versionGate) {
    this.versionGate = versionGate;
    this.isProcessor = config.getNode(nodeId).role() == NodeRole.PROCESSOR;
    this.configComparison = new ConfigComparison(config, nodeId);
    this.handshake =
        Handshake.newBuilder()
            .setProtocolVersion(HandshakeHandler.PROTOCOL_VERSION)
            .setClusterId(config.clusterId())
            .setSenderId(nodeId)
            .setConfig(configComparison.getDigest())
            .build();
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
    if (serverTls != null) {
      channel.pipeline().addLast(serverTls.get().newHandler(channel.alloc()));
    }
    startHandshake(channel, handshake, ACCEPTED_HANDSHAKE_TIMEOUT_MILLIS, completion);
  }

  void startDialedHandshake(
      Channel channel,
      String peerId,
      HostPort address,
      LinkType type,
      int connectionIndex,
      HandshakeHandler.Completion completion) {
    if (clientTls != null) {
      channel
          .pipeline()
          .addLast(clientTls.get().newHandler(channel.alloc(), address.host(), address.port()));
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
        .config()
        .setRecvByteBufAllocator(
            new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES)
                .maxMessagesPerRead(MAX_READS_PER_PASS));
    channel
        .pipeline()
        .addLast(DECODER_NAME, new FrameDecoder())
        .addLast(ERROR_HANDLER_NAME, errorHandler)
        .addBefore(ERROR_HANDLER_NAME, null, handler);
  }

  /** Starts delivering the messages of {@code peerId}, and returns the queue for those to it. */
  SendQueue startMessaging(Channel channel, String peerId, LinkType type) {
    channel.attr(ConnectionErrorHandler.PEER_ID).set(peerId);
    ChannelPipeline pipeline = channel.pipeline();
    FrameDecoder decoder = pipeline.get(FrameDecoder.class);
    decoder.expectMessages(MAX_FRAME_BYTES);
    if (isProcessor) {
      decoder.limitPartialFrames(PROCESSOR_FRAMES.get());
    }
    pipeline.addBefore(
        ERROR_HANDLER_NAME,
        null,
        new MessageReceiver(
            roleExecutor,
            message -> messageHandler.accept(peerId, message),
            type.maxReceiveQueueBytes,
            metrics));
    if (type != LinkType.PROCESSOR) {
      pipeline.addBefore(DECODER_NAME, null, new HeartbeatHandler());
    } else if (channel instanceof EpollSocketChannel socket) {
      socket.config().setTcpUserTimeout(PROCESSOR_TCP_USER_TIMEOUT_MILLIS);
    }
    return new SendQueue(channel, type.maxSendQueueBytes, metrics);
  }
}
