package io.ecstream.client;

import com.google.errorprone.annotations.CanIgnoreReturnValue;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.MethodDescriptor;
import io.netty.channel.EventLoop;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Open channels to the nodes of one role, and the shared I/O thread that runs their callbacks.
 *
 * <p>A restore from a backup can undo the removal of nodes. So while every current node is
 * unreachable, the configured and the former nodes have channels too. That needs a cluster id,
 * because another cluster may have taken their addresses.
 */
@SuppressWarnings("FutureReturnValueIgnored") // Tasks report through their own futures.
final class NodeChannels implements AutoCloseable {
  private static final int TICKS_PER_RECONNECTION = 10;
  private static final int TICKS_PER_LAZY_RECONNECTION = 50;

  /** More clients on one thread reconnect lazily, or dialing a failed node would occupy it. */
  private static final int MAX_EAGER_CLIENT_COUNT = 16;

  private static final int SOCKET_THREAD_COUNT = 2;
  private static final long SHUTDOWN_TIMEOUT_MILLIS = 5_000;

  private final String roleName;
  private final List<String> configuredAddresses;
  private final ClientCredentials credentials;
  private final ClusterIdCheck clusterIdCheck;
  private final boolean hasClusterId;
  private final boolean connectsOnDemand;
  private final IoThread ioThread;
  private final EventLoop eventLoop;

  /** The threads of the sockets of further connections, each acquired at its first use. */
  private final Map<Integer, IoThread> socketThreads = new ConcurrentHashMap<>();

  /** By node index. A node that has left keeps its index, and has no connection. */
  private final List<NodeConnections> nodes = new CopyOnWriteArrayList<>();

  private final PendingResults pendingResults = new PendingResults();
  private final Runnable tickTask = this::handleTick;
  private final AtomicBoolean isClosed = new AtomicBoolean();
  private final AtomicInteger socketCount = new AtomicInteger();
  private final TickClock clock = new TickClock();
  private List<String> currentAddresses;
  private long tickCount;
  private boolean reconnectsLazily;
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
    this.ioThread = IoThread.acquireThread("ecstream-client-" + roleName);
    this.eventLoop = ioThread.getLoop();
    try {
      currentAddresses.stream().distinct().forEach(this::addNode);
    } catch (RuntimeException e) {
      close();
      throw e;
    }
    ioThread.addTickListener(tickTask);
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

  /** See {@link NodeConnections#getSendMonitor}. */
  SendMonitor getSendMonitor(int nodeIndex) {
    return nodes.get(nodeIndex).getSendMonitor();
  }

  boolean isConnected(int nodeIndex) {
    return nodes.get(nodeIndex).isConnected(0);
  }

  /**
   * Returns whether the latest connection attempt has failed, so that a call would fail at once.
   */
  boolean isUnreachable(int nodeIndex) {
    return nodes.get(nodeIndex).isUnreachable();
  }

  /** See {@link IoThread#tryReserveOpening}. */
  boolean tryReserveOpening() {
    return ioThread.tryReserveOpening();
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

  /** Dials unreachable nodes less often, for a client that can wait. Only for the I/O thread. */
  void setReconnectsLazily(boolean isLazy) {
    reconnectsLazily = isLazy;
  }

  void execute(Runnable task) {
    eventLoop.execute(task);
  }

  /**
   * Runs {@code task}, which is to complete {@code result} on the I/O thread. {@link #close} drops
   * the scheduled tasks, and therefore fails {@code result}.
   */
  void executeCall(Runnable task, CompletableFuture<?> result) {
    if (pendingResults.tryAddResult(result)) {
      execute(task);
    }
  }

  /** The I/O thread references {@code task} until it has run, or the result is cancelled. */
  @CanIgnoreReturnValue
  Future<?> schedule(Runnable task, long delayMillis) {
    return eventLoop.schedule(
        () -> {
          if (!isClosed.get()) {
            task.run();
          }
        },
        delayMillis,
        TimeUnit.MILLISECONDS);
  }

  void schedulePeriodically(Runnable task, long periodMillis) {
    schedule(
        () -> {
          task.run();
          schedulePeriodically(task, periodMillis);
        },
        periodMillis);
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
    if (isClosed.getAndSet(true)) {
      return;
    }
    pendingResults.failResults();
    ioThread.removeTickListener(tickTask);
    List<ManagedChannel> channels = listChannels();
    channels.forEach(ManagedChannel::shutdownNow);
    try {
      for (ManagedChannel channel : channels) {
        channel.awaitTermination(SHUTDOWN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
    socketThreads.values().forEach(IoThread::releaseThread);
    ioThread.releaseThread();
  }

  /** Only the first connection to a node uses the I/O thread for its socket. */
  private EventLoop selectSocketLoop(int connectionIndex) {
    return connectionIndex == 0 || isClosed.get()
        ? eventLoop
        : socketThreads
            .computeIfAbsent(
                socketCount.getAndIncrement() % SOCKET_THREAD_COUNT,
                index -> IoThread.acquireThread("ecstream-socket"))
            .getLoop();
  }

  private void replaceChannels(List<String> addresses) {
    if (isClosed.get()) {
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
        new NodeConnections(address, credentials, hasClusterId, eventLoop, this::selectSocketLoop);
    node.getChannel(0);
    nodes.add(node);
  }

  private List<ManagedChannel> listChannels() {
    return nodes.stream().flatMap(node -> node.listChannels().stream()).toList();
  }

  private void handleTick() {
    clock.recordTick();
    boolean isLazy = reconnectsLazily || ioThread.countTickListeners() > MAX_EAGER_CLIENT_COUNT;
    if (tickCount++ % (isLazy ? TICKS_PER_LAZY_RECONNECTION : TICKS_PER_RECONNECTION) == 0) {
      connectChannels();
    }
    tickListener.run();
  }

  private void connectChannels() {
    replaceChannels(listDialedAddresses());
    if (!isClosed.get()) {
      nodes.forEach(node -> node.connectChannels(!connectsOnDemand, getClockMillis()));
    }
  }
}
