package io.ecstream.server.dispatch;

import com.google.protobuf.ByteString;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.order.RunBoundaries;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.RowRange;
import java.util.ArrayList;
import java.util.List;

/**
 * A run that this source has closed, with the values that its commit will have.
 *
 * @param record has no holders yet
 */
public record UncommittedRun(
    RecordReference record, ByteString payload, List<ProducerRange> ranges, int maxBatchEvents) {
  /**
   * Returns the micro-batches that the commit would append to {@code order} if it accepted every
   * range. They are numbered from 0.
   */
  List<OrderedBatch> predictEntries(BatchOrder order, int sinkPair) {
    OrderedBatch empty =
        OrderedBatch.newBuilder()
            .setRecord(record)
            .setSinkPair(sinkPair)
            .setJobEpoch(order.getJobEpoch())
            .setIsFrozen(order.isFrozen())
            .build();
    List<OrderedBatch> entries = new ArrayList<>();
    int firstRow = 0;
    for (List<ProducerRange> batch :
        RunBoundaries.splitRequests(ranges, ProducerRange::getEventCount, maxBatchEvents)) {
      int eventCount = 0;
      int labelledCount = 0;
      long resultBytes = 0;
      for (ProducerRange range : batch) {
        eventCount += range.getEventCount();
        labelledCount += range.getLabelledCount();
        resultBytes += range.getResultBytes();
      }
      entries.add(
          empty.toBuilder()
              .setBatch(entries.size())
              .setEventCount(eventCount)
              .setLabelledCount(empty.getIsFrozen() ? 0 : labelledCount)
              .setResultBytes(resultBytes)
              .addAcceptedRows(RowRange.newBuilder().setFirstRow(firstRow).setRowCount(eventCount))
              .build());
      firstRow += eventCount;
    }
    return entries;
  }
}
