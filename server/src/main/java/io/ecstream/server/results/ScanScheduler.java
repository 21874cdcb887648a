package io.ecstream.server.results;

import static io.ecstream.server.runtime.Timeouts.FILTER_SCAN_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.FILTER_SCAN_INTERVAL_PER_CALL_NANOS;

import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.server.runtime.Environment;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Advances cursors with two kinds of {@link FilterScan}, which do not wait for each other.
 *
 * <ul>
 *   <li>One <i>periodic</i> scan partitions the new results among all cursors that have caught up.
 *   <li>Two <i>catch-up</i> scans serve the cursors that are behind, and each is shared by those
 *       whose offset it covers. One starts at the lowest offset, so it collects the other cursors
 *       on its way, and any number of them catch up in one pass. The other alternates between the
 *       highest offset, which needs the least work, and the cursor that has waited longest.
 * </ul>
 *
 * <p>A cursor is behind at its start, after it was not ready for a periodic scan, and after a scan
 * had more matches than it could accept. It has caught up once nothing is left for it to read. So a
 * slow cursor neither delays the periodic scan nor makes it longer.
 */
final class ScanScheduler {
  private static final int MAX_READ_BYTES = 2 << 20;

  /** A catch-up scan for a cursor that accepts little reads this multiple of what it last took. */
  private static final int READ_OFFSETS_PER_TAKEN_OFFSET = 4;

  private static final Comparator<ScanCursor> LOWEST_FIRST =
      Comparator.comparingLong(cursor -> cursor.nextOffset);
  private static final Comparator<ScanCursor> LONGEST_WAIT_FIRST =
      Comparator.<ScanCursor>comparingLong(cursor -> cursor.lastScanNanos)
          .thenComparing(LOWEST_FIRST);

  /** Runs one catch-up scan at a time, for the first cursor by each of its orders in turn. */
  private static final class CatchUpSlot {
    final List<Comparator<ScanCursor>> orders;
    int orderIndex;
    boolean isRunning;

    CatchUpSlot(List<Comparator<ScanCursor>> orders) {
      this.orders = orders;
    }
  }

  private record ScanOutput(FilterIndex index, List<FilterScan.Selection> selections) {}

  /** {@code isComplete} is false if results remain that the scan has not reached. */
  private interface ScanCompletion {
    void handleEnd(boolean isComplete);
  }

  private final Environment environment;
  private final ResultStore store;
  private final List<CatchUpSlot> slots =
      List.of(
          new CatchUpSlot(List.of(LOWEST_FIRST)),
          new CatchUpSlot(List.of(LOWEST_FIRST.reversed(), LONGEST_WAIT_FIRST)));
  private FilterIndex cachedIndex = new FilterIndex(List.of());
  private long periodicDueNanos = Long.MIN_VALUE;
  private boolean isPeriodicScanRunning;

  ScanScheduler(Environment environment, ResultStore store) {
    this.environment = environment;
    this.store = store;
  }

  /** Each cursor costs a response per periodic scan, so this bounds the rate of the responses. */
  static long computeIntervalNanos(int cursorCount) {
    return FILTER_SCAN_INTERVAL_NANOS + cursorCount * FILTER_SCAN_INTERVAL_PER_CALL_NANOS;
  }

  /** Starts the scans that are due. {@code cursors} may be a live view. */
  void startScans(Collection<? extends ScanCursor> cursors, long nowNanos) {
    if (!isPeriodicScanRunning && nowNanos >= periodicDueNanos) {
      startPeriodicScan(cursors, nowNanos);
    }
    for (CatchUpSlot slot : slots) {
      if (!slot.isRunning) {
        ScanCursor first = selectCatchUpCursor(cursors, slot.orders.get(slot.orderIndex));
        if (first == null) {
          return;
        }
        startCatchUpScan(cursors, slot, first, nowNanos);
      }
    }
  }

