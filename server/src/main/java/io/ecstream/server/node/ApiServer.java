package io.ecstream.server.node;

import io.ecstream.config.HostPort;
import io.ecstream.core.model.HashSettings;
import io.ecstream.server.api.AdminService;
import io.ecstream.server.api.ApiLimits;
import io.ecstream.server.api.ApiTrafficMetrics;
import io.ecstream.server.api.CallLimiter;
import io.ecstream.server.api.ClusterIdInterceptor;
import io.ecstream.server.api.ConnectionLimiter;
import io.ecstream.server.api.ConnectionTracker;
import io.ecstream.server.api.HeartbeatModeInterceptor;
import io.ecstream.server.api.SubscriberLimiter;
import io.ecstream.server.api.TransferLimiter;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.security.AuthorizationInterceptor;
import io.ecstream.server.security.CurrentServerContext;
import io.ecstream.server.security.NodeCertificates;
import io.ecstream.server.security.TlsContexts;
import io.ecstream.server.security.TlsMaterial;
import io.ecstream.server.transport.EventLoops;
import io.grpc.BindableService;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.GrpcSslContexts;
import io.grpc.netty.NettyServerBuilder;
import io.micrometer.core.instrument.MeterRegistry;
import io.netty.buffer.ByteBufAllocator;
import io.netty.channel.AdaptiveRecvByteBufAllocator;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.ServerChannel;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslProvider;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;

/** The public gRPC server of a source or sink. Services run on its I/O threads. */
final class ApiServer {
  private static final int MAX_INBOUND_MESSAGE_BYTES = 8 << 20;

  /** What an import of the largest table adds: a weight and a sum of squares for each entry. */
  private static final int MAX_IMPORTED_TABLE_BYTES = (2 * Double.BYTES) << HashSettings.MAX_BITS;

  /**
   * Above the limits of {@link CallLimiter}, since a call beyond this one waits without an error.
   */
  private static final int MAX_CALLS_PER_CONNECTION = 1 << 16;

  private static final int MIN_READ_BYTES = 2 << 10;
  private static final int MAX_READ_BYTES = 256 << 10;

  /** A dead client is disconnected after twice this time. gRPC allows no shorter interval. */
  private static final int KEEPALIVE_SECONDS = 10;

  /** A field, because java.util.logging discards an unreferenced logger and its filter. */
  private static final Logger GRPC_LOGGER = Logger.getLogger("io.grpc.netty.NettyServerHandler");

  private static final Logger STREAM_LOGGER = Logger.getLogger("io.grpc.netty.NettyServerStream");

  static {
    // gRPC logs a stack trace whenever a limiter refuses a message that is arriving.
    STREAM_LOGGER.setFilter(
        record ->
            !(record.getThrown() instanceof StatusRuntimeException exception
                && exception.getStatus().getCode() == Status.Code.RESOURCE_EXHAUSTED));
    // gRPC logs a stack trace whenever a client disconnects while responses are queued.
    GRPC_LOGGER.setFilter(
        record ->
            !(record.getThrown() instanceof Http2Exception.StreamException exception
                && exception.error() == Http2Error.STREAM_CLOSED));
  }

  private ApiServer() {}

  /** Serves {@code services}, in plaintext if {@code certificates} is null. */
  static Server start(
      EventLoopGroup group,
      String address,
      String clusterId,
      @Nullable NodeCertificates certificates,
      MeterRegistry registry,
      MemoryAccount memory,
      Executor roleExecutor,
      List<BindableService> services) {
    HostPort hostPort = HostPort.parse(address);
    ConnectionTracker connectionTracker = new ConnectionTracker();
    boolean servesImports = services.stream().anyMatch(AdminService.class::isInstance);
    int maxMessageBytes =
        MAX_INBOUND_MESSAGE_BYTES + (servesImports ? MAX_IMPORTED_TABLE_BYTES : 0);
    PartialMessageLimiter messageLimiter =
        new PartialMessageLimiter(Math.max(maxMessageBytes, ApiLimits.BUDGET_BYTES));
    SubscriberLimiter subscriberLimiter = new SubscriberLimiter(ApiLimits.BUDGET_BYTES);
    // Only a sink must index results. A source copies them while its account has room.
    ConnectionLimiter connectionLimiter =
        new ConnectionLimiter(
            memory,
            servesImports ? memory.getHeapBytes() / Environment.RESULT_INDEX_HEAP_DIVISOR : 0,
            roleExecutor);
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(new InetSocketAddress(hostPort.host(), hostPort.port()))
            .channelFactory(() -> createListener(connectionLimiter, certificates))
            .bossEventLoopGroup(group)
            .workerEventLoopGroup(group)
            .withChildOption(ChannelOption.ALLOCATOR, ByteBufAllocator.DEFAULT)
            .withChildOption(
                ChannelOption.RECVBUF_ALLOCATOR,
                new AdaptiveRecvByteBufAllocator(MIN_READ_BYTES, MIN_READ_BYTES, MAX_READ_BYTES))
            .directExecutor()
            .addStreamTracerFactory(new ApiTrafficMetrics(registry))
            .addStreamTracerFactory(messageLimiter)
            .addStreamTracerFactory(
                new TransferLimiter(memory.getBudget(MemoryUse.MODEL_TRANSFERS), roleExecutor))
            .addTransportFilter(connectionTracker)
            .intercept(messageLimiter)
            .intercept(connectionTracker)
            .intercept(new HeartbeatModeInterceptor())
            .intercept(subscriberLimiter)
            .intercept(new CallLimiter(subscriberLimiter.getMaxCallCount(), connectionLimiter))
            .intercept(new ClusterIdInterceptor(clusterId))
            .flowControlWindow(ApiLimits.FLOW_CONTROL_WINDOW_BYTES)
            .maxInboundMessageSize(maxMessageBytes)
            .maxConcurrentCallsPerConnection(MAX_CALLS_PER_CONNECTION)
            .keepAliveTime(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
            .keepAliveTimeout(KEEPALIVE_SECONDS, TimeUnit.SECONDS)
            .permitKeepAliveTime(1, TimeUnit.SECONDS)
            .permitKeepAliveWithoutCalls(true);
    if (certificates != null) {
      builder
          .sslContext(
              new CurrentServerContext(certificates.addContext(ApiServer::createTlsContext)))
          .intercept(new AuthorizationInterceptor());
    }
    services.forEach(builder::addService);
    try {
      return builder.build().start();
    } catch (IOException e) {
      throw EventLoops.createBindError(address, e);
    }
  }

  /** gRPC offers no other access to the channels of its connections. */
  private static ServerChannel createListener(
      ConnectionLimiter connectionLimiter, @Nullable NodeCertificates certificates) {
    ServerChannel listener = connectionLimiter.createListener();
    if (certificates != null) {
      listener
          .pipeline()
          .addLast(
              new ChannelInboundHandlerAdapter() {
                @Override
                public void channelRead(ChannelHandlerContext context, Object accepted) {
                  certificates.watchClientConnection((Channel) accepted);
                  context.fireChannelRead(accepted);
                }
              });
    }
    return listener;
  }

  private static SslContext createTlsContext(TlsMaterial material) {
    return TlsContexts.buildContext(
        GrpcSslContexts.configure(TlsContexts.prepareServerContext(material), SslProvider.OPENSSL));
  }
}
