package io.ecstream.server.transport;

import io.ecstream.config.ConfigException;
import io.ecstream.config.HostPort;
import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandler;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.channel.epoll.EpollIoHandler;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.util.concurrent.TimeUnit;

/** Creates event loops and matching sockets, on epoll. */
public final class EventLoops {
  private EventLoops() {}

  public static EventLoopGroup createGroup(String threadName, int threadCount) {
    EventLoopGroup group =
        new MultiThreadIoEventLoopGroup(
            threadCount, new DefaultThreadFactory(threadName, true), EpollIoHandler.newFactory());
    // A loop without any scheduled task wakes every second.
    for (EventExecutor loop : group) {
      var _ = loop.scheduleWithFixedDelay(() -> {}, 1, 1, TimeUnit.HOURS);
    }
    return group;
  }

  public static Class<? extends ServerChannel> getServerChannelType() {
    return EpollServerSocketChannel.class;
  }

  /**
   * Listens on {@code address} and adds {@code initializer} to each accepted channel. Blocks.
   *
   * @throws ConfigException if the address is in use or does not belong to this machine
   */
  public static Channel bindListener(
      EventLoopGroup group, String address, ChannelHandler initializer) {
    HostPort hostPort = HostPort.parse(address);
    ChannelFuture bound =
        new ServerBootstrap()
            .group(group)
            .channel(getServerChannelType())
            .childHandler(initializer)
            .bind(hostPort.host(), hostPort.port())
            .awaitUninterruptibly();
    if (!bound.isSuccess()) {
      throw createBindError(address, bound.cause());
    }
    return bound.channel();
  }

  public static ConfigException createBindError(String address, Throwable cause) {
    return new ConfigException(
        "cannot listen on %s (%s): check that the node is not already running and that the address belongs to this machine"
            .formatted(address, cause),
        cause);
  }
}
