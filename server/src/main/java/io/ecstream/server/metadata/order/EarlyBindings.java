package io.ecstream.server.metadata.order;

import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.wire.EarlyBinding;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RowRange;
import java.util.Collections;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;

/**
 * The rule by which a source and the sinks decide for which micro-batches of the order a dispatch
 * that preceded its commit stands. The first holder dispatches the others again.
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
   * Returns, by the number of each retained micro-batch that equals one of the dispatch, its index
   * in the dispatch. The numbers have a gap at each micro-batch that differs.
   */
  public static NavigableMap<Long, Integer> matchBatches(EarlyBinding binding, BatchOrder order) {
    List<Integer> bounds = binding.getRowBoundsList();
    NavigableMap<Long, Integer> indexesByBatch = new TreeMap<>();
    for (OrderedBatch entry : listOverlappingEntries(binding, order)) {
      List<RowRange> rows = listRows(entry);
      int index = Collections.binarySearch(bounds, rows.getFirst().getFirstRow());
      if (index >= 0
          && bounds.get(index + 1) == getEndRow(rows.getLast())
          && rows.size() == 1
          && hasSameContext(binding, entry)) {
        indexesByBatch.put(entry.getBatch(), index);
      }
    }
    return indexesByBatch;
  }

  /**
   * Returns the numbers of the micro-batches that every sink binds, so that they need no further
   * dispatch. A build without version 7 binds none of a dispatch if any of them differs.
   */
  public static Set<Long> findBoundBatches(
      EarlyBinding binding, BatchOrder order, int clusterVersion) {
    Set<Long> batches = matchBatches(binding, order).keySet();
    return clusterVersion >= ClusterVersion.V7
            || batches.size() == listOverlappingEntries(binding, order).size()
        ? batches
        : Set.of();
  }

  /** Returns the retained micro-batches that have rows of the dispatch. */
  private static List<OrderedBatch> listOverlappingEntries(EarlyBinding binding, BatchOrder order) {
    List<Integer> bounds = binding.getRowBoundsList();
    return order.listRunEntries(binding.getRecordId()).stream()
        .filter(
            entry -> {
              List<RowRange> rows = listRows(entry);
              return getEndRow(rows.getLast()) > bounds.getFirst()
                  && rows.getFirst().getFirstRow() < bounds.getLast();
            })
        .toList();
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
