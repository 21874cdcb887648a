package io.ecstream.server.holder;

import static io.ecstream.server.runtime.Timeouts.INPUT_LOSS_TIMEOUT_NANOS;

import io.ecstream.server.metadata.TableRules;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.wire.CopyReport;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.SinkPairState;
import io.micrometer.core.instrument.Gauge;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Concludes from the {@link CopyReport}s that the input of a run is lost. Every source and sink has
 * one, and all reach the same conclusion.
 *
 * <p>A loss starts when all of these have held for {@code INPUT_LOSS_TIMEOUT_NANOS}:
 *
 * <ul>
 *   <li>Both sinks of a pair report, and the one that is ahead is stalled at a micro-batch.
 *   <li>Every holder of its record reports that it has no copy.
 *   <li>No other node reports that it has one.
 * </ul>
 *
 * <p>No node reports a copy of a micro-batch whose hashed weights are lost, since it cannot be
 * scored either.
 *
 * <p>So a silent node never starts a loss. It ends none either: a loss ends only when a node
 * reports a copy, when the pair passes the micro-batch, or at a skip.
 */
public final class InputLossDetector {
  private static final Logger LOGGER = LoggerFactory.getLogger(InputLossDetector.class);

  /** Bounds the payload that one evaluation sends. */
  private static final int MAX_SUPPLIED_RECORD_COUNT = 8;

  private final String nodeId;
  private final MetadataReplica replica;
  private final PayloadHolder holder;
  private final CopyReports reports;

  /** The latest evaluation's reports, by node id. */
  private Map<String, CopyReport> currentReports = Map.of();

  /** By micro-batch: since when the conditions of a loss have held. */
  private Map<Long, Long> startNanosByBatch = Map.of();

  /** Volatile for the gauge. */
  private volatile @Nullable InputLoss loss;

  InputLossDetector(
      Environment environment, MetadataReplica replica, PayloadHolder holder, CopyReports reports) {
    nodeId = environment.getNodeId();
    this.replica = replica;
    this.holder = holder;
    this.reports = reports;
    reports.addContributor(this::describeInput);
    Gauge.builder("ecstream.lost.input", () -> loss == null ? 0 : 1)
        .description("1 while output has stopped at events whose input no node has")
        .register(environment.getMeterRegistry());
  }

  public Optional<InputLoss> findLoss() {
    return Optional.ofNullable(loss);
  }

  /** Call when lost input has been skipped. */
  void clearLoss() {
    loss = null;
    startNanosByBatch = Map.of();
  }

  /** Call after each report of this node. */
  void evaluateReports(long nowNanos) {
    currentReports = reports.findCurrentReports(nowNanos);
    if (loss != null && hasEnded(loss)) {
      LOGGER.info("Output is no longer stopped at offset {}", loss.entry().getFirstOffset());
      loss = null;
    }
    Map<Long, Long> previousStartNanos = startNanosByBatch;
    startNanosByBatch = new HashMap<>();
    for (SinkPairState pair : replica.getState().getSinkPairs().listPairs()) {
      OrderedBatch entry = findStalledEntry(pair);
      if (entry == null || !isAbsentOnEveryHolder(entry)) {
        continue;
      }
      if (hasCopy(entry.getBatch())) {
        listSuppliedRecords(entry).forEach(this::supplyHolders);
        continue;
      }
      long startNanos = previousStartNanos.getOrDefault(entry.getBatch(), nowNanos);
      startNanosByBatch.put(entry.getBatch(), startNanos);
      if (nowNanos - startNanos >= INPUT_LOSS_TIMEOUT_NANOS
          && (loss == null || entry.getBatch() < loss.entry().getBatch())) {
        loss =
            new InputLoss(
                entry,
                findRunEndOffset(entry),
                pair.getNumber(),
                TableRules.lacksTable(replica.getState(), entry));
        LOGGER.error("Output has stopped, and new events are refused: {}", loss.describeLoss());
      }
    }
  }

