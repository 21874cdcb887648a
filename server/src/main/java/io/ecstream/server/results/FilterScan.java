package io.ecstream.server.results;

import io.ecstream.packing.PackedText;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.FilteredResults;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ResultBatch;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;

/** One pass over consecutive micro-batches for many filters. Runs on a worker thread. */
final class FilterScan {
  // A scan ends with the row at which one selection, or their total, reaches its limit.
  private static final int MAX_SELECTION_BYTES = 640 << 10;
  private static final int MAX_TOTAL_BYTES = 4 << 20;

  /** With {@code stopsAtMatch}, the selection has no rows and ends at the first matching offset. */
  record Query(long startOffset, boolean stopsAtMatch, int maxSelectionBytes) {
    Query {
      maxSelectionBytes = Math.min(maxSelectionBytes, MAX_SELECTION_BYTES);
    }

    Query(long startOffset, boolean stopsAtMatch) {
      this(startOffset, stopsAtMatch, MAX_SELECTION_BYTES);
    }
  }

  /** {@code results} has every match from the query's start offset up to {@code endOffset}. */
  record Selection(FilteredResults results, long endOffset, boolean isStoppedAtMatch) {}

  private final FilterIndex filterIndex;
  private final List<Query> queries;
  private final FilteredResultsBuilder[] builders;
  private final byte[] streamBuffer = new byte[PackedText.MAX_ENTRY_BYTES];

  /**
   * For each query, the lowest offset that it can still select, or the match at which it stopped.
   */
  private final long[] nextOffsets;

  private final boolean[] isUnlabelledOnly;
  private final boolean[] isStopped;
  private final long[] selectionBytes;
  private long totalBytes;
  private boolean isFull;

  /** {@code queries} has an element for each filter of {@code filterIndex}. */
  FilterScan(FilterIndex filterIndex, List<Query> queries) {
    this.filterIndex = filterIndex;
    this.queries = queries;
    builders = new FilteredResultsBuilder[queries.size()];
    Arrays.setAll(builders, _ -> new FilteredResultsBuilder());
    nextOffsets = queries.stream().mapToLong(Query::startOffset).toArray();
    isStopped = new boolean[queries.size()];
    selectionBytes = new long[queries.size()];
    isUnlabelledOnly = new boolean[queries.size()];
    for (int index = 0; index < queries.size(); index++) {
      isUnlabelledOnly[index] =
          filterIndex.getFilters().get(index).getMessage().getUnlabelledOnly();
    }
  }

  /** Returns a selection for each query. Call it once. */
  List<Selection> scanBatches(List<ResultBatch> batches) {
    long endOffset = 0;
    for (int index = 0; index < batches.size() && !isFull; index++) {
      endOffset = ResultStore.getEndOffset(batches.get(index));
      if (!ResultStore.isPlaceholder(batches.get(index)) && findLowestOffset() < endOffset) {
        endOffset = scanBatch(batches.get(index));
      }
    }
    List<Selection> selections = new ArrayList<>();
    for (int index = 0; index < queries.size(); index++) {
      FilteredResults results = builders[index].buildResults();
      selections.add(
          new Selection(
              results,
              isStopped[index] ? nextOffsets[index] : Math.max(nextOffsets[index], endOffset),
              isStopped[index]));
    }
    return selections;
  }

  /** Returns the lowest offset that any query can still select. */
  private long findLowestOffset() {
    return IntStream.range(0, queries.size())
        .filter(index -> !isStopped[index])
        .mapToLong(index -> nextOffsets[index])
        .min()
        .orElse(Long.MAX_VALUE);
  }

  /**
   * Matches each distinct stream once, and unpacks the other columns only if a stream matches.
   * Returns the offset that the scan has reached.
   */
  private long scanBatch(ResultBatch batch) {
    PackedEvents events =
        batch.hasPackedEvents()
            ? batch.getPackedEvents()
            : EventPacker.packEvents(batch.getEvents());
    PackedText streams =
        new PackedText(events.getStreams().asReadOnlyByteBuffer(), events.getEventCount());
    int[][] matchesByEntry = new int[streams.getEntryCount()][];
    for (int entry = 0; entry < matchesByEntry.length; entry++) {
      matchesByEntry[entry] =
          filterIndex.findMatches(streamBuffer, streams.copyEntry(entry, streamBuffer, 0));
    }
    FilteredResultsBuilder.SourceRows rows = null;
    int row = Math.toIntExact(Math.max(0, findLowestOffset() - batch.getFirstOffset()));
    for (; row < events.getEventCount() && !isFull; row++) {
      long offset = batch.getFirstOffset() + row;
      for (int index : matchesByEntry[streams.getEntryIndex(row)]) {
        if (isStopped[index] || offset < nextOffsets[index]) {
          continue;
        }
        if (isUnlabelledOnly[index]) {
          rows = rows == null ? new FilteredResultsBuilder.SourceRows(batch) : rows;
          if (rows.isLabelled(row)) {
            continue;
          }
        }
        if (queries.get(index).stopsAtMatch()) {
          isStopped[index] = true;
          nextOffsets[index] = offset;
        } else {
          rows = rows == null ? new FilteredResultsBuilder.SourceRows(batch) : rows;
          int rowBytes = builders[index].addRow(rows, row);
          selectionBytes[index] += rowBytes;
          totalBytes += rowBytes;
          isFull |=
              selectionBytes[index] >= queries.get(index).maxSelectionBytes()
                  || totalBytes >= MAX_TOTAL_BYTES;
          nextOffsets[index] = offset + 1;
        }
      }
    }
    return batch.getFirstOffset() + row;
  }
}
