package io.ecstream.server.results;

import static io.ecstream.server.runtime.Timeouts.FILTER_SCAN_INTERVAL_NANOS;

import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.metadata.SubscriptionFilter;
import io.ecstream.server.runtime.Environment;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;

/**
 * Shares each read and {@link FilterScan} among all cursors whose offset it covers. They end at the
 * same offset, so the cursors that have caught up converge to one scan per micro-batch.
 */
final class ScanScheduler {
  private static final int MAX_CONCURRENT_SCANS = 3;

  private record ScanOutput(FilterIndex index, List<FilterScan.Selection> selections) {}

  private final Environment environment;
  private final ResultStore store;
  private FilterIndex cachedIndex = new FilterIndex(List.of());
  private int scanCount;

  ScanScheduler(Environment environment, ResultStore store) {
    this.environment = environment;
    this.store = store;
  }

  /**
   * Starts scans for the cursors that have been due longest. {@code cursors} may be a live view.
   */
  void startScans(Collection<? extends ScanCursor> cursors, long nowNanos) {
    for (int slot = scanCount; slot < MAX_CONCURRENT_SCANS; slot++) {
      ScanCursor first =
          cursors.stream()
              .filter(
                  cursor ->
                      cursor.dueNanos <= nowNanos
                          && isIdle(cursor)
                          && store.isOffsetReadable(cursor.nextOffset))
              .min(
                  Comparator.<ScanCursor>comparingLong(cursor -> cursor.dueNanos)
                      .thenComparingLong(cursor -> cursor.nextOffset))
              .orElse(null);
      if (first == null) {
        return;
      }
      scanCount++;
      first.isScanning = true;
      store.readResults(
          first.nextOffset,
          store.findReadEndOffset(first.nextOffset),
          batches -> {
            first.isScanning = false;
            scanBatches(
                cursors.stream()
                    .filter(cursor -> isIdle(cursor) && containsOffset(batches, cursor.nextOffset))
                    .toList(),
                batches,
                nowNanos);
          });
    }
  }

  private void scanBatches(
      List<? extends ScanCursor> cursors, List<ResultBatch> batches, long startNanos) {
    if (cursors.isEmpty()) {
      scanCount--;
      return;
    }
    long endOffset = ResultStore.getEndOffset(batches.getLast());
    boolean hasLaterResults = store.containsOffset(endOffset);
    cursors.forEach(cursor -> cursor.isScanning = true);
    List<SubscriptionFilter> filters = cursors.stream().map(cursor -> cursor.filter).toList();
    List<FilterScan.Query> queries = cursors.stream().map(ScanCursor::createQuery).toList();
    FilterIndex previousIndex = cachedIndex;
    environment.compute(
        () -> {
          FilterIndex index =
              previousIndex.getFilters().equals(filters) ? previousIndex : new FilterIndex(filters);
          return new ScanOutput(index, new FilterScan(index, queries).scanBatches(batches));
        },
        output -> {
          scanCount--;
          cachedIndex = output.index();
          long nowNanos = environment.getNanoTime();
          for (int index = 0; index < cursors.size(); index++) {
            ScanCursor cursor = cursors.get(index);
            FilterScan.Selection selection = output.selections().get(index);
            boolean isBehind = hasLaterResults || selection.endOffset() < endOffset;
            cursor.dueNanos = startNanos + (isBehind ? 0 : FILTER_SCAN_INTERVAL_NANOS);
            cursor.isScanning = false;
            cursor.nextOffset = selection.endOffset();
            cursor.handleSelection(selection, nowNanos);
          }
        });
  }

  private static boolean isIdle(ScanCursor cursor) {
    return !cursor.isScanning && cursor.isReady();
  }

  private static boolean containsOffset(List<ResultBatch> batches, long offset) {
    return !batches.isEmpty()
        && batches.getFirst().getFirstOffset() <= offset
        && offset < ResultStore.getEndOffset(batches.getLast());
  }
}
