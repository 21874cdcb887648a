package io.ecstream.client;

import com.google.common.base.Throwables;
import com.google.common.net.UrlEscapers;
import io.ecstream.protocol.CertificateValidity;
import io.grpc.CallOptions;
import io.grpc.ChannelCredentials;
import io.grpc.ClientCall;
import io.grpc.ConnectivityState;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.ArrayList;
import java.util.EnumSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Open channels to the nodes of one role, and the single I/O thread that runs their callbacks.
 *
 * <p>The thread also keeps the clock for failure detection. A tick advances it by at most {@link
 * #MAX_TICK_CREDIT_MILLIS}, and sockets are read between ticks, so a pause of this process is not
 * mistaken for the inactivity of a node.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Tasks report through their own futures.
final class NodeChannels implements AutoCloseable {
  private static final long TICK_MILLIS = 10;
  private static final long MAX_TICK_CREDIT_MILLIS = 30;
  private static final long RECONNECT_INTERVAL_MILLIS = 100;
  private static final int CONNECT_TIMEOUT_MILLIS = 1_000;
  private static final int FLOW_CONTROL_WINDOW_BYTES = 4 << 20;
  private static final int MAX_MESSAGE_BYTES = 256 << 20;
  private static final long SHUTDOWN_QUIET_MILLIS = 100;
  private static final long SHUTDOWN_TIMEOUT_MILLIS = 5_000;
  private static final Set<Status.Code> RETRYABLE_CODES =
      EnumSet.of(
          Status.Code.OK, // A node ended a stream.
          Status.Code.UNAVAILABLE,
          Status.Code.DEADLINE_EXCEEDED,
          Status.Code.CANCELLED,
          Status.Code.ABORTED,
          Status.Code.RESOURCE_EXHAUSTED,
          Status.Code.INTERNAL,
          Status.Code.UNKNOWN);

  private final String roleName;
  private final List<String> addresses;
  private final @Nullable ClusterIdCheck clusterIdCheck;
  private final EventLoopGroup eventLoopGroup;
  private final EventLoop eventLoop;
  private final List<ManagedChannel> channels = new ArrayList<>();
  private final Set<CompletableFuture<?>> pendingResults = ConcurrentHashMap.newKeySet();
  private volatile boolean isClosed;
  private Runnable tickListener = () -> {};
  private long lastTickNanos = System.nanoTime();
  private long clockNanos;

  NodeChannels(String roleName, List<String> addresses, ClientConfig config) {
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException(roleName + "Addresses is empty");
    }
    TlsFiles tls = config.tls();
    ChannelCredentials credentials =
        tls == null ? InsecureChannelCredentials.create() : tls.loadCredentials();
    this.roleName = roleName;
    this.addresses = addresses;
    String clusterId = config.clusterId();
    this.clusterIdCheck =
        clusterId == null ? null : new ClusterIdCheck(clusterId, addresses.size());
    this.eventLoopGroup =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory("ecstream-client", true), NioIoHandler.newFactory());
    this.eventLoop = eventLoopGroup.next();
    try {
      addresses.forEach(address -> channels.add(createChannel(address, credentials)));
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    eventLoop.scheduleWithFixedDelay(this::handleTick, 0, TICK_MILLIS, TimeUnit.MILLISECONDS);
    eventLoop.scheduleWithFixedDelay(
        this::connectChannels, 0, RECONNECT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  static boolean isRetryable(Status status) {
    return RETRYABLE_CODES.contains(status.getCode());
  }

  static String describeStatus(Status status) {
    Throwable cause = status.getCause();
    return status.getCode()
        + (status.getDescription() == null ? "" : ": " + status.getDescription())
        + (cause == null ? "" : " (" + describeCause(cause) + ")");
  }

  private static String describeCause(Throwable cause) {
    return CertificateValidity.findHandshakeError(cause)
        .orElseGet(() -> String.valueOf(Throwables.getRootCause(cause).getMessage()));
  }

  int getNodeCount() {
    return channels.size();
  }

  String describeNode(int nodeIndex) {
    return roleName + " " + addresses.get(nodeIndex);
  }

  <Q, R> ClientCall<Q, R> createCall(
      int nodeIndex, MethodDescriptor<Q, R> method, CallOptions options) {
    ClientCall<Q, R> call = channels.get(nodeIndex).newCall(method, options);
    return clusterIdCheck == null ? call : clusterIdCheck.wrapCall(nodeIndex, call);
  }

  boolean isConnected(int nodeIndex) {
    return channels.get(nodeIndex).getState(false) == ConnectivityState.READY;
  }

  /** Makes later calls use a new connection. One that is being established is left alone. */
  void replaceConnection(int nodeIndex) {
    if (isConnected(nodeIndex)) {
      channels.get(nodeIndex).enterIdle();
    }
  }

  /** Returns the clock for failure detection. Only for the I/O thread. */
  long getClockMillis() {
    return TimeUnit.NANOSECONDS.toMillis(clockNanos);
  }

  /** Like {@link #getClockMillis}, but also advances between ticks. */
  long getClockNanos() {
    return clockNanos + computeTickCreditNanos(System.nanoTime());
  }

  /** Has the I/O thread run {@code listener} now and after each advance of the clock. */
  void setTickListener(Runnable listener) {
    execute(
        () -> {
          tickListener = listener;
          listener.run();
        });
  }

  void execute(Runnable task) {
    eventLoop.execute(task);
  }

  /**
   * Runs {@code task}, which is to complete {@code result} on the I/O thread. {@link #close} drops
   * the scheduled tasks, and therefore fails {@code result}.
   */
  @SuppressWarnings("UndefinedEquals") // Futures are compared by identity.
  void executeCall(Runnable task, CompletableFuture<?> result) {
    pendingResults.add(result);
    result.whenComplete((response, failure) -> pendingResults.remove(result));
    if (isClosed) {
      failPendingResults();
    } else {
      execute(task);
    }
  }

  void schedule(Runnable task, long delayMillis) {
    eventLoop.schedule(task, delayMillis, TimeUnit.MILLISECONDS);
  }

  /** Runs {@code task} on the I/O thread, after the tasks submitted so far, and waits for it. */
  void executeAndWait(Runnable task) {
    checkMayBlock();
    eventLoop.submit(task).syncUninterruptibly();
  }

  /** Prevents the deadlock of a callback that waits for the thread it runs on. */
  void checkMayBlock() {
    if (eventLoop.inEventLoop()) {
      throw new IllegalStateException(
          "a blocking method was called from a future's callback on the client's I/O thread; attach"
              + " the callback with an executor");
    }
  }

  @Override
  public void close() {
    isClosed = true;
    failPendingResults();
    channels.forEach(ManagedChannel::shutdownNow);
    try {
      for (ManagedChannel channel : channels) {
        channel.awaitTermination(SHUTDOWN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    eventLoopGroup.shutdownGracefully(
        SHUTDOWN_QUIET_MILLIS, SHUTDOWN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
  }

  private void failPendingResults() {
    for (CompletableFuture<?> result : pendingResults) {
      result.completeExceptionally(
          new UnknownOutcomeException(
              "the client was closed, so the outcome of the call is unknown"));
    }
  }

  private ManagedChannel createChannel(String address, ChannelCredentials credentials) {
    // The address is the path of a URI, where the brackets of an IPv6 literal must be escaped.
    String target = "dns:///" + UrlEscapers.urlPathSegmentEscaper().escape(address);
    return NettyChannelBuilder.forTarget(target, credentials)
        .eventLoopGroup(eventLoopGroup)
        .channelType(NioSocketChannel.class)
        .executor(eventLoop)
        .withOption(ChannelOption.CONNECT_TIMEOUT_MILLIS, CONNECT_TIMEOUT_MILLIS)
        .flowControlWindow(FLOW_CONTROL_WINDOW_BYTES)
        .maxInboundMessageSize(MAX_MESSAGE_BYTES)
        .disableRetry()
        .disableServiceConfigLookUp()
        .build();
  }

  private void handleTick() {
    long nowNanos = System.nanoTime();
    clockNanos += computeTickCreditNanos(nowNanos);
    lastTickNanos = nowNanos;
    tickListener.run();
  }

  private long computeTickCreditNanos(long nowNanos) {
    return Math.min(
        nowNanos - lastTickNanos, TimeUnit.MILLISECONDS.toNanos(MAX_TICK_CREDIT_MILLIS));
  }

  /** Connects idle channels, and overrides gRPC's reconnect backoff of 1 s to 2 minutes. */
  private void connectChannels() {
    for (ManagedChannel channel : channels) {
      if (channel.getState(true) == ConnectivityState.TRANSIENT_FAILURE) {
        channel.resetConnectBackoff();
      }
    }
  }
}
