package io.ecstream.server.transport;

import io.ecstream.server.runtime.MemoryBudget;

/**
 * The bound of one connection's queue, within the {@code budget} of all connections. A queue takes
 * no more than it leaves free, so those of slow peers leave a share for every other.
 */
record QueueLimit(MemoryBudget budget, int maxBytes) {
  /** A queue below this fraction of its maximum is never full. */
  private static final int MIN_BYTES_DIVISOR = 32;

  boolean isFull(long queuedBytes) {
    return queuedBytes >= maxBytes / MIN_BYTES_DIVISOR
        && queuedBytes >= Math.min(maxBytes, budget.getFreeBytes());
  }
}
