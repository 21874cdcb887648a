package io.ecstream.server.scoring;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.core.plan.Plan;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.wire.DispatchRequest;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.Trainer;
import java.util.List;
import java.util.function.LongFunction;

/** Starts attempts: expects the first holder's unasked dispatch, or requests another. */
final class AttemptSender {
  private final Network network;
  private final PeerMonitor peers;
  private final ModelSender models;
  private final int dataPieceCount;
  private final LongFunction<Plan> selectPlan;
  private List<String> processorIds;

  /** {@code selectPlan} returns the plan for a dispatch at a time in nanoseconds. */
  AttemptSender(
      Network network,
      ClusterConfig config,
      PeerMonitor peers,
      ModelSender models,
      LongFunction<Plan> selectPlan) {
    this.network = network;
    this.peers = peers;
    this.models = models;
    this.selectPlan = selectPlan;
    dataPieceCount = config.dataPieceCount();
    processorIds = config.getNodeIds(NodeRole.PROCESSOR);
  }

  static Trainer getTrainer(Plan plan) {
    return switch (plan) {
      case CODED -> Trainer.TRAINER_PROCESSORS;
      case LOOKAHEAD -> Trainer.TRAINER_SINK;
      case HANDOFF -> Trainer.TRAINER_HOLDER;
      case AUTO -> throw new IllegalArgumentException("plan is auto, expected a resolved plan");
    };
  }

  void replaceConfig(ClusterConfig config) {
    processorIds = config.getNodeIds(NodeRole.PROCESSOR);
  }

  /**
   * Starts an attempt for the consecutive tasks of each holder.
   *
   * @return false, having started none, while fewer than k processors are available
   */
  boolean tryStartAttempts(List<BatchTask> tasks, long nowNanos) {
    if (processorIds.stream()
            .filter(id -> peers.isAvailable(id, nowNanos))
            .limit(dataPieceCount)
            .count()
        < dataPieceCount) {
      // A suspected processor may have recovered since its last ping.
      peers.requestUrgentPings();
      return false;
    }
    for (int start = 0, end; start < tasks.size(); start = end) {
      BatchTask first = tasks.get(start);
      String holderId = selectHolder(first, nowNanos);
      boolean isUnasked = isDispatchedUnasked(first, holderId);
      end = start + 1;
      while (end < tasks.size()
          && tasks.get(end).entry.getBatch() == first.entry.getBatch() + end - start
          && (hasSameHolderChoice(first, tasks.get(end))
              || selectHolder(tasks.get(end), nowNanos).equals(holderId))
          && isDispatchedUnasked(tasks.get(end), holderId) == isUnasked) {
        end++;
      }
      startAttempt(holderId, tasks.subList(start, end), isUnasked, nowNanos);
    }
    return true;
  }

  /** Has the sinks train the waiting tasks of {@code attempt}, one of whose gradients is lost. */
  void fetchTrainingRows(Attempt attempt) {
    attempt.plan = Plan.LOOKAHEAD;
    sendRequest(
        attempt.holderId,
        attempt.getWaitingTasks(),
        DispatchRequest.newBuilder().setTrainer(Trainer.TRAINER_SINK));
  }

  /** Returns the first available holder; if there is none, attempts alternate between them. */
  String selectHolder(BatchTask task, long nowNanos) {
    List<String> holderIds = task.getHolderIds();
    for (String holderId : holderIds) {
      if (peers.isAvailable(holderId, nowNanos)) {
        return holderId;
      }
    }
    Attempt previous = task.findAttempt();
    int lastIndex = previous == null ? -1 : holderIds.indexOf(previous.holderId);
    return holderIds.get((lastIndex + 1) % holderIds.size());
  }

  /** Is true for the micro-batches of one run, whose holder is thus selected once. */
  private static boolean hasSameHolderChoice(BatchTask first, BatchTask second) {
    return first.findAttempt() == second.findAttempt()
        && first.getHolderIds().equals(second.getHolderIds());
  }

  private static boolean isDispatchedUnasked(BatchTask task, String holderId) {
    return task.findAttempt() == null && task.getHolderIds().getFirst().equals(holderId);
  }

  private void startAttempt(
      String holderId, List<BatchTask> tasks, boolean isUnasked, long nowNanos) {
    boolean lacksGradient = tasks.stream().anyMatch(BatchTask::lacksGradient);
    Plan plan = lacksGradient ? selectPlan.apply(nowNanos) : Plan.LOOKAHEAD;
    Attempt previous = tasks.getFirst().findAttempt();
    Attempt attempt = Attempt.expectDispatch(holderId, tasks, plan);
    tasks.forEach(task -> task.startAttempt(attempt, nowNanos));
    models.addAttempt(attempt, nowNanos);
    if (isUnasked) {
      return;
    }
    DispatchRequest.Builder request =
        DispatchRequest.newBuilder()
            .setTrainer(lacksGradient ? getTrainer(plan) : Trainer.TRAINER_NONE)
            .setAttempt(tasks.getFirst().getAttemptCount())
            .addAllSuspectedIds(peers.listSuspectedIds(nowNanos));
    if (previous != null && previous.hasManifests()) {
      request.setAvoidedProcessorId(previous.processorIds.getFirst());
    }
    sendRequest(holderId, tasks, request);
  }

  private void sendRequest(
      String holderId, List<BatchTask> tasks, DispatchRequest.Builder request) {
    tasks.forEach(task -> request.addBatches(task.entry));
    network.send(holderId, NodeMessage.newBuilder().setDispatchRequest(request).build());
  }
}
