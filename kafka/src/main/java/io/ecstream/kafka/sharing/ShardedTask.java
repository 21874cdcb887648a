package io.ecstream.kafka.sharing;

import java.util.List;

/**
 * Work that a {@link ShardScheduler} distributes. Two processes can run a shard at the same time,
 * so each run must fence the earlier ones at its destination.
 */
public interface ShardedTask {
  int getShardCount();

  /** Returns the parts of a member's {@code assignment}, each of which has one run at a time. */
  List<Assignment> splitAssignment(Assignment assignment);

  /**
   * Runs on its own thread, which is interrupted when the process no longer has that {@code part}.
   *
   * @return true if its shards are complete, and false if it must start again, as after a fencing
   */
  boolean runShards(Assignment part) throws InterruptedException;

  /**
   * Returns whether every system that a run needs has answered. It may block, and an exception ends
   * the process. Runs on its own thread.
   */
  boolean probeConnections() throws InterruptedException;

  /** Returns whether another process has completed {@code shard}. */
  boolean isShardComplete(int shard) throws InterruptedException;
}
