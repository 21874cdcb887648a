package io.ecstream.server.dispatch;

import io.ecstream.server.metadata.BatchMemory;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.order.BatchSpan;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.SinkProgress;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * Finds where a pair's window ends in the order. That is needed for every run, and a window can
 * have thousands of entries, so the bytes of each span are added only once.
 */
final class WindowScanner {
  private static final int NO_PAIR = -1;

  /** What a span counts against the window of its own pair, and against that of any other. */
  private record SpanBytes(long endBatch, long ownBytes, long foreignBytes) {}

  private final BatchMemory memory;
  private final NavigableMap<Long, SpanBytes> bytesByFirstBatch = new TreeMap<>();

  WindowScanner(BatchMemory memory) {
    this.memory = memory;
  }

  static long getStartBatch(SinkProgress window, BatchOrder order) {
    return Math.max(window.getNextBatch(), order.getCheckpoint().getNextBatch());
  }

  /** Returns the end of the entries that fit the bytes of {@code window} and {@code batchLimit}. */
  long findEndBatch(SinkProgress window, int batchLimit, BatchOrder order) {
    bytesByFirstBatch.headMap(order.getCheckpoint().getNextBatch()).clear();
    long endBatch = getStartBatch(window, order);
    long maxEndBatch = endBatch + batchLimit;
    long freeBytes = window.getWindowBytes();
    for (BatchSpan span : order.listSpans(endBatch)) {
      if (span.getFirst().getBatch() == endBatch && span.getEndBatch() <= maxEndBatch) {
        long spanBytes = getSpanBytes(span, window.getSinkPair(), order);
        if (spanBytes < freeBytes) {
          freeBytes -= spanBytes;
          endBatch = span.getEndBatch();
        }
      }
      for (; endBatch < span.getEndBatch(); endBatch++) {
        if (endBatch == maxEndBatch || freeBytes <= 0) {
          return endBatch;
        }
        freeBytes -= memory.computeWindowBytes(order.getBatch(endBatch), window.getSinkPair());
      }
    }
    return endBatch;
  }

  private long getSpanBytes(BatchSpan span, int sinkPair, BatchOrder order) {
    OrderedBatch first = span.getFirst();
    SpanBytes bytes = bytesByFirstBatch.get(first.getBatch());
    // The addition of a holder can split a span.
    if (bytes == null || bytes.endBatch() != span.getEndBatch()) {
      bytes = sumBytes(span, order);
      bytesByFirstBatch.put(first.getBatch(), bytes);
    }
    return first.getSinkPair() == sinkPair ? bytes.ownBytes() : bytes.foreignBytes();
  }

  private SpanBytes sumBytes(BatchSpan span, BatchOrder order) {
    long ownBytes = 0;
    long foreignBytes = 0;
    for (long batch = span.getFirst().getBatch(); batch < span.getEndBatch(); batch++) {
      OrderedBatch entry = order.getBatch(batch);
      ownBytes += memory.computeWindowBytes(entry, entry.getSinkPair());
      foreignBytes += memory.computeWindowBytes(entry, NO_PAIR);
    }
    return new SpanBytes(span.getEndBatch(), ownBytes, foreignBytes);
  }
}
