package io.ecstream.server.dispatch;

import static io.ecstream.server.runtime.Timeouts.PIECE_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.SCORING_OUTAGE_TIMEOUT_NANOS;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.metadata.BatchMemory;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.order.EarlyBindings;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.SinkProgress;
import io.ecstream.server.wire.Trainer;
import io.micrometer.core.instrument.Counter;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.TreeMap;

/**
 * Dispatches a source's run while its record is being synced, so that after the commit no result
 * waits for that source (journal/early-dispatch.md). The pieces wait at the processors, and the
 * manifests and labelled rows at the sinks, which send the versions once they have the commit.
 *
 * <p>The {@link DispatchPlanner} dispatches all other micro-batches after their commit: those of a
 * run that found the sinks' window full, and those that the commit has formed otherwise than
 * expected ({@link EarlyBindings}).
 */
final class EarlyDispatcher {
  /** The sources together may have this many windows of a pair dispatched and not committed. */
  private static final int MAX_UNCOMMITTED_WINDOWS = 2;

  /** After a later commit, the processors and sinks may drop the dispatch before they use it. */
  private static final long MAX_COMMIT_DELAY_NANOS = PIECE_TIMEOUT_NANOS / 2;

  private final Environment environment;
  private final MetadataReplica replica;
  private final SinkReports reports;
  private final DispatchLoader loader;
  private final BatchMemory memory;
  private final WindowScanner scanner;
  private final PairSelector pairSelector;
  private final Counter usedCounter;
  private final Counter repeatedCounter;

  /** The trainer that each committed micro-batch was dispatched for, until the planner takes it. */
  private final NavigableMap<Long, Trainer> trainersByBatch = new TreeMap<>();

  /** The micro-batches before this one are a backlog unless they have their results. */
  private final DelayedBatch backlogEndBatch = new DelayedBatch(SCORING_OUTAGE_TIMEOUT_NANOS);

  private int sourceCount;
  private long uncommittedBytes;

  EarlyDispatcher(
      Environment environment,
      ClusterConfig config,
      MetadataReplica replica,
      SinkReports reports,
      DispatchLoader loader,
      WindowScanner scanner) {
    this.environment = environment;
    this.replica = replica;
    this.reports = reports;
    this.loader = loader;
    this.scanner = scanner;
    memory = new BatchMemory(replica.getJobs(), config.dataPieceCount());
    pairSelector = new PairSelector(reports, environment.getNodeId().hashCode());
    usedCounter = registerCounter(environment, "used");
    repeatedCounter = registerCounter(environment, "repeated");
    replaceConfig(config);
  }

  private static Counter registerCounter(Environment environment, String outcome) {
    return Counter.builder("ecstream.holder.early.batches")
        .description("Committed micro-batches of the runs that were dispatched before their commit")
        .tag("outcome", outcome)
        .register(environment.getMeterRegistry());
  }

  void replaceConfig(ClusterConfig config) {
    sourceCount = config.getNodeIds(NodeRole.SOURCE).size();
  }

  void poll(long nowNanos) {
    backlogEndBatch.recordBatch(replica.getState().getOrder().getNextBatch(), nowNanos);
  }

  /** If the result is present, {@code sendListener} runs later, once every message is sent. */
  Optional<EarlyRun> tryDispatchRun(UncommittedRun run, Runnable sendListener) {
    if (!isEligible(run)) {
      return Optional.empty();
    }
    OptionalInt selectedPair =
        pairSelector.selectPair(
            replica.getState().getSinkPairs().listPairs(), environment.getNanoTime());
    if (selectedPair.isEmpty()) {
      return Optional.empty();
    }
    int sinkPair = selectedPair.getAsInt();
    BatchOrder order = replica.getState().getOrder();
    ProcessorPool.Choice choice = reports.getPair(sinkPair).createChoice(environment.getNetwork());
    if (!hasRoom(sinkPair, order) || !loader.hasCapacity() || !loader.hasProcessors(choice)) {
      return Optional.empty();
    }
    List<OrderedBatch> entries = run.predictEntries(order, sinkPair);
    List<Dispatch> dispatches =
        loader.dispatchEarly(entries, run.payload(), reports.getTrainer(), choice, sendListener);
    long byteCount = entries.stream().mapToLong(memory::computeBytes).sum();
    long startNanos = environment.getNanoTime();
    uncommittedBytes += byteCount;
    return Optional.of(
        new EarlyRun(
            sinkPair,
            () -> {
              uncommittedBytes -= byteCount;
              recordCommit(run, dispatches, environment.getNanoTime() - startNanos);
            }));
  }

  /**
   * Returns the trainer for which a micro-batch was dispatched early, or {@code TRAINER_NONE} if it
   * needs a dispatch. Any later call for it returns that too.
   */
  Trainer takeTrainer(long batch) {
    Trainer trainer = trainersByBatch.remove(batch);
    return trainer == null ? Trainer.TRAINER_NONE : trainer;
  }

  /**
   * Under {@code coded} the rate is low, and few runs are in flight that one source could delay. A
   * value that was validated under an earlier job may be infinite under the current one.
   */
  private boolean isEligible(UncommittedRun run) {
    MetadataState state = replica.getState();
    Trainer trainer = reports.getTrainer();
    return state.getClusterVersion() >= ClusterVersion.V5
        && replica.isDefinitionVerified()
        && (trainer == Trainer.TRAINER_SINK || trainer == Trainer.TRAINER_HOLDER)
        && run.ranges().stream().allMatch(replica.getJobs()::isValidationCurrent);
  }

  /**
   * Is false while the pair has a backlog, which only the holders' disks can absorb. The credit
   * limits a shorter queue. The congestion window must not, because it shrinks at each hedge, and
   * slow holders would then cause further hedges (journal/flow-control.md).
   */
  private boolean hasRoom(int sinkPair, BatchOrder order) {
    SinkProgress window = reports.getPair(sinkPair).getFastest();
    boolean hasBacklog = window.getNextBatch() < backlogEndBatch.getBatch();
    int batchLimit = hasBacklog ? window.getWindowBatches() : Integer.MAX_VALUE;
    return window.getWindowBatches() > 0
        && uncommittedBytes * sourceCount < MAX_UNCOMMITTED_WINDOWS * window.getWindowBytes()
        && scanner.findEndBatch(window, batchLimit, order) >= order.getNextBatch();
  }

  private void recordCommit(UncommittedRun run, List<Dispatch> dispatches, long delayNanos) {
    BatchOrder order = replica.getState().getOrder();
    trainersByBatch.headMap(order.getCheckpoint().getNextBatch()).clear();
    int usedCount = 0;
    for (Dispatch dispatch :
        delayNanos < MAX_COMMIT_DELAY_NANOS ? dispatches : List.<Dispatch>of()) {
      Set<Long> batches =
          EarlyBindings.findBoundBatches(
              EarlyBindings.createBinding(dispatch.entries()),
              order,
              replica.getState().getClusterVersion());
      batches.forEach(batch -> trainersByBatch.put(batch, dispatch.trainer()));
      usedCount += batches.size();
    }
    int repeatedCount = order.listRunEntries(run.record().getId()).size() - usedCount;
    usedCounter.increment(usedCount);
    repeatedCounter.increment(repeatedCount);
    if (repeatedCount == 0) {
      loader.releasePayload(run.record());
    }
  }
}
