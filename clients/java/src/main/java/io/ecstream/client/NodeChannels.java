package io.ecstream.client;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Open channels to the nodes of one role, and the I/O thread that runs their callbacks.
 *
 * <p>A restore from a backup can undo the removal of nodes. So while every current node is
 * unreachable, the configured and the former nodes have channels too. That needs a cluster id,
 * because another cluster may have taken their addresses.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Tasks report through their own futures.
final class NodeChannels implements AutoCloseable {
  private static final long RECONNECT_INTERVAL_MILLIS = 100;
  private static final long SHUTDOWN_QUIET_MILLIS = 100;
  private static final long SHUTDOWN_TIMEOUT_MILLIS = 5_000;

  private final String roleName;
  private final List<String> configuredAddresses;
  private final ClientCredentials credentials;
  private final ClusterIdCheck clusterIdCheck;
  private final boolean hasClusterId;
  private final boolean connectsOnDemand;
  private final EventLoopGroup eventLoopGroup;
  private final EventLoop eventLoop;

  /** Its threads start on their first use. */
  private final EventLoopGroup socketLoops = createEventLoops("ecstream-socket", 2);

  /** By node index. A node that has left keeps its index, and has no connection. */
  private final List<NodeConnections> nodes = new CopyOnWriteArrayList<>();

  private final Set<CompletableFuture<?>> pendingResults = ConcurrentHashMap.newKeySet();
  private final TickClock clock = new TickClock();
  private List<String> currentAddresses;
  private volatile boolean isClosed;
  private Runnable tickListener = () -> {};

  NodeChannels(String roleName, List<String> addresses, ClientConfig config) {
    this(roleName, addresses, config, false);
  }

