package io.ecstream.server.scoring;

import io.ecstream.server.runtime.MemoryBudget;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The tasks of the consecutive entries of the order that are in flight. */
final class TaskWindow {
  private final List<BatchTask> tasks = new ArrayList<>();
  private final List<BatchTask> readOnlyTasks = Collections.unmodifiableList(tasks);
  private long firstBatch;
  private final MemoryBudget budget;
  private long byteCount;

  /** Takes over {@code budget} from the window of an earlier pipeline. */
  TaskWindow(long firstBatch, MemoryBudget budget) {
    this.budget = budget;
    budget.setBytes(0);
    this.firstBatch = firstBatch;
  }

  /** Returns a view of the tasks, oldest first. */
  List<BatchTask> getTasks() {
    return readOnlyTasks;
  }

  long getFirstBatch() {
    return firstBatch;
  }

  /** Returns the first micro-batch beyond the window. */
  long getEndBatch() {
    return firstBatch + tasks.size();
  }

  /** Returns the sum of the tasks' {@link BatchTask#memoryBytes}. */
  long getByteCount() {
    return byteCount;
  }

  /** Returns whether the node's memory allows a further task. */
  boolean hasMemory() {
    return byteCount < budget.getLimitBytes();
  }

  @Nullable BatchTask findTask(long batch) {
    return batch >= firstBatch && batch < getEndBatch()
        ? tasks.get((int) (batch - firstBatch))
        : null;
  }

  /** {@code task} is that of {@link #getEndBatch}. */
  void addTask(BatchTask task) {
    tasks.add(task);
    byteCount += task.memoryBytes;
    budget.setBytes(byteCount);
  }

  /** Removes and returns the tasks before {@code batch}, which may be beyond the window. */
  List<BatchTask> removeTasksBefore(long batch) {
    List<BatchTask> prefix = tasks.subList(0, Math.clamp(batch - firstBatch, 0, tasks.size()));
    List<BatchTask> removed = List.copyOf(prefix);
    prefix.clear();
    firstBatch = Math.max(firstBatch, batch);
    for (BatchTask task : removed) {
      byteCount -= task.memoryBytes;
    }
    budget.setBytes(byteCount);
    return removed;
  }
}
