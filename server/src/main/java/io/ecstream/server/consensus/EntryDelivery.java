package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hands committed entries from Ratis's threads to the state machine on the role thread, in order.
 */
final class EntryDelivery {
  private final Executor roleExecutor;
  private final Queue<Consumer<Consensus.StateMachine>> tasks = new ConcurrentLinkedQueue<>();
  private Consensus.@Nullable StateMachine stateMachine;
  private volatile boolean isUrgent = true;
  private AppliedPrefix deliveredPrefix = AppliedPrefix.EMPTY;

  EntryDelivery(Executor roleExecutor) {
    this.roleExecutor = roleExecutor;
  }

  /** Starts delivery, beginning with what was queued before. */
  void startDelivery(Consensus.StateMachine target) {
    roleExecutor.execute(
        () -> {
          stateMachine = target;
          runTasks();
        });
  }

  /**
   * Delivers what is queued. For the role thread only.
   *
   * @param isUrgent whether later entries wake the role thread, or wait for its next poll
   */
  void poll(boolean isUrgent) {
    this.isUrgent = isUrgent;
    runTasks();
  }

  /** Returns what the state machine includes. For the role thread only. */
  AppliedPrefix getDeliveredPrefix() {
    return deliveredPrefix;
  }

  /** See {@link Consensus.StateMachine#findHistoryHash}. For the role thread only. */
  OptionalLong findHistoryHash(long entryCount) {
    return Objects.requireNonNull(stateMachine).findHistoryHash(entryCount);
  }

  /** Queues {@code update}, after which the state machine includes {@code prefix}. */
  void queueUpdate(AppliedPrefix prefix, Consumer<Consensus.StateMachine> update) {
    queueTask(
        target -> {
          deliveredPrefix = prefix;
          update.accept(target);
        });
  }

  /** Passes the state after the queued updates to {@code receiver}, on the role thread. */
  void requestState(Consumer<ByteString> receiver) {
    queueTask(target -> receiver.accept(target.createSnapshot()));
  }

  private void queueTask(Consumer<Consensus.StateMachine> task) {
    tasks.add(task);
    if (isUrgent) {
      roleExecutor.execute(this::runTasks);
    }
  }

  private void runTasks() {
    while (stateMachine != null && !tasks.isEmpty()) {
      tasks.remove().accept(stateMachine);
    }
  }
}