  /** With {@code connectsOnDemand}, a channel connects only once it has a call. */
  NodeChannels(
      String roleName, List<String> addresses, ClientConfig config, boolean connectsOnDemand) {
    if (addresses.isEmpty()) {
      throw new IllegalArgumentException(roleName + "Addresses is empty");
    }
    this.credentials = new ClientCredentials(config.tls());
    this.roleName = roleName;
    this.connectsOnDemand = connectsOnDemand;
    this.configuredAddresses = addresses;
    this.clusterIdCheck = new ClusterIdCheck(config.clusterId(), this::listNodeIndexes);
    this.hasClusterId = config.clusterId() != null;
    this.currentAddresses = LearnedAddresses.getAddresses(addresses);
    this.eventLoopGroup = createEventLoops("ecstream-client", 1);
    this.eventLoop = eventLoopGroup.next();
    try {
      currentAddresses.stream().distinct().forEach(this::addNode);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    eventLoop.scheduleWithFixedDelay(
        this::handleTick, 0, TickClock.TICK_MILLIS, TimeUnit.MILLISECONDS);
    eventLoop.scheduleWithFixedDelay(
        this::connectChannels, 0, RECONNECT_INTERVAL_MILLIS, TimeUnit.MILLISECONDS);
  }

  /** Returns the number of node indexes, including those of nodes that have left. */
  int getNodeCount() {
    return nodes.size();
  }

  /** Returns the indexes of the nodes that have channels. */
  List<Integer> listNodeIndexes() {
    return IntStream.range(0, nodes.size())
        .filter(index -> !nodes.get(index).listChannels().isEmpty())
        .boxed()
        .toList();
  }

  List<String> listAddresses() {
    return listNodeIndexes().stream().map(index -> nodes.get(index).getAddress()).toList();
  }

  List<String> listConnectedAddresses() {
    return nodes.stream()
        .filter(node -> node.isConnected(0))
        .map(NodeConnections::getAddress)
        .toList();
  }

  int getNodeIndex(String address) {
    return nodes.stream().map(NodeConnections::getAddress).toList().indexOf(address);
  }

  /**
   * Connects to the new ones of {@code addresses}, and disconnects from other nodes once their
   * calls have ended. Only for the I/O thread.
   */
  void setNodes(List<String> addresses) {
    LearnedAddresses.recordAddresses(configuredAddresses, addresses);
    replaceChannels(addresses);
    currentAddresses = addresses;
  }

  String getAddress(int nodeIndex) {
    return nodes.get(nodeIndex).getAddress();
  }

  String describeNode(int nodeIndex) {
    return roleName + " " + getAddress(nodeIndex);
  }

  <Q, R> ClientCall<Q, R> createCall(
      int nodeIndex, MethodDescriptor<Q, R> method, CallOptions options) {
    return createCall(nodeIndex, 0, method, options);
  }

  /** Each {@code connectionIndex} is a separate TCP connection. The node must be current. */
  <Q, R> ClientCall<Q, R> createCall(
      int nodeIndex, int connectionIndex, MethodDescriptor<Q, R> method, CallOptions options) {
    ClientCall<Q, R> call =
        nodes.get(nodeIndex).getChannel(connectionIndex).newCall(method, options);
    return clusterIdCheck.wrapCall(nodeIndex, call);
  }

  /**
   * Cancels {@code call} and releases the buffers of its unread responses. gRPC drops a
   * cancellation if the connection has closed, and then retains them until they are requested.
   */
  void cancelCall(ClientCall<?, ?> call, String reason) {
    call.cancel(reason, null);
    // This task follows the cancellation, so an open connection delivers no further response.
    execute(() -> call.request(Integer.MAX_VALUE));
  }

  boolean isConnected(int nodeIndex) {
    return nodes.get(nodeIndex).isConnected(0);
  }

  void replaceConnection(int nodeIndex) {
    replaceConnection(nodeIndex, 0);
  }

  /** Makes later calls use a new connection. One that is being established is left alone. */
  void replaceConnection(int nodeIndex, int connectionIndex) {
    if (nodes.get(nodeIndex).isConnected(connectionIndex)) {
      nodes.get(nodeIndex).getChannel(connectionIndex).enterIdle();
    }
  }

  /** Returns the clock for failure detection. Only for the I/O thread. */
  long getClockMillis() {
    return clock.getTickMillis();
  }

  /** Like {@link #getClockMillis}, but also advances between ticks. */
  long getClockNanos() {
    return clock.getNowNanos();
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

  void schedulePeriodically(Runnable task, long periodMillis) {
    eventLoop.scheduleWithFixedDelay(task, periodMillis, periodMillis, TimeUnit.MILLISECONDS);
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
    List<ManagedChannel> channels = listChannels();
    channels.forEach(ManagedChannel::shutdownNow);
    try {
      for (ManagedChannel channel : channels) {
        channel.awaitTermination(SHUTDOWN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    for (EventLoopGroup group : List.of(socketLoops, eventLoopGroup)) {
      group.shutdownGracefully(
          SHUTDOWN_QUIET_MILLIS, SHUTDOWN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  private static EventLoopGroup createEventLoops(String threadName, int threadCount) {
    return new MultiThreadIoEventLoopGroup(
        threadCount, new DefaultThreadFactory(threadName, true), NioIoHandler.newFactory());
  }

  private void failPendingResults() {
    for (CompletableFuture<?> result : pendingResults) {
      result.completeExceptionally(
          new UnknownOutcomeException(
              "the client was closed, so the outcome of the call is unknown"));
    }
  }

  private void replaceChannels(List<String> addresses) {
    if (isClosed) {
      return;
    }
    for (NodeConnections node : nodes) {
      if (!addresses.contains(node.getAddress())) {
        node.removeChannels();
      }
    }
    for (String address : addresses) {
      if (getNodeIndex(address) < 0) {
        addNode(address);
      }
      nodes.get(getNodeIndex(address)).getChannel(0);
    }
  }

  private List<String> listDialedAddresses() {
    boolean isEveryNodeUnreachable =
        nodes.stream()
            .filter(node -> currentAddresses.contains(node.getAddress()))
            .allMatch(NodeConnections::isUnreachable);
    return hasClusterId && isEveryNodeUnreachable
        ? Stream.concat(
                nodes.stream().map(NodeConnections::getAddress), configuredAddresses.stream())
            .toList()
        : currentAddresses;
  }

  private void addNode(String address) {
    NodeConnections node =
        new NodeConnections(address, credentials, hasClusterId, eventLoop, socketLoops);
    node.getChannel(0);
    nodes.add(node);
  }

  private List<ManagedChannel> listChannels() {
    return nodes.stream().flatMap(node -> node.listChannels().stream()).toList();
  }

  private void handleTick() {
    clock.recordTick();
    tickListener.run();
  }

  private void connectChannels() {
    replaceChannels(listDialedAddresses());
    if (!isClosed) {
      nodes.forEach(node -> node.connectChannels(!connectsOnDemand, getClockMillis()));
    }
  }
}
