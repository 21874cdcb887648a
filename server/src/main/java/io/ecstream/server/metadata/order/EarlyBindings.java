package io.ecstream.server.metadata.order;

import io.ecstream.server.wire.EarlyBinding;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RowRange;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The rule by which a source and the sinks decide whether a dispatch that preceded its commit
 * stands for micro-batches of the order. If it does not, the first holder dispatches those again.
 */
public final class EarlyBindings {
  private EarlyBindings() {}

  /** {@code entries} are the micro-batches of one early dispatch, each with one row range. */
  public static EarlyBinding createBinding(List<OrderedBatch> entries) {
    OrderedBatch first = entries.getFirst();
    EarlyBinding.Builder binding =
        EarlyBinding.newBuilder()
            .setRecordId(first.getRecord().getId())
            .setChecksum(first.getRecord().getChecksum())
            .setJobEpoch(first.getJobEpoch())
            .setIsFrozen(first.getIsFrozen())
            .setSinkPair(first.getSinkPair())
            .addRowBounds(first.getAcceptedRows(0).getFirstRow());
    entries.forEach(entry -> binding.addRowBounds(getEndRow(entry.getAcceptedRows(0))));
    return binding.build();
  }

  /**
   * Returns, by the number of each retained micro-batch that has rows of the dispatch, its index in
   * the dispatch. The numbers are consecutive. An index is absent if the commit has rejected all of
   * its rows. The result is empty if any of those micro-batches differs from the dispatched ones.
   */
  public static NavigableMap<Long, Integer> matchBatches(EarlyBinding binding, BatchOrder order) {
    List<Integer> bounds = binding.getRowBoundsList();
    NavigableMap<Long, Integer> indexesByBatch = new TreeMap<>();
    for (OrderedBatch entry : order.listRunEntries(binding.getRecordId())) {
      List<RowRange> rows = listRows(entry);
      int firstRow = rows.getFirst().getFirstRow();
      int endRow = getEndRow(rows.getLast());
      if (endRow <= bounds.getFirst() || firstRow >= bounds.getLast()) {
        continue;
      }
      int index = Collections.binarySearch(bounds, firstRow);
      if (index < 0
          || bounds.get(index + 1) != endRow
          || rows.size() > 1
          || !hasSameContext(binding, entry)) {
        return Collections.emptyNavigableMap();
      }
      indexesByBatch.put(entry.getBatch(), index);
    }
    return indexesByBatch;
  }

  /**
   * A restore reuses record ids, parity is standardized under one job, a frozen run is dispatched
   * without its labelled rows, and only the named pair gets the manifests and replies.
   */
  private static boolean hasSameContext(EarlyBinding binding, OrderedBatch entry) {
    return entry.getRecord().getChecksum() == binding.getChecksum()
        && entry.getJobEpoch() == binding.getJobEpoch()
        && entry.getIsFrozen() == binding.getIsFrozen()
        && entry.getSinkPair() == binding.getSinkPair()
        && !entry.hasSkip();
  }

  private static List<RowRange> listRows(OrderedBatch entry) {
    return entry.getAcceptedRowsCount() > 0
        ? entry.getAcceptedRowsList()
        : List.of(RowRange.newBuilder().setRowCount(entry.getEventCount()).build());
  }

  private static int getEndRow(RowRange rows) {
    return rows.getFirstRow() + rows.getRowCount();
  }
}
