package io.ecstream.server.status;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.results.ResultStore;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * The results that wait for sampling. They arrive in any order and possibly twice, and each row
 * leaves at most once, in the order of the offsets. A full queue drops its oldest micro-batches.
 * The placeholders of other sink pairs' results close the gaps between those of this pair.
 */
final class SamplingQueue {
  static final int MAX_ROW_COUNT = 100_000;
  private static final int MAX_BYTES = 8 << 20;
  private static final int MAX_SLICE_ROW_COUNT = 1024;

  /** The time for which a micro-batch waits for missing ones that precede it. */
  static final long GAP_TIMEOUT_NANOS = TimeUnit.SECONDS.toNanos(5);

  private final TreeMap<Long, Entry> entriesByOffset = new TreeMap<>();
  private long nextOffset;
  private long queuedRowCount;
  private long queuedBytes;

  /** The rows of {@code batch} from {@code firstRow} to before {@code endRow}. */
  record Slice(ResultBatch batch, int firstRow, int endRow) {}

  private record Entry(ResultBatch batch, long arrivalNanos) {}

  /** Ignores the results below {@code firstOffset}, at which a micro-batch must start. */
  SamplingQueue(long firstOffset) {
    nextOffset = firstOffset;
  }

  void addResults(ResultBatch batch, long nowNanos) {
    if (ResultStore.getEndOffset(batch) == batch.getFirstOffset()
        || batch.getFirstOffset() < nextOffset
        || entriesByOffset.putIfAbsent(batch.getFirstOffset(), new Entry(batch, nowNanos))
            != null) {
      return;
    }
    queuedRowCount += Columns.countResults(batch);
    queuedBytes += batch.getSerializedSize();
    while (entriesByOffset.size() > 1
        && (queuedRowCount > MAX_ROW_COUNT || queuedBytes > MAX_BYTES)) {
      removeFirstBatch();
    }
  }

  /** Removes and returns the next rows, or returns null while they have not arrived. */
  @Nullable Slice pollSlice(long nowNanos) {
    while (!entriesByOffset.isEmpty()) {
      Entry first = entriesByOffset.firstEntry().getValue();
      if (first.batch().getFirstOffset() > nextOffset
          && nowNanos - first.arrivalNanos() < GAP_TIMEOUT_NANOS) {
        break;
      }
      if (Columns.countResults(first.batch()) > 0) {
        return takeSlice(first);
      }
      removeFirstBatch();
    }
    return null;
  }

  private Slice takeSlice(Entry first) {
    long firstOffset = first.batch().getFirstOffset();
    int rowCount = Columns.countResults(first.batch());
    int firstRow = (int) Math.max(0, nextOffset - firstOffset);
    int endRow = Math.min(rowCount, firstRow + MAX_SLICE_ROW_COUNT);
    nextOffset = firstOffset + endRow;
    if (endRow == rowCount) {
      removeFirstBatch();
    }
    return new Slice(first.batch(), firstRow, endRow);
  }

  private void removeFirstBatch() {
    ResultBatch batch = entriesByOffset.pollFirstEntry().getValue().batch();
    queuedRowCount -= Columns.countResults(batch);
    queuedBytes -= batch.getSerializedSize();
    nextOffset = ResultStore.getEndOffset(batch);
  }
}
