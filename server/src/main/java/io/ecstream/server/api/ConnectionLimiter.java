package io.ecstream.server.api;

import com.sun.management.UnixOperatingSystemMXBean;
import io.ecstream.protocol.ClientLimits;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.transport.EventLoops;
import io.grpc.Status;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ReflectiveChannelFactory;
import io.netty.channel.ServerChannel;
import java.lang.management.ManagementFactory;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Bounds the connections of clients, so that they cannot take the file descriptors and the heap
 * that the node needs for its logs and peers.
 *
 * <p>A connection beyond the bound is closed before any message. So new producers and subscribers
 * are refused at two thirds of it, with the reason, and the rest is left for failovers.
 */
public final class ConnectionLimiter extends ChannelInboundHandlerAdapter {
  private static final Logger LOGGER = LoggerFactory.getLogger(ConnectionLimiter.class);

  /** Two for each Produce call that a source allows, as the Python client uses. */
  private static final int MAX_CONNECTION_COUNT = 2 * CallLimiter.MAX_PRODUCE_CALL_COUNT;

  /** For the node's own files and peers, but at most half of its limit. */
  private static final int RESERVED_DESCRIPTOR_COUNT = 4096;

  /** Measured: a connection with one call takes 14.4 KB. */
  private static final int CONNECTION_BYTES = 12 << 10;

  private static final int CALL_BYTES = 3 << 10;

  private final Executor roleExecutor;
  private final MemoryBudget budget;
  private final MemoryAccount memory;

  /** Independent of the state, whose growth must not shut out failovers and the operator. */
  private final long maxBytes;

  private final long descriptorLimit;
  private final int maxCount;
  private final AtomicInteger openCount = new AtomicInteger();
  private boolean hasWarned;

  /**
   * Uses the file descriptor limit of this process, and leaves {@code reservedIndexBytes} of its
   * heap for the result index.
   */
  public ConnectionLimiter(MemoryAccount memory, long reservedIndexBytes, Executor roleExecutor) {
    this(
        memory,
        reservedIndexBytes,
        roleExecutor,
        ManagementFactory.getPlatformMXBean(UnixOperatingSystemMXBean.class)
            .getMaxFileDescriptorCount());
  }

  ConnectionLimiter(
      MemoryAccount memory, long reservedIndexBytes, Executor roleExecutor, long descriptorLimit) {
    this.roleExecutor = roleExecutor;
    budget = memory.getBudget(MemoryUse.CLIENTS);
    this.memory = memory;
    maxBytes = memory.getCapacityBytes() - reservedIndexBytes;
    this.descriptorLimit = descriptorLimit;
    long reservedCount = Math.min(RESERVED_DESCRIPTOR_COUNT, descriptorLimit / 2);
    maxCount = (int) Math.min(MAX_CONNECTION_COUNT, descriptorLimit - reservedCount);
  }

  /** Returns the one listening channel whose connections this limits. */
  public ServerChannel createListener() {
    ServerChannel listener =
        new ReflectiveChannelFactory<>(EventLoops.getServerChannelType()).newChannel();
    listener.pipeline().addFirst(this);
    return listener;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object accepted) {
    Channel connection = (Channel) accepted;
    boolean isHeapFull = budget.getUsedBytes() >= maxBytes;
    if (isHeapFull || openCount.get() >= maxCount) {
      if (!hasWarned) {
        LOGGER.warn(
            "Closing new connections of clients: {}",
            isHeapFull ? describeHeapLimit() : describeLimit(maxCount));
      }
      hasWarned = true;
      // The channel has no event loop yet, which close() would need.
      connection.unsafe().closeForcibly();
      return;
    }
    openCount.incrementAndGet();
    budget.addBytes(CONNECTION_BYTES);
    hasWarned &= !checkNewClient().isOk();
    connection
        .closeFuture()
        .addListener(
            _ -> {
              openCount.decrementAndGet();
              releaseAfterRoleTasks(() -> budget.addBytes(-CONNECTION_BYTES));
            });
    connection.pipeline().addFirst(new ProgressReporter(System::nanoTime));
    context.fireChannelRead(connection);
  }

  /** Returns the status for the first call of a producer or subscriber. Thread-safe. */
  Status checkNewClient() {
    if (budget.getUsedBytes() > Math.min(maxBytes * 2 / 3, memory.computeClientAllowance())) {
      return ClientLimits.createRefusal(describeHeapLimit());
    }
    return openCount.get() > getMaxCountAtOpening()
        ? ClientLimits.createRefusal(describeLimit(getMaxCountAtOpening()))
        : Status.OK;
  }

  /**
   * A task that waits for the role thread keeps its call and connection reachable after they have
   * ended. While the role starts or stalls, clients would otherwise add them without limit.
   */
  void releaseAfterRoleTasks(Runnable release) {
    roleExecutor.execute(release);
  }

  /** Charges {@code callCount} calls, or releases them if it is negative. Thread-safe. */
  void addCalls(int callCount) {
    budget.addBytes((long) callCount * CALL_BYTES);
  }

  private String describeHeapLimit() {
    return "this node's heap has no room for more than its %d connections of clients and their calls; raise its -Xmx, or let clients share connections"
        .formatted(openCount.get());
  }

  private int getMaxCountAtOpening() {
    return maxCount * 2 / 3;
  }

  private String describeLimit(int connectionCount) {
    return maxCount == MAX_CONNECTION_COUNT
        ? "a node allows %d connections of clients; add nodes, or let clients share connections"
            .formatted(connectionCount)
        : "this node's limit of %d file descriptors allows %d connections of clients; raise its `ulimit -n` or LimitNOFILE, or let clients share connections"
            .formatted(descriptorLimit, connectionCount);
  }
}
