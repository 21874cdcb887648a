package io.ecstream.verify.workload;

import java.util.ArrayList;
import java.util.List;

/**
 * Events with consecutive ids whose rows are contiguous in the pool of a {@link Workload}.
 *
 * @param batchIndex the index of the first event in its micro-batch or request
 * @param poolIndex the index of its row in the pool
 */
public record EventRange(int batchIndex, int poolIndex, int eventCount) {
  /** Returns the fewest ranges that cover {@code eventIds}, in order. */
  public static List<EventRange> splitEvents(Workload workload, long[] eventIds) {
    List<EventRange> ranges = new ArrayList<>();
    int start = 0;
    while (start < eventIds.length) {
      int poolIndex = workload.getRowIndex(eventIds[start]);
      int limit = Math.min(eventIds.length, start + workload.getRowCount() - poolIndex);
      int end = EventIds.findConsecutiveEnd(eventIds, start, limit);
      ranges.add(new EventRange(start, poolIndex, end - start));
      start = end;
    }
    return ranges;
  }
}
