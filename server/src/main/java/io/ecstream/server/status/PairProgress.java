package io.ecstream.server.status;

import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.runtime.LatencyTimers;
import io.ecstream.server.runtime.Timeouts;
import io.ecstream.server.wire.SinkPairState;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.distribution.TimeWindowMax;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Combines this sink's progress with the reports of the other pairs. A sink passes their
 * micro-batches without their results, but a subscriber waits for the slowest pair.
 */
final class PairProgress {
  private static final int MAX_TIME_COUNT = 8192;

  private final MeterRegistry registry;

  /** By pair number, of the sink that is ahead. */
  private final Map<Integer, Long> reportedNextBatches = new HashMap<>();

  private final Map<Integer, TimeWindowMax> maxLagMsByPair = new HashMap<>();

  /** When this sink reached each next batch that another pair has not. */
  private final TreeMap<Long, Long> ownNanosByNextBatch = new TreeMap<>();

  private final Map<Integer, Long> lossReportNanosByPair = new HashMap<>();
  private long nextBatch;

  PairProgress(MeterRegistry registry) {
    this.registry = registry;
  }

  /** Returns the first micro-batch that this sink or another pair has not finished. */
  long getNextBatch() {
    return nextBatch;
  }

  void recordReport(int pairNumber, long reportedNextBatch, long nowNanos) {
    maxLagMsByPair
        .computeIfAbsent(pairNumber, _ -> LatencyTimers.createRecentMax(registry))
        .record(computeLagMs(pairNumber, nowNanos));
    reportedNextBatches.merge(pairNumber, reportedNextBatch, Math::max);
  }

  /** {@code pairs} are in any state, and this sink is in the one with {@code ownNumber}. */
  void updateProgress(
      List<SinkPairState> pairs,
      int ownNumber,
      long ownNextBatch,
      BatchOrder order,
      long nowNanos) {
    nextBatch = ownNextBatch;
    for (SinkPairState pair : pairs) {
      long pairBatch =
          reportedNextBatches.merge(
              pair.getNumber(), order.getCheckpoint().getNextBatch(), Math::max);
      boolean isAwaited =
          pair.getNumber() != ownNumber
              && pair.hasFirstOffset()
              && !(pair.hasEndOffset() && findOffset(order, pairBatch) >= pair.getEndOffset());
      if (isAwaited) {
        nextBatch = Math.min(nextBatch, pairBatch);
      } else {
        reportedNextBatches.merge(pair.getNumber(), ownNextBatch, Math::max);
      }
    }
    if (ownNextBatch > nextBatch && ownNanosByNextBatch.size() < MAX_TIME_COUNT) {
      ownNanosByNextBatch.putIfAbsent(ownNextBatch, nowNanos);
    }
    ownNanosByNextBatch.headMap(nextBatch, true).clear();
  }

  /** Returns the longest recent time by which the pair finished a micro-batch after this sink. */
  double getMaxLagMs(int pairNumber, long nowNanos) {
    TimeWindowMax maxLagMs = maxLagMsByPair.get(pairNumber);
    return Math.max(maxLagMs == null ? 0 : maxLagMs.poll(), computeLagMs(pairNumber, nowNanos));
  }

  void recordLoss(int pairNumber, long nowNanos) {
    lossReportNanosByPair.put(pairNumber, nowNanos);
  }

  ClusterStatus.SinkPair describePair(SinkPairState pair, long retainedOffset, long nowNanos) {
    Long lossReportNanos = lossReportNanosByPair.get(pair.getNumber());
    return new ClusterStatus.SinkPair(
        pair.getNumber(),
        pair.getSinkIdsList(),
        pair.hasFirstOffset() && !(pair.hasEndOffset() && pair.getEndOffset() <= retainedOffset),
        lossReportNanos != null && nowNanos - lossReportNanos < Timeouts.LIVENESS_TIMEOUT_NANOS,
        getMaxLagMs(pair.getNumber(), nowNanos));
  }

  /** Returns the first offset of {@code batch}, which is not below the order's checkpoint. */
  static long findOffset(BatchOrder order, long batch) {
    return batch < order.getNextBatch()
        ? order.getBatch(batch).getFirstOffset()
        : order.getNextOffset();
  }

  private double computeLagMs(int pairNumber, long nowNanos) {
    Map.Entry<Long, Long> oldest =
        ownNanosByNextBatch.higherEntry(
            reportedNextBatches.getOrDefault(pairNumber, Long.MAX_VALUE));
    return oldest == null ? 0 : (nowNanos - oldest.getValue()) / 1e6;
  }
}
