package io.ecstream.kafka.export;

import io.ecstream.kafka.format.ResultJson;
import io.ecstream.kafka.sharing.Assignment;
import java.util.Arrays;

/**
 * The results of its shards that a writer must write. Its subscriber starts at the lowest of their
 * positions, and so repeats results of the shards that are ahead.
 */
final class ShardSelection {
  private final long[] firstOffsets = new long[ExportPosition.SHARD_COUNT];
  private final long highestFirstOffset;
  private final int writerLimit;
  private final PositionOwner owner;

  ShardSelection(ExportPosition position, Assignment share, PositionOwner owner) {
    Arrays.setAll(
        firstOffsets,
        shard -> share.includesShard(shard) ? position.getNextOffset(shard) : Long.MAX_VALUE);
    this.highestFirstOffset =
        share
            .listShards(firstOffsets.length)
            .mapToLong(position::getNextOffset)
            .max()
            .orElseThrow();
    this.writerLimit = position.getWriterLimit();
    this.owner = owner;
  }

  boolean includesResult(byte[] key, long offset) {
    return offset >= highestFirstOffset || offset >= firstOffsets[ExportPosition.computeShard(key)];
  }

  /**
   * Omits the shards that are still ahead of {@code lastResult}. The record of a sole writer that
   * has caught up with all shards resets the writer limit.
   */
  PositionRecord createPositionRecord(byte[] lastResult, PositionHistory history) {
    long nextOffset = ResultJson.decodeOffset(lastResult) + 1;
    int shardMask = 0;
    for (int shard = 0; shard < firstOffsets.length; shard++) {
      shardMask |= firstOffsets[shard] <= nextOffset ? 1 << shard : 0;
    }
    return new PositionRecord(
        shardMask,
        shardMask == ExportPosition.ALL_SHARDS ? 1 : writerLimit,
        lastResult,
        owner,
        history);
  }
}
