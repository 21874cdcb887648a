package io.ecstream.client;

import io.ecstream.protocol.ClusterIdHeader;
import io.grpc.Attributes;
import io.grpc.BindableService;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerCall;
import io.grpc.ServerCallHandler;
import io.grpc.ServerTransportFilter;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/** A restartable gRPC server on a loopback port, with a timer for heartbeats. */
abstract class FakeNode implements AutoCloseable {
  volatile boolean isUnresponsive;
  volatile boolean isHealthy = true;
  volatile String clusterId = "original";

  final AtomicInteger openConnectionCount = new AtomicInteger();
  final AtomicInteger acceptedConnectionCount = new AtomicInteger();

  private final ScheduledExecutorService timer = Executors.newSingleThreadScheduledExecutor();
  private @Nullable Server server;
  private @Nullable EventLoopGroup group;
  private int port;

  abstract List<BindableService> createServices();

  void start() throws IOException {
    group = new MultiThreadIoEventLoopGroup(1, NioIoHandler.newFactory());
    var builder =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), port))
            .channelType(NioServerSocketChannel.class)
            .bossEventLoopGroup(group)
            .workerEventLoopGroup(group);
    builder.addTransportFilter(
        new ServerTransportFilter() {
          @Override
          public Attributes transportReady(Attributes attributes) {
            openConnectionCount.incrementAndGet();
            acceptedConnectionCount.incrementAndGet();
            return attributes;
          }

          @Override
          public void transportTerminated(@Nullable Attributes attributes) {
            openConnectionCount.addAndGet(attributes == null ? 0 : -1);
          }
        });
    createServices().forEach(builder::addService);
    server = builder.intercept(this::checkClusterId).build().start();
    port = server.getPort();
  }

  void kill() throws InterruptedException {
    Objects.requireNonNull(server).shutdownNow().awaitTermination();
    // A closed NIO channel keeps its port until its selector next selects or is closed.
    Objects.requireNonNull(group).shutdownGracefully(0, 0, TimeUnit.SECONDS).sync();
  }

  String getAddress() {
    return "127.0.0.1:" + port;
  }

  /**
   * Runs {@code task} every {@code periodMillis} until the call is cancelled, unless unresponsive.
   */
  void repeatDuringCall(StreamObserver<?> responses, long periodMillis, Runnable task) {
    ScheduledFuture<?> repetition =
        timer.scheduleWithFixedDelay(
            () -> {
              if (!isUnresponsive) {
                task.run();
              }
            },
            0,
            periodMillis,
            TimeUnit.MILLISECONDS);
    ((ServerCallStreamObserver<?>) responses).setOnCancelHandler(() -> repetition.cancel(false));
  }

  @Override
  public void close() {
    Objects.requireNonNull(server).shutdownNow();
    timer.shutdownNow();
    var unused = Objects.requireNonNull(group).shutdownGracefully();
  }

  private <Q, R> ServerCall.Listener<Q> checkClusterId(
      ServerCall<Q, R> call, Metadata headers, ServerCallHandler<Q, R> next) {
    String expectedId = headers.get(ClusterIdHeader.KEY);
    if (expectedId == null || expectedId.equals(clusterId)) {
      return next.startCall(call, headers);
    }
    String description = "expected " + expectedId + ", found " + clusterId;
    call.close(
        ClusterIdHeader.MISMATCH_CODE.toStatus().withDescription(description), new Metadata());
    return new ServerCall.Listener<>() {};
  }
}
