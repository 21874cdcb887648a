package io.ecstream.server.metadata;

import com.google.common.collect.Lists;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.metadata.command.BacklogCharge;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.order.RunBoundaries;
import io.ecstream.server.metadata.producers.ProducerTable;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.RowRange;
import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/** The rule by which the rows of a committed run enter the order, as micro-batches. */
final class RunCommit {
  private final MetadataState state;
  private final CommitRecord command;
  private final MetadataLimits limits;
  private final int sinkPair;
  private final boolean isPairNamed;
  private final int rowCount;
  private final boolean hasRemovedHolder;
  private final boolean isObsolete;
  private boolean isRecordCharged;

  // The open micro-batch.
  private final List<ProducerRange> batchRanges = new ArrayList<>();
  private final List<RowRange.Builder> batchRows = new ArrayList<>();
  private int eventCount;
  private int labelledCount;
  private long resultBytes;

  /** The holders of an obsolete record may have deleted it. */
  RunCommit(MetadataState state, CommitRecord command, MetadataLimits limits, boolean isObsolete) {
    this.isObsolete = isObsolete;
    this.state = state;
    this.command = command;
    this.limits = limits;
    isPairNamed =
        command.hasSinkPair()
            && state.getClusterVersion() >= ClusterVersion.V5
            && state.getSinkPairs().isPairActive(command.getSinkPair());
    sinkPair = isPairNamed ? command.getSinkPair() : state.getSinkPairs().selectPair();
    rowCount = command.getRangesList().stream().mapToInt(ProducerRange::getEventCount).sum();
    hasRemovedHolder =
        command.getRecord().getHolderIdsList().stream().anyMatch(state.getMembers()::isRemoved);
  }

  /** Accepts or rejects each range by itself. */
  Outcome orderRanges() {
    long firstOffset = state.getOrder().getNextOffset();
    List<Supplier<ProduceResponse>> responses = new ArrayList<>(command.getRangesCount());
    BitSet acceptedIndexes = new BitSet();
    int firstRow = 0;
    for (List<ProducerRange> ranges : splitRanges()) {
      for (ProducerRange range : ranges) {
        Optional<ProduceResponse> rejection = state.getProducers().findRejection(range, limits);
        if (rejection.isEmpty()) {
          if (command.getMaxBatchEvents() > 0
              && eventCount + range.getEventCount() > command.getMaxBatchEvents()) {
            appendBatch();
          }
          rejection =
              findRefusalReason(range).map(text -> ProducerTable.createRefusal(range, text));
        }
        if (rejection.isPresent()) {
          responses.add(rejection::get);
        } else {
          acceptRange(range, firstRow);
          acceptedIndexes.set(responses.size());
          responses.add(() -> ProducerTable.createAcceptance(range));
        }
        firstRow += range.getEventCount();
      }
      appendBatch();
    }
    // The sources name the pairs in turn, so only the other runs need balancing.
    if (isRecordCharged && !isPairNamed) {
      long acceptedCount = state.getOrder().getNextOffset() - firstOffset;
      state.getSinkPairs().recordEvents(sinkPair, Math.toIntExact(acceptedCount));
    }
    // Of all the nodes that apply the commit, only its proposer reads the responses.
    return new Outcome.RangeResponses(Lists.transform(responses, Supplier::get), acceptedIndexes);
  }

  /**
   * Returns the groups of ranges that no micro-batch spans. From version 7, each is one micro-batch
   * of the early dispatch, so that a rejected range changes no other. Before that, only the
   * accepted ranges count toward a boundary.
   */
  private List<List<ProducerRange>> splitRanges() {
    return state.getClusterVersion() >= ClusterVersion.V7 && command.getMaxBatchEvents() > 0
        ? RunBoundaries.splitRequests(
            command.getRangesList(), ProducerRange::getEventCount, command.getMaxBatchEvents())
        : List.of(command.getRangesList());
  }

  private Optional<String> findRefusalReason(ProducerRange range) {
    long charge =
        BacklogCharge.computeRecordCharge(resultBytes + range.getResultBytes())
            + (isRecordCharged
                ? 0
                : BacklogCharge.computeRecordCharge(command.getRecord().getPayloadBytes()));
    if (state.getBacklogBytes() + charge > command.getMaxBacklogBytes()) {
      return Optional.of("backlog.max_bytes is reached");
    }
    if (isObsolete) {
      return Optional.of("a later record of the source was committed first");
    }
    if (hasRemovedHolder) {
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

  private void acceptRange(ProducerRange range, int firstRow) {
    eventCount += range.getEventCount();
    labelledCount += range.getLabelledCount();
    resultBytes += range.getResultBytes();
    RowRange.Builder last = batchRows.isEmpty() ? null : batchRows.getLast();
    // The number of row ranges is limited, so commits of earlier formats must not merge them.
    if (last != null
        && command.getMaxBatchEvents() > 0
        && last.getFirstRow() + last.getRowCount() == firstRow) {
      last.setRowCount(last.getRowCount() + range.getEventCount());
    } else {
      batchRows.add(RowRange.newBuilder().setFirstRow(firstRow).setRowCount(range.getEventCount()));
    }
    batchRanges.add(range);
    state.getProducers().acceptRange(range);
  }

  private void appendBatch() {
    if (eventCount == 0) {
      return;
    }
    BatchOrder order = state.getOrder();
    state
        .getProducerCharges()
        .chargeBatch(
            order.getNextOffset(), batchRanges, command.getRecord().getPayloadBytes(), rowCount);
    // The number of spans is limited, so each micro-batch of an earlier version must start one.
    boolean mayExtendSpan =
        isRecordCharged && batchRows.size() == 1 && state.getClusterVersion() >= ClusterVersion.V5;
    if (!mayExtendSpan
        || !order.tryExtendLastSpan(
            batchRows.getFirst().getFirstRow(), eventCount, labelledCount, resultBytes)) {
      order.appendBatch(createEntry());
    }
    state.getSubscriptions().addResults(eventCount, resultBytes, limits.getResultSpanBytes());
    isRecordCharged = true;
    batchRanges.clear();
    batchRows.clear();
    eventCount = 0;
    labelledCount = 0;
    resultBytes = 0;
  }

  private OrderedBatch.Builder createEntry() {
    OrderedBatch.Builder entry =
        OrderedBatch.newBuilder()
            .setRecord(command.getRecord())
            .setSinkPair(sinkPair)
            .setEventCount(eventCount)
            .setLabelledCount(labelledCount)
            .setResultBytes(resultBytes);
    if (eventCount != rowCount) {
      batchRows.forEach(entry::addAcceptedRows);
    }
    return entry;
  }
}
