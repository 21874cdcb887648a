package io.ecstream.server.source;

import io.ecstream.protocol.v1.Member;
import io.ecstream.server.backup.LeaseBatchLimit;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.results.ResultStore;
import io.ecstream.server.runtime.Interval;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;

/**
 * Lowers the backlog's bound to what the heaps can index. Each retained micro-batch of results has
 * an index entry on the sinks, and on a source that copies it, whatever its size. The count and the
 * heaps are in the metadata, so the limit holds whichever nodes this source reaches.
 */
final class ResultIndexLimit {
  /** For the requests that the sources have accepted and not yet committed. */
  private static final long RESERVED_BATCH_COUNT = 100_000;

  private final MetadataReplica replica;
  private final Interval updateInterval = Interval.ofMillis(50);
  private final LeaseBatchLimit leaseLimit;
  private long maxBatchCount = Long.MAX_VALUE;

  ResultIndexLimit(MetadataReplica replica, MeterRegistry registry) {
    this.replica = replica;
    leaseLimit = new LeaseBatchLimit(replica);
    Gauge.builder(
            "ecstream.result.index.usage.ratio",
            () -> (double) getBatchCount() / (double) maxBatchCount)
        .description("Retained micro-batches, as a fraction of what the smallest heap can index")
        .register(registry);
  }

  long getMaxBatchCount() {
    return maxBatchCount;
  }

  /** Returns the backlog at which micro-batches of the current mean size reach the limit. */
  long computeMaxBacklogBytes(long backlogBytes) {
    long batchCount = getBatchCount();
    return batchCount == 0
        ? Long.MAX_VALUE
        : (long) ((double) backlogBytes / (double) batchCount * (double) maxBatchCount);
  }

  void poll(long nowNanos) {
    if (!replica.isSessionOpen() || !updateInterval.tryRestart(nowNanos)) {
      return;
    }
    // A node that is down counts too, since it copies the results when it returns.
    maxBatchCount =
        replica.getState().getMembers().getMembership().getMembersList().stream()
            .map(Member::getId)
            .mapToLong(this::computeCapacity)
            .filter(capacity -> capacity > 0)
            .map(capacity -> Math.max(Math.ceilDiv(capacity, 2), capacity - RESERVED_BATCH_COUNT))
            .min()
            .orElse(Long.MAX_VALUE);
    leaseLimit.endOversizedLeases(maxBatchCount);
  }

  private long getBatchCount() {
    return replica.getState().getSubscriptions().getBatchCount();
  }

  /** Returns the micro-batches that {@code nodeId} can index, or 0 if its session does not say. */
  private long computeCapacity(String nodeId) {
    MetadataState state = replica.getState();
    SinkPairTable pairs = state.getSinkPairs();
    // A source may copy every pair, and each pair has results or a placeholder per micro-batch.
    int storeCount = pairs.findPairOf(nodeId) == null ? Math.max(1, pairs.listPairs().size()) : 1;
    return state.getSession(nodeId).getMaxResultIndexBytes()
        / storeCount
        / ResultStore.INDEX_BYTES_PER_BATCH;
  }
}