  private void startPeriodicScan(Collection<? extends ScanCursor> cursors, long nowNanos) {
    long startOffset = Long.MAX_VALUE;
    long testedOffset = -1;
    for (ScanCursor cursor : cursors) {
      // Nearly all have the same offset.
      if (!cursor.isBehind
          && cursor.nextOffset < startOffset
          && cursor.nextOffset != testedOffset) {
        testedOffset = cursor.nextOffset;
        startOffset = store.isOffsetReadable(testedOffset) ? testedOffset : startOffset;
      }
    }
    if (startOffset == Long.MAX_VALUE) {
      return;
    }
    isPeriodicScanRunning = true;
    long dueNanos = nowNanos + computeIntervalNanos(cursors.size());
    store.readResults(
        startOffset,
        store.findReadEndOffset(startOffset),
        _ -> true,
        MAX_READ_BYTES,
        batches -> {
          List<ScanCursor> members = takePeriodicCursors(cursors, batches);
          scanBatches(
              cursors,
              members,
              batches,
              isComplete -> {
                isPeriodicScanRunning = false;
                periodicDueNanos = isComplete ? dueNanos : nowNanos;
              });
        });
  }

  /**
   * Returns the cursors for a periodic scan of {@code batches}. They are behind if others have
   * results to read beyond {@code batches}, as after the repair of a gap.
   */
  private List<ScanCursor> takePeriodicCursors(
      Collection<? extends ScanCursor> cursors, List<ResultBatch> batches) {
    List<ScanCursor> members = new ArrayList<>();
    boolean isOvertaken = false;
    for (ScanCursor cursor : cursors) {
      if (cursor.isBehind) {
        continue;
      }
      if (!cursor.isReady()) {
        cursor.isBehind = true;
      } else if (containsOffset(batches, cursor.nextOffset)) {
        members.add(cursor);
      } else {
        isOvertaken = isOvertaken || store.isOffsetReadable(cursor.nextOffset);
      }
    }
    for (ScanCursor member : members) {
      member.isBehind = isOvertaken;
    }
    return members;
  }

  /** Returns the first waiting cursor. Those without results to read have caught up. */
  private @Nullable ScanCursor selectCatchUpCursor(
      Collection<? extends ScanCursor> cursors, Comparator<ScanCursor> order) {
    ScanCursor first = null;
    for (ScanCursor cursor : cursors) {
      if (!isWaiting(cursor)) {
        continue;
      }
      if (!store.isOffsetReadable(cursor.nextOffset)) {
        cursor.isBehind = false;
      } else if (first == null || order.compare(cursor, first) < 0) {
        first = cursor;
      }
    }
    return first;
  }

  private void startCatchUpScan(
      Collection<? extends ScanCursor> cursors, CatchUpSlot slot, ScanCursor first, long nowNanos) {
    slot.isRunning = true;
    slot.orderIndex = (slot.orderIndex + 1) % slot.orders.size();
    first.readAhead.prefetchResults(store, first.nextOffset, nowNanos);
    first.isScanning = true;
    long usefulEndOffset =
        first.stoppedOffsetCount == 0
            ? Long.MAX_VALUE
            : first.nextOffset + READ_OFFSETS_PER_TAKEN_OFFSET * first.stoppedOffsetCount;
    store.readResults(
        first.nextOffset,
        Math.min(usefulEndOffset, store.findReadEndOffset(first.nextOffset)),
        _ -> true,
        MAX_READ_BYTES,
        batches -> {
          first.isScanning = false;
          scanBatches(
              cursors, listCatchUpCursors(cursors, batches), batches, _ -> slot.isRunning = false);
        });
  }

