package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.EARLY_DISPATCH_TIMEOUT_NANOS;

import com.google.common.base.Preconditions;
import com.google.common.collect.Lists;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.HedgePolicy;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.dispatch.EarlyRun;
import io.ecstream.server.dispatch.UncommittedRun;
import io.ecstream.server.holder.NodeServices;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.producers.ProducerTable;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.payload.PayloadFormat;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.StageTimers;
import io.ecstream.server.runtime.StageTimers.Stage;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.LoadReport;
import io.ecstream.server.wire.RecordReference;
import java.util.ArrayDeque;
import java.util.BitSet;
import java.util.List;
import java.util.Optional;
import java.util.Queue;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes a run through its two syncs, its early dispatch and its commit. The proposal waits until
 * the messages of that dispatch are sent, so that a later stall of this source delays no other's
 * run. After a timeout it stops waiting, and the sinks request the run from a holder as after a
 * lost message.
 */
final class RunCommitter {
  /**
   * The end of a run.
   *
   * @param outcome has a response for each request, unless the outcome is unknown
   * @param isOrdered false if no request was accepted, as when earlier attempts had committed all
   */
  record RunOutcome(Outcome outcome, boolean isOrdered) {}

  /** The stages of a run with more requests are timed for this many, evenly spaced. */
  private static final int MAX_TIMED_REQUESTS = 64;

  /**
   * Behind a longer wait for the syncs, producers repeat their requests at the other of two
   * sources. Early dispatches of both attempts would overload its link too
   * (journal/two-sources.md).
   */
  private static final long MAX_EARLY_SYNC_WAIT_NANOS = 2 * HedgePolicy.MARGIN_NANOS;

  private static final class UnproposedRun {
    final List<AdmittedRequest> requests;
    final Consumer<RunOutcome> completion;
    final long startNanos;
    Optional<EarlyRun> earlyRun = Optional.empty();
    boolean isDispatchSent;

    /** Null until the syncs have ended. */
    RecordReference.@Nullable Builder record;

    long syncEndNanos;

    UnproposedRun(
        List<AdmittedRequest> requests, Consumer<RunOutcome> completion, long startNanos) {
      this.requests = requests;
      this.completion = completion;
      this.startNanos = startNanos;
    }
  }

  private final Environment environment;
  private final NodeServices services;
  private final MetadataReplica replica;
  private final RecordReplicator replicator;
  private final LatencyMeter meter;
  private final Supplier<LoadReport> reports;
  private final IntConsumer syncListener;
  private final StageTimers stages;
  private final int maxBatchEvents;
  private final Queue<UnproposedRun> unproposedRuns = new ArrayDeque<>();
  private int sourceCount;
  private long lastProposedIndex = -1;

  /** {@code syncListener} gets the event count of each run whose syncs have ended. */
  RunCommitter(
      Environment environment,
      ClusterConfig config,
      NodeServices services,
      RecordReplicator replicator,
      LatencyMeter meter,
      Supplier<LoadReport> reports,
      IntConsumer syncListener) {
    this.environment = environment;
    this.services = services;
    replica = services.getReplica();
    this.replicator = replicator;
    this.meter = meter;
    this.reports = reports;
    this.syncListener = syncListener;
    stages = new StageTimers(environment.getMeterRegistry());
    maxBatchEvents = config.job().getBatchEventLimit();
    sourceCount = config.getNodeIds(NodeRole.SOURCE).size();
  }

  void setSourceCount(int sourceCount) {
    this.sourceCount = sourceCount;
  }

  void commitRun(PackedRun packed, Consumer<RunOutcome> completion) {
    List<AdmittedRequest> requests = packed.requests();
    long startNanos = environment.getNanoTime();
    int sampleCount = Math.min(requests.size(), MAX_TIMED_REQUESTS);
    for (int sample = 0; sample < sampleCount; sample++) {
      AdmittedRequest request = requests.get(sample * requests.size() / sampleCount);
      stages.recordTime(Stage.QUEUE, startNanos - request.arrivalNanos());
    }
    boolean mayDispatchEarly =
        sourceCount > 2 || replicator.getOldestWaitNanos(startNanos) <= MAX_EARLY_SYNC_WAIT_NANOS;
    UnproposedRun run = new UnproposedRun(requests, completion, startNanos);
    unproposedRuns.add(run);
    PendingRecord pending =
        replicator.replicateRecord(
            PayloadFormat.writePayload(packed.segments()),
            record -> {
              run.record = record.setRowCount(countRows(requests));
              run.syncEndNanos = environment.getNanoTime();
              proposeReadyRuns();
            });
    // Another first holder would not know of the early dispatch, and would repeat it.
    if (mayDispatchEarly && pending.wasSentTo(CopyCandidates.LOCAL_INDEX)) {
      dispatchEarly(run, pending);
    }
  }

