package io.ecstream.server.simulation;

import com.google.protobuf.ByteString;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.runtime.Checksums;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.simulation.SimulatedNode.ResultId;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.SinkPairState;
import io.ecstream.verify.check.Invariant;
import java.util.List;
import java.util.function.LongSupplier;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/** Compares what the disks hold with what must be retained (P1, P2) and may be retained (P7). */
final class RetentionChecker {
  private final SimulatedCluster cluster;
  private final CommittedHistory history;
  private final LongSupplier consumedOffset;
  private final TableChecker tables;

  /** {@code consumedOffset} is the offset below which every subscriber has saved the results. */
  RetentionChecker(SimulatedCluster cluster, LongSupplier consumedOffset) {
    this.cluster = cluster;
    this.consumedOffset = consumedOffset;
    history = cluster.history;
    tables = new TableChecker(cluster, this::countCopies);

    history.addBatchListener(this::checkTwoSyncedCopies);
    history.addBatchListener(batch -> checkBacklogBound());
    history.addMembershipListener(this::checkRemainingCopies);
    listHolders().forEach(this::observeNode);
    cluster.setAdditionListener(this::observeNode);
  }

  /** Returns whether nothing that an earlier disk fault destroyed is still needed and missing. */
  boolean isDamageRepaired() {
    return tables.isDamageRepaired()
        && listHolders().stream()
            .allMatch(
                node ->
                    !node.hasUnassessedDamage()
                        && node.payloadTracker.getLostKeys().stream()
                            .allMatch(history.getState()::isRecordObsolete)
                        && node.resultTracker.getLostKeys().stream()
                            .allMatch(
                                id -> isOnBothSinksIfNeeded(id.sinkPair(), id.firstOffset())));
  }

  boolean hasTwoPayloadCopies() {
    return streamRetainedBatches()
        .allMatch(
            batch ->
                streamHolders(batch)
                    .allMatch(node -> node.payloadTracker.isHeld(batch.getRecord().getId())));
  }

  boolean hasTwoResultCopies() {
    return history.getExpectedResults().getResultsFrom(getRetainedOffset()).stream()
        .allMatch(
            batch ->
                history.getState().getSinkPairs().listPairs().stream()
                    .allMatch(
                        pair -> isOnBothSinksIfNeeded(pair.getNumber(), batch.getFirstOffset())));
  }

  boolean isAllSpaceReleased() {
    return history.getState().getBacklogBytes() == 0
        && tables.isSpaceReleased()
        && listHolders().stream()
            .allMatch(node -> node.payloadTracker.isEmpty() && node.resultTracker.isEmpty());
  }

  private List<SimulatedNode> listHolders() {
    return cluster.getNodes(NodeRole.SOURCE, NodeRole.SINK);
  }

  private void observeNode(SimulatedNode node) {
    tables.observeNode(node);
    node.payloadTracker.setReleaseListener(id -> checkPayloadRelease(node, id));
    node.resultTracker.setReleaseListener(id -> checkResultRelease(node, id));
    node.payloadTracker.setAppendListener(
        (key, payload) -> checkPayloadChecksum(node, key, payload));
  }

  /** The disk of a removed node may be erased at once. */
  private void checkRemainingCopies() {
    streamRetainedBatches().filter(OrderedBatch::hasRecord).forEach(this::checkTwoSyncedCopies);
    long checkpointOffset = history.getState().getOrder().getCheckpoint().getNextOffset();
    for (ResultBatch batch : history.getExpectedResults().getResultsFrom(getRetainedOffset())) {
      long offset = batch.getFirstOffset();
      Invariant.ACKNOWLEDGED_EVENTS_ARE_SAVED.requireCondition(
          offset >= checkpointOffset || areResultsSafe(offset),
          () -> "the members lack two copies of the results at offset " + offset);
    }
  }

  private boolean areResultsSafe(long firstOffset) {
    return isConsumed(firstOffset)
        || countCopies(
                listHolders().stream()
                    .filter(
                        holder ->
                            holder.resultTracker.isHeldOrLost(holder.getResultId(firstOffset))))
            >= 2;
  }

  /** Counts the zones of {@code holders} or, if all active members share one zone, the nodes. */
  private long countCopies(Stream<SimulatedNode> holders) {
    boolean isSingleZone =
        listHolders().stream()
                .filter(node -> history.getState().getMembers().isActive(node.config.id()))
                .map(node -> node.config.getZoneOrHost())
                .distinct()
                .count()
            <= 1;
    return holders
        .map(node -> isSingleZone ? node.config.id() : node.config.getZoneOrHost())
        .distinct()
        .count();
  }

