package io.ecstream.client;

import io.grpc.ChannelCredentials;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.nio.NioSocketChannel;
import java.util.Collection;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.IntFunction;

/**
 * The channels to one node. Each is one TCP connection, and is created on its first use. All run
 * their callbacks on the client's I/O thread, but only the first also uses it for its socket.
 */
final class NodeConnections {
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
  private static final int FLOW_CONTROL_WINDOW_BYTES = 4 << 20;
  private static final int MAX_MESSAGE_BYTES = 256 << 20;

  /**
   * A silent connection is replaced after twice this time. TCP alone would keep one to a restarted
   * machine for hours, and resume one up to 2 minutes after a partition. gRPC allows no shorter
   * interval.
   */
  private static final int KEEPALIVE_SECONDS = 10;

  private final String address;
  private final ClientCredentials credentials;
  private final boolean hasClusterId;
  private final EventLoop eventLoop;
  private final IntFunction<EventLoop> selectSocketLoop;
  private final Map<Integer, ManagedChannel> channels = new ConcurrentHashMap<>();
  private final Map<Integer, ChannelCredentials> channelCredentials = new ConcurrentHashMap<>();
  private volatile SendMonitor sendMonitor;

  /**
   * Only with {@code hasClusterId} are the last addresses of a host name dialed while DNS fails,
   * because another cluster may have taken them.
   */
  NodeConnections(
      String address,
      ClientCredentials credentials,
      boolean hasClusterId,
      EventLoop eventLoop,
      IntFunction<EventLoop> selectSocketLoop) {
    this.selectSocketLoop = selectSocketLoop;
    this.address = address;
    this.credentials = credentials;
    this.hasClusterId = hasClusterId;
    this.eventLoop = eventLoop;
    sendMonitor = new SendMonitor(eventLoop);
  }

  String getAddress() {
    return address;
  }

  ManagedChannel getChannel(int connectionIndex) {
    return channels.computeIfAbsent(connectionIndex, this::createChannel);
  }

  Collection<ManagedChannel> listChannels() {
    return channels.values();
  }

  /** Returns the monitor of the first connection's latest socket. */
  SendMonitor getSendMonitor() {
    return sendMonitor;
  }

  boolean isConnected(int connectionIndex) {
    ManagedChannel channel = channels.get(connectionIndex);
    return channel != null && channel.getState(false) == ConnectivityState.READY;
  }

  /** gRPC keeps this state during the reconnection attempts, until one succeeds. */
  boolean isUnreachable() {
    ManagedChannel channel = channels.get(0);
    return channel != null && channel.getState(false) == ConnectivityState.TRANSIENT_FAILURE;
  }

  /**
   * Connects idle channels if {@code connectsIdle}, and overrides gRPC's reconnect backoff of 1 s
   * to 2 minutes. A channel that needs a connection is replaced if the TLS files have changed,
   * since its certificate may have expired.
   */
  void connectChannels(boolean connectsIdle, long nowMillis) {
    channels.forEach(
        (connectionIndex, channel) -> {
          ConnectivityState state = channel.getState(false);
          if (state == ConnectivityState.READY
              || (state == ConnectivityState.IDLE && !connectsIdle)) {
            return;
          }
          credentials.reloadFiles(nowMillis);
          if (!credentials.getCurrent().equals(channelCredentials.get(connectionIndex))) {
            channel.shutdown();
            channels.put(connectionIndex, createChannel(connectionIndex));
          } else if (state == ConnectivityState.TRANSIENT_FAILURE) {
            channel.resetConnectBackoff();
          }
          getChannel(connectionIndex).getState(connectsIdle);
        });
  }

  /** Closes each connection once its calls have ended. */
  void removeChannels() {
    channels.values().forEach(ManagedChannel::shutdown);
    channels.clear();
  }

  private Channel createMonitoredSocket() {
    SendMonitor monitor = new SendMonitor(eventLoop);
    sendMonitor = monitor;
    return monitor.createChannel();
  }

  private ManagedChannel createChannel(int connectionIndex) {
    ChannelCredentials current = credentials.getCurrent();
    channelCredentials.put(connectionIndex, current);
    return NodeNameResolver.createChannelBuilder(address, current, hasClusterId)
        .eventLoopGroup(selectSocketLoop.apply(connectionIndex))
        .channelFactory(
            () -> connectionIndex == 0 ? createMonitoredSocket() : new NioSocketChannel())
        .executor(eventLoop)
        .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
        .maxInboundMessageSize(MAX_MESSAGE_BYTES)
        .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
        .keepAliveTimeout(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
        .keepAliveWithoutCalls(true)
        .disableRetry()
        .build();
  }
}
