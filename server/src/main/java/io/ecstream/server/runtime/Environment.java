package io.ecstream.server.runtime;

import io.micrometer.core.instrument.MeterRegistry;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/**
 * The clock, threads and network of a {@link Role}. A process provides real ones and the simulation
 * seeded ones, so role code uses no other source of time, randomness or concurrency.
 */
public interface Environment {
  /** A session records {@link #getMaxResultIndexBytes}, which thus also tells the node's heap. */
  int RESULT_INDEX_HEAP_DIVISOR = 4;

  String getNodeId();

  /** Returns monotonic time. Thread-safe. */
  long getNanoTime();

  /** Returns wall-clock time, which can step. Use it only for times that users read. */
  long getUnixTimeMillis();

  /** Returns a generator for use on the role thread. */
  RandomGenerator getRandom();

  Network getNetwork();

  MeterRegistry getMeterRegistry();

  MemoryAccount getMemory();

  /** Returns the maximum of one large queue or cache. Its {@link MemoryBudget} may allow less. */
  default long getMaxQueueBytes() {
    return getMemory().getMaxQueueBytes();
  }

  /** Returns the heap that a source or sink may use for the index of its retained results. */
  default long getMaxResultIndexBytes() {
    return getMemory().getHeapBytes() / RESULT_INDEX_HEAP_DIVISOR;
  }

  /** Queues {@code task} for the role thread. Thread-safe. */
  void execute(Runnable task);

  /**
   * Like {@link #execute}, and in order with it, for a task that can wait until {@code
   * deadlineNanos}. It does not wake a role thread whose next poll is due by then.
   */
  default void executeBy(long deadlineNanos, Runnable task) {
    execute(task);
  }

  /**
   * Runs CPU-bound {@code task} on a worker thread, then {@code completion} on the role thread.
   * Tasks run concurrently and complete in any order. The caller bounds their number. An exception
   * stops the process.
   */
  <T> void compute(Supplier<T> task, Consumer<T> completion);

  /** Like {@link #compute}, for a step of the update chain, which waits behind no other task. */
  default <T> void computeUpdates(Supplier<T> task, Consumer<T> completion) {
    compute(task, completion);
  }

  /**
   * Like {@link #compute}, for the challengers, whose long tasks must delay no other. They always
   * use the same thread, because each thread that trains keeps large buffers.
   */
  default <T> void computeChallengers(Supplier<T> task, Consumer<T> completion) {
    runBlocking(task, completion);
  }

  /**
   * Like {@link #compute}, on a thread of its own, for a task that blocks on the disk or is long.
   */
  <T> void runBlocking(Supplier<T> task, Consumer<T> completion);
}
