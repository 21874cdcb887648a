package io.ecstream.client.receiving;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.StreamIndexDecoder;
import io.ecstream.protocol.v1.FilteredResults;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SubscribeResponse;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Supplier;

/** Turns a response into runs of consecutive results of one micro-batch. */
final class ResponseDecoder {
  private ResponseDecoder() {}

  static boolean isHeartbeat(SubscribeResponse response) {
    return response.hasFiltered()
        ? response.getFiltered().getStartOffset() == response.getNextOffset()
        : response.getBatchesCount() == 0;
  }

  /** Returns the first offset of the call whose first response this is. */
  static long getStartOffset(SubscribeResponse response) {
    if (response.hasStartOffset()) {
      return response.getStartOffset();
    }
    if (response.hasFiltered()) {
      return response.getFiltered().getStartOffset();
    }
    return response.getBatchesCount() > 0
        ? response.getBatches(0).getFirstOffset()
        : response.getNextOffset();
  }

  /**
   * Returns the results from {@code firstOffset} on. Each response of a call must pass through
   * this, since it may extend the dictionary of {@code streamDecoder}.
   */
  static List<ResultRun> decodeResults(
      SubscribeResponse response, long firstOffset, StreamIndexDecoder streamDecoder) {
    if (response.hasFiltered()) {
      return splitRuns(response.getFiltered(), firstOffset, streamDecoder);
    }
    List<ResultRun> runs = new ArrayList<>();
    for (ResultBatch received : response.getBatchesList()) {
      if (!received.getIndexedStreams().isEmpty() && received.getFirstOffset() >= firstOffset) {
        runs.add(ResultRun.wrapDeferredBatch(received, streamDecoder.readBatch(received)));
        continue;
      }
      ResultBatch batch = streamDecoder.decodeBatch(received);
      if (batch.getFirstOffset() + Columns.countResults(batch) > firstOffset) {
        runs.add(
            ResultRun.wrapMessage(
                EventPacker.unpackResults(Columns.sliceResults(batch, firstOffset))));
      }
    }
    return runs;
  }

  private static List<ResultRun> splitRuns(
      FilteredResults results, long firstOffset, StreamIndexDecoder streamDecoder) {
    if (!results.hasRows()) {
      return List.of();
    }
    ResultBatch received = EventPacker.unpackResults(streamDecoder.decodeBatch(results.getRows()));
    int rowCount = Columns.countResults(received);
    LongBuffer offsets = unpackIntegers(results.getOffsets(), rowCount);
    int row = 0;
    while (row < rowCount && offsets.get(row) < firstOffset) {
      row++;
    }
    if (row == rowCount) {
      return List.of();
    }
    ResultRun.Rows rows = new ResultRun.Rows(received);
    LongBuffer batches = unpackIntegers(results.getBatches(), rowCount);
    LongBuffer modelVersions = unpackIntegers(results.getModelVersions(), rowCount);
    Supplier<ResultRun.Rows> sharedRows = () -> rows;
    List<ResultRun> runs = new ArrayList<>(rowCount - row);
    while (row < rowCount) {
      int runRowCount = countRunRows(offsets, batches, row);
      int sharedBytes = row + runRowCount == rowCount ? rows.estimateHeapBytes() : 0;
      runs.add(
          new ResultRun(
              sharedRows,
              row,
              runRowCount,
              offsets.get(row),
              batches.get(row),
              modelVersions.get(row),
              ResultRun.RUN_OVERHEAD_BYTES + sharedBytes));
      row += runRowCount;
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
