package io.ecstream.server.transport;

import io.ecstream.config.HostPort;
import io.ecstream.config.NodeConfig;
import io.ecstream.protocol.HostResolver;
import io.ecstream.server.wire.Handshake;
import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFactory;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.epoll.EpollSocketChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Keeps one connection to a peer open, until it is stopped or its event loop shuts down. It
 * resolves the peer's host name, tries each address until one completes the handshake, and repeats
 * both after the reconnect delay.
 *
 * <p>A connection with an outdated certificate stays in use until its replacement is established.
 */
@SuppressWarnings("FutureReturnValueIgnored")
final class Dialer {
  private final String peerId;
  private final HostPort address;
  private final LinkType type;
  private final int connectionIndex;
  private final EventLoop eventLoop;
  private final HostResolver resolver;
  private final PipelineBuilder pipelineBuilder;
  private final Deque<InetAddress> untriedAddresses = new ArrayDeque<>();
  private volatile @Nullable SendQueue sendQueue;
  private @Nullable Channel currentChannel;

  /** Being established while {@code currentChannel} is in use. */
  private @Nullable Channel replacementChannel;

  private boolean isStopped;

  /** The address of the last established connection, which is tried first. */
  private @Nullable InetAddress preferredAddress;

  Dialer(
      NodeConfig peer,
      LinkType type,
      int connectionIndex,
      EventLoop eventLoop,
      HostResolver resolver,
      PipelineBuilder pipelineBuilder) {
    this.peerId = peer.id();
    this.address = HostPort.parse(peer.address());
    this.type = type;
    this.connectionIndex = connectionIndex;
    this.eventLoop = eventLoop;
    this.resolver = resolver;
    this.pipelineBuilder = pipelineBuilder;
  }

  /** Returns null while the connection is not established. Thread-safe. */
  @Nullable SendQueue getSendQueue() {
    return sendQueue;
  }

  void startDialing() {
    resolver
        .startLookup(address.host())
        .currentOrKnown()
        .exceptionally(_ -> List.of())
        // A future would hide an exception of the task from the event loop.
        .thenAccept(addresses -> eventLoop.execute(() -> dialAddresses(addresses)));
  }

  /** Closes the connection and opens no other. Thread-safe. */
  void stopDialing() {
    eventLoop.execute(
        () -> {
          isStopped = true;
          if (replacementChannel != null) {
            replacementChannel.close();
          }
          if (currentChannel != null) {
            currentChannel.close();
          }
        });
  }

  private void dialAddresses(List<InetAddress> addresses) {
    untriedAddresses.addAll(addresses);
    if (preferredAddress != null && untriedAddresses.remove(preferredAddress)) {
      untriedAddresses.addFirst(preferredAddress);
    }
    dialNextAddress();
  }

  private void dialNextAddress() {
    if (isStopped || eventLoop.isShuttingDown()) {
      return;
    }
    if (untriedAddresses.isEmpty()) {
      eventLoop.schedule(this::startDialing, type.reconnectDelayMillis, TimeUnit.MILLISECONDS);
    } else {
      openConnection(untriedAddresses.remove(), channel -> currentChannel = channel);
    }
  }

  private void replaceConnection(Channel outdated, InetAddress hostAddress) {
    if (outdated.equals(currentChannel)
        && sendQueue != null
        && replacementChannel == null
        && !isStopped) {
      openConnection(hostAddress, channel -> replacementChannel = channel);
    }
  }

  private void handleClose(Channel channel) {
    if (channel.equals(replacementChannel)) {
      replacementChannel = null;
    } else if (channel.equals(currentChannel)) {
      sendQueue = null;
      currentChannel = replacementChannel;
      replacementChannel = null;
      if (currentChannel == null) {
        dialNextAddress();
      }
    }
  }

  /** {@code recordChannel} runs before any event of the channel. */
  private void openConnection(InetAddress hostAddress, Consumer<Channel> recordChannel) {
    ChannelFuture connect =
        new Bootstrap()
            .group(eventLoop)
            .channelFactory((ChannelFactory<Channel>) EpollSocketChannel::new)
            .disableResolver()
            .option(ChannelOption.CONNECT_TIMEOUT_MILLIS, type.connectTimeoutMillis)
            // A dead peer is dialed often, so the real handlers are added only on success.
            .handler(new ChannelInboundHandlerAdapter())
            .connect(new InetSocketAddress(hostAddress, address.port()));
    recordChannel.accept(connect.channel());
    connect.addListener(
        outcome -> {
          if (outcome.isSuccess()) {
            startHandshake(connect.channel(), hostAddress);
          } else {
            handleClose(connect.channel());
          }
        });
  }

  private void startHandshake(Channel channel, InetAddress hostAddress) {
    channel.closeFuture().addListener(closed -> handleClose(channel));
    channel.attr(ConnectionErrorHandler.PEER_ID).set(peerId);
    pipelineBuilder.startDialedHandshake(
        channel,
        peerId,
        address,
        type,
        connectionIndex,
        () -> replaceConnection(channel, hostAddress),
        handshake -> {
          acceptPeer(channel, handshake);
          preferredAddress = hostAddress;
          untriedAddresses.clear();
        });
  }

  private void acceptPeer(Channel channel, Handshake handshake) throws HandshakeException {
    if (!handshake.getSenderId().equals(peerId)) {
      throw new HandshakeException(
          "expected node '%s' at %s, found '%s'; check the addresses in cluster.yaml"
              .formatted(peerId, address, handshake.getSenderId()));
    }
    sendQueue = pipelineBuilder.startMessaging(channel, peerId, type, connectionIndex);
    if (channel.equals(replacementChannel)) {
      ConnectionDrain.closeAfterDrain(Objects.requireNonNull(currentChannel), channel);
      currentChannel = channel;
      replacementChannel = null;
    }
  }
}
