package io.ecstream.server.source;

import io.ecstream.config.ClusterConfig;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.metadata.MetadataReplica;
import io.ecstream.server.metadata.Outcome;
import io.ecstream.server.metadata.ProducerTable;
import io.ecstream.server.payload.PayloadFormat;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.StageTimers;
import io.ecstream.server.runtime.StageTimers.Stage;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.LoadReport;
import io.ecstream.server.wire.RecordReference;
import java.util.BitSet;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.IntConsumer;
import java.util.function.Supplier;

/** Takes a run through its two syncs and its commit. */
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

  private final Environment environment;
  private final MetadataReplica replica;
  private final RecordReplicator replicator;
  private final LatencyMeter meter;
  private final Supplier<LoadReport> reports;
  private final IntConsumer syncListener;
  private final StageTimers stages;
  private final int maxBatchEvents;

  /** {@code syncListener} gets the event count of each run whose syncs have ended. */
  RunCommitter(
      Environment environment,
      ClusterConfig config,
      MetadataReplica replica,
      RecordReplicator replicator,
      LatencyMeter meter,
      Supplier<LoadReport> reports,
      IntConsumer syncListener) {
    this.environment = environment;
    this.replica = replica;
    this.replicator = replicator;
    this.meter = meter;
    this.reports = reports;
    this.syncListener = syncListener;
    stages = new StageTimers(environment.getMeterRegistry());
    maxBatchEvents = config.job().getBatchEventLimit();
  }

  void commitRun(PackedRun run, Consumer<RunOutcome> completion) {
    List<PendingRequest> requests = run.requests();
    long startNanos = environment.getNanoTime();
    int sampleCount = Math.min(requests.size(), MAX_TIMED_REQUESTS);
    for (int sample = 0; sample < sampleCount; sample++) {
      PendingRequest request = requests.get(sample * requests.size() / sampleCount);
      stages.recordTime(Stage.QUEUE, startNanos - request.arrivalNanos());
    }
    replicator.replicateRecord(
        PayloadFormat.writePayload(run.segments()),
        record -> {
          stages.recordTime(Stage.STORE, environment.getNanoTime() - startNanos, sampleCount);
          proposeRun(requests, record, completion);
        });
  }

  private void proposeRun(
      List<PendingRequest> requests,
      RecordReference.Builder record,
      Consumer<RunOutcome> completion) {
    record.setRowCount(
        requests.stream().mapToInt(request -> request.getRange().getEventCount()).sum());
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
