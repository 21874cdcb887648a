package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.server.wire.ConsensusSnapshot;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Hands committed entries from Ratis's threads to the state machine on the role thread, in order.
 * It outlives the Raft server, so it drops what a restarted server replays.
 */
final class EntryDelivery {
  private final Executor roleExecutor;
  private final Queue<Consumer<Consensus.StateMachine>> tasks = new ConcurrentLinkedQueue<>();
  private Consensus.@Nullable StateMachine stateMachine;
  private long deliveredCount;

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

  /** Queues the entry that brings the number of entries to {@code entryCount}. */
  void queueEntry(long entryCount, ByteString entry) {
    queueTask(
        target -> {
          if (entryCount > deliveredCount) {
            deliveredCount = entryCount;
            target.applyEntry(entry);
          }
        });
  }

  void queueSnapshot(ConsensusSnapshot snapshot) {
    queueTask(
        target -> {
          if (snapshot.getEntryCount() > deliveredCount) {
            deliveredCount = snapshot.getEntryCount();
            target.restoreSnapshot(snapshot.getState());
          }
        });
  }

  /**
   * Passes the state after {@code entryCount} entries to {@code receiver}, on the role thread,
   * unless the state machine is past that count.
   */
  void requestState(long entryCount, Consumer<ByteString> receiver) {
    queueTask(
        target -> {
          if (entryCount == deliveredCount) {
            receiver.accept(target.createSnapshot());
          }
        });
  }

  private void queueTask(Consumer<Consensus.StateMachine> task) {
    tasks.add(task);
    roleExecutor.execute(this::runTasks);
  }

  private void runTasks() {
    while (stateMachine != null && !tasks.isEmpty()) {
      tasks.remove().accept(stateMachine);
    }
  }
}
