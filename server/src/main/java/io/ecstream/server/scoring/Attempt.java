package io.ecstream.server.scoring;

import java.util.List;

/** One dispatch of a run of micro-batches: piece i of each goes to {@code processorIds[i]}. */
final class Attempt {
  final long dispatchId;
  final String holderId;
  final List<String> processorIds;
  final List<BatchTask> tasks;
  final boolean sendsTrainingRows;

  /** When the first task was first dispatched, by this attempt or an earlier one. */
  final long firstStartNanos;

  boolean hasManifests;
  boolean hasReplies;

  Attempt(
      long dispatchId,
      String holderId,
      List<String> processorIds,
      List<BatchTask> tasks,
      boolean sendsTrainingRows,
      long firstStartNanos) {
    this.firstStartNanos = firstStartNanos;
    this.dispatchId = dispatchId;
    this.holderId = holderId;
    this.processorIds = processorIds;
    this.tasks = tasks;
    this.sendsTrainingRows = sendsTrainingRows;
  }

  /** Returns the tasks that still depend on this attempt. */
  List<BatchTask> getWaitingTasks() {
    return tasks.stream().filter(task -> task.attempt == this && task.lacksInput()).toList();
  }
}