  private void checkTwoSyncedCopies(OrderedBatch batch) {
    RecordId id = batch.getRecord().getId();
    long copyCount =
        countCopies(
            streamHolders(batch)
                .filter(node -> !node.isRemoved() && node.payloadTracker.isHeldOrLost(id)));
    Invariant.ACKNOWLEDGED_EVENTS_ARE_SAVED.requireCondition(
        copyCount >= 2,
        () ->
            "micro-batch "
                + batch.getBatch()
                + " is committed with "
                + copyCount
                + " synced copies");
  }

  private void checkBacklogBound() {
    long payloadBytes =
        streamRetainedBatches()
            .map(OrderedBatch::getRecord)
            .distinct()
            .mapToLong(RecordReference::getPayloadBytes)
            .sum();
    long resultBytes =
        history.getExpectedResults().getResultsFrom(getRetainedOffset()).stream()
            .mapToLong(ResultBatch::getSerializedSize)
            .sum();
    long backlogBytes = Math.max(payloadBytes + resultBytes, history.getState().getBacklogBytes());
    Invariant.BACKLOG_IS_BOUNDED.requireCondition(
        backlogBytes <= cluster.config.settings().maxBacklogBytes(),
        () -> "the backlog has " + backlogBytes + " bytes");
  }

  /** The release of a record that commits later is caught by {@link #checkTwoSyncedCopies}. */
  private void checkPayloadRelease(SimulatedNode node, RecordId id) {
    history
        .findBatch(id)
        .ifPresent(
            batch -> {
              Invariant.ACKNOWLEDGED_EVENTS_ARE_SAVED.requireCondition(
                  areResultsSafe(batch.getFirstOffset())
                      && batch.getBatch()
                          < history.getState().getOrder().getCheckpoint().getNextBatch(),
                  () ->
                      "%s released the payload of micro-batch %d before its results and a checkpoint were safe"
                          .formatted(node, batch.getBatch()));
            });
  }

  private void checkResultRelease(SimulatedNode node, ResultId id) {
    long firstOffset = id.firstOffset();
    Invariant.RETENTION_FOLLOWS_POSITIONS.requireCondition(
        isConsumed(firstOffset) || id.sinkPair() != history.getSinkPair(firstOffset),
        () -> node + " released the unconsumed results at offset " + firstOffset);
  }

  private static void checkPayloadChecksum(SimulatedNode node, ByteString key, ByteString payload) {
    Invariant.ACKNOWLEDGED_EVENTS_ARE_SAVED.requireCondition(
        Checksums.computeCrc32c(payload)
            == Protobufs.parseMessage(RecordReference.parser(), key).getChecksum(),
        () -> node + " stores a payload that does not match its source's checksum");
  }

  /** A pair needs its results and placeholders from its first offset to its end. */
  private boolean isOnBothSinksIfNeeded(int sinkPair, long firstOffset) {
    SinkPairState pair = history.getState().getSinkPairs().findPair(sinkPair);
    return getEndOffset(firstOffset) <= getRetainedOffset()
        || pair == null
        || !pair.hasFirstOffset()
        || firstOffset < pair.getFirstOffset()
        || (pair.hasEndOffset() && firstOffset >= pair.getEndOffset())
        || pair.getSinkIdsList().stream()
            .allMatch(
                id ->
                    cluster.getNode(id).resultTracker.isHeld(new ResultId(sinkPair, firstOffset)));
  }

  private boolean isConsumed(long firstOffset) {
    return getEndOffset(firstOffset) <= consumedOffset.getAsLong();
  }

  private long getRetainedOffset() {
    return history.getState().getSubscriptions().getRetainedOffset();
  }

  private long getEndOffset(long firstOffset) {
    ResultBatch batch = history.getExpectedResults().getBatchAt(firstOffset);
    return firstOffset + Columns.countEvents(batch.getEvents());
  }

  private Stream<OrderedBatch> streamRetainedBatches() {
    BatchOrder order = history.getState().getOrder();
    return LongStream.range(order.getCheckpoint().getNextBatch(), order.getNextBatch())
        .mapToObj(order::getBatch);
  }

  private Stream<SimulatedNode> streamHolders(OrderedBatch batch) {
    return batch.getRecord().getHolderIdsList().stream().map(cluster::getNode);
  }
}
