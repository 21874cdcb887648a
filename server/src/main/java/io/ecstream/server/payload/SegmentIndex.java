package io.ecstream.server.payload;

import io.ecstream.core.model.FeatureMapping;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.server.payload.PayloadFormat.Segment;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RowRange;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.LongFunction;

/**
 * Finds the accepted rows in the segments of a payload. They cut a segment only if the commit has
 * rejected a request of the run.
 */
final class SegmentIndex {
  private final NavigableMap<Integer, Segment> segmentsByFirstRow = new TreeMap<>();
  private final Map<Integer, EventColumns> unpackedByFirstRow = new HashMap<>();
  private final LongFunction<FeatureMapping> mappings;
  private int rowCount;

  /** {@code mappings} gives the feature count of a job epoch, as that of the mapping's source. */
  SegmentIndex(LongFunction<FeatureMapping> mappings) {
    this.mappings = mappings;
  }

  void addSegment(Segment segment) {
    segmentsByFirstRow.put(rowCount, segment);
    rowCount += segment.events().getEventCount();
  }

  /** Returns segments that have exactly the rows of {@code entry}. */
  List<Segment> selectAcceptedRows(OrderedBatch entry) {
    if (entry.getAcceptedRowsCount() == 0) {
      return List.copyOf(segmentsByFirstRow.values());
    }
    List<Segment> segments = new ArrayList<>();
    for (RowRange rows : entry.getAcceptedRowsList()) {
      int endRow = rows.getFirstRow() + rows.getRowCount();
      segmentsByFirstRow
          .subMap(segmentsByFirstRow.floorKey(rows.getFirstRow()), endRow)
          .forEach(
              (firstRow, segment) ->
                  segments.add(sliceSegment(segment, firstRow, rows.getFirstRow(), endRow)));
    }
    return segments;
  }

  /** Returns the part of {@code segment} that lies from {@code startRow} up to {@code endRow}. */
  private Segment sliceSegment(Segment segment, int firstRow, int startRow, int endRow) {
    int startIndex = Math.max(0, startRow - firstRow);
    int sliceRowCount = Math.min(segment.events().getEventCount(), endRow - firstRow) - startIndex;
    if (sliceRowCount == segment.events().getEventCount()) {
      return segment;
    }
    EventColumns events =
        unpackedByFirstRow.computeIfAbsent(
            firstRow,
            _ ->
                EventPacker.unpackEvents(
                    segment.events(),
                    mappings.apply(segment.jobEpoch()).getSourceCount(),
                    Integer.MAX_VALUE));
    EventColumns slice = Columns.sliceEvents(events, startIndex, sliceRowCount);
    // The features stay plain, since they are packed with those of the micro-batch's other parts.
    return new Segment(
        EventPacker.packEvents(slice.toBuilder().clearFeatures().build()).toBuilder()
            .setFeatures(slice.getFeatures())
            .build(),
        segment.jobEpoch());
  }
}
