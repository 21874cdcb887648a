package io.ecstream.server.source;

import io.ecstream.core.model.Learner;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.backup.LeaseBatchLimit;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.results.ResultStore;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.tables.TableMemory;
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
  private long maxOrderBytes = Long.MAX_VALUE;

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

  /**
   * Returns how full the order is, by its own limits or by what the smallest heap leaves for it.
   */
  double computeOrderFraction(BatchOrder order) {
    return Math.max(
        order.getUsedFraction(), (double) order.estimateHeapBytes() / (double) maxOrderBytes);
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
    maxOrderBytes =
        replica.getState().getMembers().getMembership().getMembersList().stream()
            .map(Member::getId)
            .filter(nodeId -> getHeapBytes(nodeId) > 0)
            .mapToLong(this::computeOrderAllowance)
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
    return MemoryAccount.computeIndexAllowance(
            getHeapBytes(nodeId), state.estimateHeapBytes() + computeTableBytes(nodeId))
        / storeCount
        / ResultStore.INDEX_BYTES_PER_BATCH;
  }

  private long computeOrderAllowance(String nodeId) {
    long producerBytes = replica.getState().getProducers().getRegistry().getChargedBytes();
    return MemoryAccount.computeOrderAllowance(
        getHeapBytes(nodeId), producerBytes + computeTableBytes(nodeId));
  }

  private long getHeapBytes(String nodeId) {
    return replica.getState().getSession(nodeId).getMaxResultIndexBytes()
        * Environment.RESULT_INDEX_HEAP_DIVISOR;
  }

  private long computeTableBytes(String nodeId) {
    Learner learner = replica.getJobs().findLearner(replica.getJobs().getLatestEpoch());
    return learner == null || replica.getState().getSinkPairs().findPairOf(nodeId) == null
        ? 0
        : TableMemory.computePeakBytes(learner);
  }
}
