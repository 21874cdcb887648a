package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.CLIENT_HEARTBEAT_INTERVAL_NANOS;

import io.ecstream.protocol.HedgePolicy;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.holder.NodeServices;
import io.ecstream.server.membership.ClusterView;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;

/**
 * Tells each Produce call whether this source can commit, its credit, and the other sources. {@link
 * ProduceCall#isHeartbeatDue} says when. A call without requests gets only the changes.
 */
final class HeartbeatSender {
  /** Spreads a change over time, since a burst to all idle calls would stall the role thread. */
  private static final int IDLE_UPDATES_PER_INTERVAL = 128;

  /**
   * Each further group of this many waiting calls lengthens their interval. Otherwise a source that
   * falls behind would send up to 50 heartbeats a second on each call, and fall further behind.
   */
  private static final int WAITING_CALLS_PER_INTERVAL = 128;

  private static final int MAX_ADDED_INTERVAL_COUNT = 9;

  /** Producers begin to hedge at about this latency. */
  private static final long LATE_COMMIT_NANOS = 2 * HedgePolicy.MARGIN_NANOS;

  /** A source that has not committed for this long may have failed, and so lets them hedge. */
  private static final long PROGRESS_TIMEOUT_NANOS = 2 * LATE_COMMIT_NANOS;

  private final ClusterView view;
  private final MetadataReplica replica;
  private final RunBuilder runs;
  private final RecordReplicator replicator;
  private final SourceWeights weights;
  private final List<ProduceCall> calls = new ArrayList<>();
  private final Interval interval = Interval.ofNanos(CLIENT_HEARTBEAT_INTERVAL_NANOS);
  private final Interval removalInterval = Interval.ofMillis(1000);
  private final CallCredit credit;
  private long lateCommitNanos;
  private int updateIndex;

  HeartbeatSender(
      Environment environment,
      NodeServices services,
      RunBuilder runs,
      RecordReplicator replicator,
      SourceWeights weights) {
    view = services.getView();
    replica = services.getReplica();
    this.replicator = replicator;
    lateCommitNanos = environment.getNanoTime() - PROGRESS_TIMEOUT_NANOS;
    this.runs = runs;
    this.weights = weights;
    // Twice the bound on uncommitted bytes, so that the next runs are here.
    credit =
        new CallCredit(
            Math.min(2 * RunBuilder.MAX_UNCOMMITTED_BYTES, environment.getMaxQueueBytes() / 4));
  }

  void addCall(ProduceCall call) {
    calls.add(call);
  }

  /** A run has entered the order, whose oldest request had arrived at {@code arrivalNanos}. */
  void recordCommit(long arrivalNanos, long nowNanos) {
    if (nowNanos - arrivalNanos > LATE_COMMIT_NANOS) {
      lateCommitNanos = nowNanos;
    }
  }

  void poll(BooleanSupplier canCommit, long nowNanos) {
    if (!interval.tryRestart(nowNanos)) {
      return;
    }
    if (removalInterval.tryRestart(nowNanos)) {
      calls.removeIf(ProduceCall::isClosed);
    }
    List<ProduceCall> activeCalls =
        calls.stream().filter(call -> !call.isIdle() && !call.isClosed()).toList();
    long waitingCount = activeCalls.stream().filter(call -> call.getUnansweredCount() > 0).count();
    long addedNanos =
        Math.min(waitingCount / WAITING_CALLS_PER_INTERVAL, MAX_ADDED_INTERVAL_COUNT)
            * CLIENT_HEARTBEAT_INTERVAL_NANOS;
    // Thousands of producers would all hedge a delay that the sources share, and so prolong it.
    boolean isDelayShared =
        addedNanos > 0
            && weights.keepsMostProducers()
            && nowNanos - lateCommitNanos < PROGRESS_TIMEOUT_NANOS;
    // No other source would commit sooner, and the duplicates would delay the recovery.
    boolean awaitsControllers = replica.isLogStalled() && !replicator.hasLateRecord(nowNanos);
    ProduceResponse heartbeat =
        ProduceResponse.newBuilder()
            .setIsHealthy(canCommit.getAsBoolean())
            .setIsThrottled(runs.takeThrottledFlag() || isDelayShared || awaitsControllers)
            .addAllSourceWeights(weights.listReducedWeights())
            .setCreditBytes(credit.updateCredit(activeCalls))
            .setAddedIntervalMillis((int) TimeUnit.NANOSECONDS.toMillis(addedNanos))
            .build();
    for (ProduceCall call : activeCalls) {
      if (call.isHeartbeatDue(heartbeat)) {
        call.sendHeartbeat(heartbeat, view.getActiveNodes());
      }
      call.startInterval();
    }
    for (int count = Math.min(IDLE_UPDATES_PER_INTERVAL, calls.size()); count > 0; count--) {
      updateIndex = (updateIndex + 1) % calls.size();
      ProduceCall call = calls.get(updateIndex);
      if (call.isOutdated(heartbeat) || call.lacksSources(view.getActiveNodes())) {
        call.sendHeartbeat(heartbeat, view.getActiveNodes());
      }
    }
  }
}
