package io.ecstream.server.metadata;

import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.RowRange;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** The rule by which the rows of a committed record enter the order. */
final class RecordCommit {
  private RecordCommit() {}

  /** Accepts or rejects each range by itself, and orders the accepted rows as one micro-batch. */
  static Outcome orderRanges(MetadataState state, CommitRecord command, MetadataLimits limits) {
    ProducerTable producers = state.getProducers();
    BatchOrder order = state.getOrder();
    OrderedBatch.Builder batch = OrderedBatch.newBuilder().setRecord(command.getRecord());
    List<ProduceResponse> responses = new ArrayList<>(command.getRangesCount());
    long resultBytes = 0;
    int firstRow = 0;
    for (ProducerRange range : command.getRangesList()) {
      Optional<ProduceResponse> rejection = producers.findRejection(range, limits);
      long charge =
          BacklogCharge.computeBatchCharge(
              command.getRecord().getPayloadBytes(), resultBytes + range.getResultBytes());
      if (rejection.isPresent()) {
        responses.add(rejection.get());
      } else if (state.getBacklogBytes() + charge > command.getMaxBacklogBytes()) {
        responses.add(ProducerTable.createRefusal(range, "backlog.max_bytes is reached"));
      } else if (!state.getJobs().isValidationCurrent(range)) {
        responses.add(
            ProducerTable.createRefusal(range, "the job changed after the values were validated"));
      } else if (order.isFull(limits)) {
        responses.add(
            ProducerTable.createRefusal(
                range,
                order.getRetainedCount()
                    + " micro-batches are retained; check that the processors and both sinks are running"));
      } else {
        responses.add(producers.acceptRange(range));
        resultBytes += range.getResultBytes();
        batch
            .setEventCount(batch.getEventCount() + range.getEventCount())
            .setLabelledCount(batch.getLabelledCount() + range.getLabelledCount())
            .setResultBytes(resultBytes)
            .addAcceptedRows(
                RowRange.newBuilder().setFirstRow(firstRow).setRowCount(range.getEventCount()));
      }
      firstRow += range.getEventCount();
    }
    if (batch.getEventCount() > 0) {
      order.appendBatch(batch.getEventCount() == firstRow ? batch.clearAcceptedRows() : batch);
      state
          .getSubscriptions()
          .addResults(batch.getEventCount(), resultBytes, limits.getResultSpanBytes());
    }
    return new Outcome.RangeResponses(responses);
  }
}
