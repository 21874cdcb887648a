package io.ecstream.server.results;

import io.ecstream.packing.PackedText;
import io.ecstream.protocol.ByteStrings;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.FilteredResults;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.metadata.SubscriptionFilter;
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
   * Selects the matches from {@code startOffset} on. Once they have {@code maxBytes}, the query
   * stops at its next match, and the others continue. So with 0, it only finds the first match.
   */
  record Query(SubscriptionFilter filter, long startOffset, int maxBytes) {}

  /** {@code results} has every match from the query's start offset up to {@code endOffset}. */
  record Selection(FilteredResults results, long endOffset, boolean isStoppedAtMatch) {}

  /** The progress of one query. */
  private static final class Partition {
    final FilteredResultsBuilder builder = new FilteredResultsBuilder();
    final boolean isUnlabelledOnly;
    int remainingBytes;

    /** The lowest offset that the query can still select, or the match at which it stopped. */
    long nextOffset;

    boolean isStopped;

    Partition(Query query) {
      isUnlabelledOnly = query.filter().getMessage().getUnlabelledOnly();
      remainingBytes = query.maxBytes();
      nextOffset = query.startOffset();
    }

    Selection buildSelection(long scannedOffset) {
      long endOffset = isStopped ? nextOffset : Math.max(nextOffset, scannedOffset);
      return new Selection(builder.buildResults(), endOffset, isStopped);
    }
  }

  private final StreamRouter router;
  private final Partition[] partitions;
  private final long startOffset;
  private final byte[] streamBuffer = new byte[PackedText.MAX_ENTRY_BYTES];
  private int runningCount;
  private long totalBytes;

  /** {@code filterIndex} contains the filter of each of the {@code queries}. */
  FilterScan(FilterIndex filterIndex, List<Query> queries) {
    router = new StreamRouter(filterIndex, queries.stream().map(Query::filter).toList());
    partitions = queries.stream().map(Partition::new).toArray(Partition[]::new);
    startOffset = queries.stream().mapToLong(Query::startOffset).min().orElseThrow();
    runningCount = partitions.length;
  }

  /** Returns a selection for each query. Call it once. */
  List<Selection> scanBatches(List<ResultBatch> batches) {
    long scannedOffset = partitionBatches(batches);
    return Arrays.stream(partitions)
        .map(partition -> partition.buildSelection(scannedOffset))
        .toList();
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
    for (int entry = 0; entry < queriesByEntry.length; entry++) {
      queriesByEntry[entry] =
          router.findQueries(streamBuffer, streams.copyEntry(entry, streamBuffer, 0));
    }
    UnpackedBatch unpacked = null;
    long firstOffset = batch.getFirstOffset();
    int row = Math.toIntExact(Math.max(0, startOffset - firstOffset));
    for (; row < rowCount && !isFinished(); row++) {
      for (int query : queriesByEntry[streams.getEntryIndex(row)]) {
        Partition partition = partitions[query];
        if (!partition.isStopped && firstOffset + row >= partition.nextOffset) {
          unpacked = unpacked == null ? new UnpackedBatch(batch) : unpacked;
          selectRow(partition, unpacked, row);
        }
      }
    }
    return firstOffset + row;
  }

  private void selectRow(Partition partition, UnpackedBatch batch, int row) {
    if (partition.isUnlabelledOnly && batch.isLabelled(row)) {
      return;
    }
    if (partition.remainingBytes <= 0) {
      partition.isStopped = true;
      partition.nextOffset = batch.firstOffset + row;
      runningCount--;
      return;
    }
    int rowBytes = partition.builder.addRow(batch, row);
    partition.remainingBytes -= rowBytes;
    partition.nextOffset = batch.firstOffset + row + 1;
    totalBytes += rowBytes;
  }

  private boolean isFinished() {
    return runningCount == 0 || totalBytes >= MAX_TOTAL_BYTES;
  }
}
