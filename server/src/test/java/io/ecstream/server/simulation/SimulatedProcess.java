package io.ecstream.server.simulation;

import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.Network;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** One run of a node's process, from start to crash: the {@link Environment} of the simulation. */
public final class SimulatedProcess implements Environment {
  static final long DEFAULT_HEAP_BYTES = 4L << 30;

  private static final long MAX_COMPUTE_NANOS = 300_000;
  private static final long MAX_DISK_NANOS = 2_000_000;

  /** Time passes between polls, so that a role which asks for no delay cannot stop the clock. */
  private static final long MIN_POLL_DELAY_NANOS = 10_000;

  private static final long START_UNIX_MILLIS = 1_800_000_000_000L;

  private final String nodeId;
  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final Network network;
  private final SimulatedDisk disk;
  private final MeterRegistry meterRegistry = new SimpleMeterRegistry();

  /** Monotonic clocks of different processes have unrelated origins, which may be negative. */
  private final long clockOriginNanos;

  private final Queue<Runnable> readyTasks = new ArrayDeque<>();
  private final List<Runnable> runningDiskTasks = new ArrayList<>();
  private LongSupplier poller = () -> Long.MAX_VALUE;
  private Consumer<FatalNodeException> failureHandler =
      failure -> {
        throw failure;
      };
  private long pollCount;
  private boolean isPassScheduled;
  private boolean isPaused;
  private boolean isAlive = true;
  private int slowdownFactor = 1;
  private long diskDelayNanos;
  private long workerDelayNanos;
  private long wallClockErrorMillis;
  private long maxResultIndexBytes = 1 << 30;
  private MemoryAccount memory =
      new MemoryAccount(DEFAULT_HEAP_BYTES, Scenario.UNREACHED_QUEUE_BYTES);

  public SimulatedProcess(
      String nodeId,
      Scheduler scheduler,
      RandomGenerator random,
      Network network,
      SimulatedDisk disk) {
    this.nodeId = nodeId;
    this.scheduler = scheduler;
    this.random = random;
    this.network = network;
    this.disk = disk;
    clockOriginNanos = random.nextLong(-1L << 50, 1L << 50);
  }

  /** Starts calling {@code poller} as a role thread calls {@code Role.poll}. */
  public void startPolling(LongSupplier poller) {
    this.poller = poller;
    schedulePass();
  }

  public void setWallClockErrorMillis(long errorMillis) {
    wallClockErrorMillis = errorMillis;
  }

  /** Drops all queued work. Disk tasks in progress stop at a random operation. */
  public void crash() {
    isAlive = false;
    runningDiskTasks.forEach(disk::runPartially);
    runningDiskTasks.clear();
    readyTasks.clear();
  }

  boolean isRunning() {
    return isAlive && !isPaused;
  }

  public void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    schedulePass();
  }

  /** Multiplies the delay of the role thread and the duration of worker and disk tasks. */
  void setSlowdownFactor(int slowdownFactor) {
    this.slowdownFactor = slowdownFactor;
    // A pass that was scheduled under the old factor must not prolong the fault.
    isPassScheduled = false;
    schedulePass();
  }

  /** {@code handler} receives the exception with which a disk task stops the node. */
  void setFailureHandler(Consumer<FatalNodeException> handler) {
    failureHandler = handler;
  }

  /** Adds {@code diskDelayNanos} to the duration of each disk task. */
  public void setDiskDelayNanos(long diskDelayNanos) {
    this.diskDelayNanos = diskDelayNanos;
  }

  /** Adds {@code workerDelayNanos} to the duration of each worker task. */
  void setWorkerDelayNanos(long workerDelayNanos) {
    this.workerDelayNanos = workerDelayNanos;
  }

  void setMaxResultIndexBytes(long maxResultIndexBytes) {
    this.maxResultIndexBytes = maxResultIndexBytes;
  }

  @Override
  public long getMaxResultIndexBytes() {
    return maxResultIndexBytes;
  }

  void setMemory(MemoryAccount memory) {
    this.memory = memory;
  }

  @Override
  public MemoryAccount getMemory() {
    return memory;
  }

  @Override
  public String getNodeId() {
    return nodeId;
  }

  @Override
  public long getUnixTimeMillis() {
    return START_UNIX_MILLIS + scheduler.getNowNanos() / 1_000_000 + wallClockErrorMillis;
  }

  @Override
  public long getNanoTime() {
    return clockOriginNanos + scheduler.getNowNanos();
  }

  @Override
  public RandomGenerator getRandom() {
    return random;
  }

  @Override
  public Network getNetwork() {
    return network;
  }

  @Override
  public MeterRegistry getMeterRegistry() {
    return meterRegistry;
  }

  @Override
  public void execute(Runnable task) {
    if (isAlive) {
      readyTasks.add(task);
      schedulePass();
    }
  }

  @Override
  public <T> void compute(Supplier<T> task, Consumer<T> completion) {
    scheduler.schedule(
        drawDuration(MAX_COMPUTE_NANOS) + workerDelayNanos,
        () -> execute(() -> completeLater(task.get(), completion, MAX_COMPUTE_NANOS)));
  }

  @Override
  public <T> void runBlocking(Supplier<T> task, Consumer<T> completion) {
    Runnable diskTask = () -> completeLater(task.get(), completion, MAX_COMPUTE_NANOS);
    runningDiskTasks.add(diskTask);
    scheduler.schedule(
        drawDuration(MAX_DISK_NANOS) + diskDelayNanos,
        () ->
            execute(
                () -> {
                  runningDiskTasks.remove(diskTask);
                  try {
                    diskTask.run();
                  } catch (FatalNodeException e) {
                    failureHandler.accept(e);
                  }
                }));
  }

  private <T> void completeLater(T result, Consumer<T> completion, long maxDelayNanos) {
    scheduler.schedule(drawDuration(maxDelayNanos), () -> execute(() -> completion.accept(result)));
  }

  private long drawDuration(long maxNanos) {
    return random.nextLong(maxNanos / 10, maxNanos) * slowdownFactor;
  }

  private void schedulePass() {
    if (!isPassScheduled) {
      isPassScheduled = true;
      scheduler.schedule(drawDuration(MIN_POLL_DELAY_NANOS), this::runPass);
    }
  }

  /** Runs the ready tasks, then polls. */
  private void runPass() {
    isPassScheduled = false;
    if (!isAlive || isPaused) {
      return;
    }
    for (int count = readyTasks.size(); count > 0 && isAlive; count--) {
      readyTasks.remove().run();
    }
    if (!isAlive) {
      return;
    }
    long delayNanos = poller.getAsLong();
    long pollNumber = ++pollCount;
    if (delayNanos < Long.MAX_VALUE / 2) {
      scheduler.schedule(
          Math.max(delayNanos, MIN_POLL_DELAY_NANOS),
          () -> {
            if (pollCount == pollNumber) {
              runPass();
            }
          });
    }
  }
}
