package io.ecstream.server.transport;

import io.ecstream.config.HostPort;
import io.ecstream.config.NodeConfig;
import io.ecstream.server.wire.Handshake;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import java.net.InetSocketAddress;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Keeps one connection to a peer open, until it is stopped or its event loop shuts down. */
@SuppressWarnings("FutureReturnValueIgnored")
final class Dialer {
  private final String peerId;
  private final HostPort address;
  private final LinkType type;
  private final int connectionIndex;
  private final EventLoop eventLoop;
  private final Executor resolverExecutor;
  private final PipelineBuilder pipelineBuilder;
  private volatile @Nullable SendQueue sendQueue;
  private @Nullable Channel currentChannel;
  private boolean isStopped;

  /**
   * Host names are resolved on {@code resolverExecutor}, because a lookup can block for seconds.
   */
  Dialer(
      NodeConfig peer,
      LinkType type,
      int connectionIndex,
      EventLoop eventLoop,
      Executor resolverExecutor,
      PipelineBuilder pipelineBuilder) {
    this.peerId = peer.id();
    this.address = HostPort.parse(peer.address());
    this.type = type;
    this.connectionIndex = connectionIndex;
    this.eventLoop = eventLoop;
    this.resolverExecutor = resolverExecutor;
    this.pipelineBuilder = pipelineBuilder;
  }

  /** Returns null while the connection is not established. Thread-safe. */
  @Nullable SendQueue getSendQueue() {
    return sendQueue;
  }

  void startDialing() {
    resolverExecutor.execute(
        () -> {
          InetSocketAddress resolved = new InetSocketAddress(address.host(), address.port());
          if (!eventLoop.isShuttingDown()) {
            eventLoop.execute(() -> openConnection(resolved));
          }
        });
  }

  /** Closes the connection and opens no other. Thread-safe. */
  void stopDialing() {
    eventLoop.execute(
        () -> {
          isStopped = true;
          if (currentChannel != null) {
            currentChannel.close();
          }
        });
  }

  private void openConnection(InetSocketAddress resolved) {
    if (isStopped) {
      return;
    }
    ChannelFuture connect =
        new Bootstrap()
            .group(eventLoop)
            .channelFactory((ChannelFactory<Channel>) EventLoops::createSocketChannel)
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, type.connectTimeoutMillis)
            // A dead peer is dialed often, so the real handlers are added only on success.
            .handler(new ChannelInboundHandlerAdapter())
            .connect(resolved);
    currentChannel = connect.channel();
    connect.addListener(
        outcome -> {
          if (outcome.isSuccess()) {
            startHandshake(connect.channel());
          } else {
            scheduleDialing();
          }
        });
  }

  private void startHandshake(Channel channel) {
    channel.closeFuture().addListener(closed -> scheduleDialing());
    channel.attr(ConnectionErrorHandler.PEER_ID).set(peerId);
    pipelineBuilder.startDialedHandshake(
        channel,
        peerId,
        address,
        type,
        connectionIndex,
        handshake -> acceptPeer(channel, handshake));
  }

  private void acceptPeer(Channel channel, Handshake handshake) throws HandshakeException {
    if (!handshake.getSenderId().equals(peerId)) {
      throw new HandshakeException(
          "expected node '%s' at %s, found '%s'; check the addresses in cluster.yaml"
              .formatted(peerId, address, handshake.getSenderId()));
    }
    sendQueue = pipelineBuilder.startMessaging(channel, peerId, type);
  }

  private void scheduleDialing() {
    sendQueue = null;
    if (!eventLoop.isShuttingDown()) {
      eventLoop.schedule(this::startDialing, type.reconnectDelayMillis, TimeUnit.MILLISECONDS);
    }
  }
}
