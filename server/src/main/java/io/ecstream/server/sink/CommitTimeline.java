package io.ecstream.server.sink;

import static io.ecstream.server.runtime.Timeouts.COMMIT_TIME_RETENTION_NANOS;

import java.util.Map;
import java.util.TreeMap;

/** The times at which this sink learned of the commits of the recent micro-batches. */
final class CommitTimeline {

  private final TreeMap<Long, Long> commitNanosByEndBatch = new TreeMap<>();
  private long endBatch;

  /**
   * Records the commits below {@code newEndBatch}, and forgets old ones below {@code
   * checkpointBatch}.
   */
  void recordCommits(long checkpointBatch, long newEndBatch, long nowNanos) {
    if (newEndBatch > endBatch) {
      endBatch = newEndBatch;
      commitNanosByEndBatch.put(endBatch, nowNanos);
      Long firstBatch = commitNanosByEndBatch.firstKey();
      while (firstBatch < checkpointBatch
          && getAgeNanos(firstBatch, nowNanos) > COMMIT_TIME_RETENTION_NANOS) {
        commitNanosByEndBatch.remove(firstBatch);
        firstBatch = commitNanosByEndBatch.firstKey();
      }
    }
  }

  /** Returns the time since the commit of {@code batch}, or 0 if it is not committed. */
  long getAgeNanos(long batch, long nowNanos) {
    Map.Entry<Long, Long> commit = commitNanosByEndBatch.higherEntry(batch);
    return commit == null ? 0 : nowNanos - commit.getValue();
  }
}
