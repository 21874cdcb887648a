package io.ecstream.server.runtime;

/** The bounds on the large in-memory queues of a source or sink. */
public final class MemoryBudget {
  /** The bound on one queue or cache. A node has at most five, which leaves half the heap free. */
  public static final long QUEUE_BYTES =
      Math.min(384L << 20, Runtime.getRuntime().maxMemory() / 10);

  private MemoryBudget() {}
}