  /**
   * Returns the cursors for a catch-up scan of {@code batches}. If more results follow, one in the
   * second half stays out: a slow first cursor would otherwise hold it at the end of each scan.
   */
  private List<? extends ScanCursor> listCatchUpCursors(
      Collection<? extends ScanCursor> cursors, List<ResultBatch> batches) {
    boolean hasLaterResults =
        !batches.isEmpty() && store.isOffsetReadable(ResultStore.getEndOffset(batches.getLast()));
    List<ResultBatch> startBatches =
        hasLaterResults ? batches.subList(0, Math.ceilDiv(batches.size(), 2)) : batches;
    return cursors.stream()
        .filter(cursor -> isWaiting(cursor) && containsOffset(startBatches, cursor.nextOffset))
        .toList();
  }

  /**
   * Scans for {@code members}. A new index has all {@code cursors}, so that later scans reuse it.
   */
  private void scanBatches(
      Collection<? extends ScanCursor> cursors,
      List<? extends ScanCursor> members,
      List<ResultBatch> batches,
      ScanCompletion completion) {
    if (members.isEmpty()) {
      completion.handleEnd(false);
      return;
    }
    long endOffset = ResultStore.getEndOffset(batches.getLast());
    boolean hasLaterResults = store.isOffsetReadable(endOffset);
    List<FilterScan.Query> queries = new ArrayList<>(members.size());
    for (ScanCursor member : members) {
      member.isScanning = true;
      queries.add(
          new FilterScan.Query(member.filter, member.nextOffset, member.getMaxSelectionBytes()));
    }
    FilterIndex previousIndex = cachedIndex;
    List<StreamFilter> newFilters =
        members.stream()
                .allMatch(member -> previousIndex.containsFilter(member.filter.getMessage()))
            ? List.of()
            : cursors.stream().map(cursor -> cursor.filter.getMessage()).toList();
    environment.compute(
        () -> {
          FilterIndex index = newFilters.isEmpty() ? previousIndex : new FilterIndex(newFilters);
          return new ScanOutput(
              index,
              encodeSelections(members, new FilterScan(index, queries).scanBatches(batches)));
        },
        output -> {
          cachedIndex = newFilters.isEmpty() ? cachedIndex : output.index();
          boolean isComplete =
              !hasLaterResults
                  && output.selections().stream()
                      .allMatch(
                          selection ->
                              selection.isStoppedAtMatch() || selection.endOffset() == endOffset);
          completion.handleEnd(isComplete);
          deliverSelections(members, output.selections(), isComplete);
        });
  }

  private static List<FilterScan.Selection> encodeSelections(
      List<? extends ScanCursor> members, List<FilterScan.Selection> selections) {
    List<FilterScan.Selection> encoded = new ArrayList<>(selections.size());
    for (int index = 0; index < members.size(); index++) {
      FilterScan.Selection selection = selections.get(index);
      encoded.add(
          new FilterScan.Selection(
              members.get(index).encodeResults(selection.results()),
              selection.endOffset(),
              selection.isStoppedAtMatch()));
    }
    return encoded;
  }

  private void deliverSelections(
      List<? extends ScanCursor> members,
      List<FilterScan.Selection> selections,
      boolean isComplete) {
    long nowNanos = environment.getNanoTime();
    for (int index = 0; index < members.size(); index++) {
      ScanCursor cursor = members.get(index);
      FilterScan.Selection selection = selections.get(index);
      cursor.isScanning = false;
      cursor.isBehind = selection.isStoppedAtMatch() || (cursor.isBehind && !isComplete);
      cursor.lastScanNanos = nowNanos;
      cursor.stoppedOffsetCount =
          selection.isStoppedAtMatch() ? selection.endOffset() - cursor.nextOffset : 0;
      cursor.nextOffset = selection.endOffset();
      cursor.handleSelection(selection, nowNanos);
    }
  }

  private static boolean isWaiting(ScanCursor cursor) {
    return cursor.isBehind && !cursor.isScanning && cursor.isReady();
  }

  private static boolean containsOffset(List<ResultBatch> batches, long offset) {
    return !batches.isEmpty()
        && batches.getFirst().getFirstOffset() <= offset
        && offset < ResultStore.getEndOffset(batches.getLast());
  }
}
