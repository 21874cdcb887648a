package io.ecstream.client;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.nio.NioIoHandler;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;

/** An event loop that the clients of a process share. It ends with its last user. */
@SuppressWarnings("FutureReturnValueIgnored") // Nothing waits for the timer or the shutdown.
final class IoThread {
  /** The size of each pool. Up to this many users have a thread of their own. */
  static final int MAX_THREAD_COUNT = Math.max(8, Runtime.getRuntime().availableProcessors());

  /** Further users get only these, because a wake-up costs more than a small request. */
  private static final int SHARED_THREAD_COUNT = Math.max(4, MAX_THREAD_COUNT / 4);

  /** Opening a call costs as much as several requests, and far more before it is compiled. */
  private static final int OPENINGS_PER_TICK = 2;

  private static final long SHUTDOWN_QUIET_MILLIS = 100;
  private static final long SHUTDOWN_TIMEOUT_MILLIS = 5_000;
  private static final Map<String, SharedPool<IoThread>> POOLS_BY_NAME = new ConcurrentHashMap<>();

  private final SharedPool<IoThread> pool;
  private final EventLoopGroup group;
  private final EventLoop loop;

  /** Confined to this thread. One timer serves them all, so that they cost one wake-up. */
  private final Set<Runnable> tickListeners = new LinkedHashSet<>();

  private boolean hasTimer;
  private int remainingOpeningCount = OPENINGS_PER_TICK;

  private IoThread(SharedPool<IoThread> pool, String poolName) {
    this.pool = pool;
    group =
        new MultiThreadIoEventLoopGroup(
            1, new DefaultThreadFactory(poolName, true), NioIoHandler.newFactory());
    loop = group.next();
  }

  /** Returns a thread of the pool {@code poolName}. Call {@link #releaseThread} once. */
  static IoThread acquireThread(String poolName) {
    SharedPool<IoThread> pool = POOLS_BY_NAME.computeIfAbsent(poolName, name -> new SharedPool<>());
    return pool.acquireItem(
        MAX_THREAD_COUNT, SHARED_THREAD_COUNT, () -> new IoThread(pool, poolName));
  }

  void releaseThread() {
    if (pool.releaseItem(this)) {
      group.shutdownGracefully(
          SHUTDOWN_QUIET_MILLIS, SHUTDOWN_TIMEOUT_MILLIS, TimeUnit.MILLISECONDS);
    }
  }

  EventLoop getLoop() {
    return loop;
  }

  /** Runs {@code listener} on this thread now, and then every {@link TickClock#TICK_MILLIS}. */
  void addTickListener(Runnable listener) {
    loop.execute(
        () -> {
          if (!hasTimer) {
            hasTimer = true;
            scheduleTick();
          }
          tickListeners.add(listener);
          listener.run();
        });
  }

  /** Returns the number of clients on this thread. Only for this thread. */
  int countTickListeners() {
    return tickListeners.size();
  }

  /** Returns whether a call that can wait may be opened in this tick. Only for this thread. */
  boolean tryReserveOpening() {
    return remainingOpeningCount-- > 0;
  }

  void removeTickListener(Runnable listener) {
    loop.execute(() -> tickListeners.remove(listener));
  }

  /**
   * Each listener is a task, so that the exception of one does not end the ticks. The delay starts
   * after the last, so that ticks cannot keep the thread from its sockets.
   */
  private void scheduleTick() {
    loop.schedule(
        () -> {
          remainingOpeningCount = OPENINGS_PER_TICK;
          tickListeners.forEach(loop::execute);
          loop.execute(this::scheduleTick);
        },
        TickClock.TICK_MILLIS,
        TimeUnit.MILLISECONDS);
  }
}