  private void describeInput(CopyReport.Builder report) {
    for (CopyReport other : currentReports.values()) {
      OrderedBatch entry = other.getIsStalled() ? findMicroBatch(other.getNextBatch()) : null;
      if (entry != null) {
        report.putHasInput(
            entry.getBatch(),
            !entry.hasSkip()
                && holder.getStore().canSupplyRecord(entry.getRecord())
                && !TableRules.lacksTable(replica.getState(), entry));
      }
    }
  }

  private boolean hasEnded(InputLoss current) {
    long batch = current.entry().getBatch();
    SinkPairState pair = replica.getState().getSinkPairs().findPair(current.sinkPair());
    return pair == null
        || findMicroBatch(batch) == null
        || hasCopy(batch)
        || pair.getSinkIdsList().stream()
            .map(currentReports::get)
            .anyMatch(report -> report != null && report.getNextBatch() > batch);
  }

  /** Returns null for a joining pair and past the end of a retired one, which delay no output. */
  private @Nullable OrderedBatch findStalledEntry(SinkPairState pair) {
    if (!pair.hasFirstOffset() || !currentReports.keySet().containsAll(pair.getSinkIdsList())) {
      return null;
    }
    return pair.getSinkIdsList().stream()
        .map(currentReports::get)
        .max(Comparator.comparingLong(CopyReport::getNextBatch))
        .filter(CopyReport::getIsStalled)
        .map(report -> findMicroBatch(report.getNextBatch()))
        .filter(entry -> !pair.hasEndOffset() || entry.getFirstOffset() < pair.getEndOffset())
        .orElse(null);
  }

  /** A skip may have kept only the results of {@code entry}, and any node can have those. */
  private boolean isAbsentOnEveryHolder(OrderedBatch entry) {
    List<String> holderIds =
        entry.hasSkip()
            ? SurveyedNodes.listIds(replica.getState())
            : entry.getRecord().getHolderIdsList();
    return !entry.getSkip().getDropsResults()
        && holderIds.stream()
            .map(currentReports::get)
            .allMatch(
                report -> report != null && !report.getHasInputOrDefault(entry.getBatch(), true));
  }

  private boolean hasCopy(long batch) {
    return currentReports.values().stream()
        .anyMatch(report -> report.getHasInputOrDefault(batch, false));
  }

  /** The holders probably lack their next records too, and each would cause another stall. */
  private List<RecordReference> listSuppliedRecords(OrderedBatch first) {
    return replica.getState().getOrder().listSpans(first.getBatch()).stream()
        .limit(MAX_SUPPLIED_RECORD_COUNT)
        .map(span -> span.getFirst().getRecord())
        .filter(record -> hasSameHolders(record, first.getRecord()))
        .distinct()
        .toList();
  }

  private static boolean hasSameHolders(RecordReference first, RecordReference second) {
    return Set.copyOf(first.getHolderIdsList()).equals(Set.copyOf(second.getHolderIdsList()));
  }

  /** Sends this node's copy, if any. Holders fetch only from each other, and not a third copy. */
  private void supplyHolders(RecordReference record) {
    record.getHolderIdsList().stream()
        .filter(holderId -> !holderId.equals(nodeId))
        .forEach(holderId -> holder.handleFetchRecord(holderId, record.getId()));
  }

  private long findRunEndOffset(OrderedBatch first) {
    OrderedBatch last = first;
    for (OrderedBatch next = first;
        next != null && next.getRecord().getId().equals(first.getRecord().getId());
        next = findMicroBatch(next.getBatch() + 1)) {
      last = next;
    }
    return last.getFirstOffset() + last.getEventCount();
  }

  /** Returns null unless {@code batch} is a retained micro-batch. */
  private @Nullable OrderedBatch findMicroBatch(long batch) {
    BatchOrder order = replica.getState().getOrder();
    boolean isRetained =
        batch >= order.getCheckpoint().getNextBatch() && batch < order.getNextBatch();
    return isRetained && order.getBatch(batch).hasRecord() ? order.getBatch(batch) : null;
  }
}
