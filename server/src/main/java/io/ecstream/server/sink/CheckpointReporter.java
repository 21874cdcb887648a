package io.ecstream.server.sink;

import static io.ecstream.server.runtime.Timeouts.CHECKPOINT_STALL_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.PROGRESS_REPORT_INTERVAL_NANOS;

import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.models.UptimeClock;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.results.ResultStore;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.tables.CheckpointTables;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.ReportSinkProgress;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;

/** Tells the controllers what this sink has synced, and proposes checkpoints to release payload. */
final class CheckpointReporter {
  private static final int MAX_CANDIDATE_COUNT = 64;

  private final Environment environment;
  private final MetadataReplica replica;
  private final CheckpointTables tables;
  private final Interval reportInterval = Interval.ofNanos(PROGRESS_REPORT_INTERVAL_NANOS);

  /** Recent checkpoints, oldest first, whose results were not yet safe. */
  private final List<Checkpoint> candidates = new ArrayList<>();

  private final UptimeClock uptimeClock = new UptimeClock();
  private boolean isReporting;
  private Outcome lastOutcome = Outcome.APPLIED;
  private long clusterBatch = -1;

  /** Since when the cluster's checkpoint has not advanced although later results are safe. */
  private long stallStartNanos;

  CheckpointReporter(Environment environment, MetadataReplica replica, CheckpointTables tables) {
    this.tables = tables;
    this.environment = environment;
    this.replica = replica;
    stallStartNanos = environment.getNanoTime();
  }

  void poll(Checkpoint sinkCheckpoint, ResultStore store, int sinkPair, long nowNanos) {
    MetadataState state = replica.getState();
    long checkpointBatch = state.getOrder().getCheckpoint().getNextBatch();
    if (checkpointBatch != clusterBatch || !replica.isConnected()) {
      clusterBatch = checkpointBatch;
      stallStartNanos = nowNanos;
    }
    if (isReporting || !reportInterval.tryRestart(nowNanos)) {
      return;
    }
    addCandidate(sinkCheckpoint);
    candidates.removeIf(candidate -> candidate.getNextBatch() <= checkpointBatch);
    if (!hasSafeResults()) {
      stallStartNanos = nowNanos;
    }

    long uptimeMillis = uptimeClock.readMillis(state.getOrder().getCheckpoint(), nowNanos);
    ReportSinkProgress.Builder report =
        ReportSinkProgress.newBuilder()
            .setSinkPair(sinkPair)
            .setSyncedOffset(store.getSyncedOffset());
    tables
        .streamProposable(candidates)
        .filter(candidate -> state.areResultsSafe(candidate.getNextOffset()))
        .findFirst()
        .ifPresent(
            safe ->
                report.setCheckpoint(
                    safe.toBuilder()
                        .setUptimeMillis(uptimeMillis)
                        .setReportTimeMillis(environment.getUnixTimeMillis())));
    // Released results need no copy, so a synced offset that moves below them is not proposed.
    long retainedOffset = state.getSubscriptions().getRetainedOffset();
    if (report.hasCheckpoint()
        || Math.max(retainedOffset, report.getSyncedOffset())
            != Math.max(retainedOffset, state.getSyncedOffset(environment.getNodeId(), sinkPair))) {
      isReporting = true;
      replica.submitCommand(
          Command.newBuilder().setReportSinkProgress(report),
          outcome -> {
            isReporting = false;
            lastOutcome = outcome;
          });
    }
  }

  /** Returns why no input is released, if only this sink's checkpoint is missing for that. */
  Optional<String> findFailure(long nowNanos) {
    long stallNanos = nowNanos - stallStartNanos;
    if (!hasSafeResults()
        || stallNanos
            < CHECKPOINT_STALL_TIMEOUT_NANOS
                + CheckpointTables.computeMaxDelayNanos(candidates.getLast())) {
      return Optional.empty();
    }
    return Optional.of(
        "the checkpoint has not advanced for %d s, so no input is released: %s"
            .formatted(TimeUnit.NANOSECONDS.toSeconds(stallNanos), describeStall()));
  }

  private boolean hasSafeResults() {
    return !candidates.isEmpty()
        && replica.getState().areResultsSafe(candidates.getFirst().getNextOffset());
  }

  private String describeStall() {
    if (tables.streamProposable(candidates).findAny().isEmpty()) {
      return "its hashed weights are not stored in two zones; check that the sources and sinks are running, and have disk space";
    }
    return lastOutcome instanceof Outcome.Failed failed
        ? "its proposal has failed: " + failed.status().getDescription()
        : "the controllers have not accepted its proposal";
  }

  private void addCandidate(Checkpoint sinkCheckpoint) {
    if (candidates.isEmpty()
        || candidates.getLast().getNextBatch() < sinkCheckpoint.getNextBatch()) {
      if (candidates.size() == MAX_CANDIDATE_COUNT) {
        for (int index = MAX_CANDIDATE_COUNT - 1; index > 0; index -= 2) {
          candidates.remove(index);
        }
      }
      candidates.add(sinkCheckpoint);
    }
  }
}
