package io.ecstream.client;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.FilteredResults;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;

/** Splits {@link FilteredResults} into runs of consecutive results of one micro-batch. */
final class FilteredResultsDecoder {
  private FilteredResultsDecoder() {}

  static List<ResultColumns> decodeRuns(FilteredResults results) {
    if (!results.hasRows()) {
      return List.of();
    }
    ResultBatch rows = results.getRows();
    int rowCount = Columns.countResults(rows);
    LongBuffer offsets = unpackIntegers(results.getOffsets(), rowCount);
    LongBuffer batches = unpackIntegers(results.getBatches(), rowCount);
    LongBuffer modelVersions = unpackIntegers(results.getModelVersions(), rowCount);
    List<ResultColumns> runs = new ArrayList<>();
    int row = 0;
    for (EventColumns events :
        Columns.splitEvents(
            rows.getEvents(), firstRow -> countRunRows(offsets, batches, firstRow))) {
      int endRow = row + Columns.countEvents(events);
      runs.add(
          new ResultColumns(
              ResultBatch.newBuilder()
                  .setFirstOffset(offsets.get(row))
                  .setBatch(batches.get(row))
                  .setModelVersion(modelVersions.get(row))
                  .setEvents(events)
                  .setPredictions(
                      rows.getPredictions().substring(row * Double.BYTES, endRow * Double.BYTES))
                  .build()));
      row = endRow;
    }
    return runs;
  }

  private static int countRunRows(LongBuffer offsets, LongBuffer batches, int firstRow) {
    int row = firstRow + 1;
    while (row < offsets.limit()
        && offsets.get(row) == offsets.get(row - 1) + 1
        && batches.get(row) == batches.get(firstRow)) {
      row++;
    }
    return row - firstRow;
  }

  private static LongBuffer unpackIntegers(ByteString packed, int rowCount) {
    return Columns.viewColumn(EventPacker.unpackIntegers(packed, rowCount)).asLongBuffer();
  }
}
