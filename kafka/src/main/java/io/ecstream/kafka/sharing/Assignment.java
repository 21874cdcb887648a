package io.ecstream.kafka.sharing;

/**
 * The share of one process.
 *
 * @param rank the number of live members that joined before it, or -1 if it is not a member
 * @param memberCount the number of live members
 */
public record Assignment(int rank, int memberCount) {
  public static final Assignment NONE = new Assignment(-1, 0);

  public boolean includesShard(int shard) {
    return rank >= 0 && shard % memberCount == rank;
  }
}
