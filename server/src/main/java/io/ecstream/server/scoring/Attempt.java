package io.ecstream.server.scoring;

import io.ecstream.core.plan.Plan;
import java.util.List;

/** One dispatch of a run of micro-batches: piece i of each goes to {@code processorIds[i]}. */
final class Attempt {
  final long dispatchId;
  final String holderId;
  final List<String> processorIds;
  final List<BatchTask> tasks;

  /** Changes from coded to lookahead if a partial gradient is lost. */
  Plan plan;

  /** When the first task was first dispatched, by this attempt or an earlier one. */
  final long firstStartNanos;

  boolean hasManifests;
  boolean hasReplies;

  Attempt(
      long dispatchId,
      String holderId,
      List<String> processorIds,
      List<BatchTask> tasks,
      Plan plan,
      long firstStartNanos) {
    this.firstStartNanos = firstStartNanos;
    this.dispatchId = dispatchId;
    this.holderId = holderId;
    this.processorIds = processorIds;
    this.tasks = tasks;
    this.plan = plan;
  }

  /** Returns the tasks that still depend on this attempt. */
  List<BatchTask> getWaitingTasks() {
    return tasks.stream().filter(task -> task.findAttempt() == this && task.lacksInput()).toList();
  }

  /** Returns whether the holder has yet to send the model that follows {@code task}. */
  boolean lacksTrainedModel(BatchTask task) {
    return plan == Plan.HANDOFF && task.lacksGradient();
  }
}
