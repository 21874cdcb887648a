package io.ecstream.server.runtime;

import java.util.Arrays;
import java.util.EnumMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;

/**
 * A node's heap, which all its budgets share. Their maxima add up to several heaps, so each is also
 * limited by what the others leave free (journal/memory-account.md). Thread-safe.
 *
 * <p>The capacity is 12/16 of the heap. The reserves of the budgets can exceed it by 2/16. The rest
 * is for the code's own objects, the queues of a few MiB, and the garbage collector.
 */
public final class MemoryAccount {
  /** The least that the launcher gives a node. */
  public static final long MIN_HEAP_BYTES = 384L << 20;

  private static final long MAX_QUEUE_BYTES = 384L << 20;
  private static final int UNITS_PER_HEAP = 128;

  /** The order, the result index and the clients each get at least this fraction of the heap. */
  private static final int MIN_ALLOWANCE_DIVISOR = 16;

  /** For the 4,096 filtered subscribers that a sink takes with any heap and job. */
  private static final long MIN_CLIENT_BYTES = 64 << 20;

  private final long heapBytes;
  private final long maxQueueBytes;
  private final AtomicLong usedBytes = new AtomicLong();
  private final Map<MemoryUse, MemoryBudget> budgets = new EnumMap<>(MemoryUse.class);

  public MemoryAccount(long heapBytes) {
    this(heapBytes, Math.min(MAX_QUEUE_BYTES, heapBytes / 10));
  }

  public MemoryAccount(long heapBytes, long maxQueueBytes) {
    this.heapBytes = heapBytes;
    this.maxQueueBytes = maxQueueBytes;
    for (MemoryUse use : MemoryUse.values()) {
      budgets.put(
          use,
          new MemoryBudget(
              usedBytes,
              computeCapacityBytes(heapBytes),
              use.reservedUnitCount * heapBytes / UNITS_PER_HEAP,
              use.computeMaxBytes(heapBytes, maxQueueBytes)));
    }
  }

  /** Returns the account of this process's heap. A process needs one. */
  public static MemoryAccount createForProcess() {
    return new MemoryAccount(Runtime.getRuntime().maxMemory());
  }

  /**
   * Returns the bytes that the order may take beside {@code stateBytes} of producers and tables.
   */
  public static long computeOrderAllowance(long heapBytes, long stateBytes) {
    // The result index and the clients keep their minima.
    return computeAllowance(
        heapBytes,
        stateBytes + heapBytes / MIN_ALLOWANCE_DIVISOR + computeMinClientBytes(heapBytes));
  }

  /**
   * Returns the bytes that the result index may take beside {@code stateBytes} of metadata and
   * tables.
   */
  public static long computeIndexAllowance(long heapBytes, long stateBytes) {
    return Math.min(
        heapBytes / Environment.RESULT_INDEX_HEAP_DIVISOR,
        computeAllowance(heapBytes, stateBytes + computeMinClientBytes(heapBytes)));
  }

  /** A heap below the minimum is the user's choice for a small load, and refuses no more. */
  private static long computeAllowance(long heapBytes, long takenBytes) {
    return Math.max(
        heapBytes / MIN_ALLOWANCE_DIVISOR,
        computeCapacityBytes(Math.max(MIN_HEAP_BYTES, heapBytes)) - takenBytes);
  }

  public MemoryBudget getBudget(MemoryUse use) {
    return Objects.requireNonNull(budgets.get(use));
  }

  public long getHeapBytes() {
    return heapBytes;
  }

  /** Returns the maximum of one large queue or cache. */
  public long getMaxQueueBytes() {
    return maxQueueBytes;
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public long getCapacityBytes() {
    return computeCapacityBytes(heapBytes);
  }

  public boolean isFull() {
    return usedBytes.get() >= getCapacityBytes();
  }

  /**
   * Returns the bytes up to which new clients fit. They stay for long, so they yield to the state,
   * whereas the queues yield to them.
   */
  public long computeClientAllowance() {
    long stateBytes = sumUsedBytes(MemoryUse.METADATA, MemoryUse.TABLES, MemoryUse.RESULT_INDEX);
    return Math.max(computeMinClientBytes(heapBytes), getCapacityBytes() - stateBytes);
  }

  private static long computeMinClientBytes(long heapBytes) {
    return Math.max(MIN_CLIENT_BYTES, heapBytes / MIN_ALLOWANCE_DIVISOR);
  }

  private long sumUsedBytes(MemoryUse... uses) {
    return Arrays.stream(uses).mapToLong(use -> getBudget(use).getUsedBytes()).sum();
  }

  private static long computeCapacityBytes(long heapBytes) {
    return heapBytes / 4 * 3;
  }
}
