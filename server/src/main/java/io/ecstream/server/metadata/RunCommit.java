package io.ecstream.server.metadata;

import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.RowRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;

/** The rule by which the rows of a committed run enter the order, as micro-batches. */
final class RunCommit {
  private final MetadataState state;
  private final CommitRecord command;
  private final MetadataLimits limits;
  private final int sinkPair;
  private final OrderedBatch.Builder batch = OrderedBatch.newBuilder();
  private final List<ProducerRange> batchRanges = new ArrayList<>();
  private boolean isRecordCharged;

  RunCommit(MetadataState state, CommitRecord command, MetadataLimits limits) {
    this.state = state;
    this.command = command;
    this.limits = limits;
    sinkPair = state.getSinkPairs().selectPair();
  }

  /** Accepts or rejects each range by itself. */
  Outcome orderRanges() {
    List<ProduceResponse> responses = new ArrayList<>(command.getRangesCount());
    int rowCount = command.getRangesList().stream().mapToInt(ProducerRange::getEventCount).sum();
    BitSet acceptedIndexes = new BitSet();
    int firstRow = 0;
    for (ProducerRange range : command.getRangesList()) {
      Optional<ProduceResponse> rejection = state.getProducers().findRejection(range, limits);
      if (rejection.isEmpty()) {
        if (command.getMaxBatchEvents() > 0
            && batch.getEventCount() + range.getEventCount() > command.getMaxBatchEvents()) {
          appendBatch(rowCount);
        }
        rejection = findRefusalReason(range).map(text -> ProducerTable.createRefusal(range, text));
      }
      acceptedIndexes.set(responses.size(), rejection.isEmpty());
      responses.add(rejection.isPresent() ? rejection.get() : acceptRange(range, firstRow));
      firstRow += range.getEventCount();
    }
    appendBatch(rowCount);
    return new Outcome.RangeResponses(responses, acceptedIndexes);
  }

  private Optional<String> findRefusalReason(ProducerRange range) {
    long charge =
        BacklogCharge.computeRecordCharge(batch.getResultBytes() + range.getResultBytes())
            + (isRecordCharged
                ? 0
                : BacklogCharge.computeRecordCharge(command.getRecord().getPayloadBytes()));
    if (state.getBacklogBytes() + charge > command.getMaxBacklogBytes()) {
      return Optional.of("backlog.max_bytes is reached");
    }
    if (command.getRecord().getHolderIdsList().stream().anyMatch(state.getMembers()::isRemoved)) {
      return Optional.of("a holder of the events has been removed from the cluster");
    }
    if (!state.getJobs().isValidationCurrent(range)) {
      return Optional.of("the job changed after the values were validated");
    }
    return state.getOrder().isFull(limits)
        ? Optional.of(
            state.getOrder().getRetainedCount()
                + " micro-batches are retained; check that the processors and both sinks are running")
        : Optional.empty();
  }

  private ProduceResponse acceptRange(ProducerRange range, int firstRow) {
    batch
        .setEventCount(batch.getEventCount() + range.getEventCount())
        .setLabelledCount(batch.getLabelledCount() + range.getLabelledCount())
        .setResultBytes(batch.getResultBytes() + range.getResultBytes());
    RowRange.Builder last =
        batch.getAcceptedRowsCount() == 0
            ? null
            : batch.getAcceptedRowsBuilder(batch.getAcceptedRowsCount() - 1);
    // The number of row ranges is limited, so commits of earlier formats must not merge them.
    if (last != null
        && command.getMaxBatchEvents() > 0
        && last.getFirstRow() + last.getRowCount() == firstRow) {
      last.setRowCount(last.getRowCount() + range.getEventCount());
    } else {
      batch.addAcceptedRows(
          RowRange.newBuilder().setFirstRow(firstRow).setRowCount(range.getEventCount()));
    }
    batchRanges.add(range);
    return state.getProducers().acceptRange(range);
  }

  private void appendBatch(int recordRowCount) {
    if (batch.getEventCount() == 0) {
      return;
    }
    if (batch.getEventCount() == recordRowCount) {
      batch.clearAcceptedRows();
    }
    state
        .getProducerCharges()
        .chargeBatch(
            state.getOrder().getNextOffset(),
            batchRanges,
            command.getRecord().getPayloadBytes(),
            recordRowCount);
    state.getOrder().appendBatch(batch.setRecord(command.getRecord()).setSinkPair(sinkPair));
    state.getSinkPairs().recordEvents(sinkPair, batch.getEventCount());
    state
        .getSubscriptions()
        .addResults(batch.getEventCount(), batch.getResultBytes(), limits.getResultSpanBytes());
    isRecordCharged = true;
    batch.clear();
    batchRanges.clear();
  }
}
