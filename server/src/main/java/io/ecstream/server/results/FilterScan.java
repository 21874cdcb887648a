package io.ecstream.server.results;

import io.ecstream.packing.PackedText;
import io.ecstream.protocol.ByteStrings;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.FilteredResults;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.metadata.subscriptions.SubscriptionFilter;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Partitions consecutive micro-batches among many queries, in one pass that looks up each distinct
 * stream of a micro-batch once. Runs on a worker thread.
 */
final class FilterScan {
  /** A scan ends with the row at which its selections together reach this size. */
  private static final int MAX_TOTAL_BYTES = 4 << 20;

  /**
   * Bounds the matching queries that are kept for the streams of a micro-batch, which could be
   * thousands for each of 100,000 streams. Further streams are looked up for each row.
   */
  private static final int MAX_CACHED_QUERY_COUNT = 1 << 18;

  /**
   * Selects the matches from {@code startOffset} on. Once they have {@code maxBytes}, the query
   * stops at its next match, and the others continue. So with 0, it only finds the first match.
   */
  record Query(SubscriptionFilter filter, long startOffset, int maxBytes) {}

  /** {@code results} has every match from the query's start offset up to {@code endOffset}. */
  record Selection(FilteredResults results, long endOffset, boolean isStoppedAtMatch) {}

  private final StreamRouter router;
  private final ResultPartitioner partitioner;
  private final long startOffset;
  private final byte[] streamBuffer = new byte[PackedText.MAX_ENTRY_BYTES];

  /** By query: the lowest offset that it can still select, or the match at which it stopped. */
  private final long[] nextOffsets;

  private final int[] remainingBytes;
  private final boolean[] isUnlabelledOnly;
  private final boolean[] isStopped;
  private int runningCount;
  private long totalBytes;

  /** {@code filterIndex} contains the filter of each of the {@code queries}. */
  FilterScan(FilterIndex filterIndex, List<Query> queries) {
    router = new StreamRouter(filterIndex, queries.stream().map(Query::filter).toList());
    partitioner = new ResultPartitioner(queries.size(), streamBuffer);
    nextOffsets = queries.stream().mapToLong(Query::startOffset).toArray();
    startOffset = Arrays.stream(nextOffsets).min().orElseThrow();
    remainingBytes = queries.stream().mapToInt(Query::maxBytes).toArray();
    isUnlabelledOnly = new boolean[queries.size()];
    for (int query = 0; query < queries.size(); query++) {
      isUnlabelledOnly[query] = queries.get(query).filter().getMessage().getUnlabelledOnly();
    }
    isStopped = new boolean[queries.size()];
    runningCount = queries.size();
  }

  /** Returns a selection for each query. Call it once. */
  List<Selection> scanBatches(List<ResultBatch> batches) {
    long scannedOffset = partitionBatches(batches);
    List<Selection> selections = new ArrayList<>(nextOffsets.length);
    for (FilteredResults results : partitioner.buildResults()) {
      int query = selections.size();
      long endOffset = Math.max(nextOffsets[query], isStopped[query] ? 0 : scannedOffset);
      selections.add(new Selection(results, endOffset, isStopped[query]));
    }
    return selections;
  }

  /** Returns the offset that the scan has reached. */
  private long partitionBatches(List<ResultBatch> batches) {
    long endOffset = 0;
    for (int index = 0; index < batches.size() && !isFinished(); index++) {
      ResultBatch batch = batches.get(index);
      endOffset = ResultStore.getEndOffset(batch);
      if (!ResultStore.isPlaceholder(batch) && startOffset < endOffset) {
        endOffset = partitionBatch(batch);
      }
    }
    return endOffset;
  }

  /** Unpacks the other columns only if a stream matches. Returns the offset that it has reached. */
  private long partitionBatch(ResultBatch batch) {
    PackedEvents events =
        batch.hasPackedEvents()
            ? batch.getPackedEvents()
            : EventPacker.packEvents(batch.getEvents());
    int rowCount = events.getEventCount();
    PackedText streams = new PackedText(ByteStrings.viewArray(events.getStreams()), rowCount);
    int[][] queriesByEntry = new int[streams.getEntryCount()][];
    int cachedCount = 0;
    ScannedBatch columns = null;
    long firstOffset = batch.getFirstOffset();
    int row = Math.toIntExact(Math.max(0, startOffset - firstOffset));
    for (; row < rowCount && !isFinished(); row++) {
      int entry = streams.getEntryIndex(row);
      int[] queries = queriesByEntry[entry];
      if (queries == null) {
        queries = router.findQueries(streamBuffer, streams.copyEntry(entry, streamBuffer, 0));
        if (cachedCount < MAX_CACHED_QUERY_COUNT) {
          queriesByEntry[entry] = queries;
          cachedCount += queries.length;
        }
      }
      for (int query : queries) {
        if (isStopped[query] || firstOffset + row < nextOffsets[query]) {
          continue;
        }
        if (columns == null) {
          columns = new ScannedBatch(batch, events, streams);
          partitioner.startBatch(columns);
        }
        if (!isUnlabelledOnly[query] || !columns.isLabelled(row)) {
          selectRow(columns, row, query);
        }
      }
    }
    return firstOffset + row;
  }

  private void selectRow(ScannedBatch batch, int row, int query) {
    if (remainingBytes[query] <= 0) {
      isStopped[query] = true;
      nextOffsets[query] = batch.firstOffset + row;
      runningCount--;
      return;
    }
    int rowBytes = partitioner.addMatch(batch, row, query);
    remainingBytes[query] -= rowBytes;
    nextOffsets[query] = batch.firstOffset + row + 1;
    totalBytes += rowBytes;
  }

  private boolean isFinished() {
    return runningCount == 0 || totalBytes >= MAX_TOTAL_BYTES;
  }
}