  private void dispatchEarly(UnproposedRun run, PendingRecord pending) {
    UncommittedRun uncommitted =
        new UncommittedRun(
            pending.createReference().setRowCount(countRows(run.requests)).build(),
            pending.record.getPayload(),
            Lists.transform(run.requests, AdmittedRequest::getRange),
            maxBatchEvents);
    run.earlyRun =
        services
            .getDispatchStages()
            .tryDispatchEarly(
                uncommitted,
                () -> {
                  run.isDispatchSent = true;
                  proposeReadyRuns();
                });
  }

  private static int countRows(List<AdmittedRequest> requests) {
    return requests.stream().mapToInt(request -> request.getRange().getEventCount()).sum();
  }

  /** Call in each poll. A source must commit its records in the order in which they started. */
  void proposeReadyRuns() {
    while (!unproposedRuns.isEmpty()) {
      UnproposedRun run = unproposedRuns.element();
      RecordReference.Builder record = run.record;
      if (record == null
          || (run.earlyRun.isPresent()
              && !run.isDispatchSent
              && environment.getNanoTime() - run.syncEndNanos < EARLY_DISPATCH_TIMEOUT_NANOS)) {
        return;
      }
      unproposedRuns.remove();
      stages.recordTime(
          Stage.STORE,
          environment.getNanoTime() - run.startNanos,
          Math.min(run.requests.size(), MAX_TIMED_REQUESTS));
      proposeRun(run, record);
    }
  }

  private void proposeRun(UnproposedRun run, RecordReference.Builder record) {
    // The commit makes every uncommitted record with a lower index obsolete.
    Preconditions.checkState(
        record.getId().getIndex() > lastProposedIndex,
        "record %s is proposed after record %s",
        record.getId().getIndex(),
        lastProposedIndex);
    lastProposedIndex = record.getId().getIndex();
    List<AdmittedRequest> requests = run.requests;
    Consumer<RunOutcome> completion =
        outcome -> {
          run.earlyRun.ifPresent(earlyRun -> earlyRun.finishRun().run());
          run.completion.accept(outcome);
        };
    syncListener.accept(record.getRowCount());
    CommitRecord.Builder command =
        CommitRecord.newBuilder()
            .setRecord(record)
            .setReport(reports.get())
            .setMaxBacklogBytes(replica.getMaxBacklogBytes())
            .setMaxBatchEvents(maxBatchEvents);
    if (record.getHolderIdsCount() == 0) {
      // A commit without ranges lets the holder of a single copy reclaim it.
      replica.submitCommand(Command.newBuilder().setCommitRecord(command), _ -> {});
      List<ProduceResponse> refusals =
          requests.stream()
              .map(
                  request ->
                      ProducerTable.createRefusal(
                          request.getRange(), "two nodes could not sync the events"))
              .toList();
      completion.accept(new RunOutcome(new Outcome.RangeResponses(refusals, new BitSet()), false));
      return;
    }
    run.earlyRun.ifPresent(earlyRun -> command.setSinkPair(earlyRun.sinkPair()));
    requests.forEach(request -> command.addRanges(request.getRange()));
    long startNanos = environment.getNanoTime();
    replica.submitCommand(
        Command.newBuilder().setCommitRecord(command),
        outcome -> {
          long nowNanos = environment.getNanoTime();
          stages.recordTime(
              Stage.COMMIT, nowNanos - startNanos, Math.min(requests.size(), MAX_TIMED_REQUESTS));
          meter.recordCommit(nowNanos - startNanos, nowNanos);
          boolean isOrdered =
              replica.getState().getOrder().findRetainedRecord(record.getId()) != null;
          completion.accept(new RunOutcome(outcome, isOrdered));
        });
  }
}
