package io.ecstream.kafka.sharing;

/**
 * Work that a {@link ShardScheduler} distributes. Two processes can run a shard at the same time,
 * so each run must fence the earlier ones at its destination.
 */
public interface ShardedTask {
  int getShardCount();

  /**
   * Runs on its own thread, which is interrupted when the shard moves to another process.
   *
   * @return true if the shard is complete, and false if it must start again, as after a fencing
   */
  boolean runShard(int shard) throws InterruptedException;

  /** Returns whether another process has completed {@code shard}. */
  boolean isShardComplete(int shard) throws InterruptedException;
}
