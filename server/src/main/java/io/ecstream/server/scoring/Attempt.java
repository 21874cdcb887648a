package io.ecstream.server.scoring;

import io.ecstream.core.plan.Plan;
import io.ecstream.server.wire.Manifests;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * Consecutive micro-batches that a holder is expected to dispatch, or whose dispatch its manifests
 * have announced. Piece i of each then goes to {@code processorIds[i]}.
 */
final class Attempt {
  final String holderId;

  /** 0, as {@code processorIds} is empty, while the dispatch is only expected. */
  final long dispatchId;

  final List<String> processorIds;

  /** The tasks that were in the window. The others are added when the window reaches them. */
  final List<BatchTask> tasks = new ArrayList<>();

  final long endBatch;

  /** Whether the processors need each model version before the next can be computed. */
  final boolean isCoded;

  /** The processors' number for each micro-batch of an early dispatch; otherwise empty. */
  final Map<Long, Integer> earlyIndexes;

  /** Changes from coded to lookahead if a partial gradient is lost. */
  Plan plan;

  /** The number of leading tasks whose scoring models have been sent. */
  int versionedCount;

  boolean hasReplies;

  private long deliveryNanos = Long.MIN_VALUE;

  private Attempt(
      String holderId,
      long dispatchId,
      List<String> processorIds,
      long endBatch,
      Plan plan,
      Map<Long, Integer> earlyIndexes) {
    this.earlyIndexes = earlyIndexes;
    this.holderId = holderId;
    this.dispatchId = dispatchId;
    this.processorIds = processorIds;
    this.endBatch = endBatch;
    this.plan = plan;
    isCoded = plan == Plan.CODED;
  }

  static Attempt expectDispatch(String holderId, List<BatchTask> tasks, Plan plan) {
    Attempt attempt =
        new Attempt(holderId, 0, List.of(), tasks.getLast().entry.getBatch() + 1, plan, Map.of());
    attempt.tasks.addAll(tasks);
    return attempt;
  }

  static Attempt fromManifests(
      String holderId, Manifests manifests, Map<Long, Integer> earlyIndexes) {
    Plan plan =
        switch (manifests.getTrainer()) {
          case TRAINER_PROCESSORS -> Plan.CODED;
          case TRAINER_HOLDER -> Plan.HANDOFF;
          default -> Plan.LOOKAHEAD;
        };
    return new Attempt(
        holderId,
        manifests.getDispatchId(),
        manifests.getProcessorIdsList(),
        manifests.getManifestsList().getLast().getBatch() + 1,
        plan,
        earlyIndexes);
  }

  /** Returns false if another task of this attempt has become decodable at {@code nowNanos}. */
  boolean tryMarkDelivery(long nowNanos) {
    boolean isFirst = deliveryNanos != nowNanos;
    deliveryNanos = nowNanos;
    return isFirst;
  }

  boolean isEarly() {
    return !earlyIndexes.isEmpty();
  }

  boolean hasManifests() {
    return dispatchId != 0;
  }

  /** Returns the tasks that still depend on this attempt. */
  List<BatchTask> getWaitingTasks() {
    return tasks.stream().filter(task -> task.findAttempt() == this && task.lacksInput()).toList();
  }

  /** Returns whether a holder has yet to send the model that follows {@code task}. */
  boolean lacksTrainedModel(BatchTask task) {
    return plan == Plan.HANDOFF && task.lacksGradient();
  }
}
