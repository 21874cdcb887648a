package io.ecstream.kafka.sharing;

import com.google.common.base.Throwables;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.UnknownOutcomeException;
import java.time.Duration;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;

/**
 * Runs those shards of a task that belong to this process. A member that is only slow can be taken
 * for dead. That delays its shards and does no other harm, because each run fences the earlier
 * ones. A process that cannot do its work writes no heartbeat.
 */
public final class ShardScheduler {
  private static final Duration ROUND_INTERVAL = Duration.ofMillis(100);

  /** Observes a scheduler. Calls must not block. */
  public interface Listener {
    /** This process now runs {@code shardCount} shards, as one of {@code processCount}. */
    void onAssignment(int shardCount, int processCount);

    /** The transfer continues, but {@code problem} delays or endangers it. */
    void onWarning(String problem);
  }

  private record Worker(Thread thread, FutureTask<Boolean> run) {}

  private final ShardedTask task;
  private final Listener listener;
  private final Map<Assignment, Worker> workers = new HashMap<>();
  private final BitSet completeShards = new BitSet();
  private Assignment assignment = Assignment.NONE;
  private boolean isConnected = true;

  public ShardScheduler(ShardedTask task, Listener listener) {
    this.task = task;
    this.listener = listener;
  }

  /**
   * Returns when every shard is complete, and throws the failure of any. Like a producer, it waits
   * for as long as the cluster is down.
   */
  public void runShards(ClientConfig cluster, GroupId group) throws InterruptedException {
    try (Membership membership = new Membership(cluster, group);
        ConnectionMonitor monitor = new ConnectionMonitor(task)) {
      while (completeShards.cardinality() < task.getShardCount()) {
        long startNanos = System.nanoTime();
        try {
          collectWorkers();
          recordConnection(monitor.isConnected());
          applyAssignment(
              isConnected ? membership.runRound() : membership.runSilentRound(assignment));
          findCompleteShards();
        } catch (UnknownOutcomeException e) {
          listener.onWarning(String.valueOf(e.getMessage()));
        }
        Thread.sleep(ROUND_INTERVAL.minusNanos(System.nanoTime() - startNanos));
      }
    } finally {
      workers.values().forEach(worker -> worker.run.cancel(true));
      for (Worker worker : workers.values()) {
        worker.thread.join();
      }
    }
  }

  private void recordConnection(boolean isNowConnected) {
    if (isConnected && !isNowConnected) {
      listener.onWarning(
          "Kafka or the cluster has not answered for %d s; any other process takes over the shards of this one"
              .formatted(ConnectionMonitor.TIMEOUT.toSeconds()));
    }
    isConnected = isNowConnected;
  }

  private void collectWorkers() {
    for (Assignment part : List.copyOf(workers.keySet())) {
      Worker worker = workers.get(part);
      if (worker != null && !worker.thread.isAlive()) {
        workers.remove(part);
        switch (worker.run.state()) {
          case SUCCESS ->
              listShards(part).forEach(shard -> completeShards.set(shard, worker.run.resultNow()));
          case FAILED -> {
            Throwables.throwIfUnchecked(worker.run.exceptionNow());
            throw new IllegalStateException(worker.run.exceptionNow());
          }
          case CANCELLED, RUNNING -> {}
        }
      }
    }
  }

  private void applyAssignment(Assignment next) {
    List<Assignment> parts = next.equals(Assignment.NONE) ? List.of() : task.splitAssignment(next);
    workers.forEach(
        (part, worker) -> {
          if (!parts.contains(part)) {
            worker.run.cancel(true);
          }
        });
    for (Assignment part : parts) {
      if (!listShards(part).allMatch(completeShards::get)) {
        workers.computeIfAbsent(part, this::startWorker);
      }
    }
    if (!next.equals(assignment)) {
      assignment = next;
      listener.onAssignment((int) listShards(next).count(), next.memberCount());
    }
  }

  private IntStream listShards(Assignment part) {
    return part.listShards(task.getShardCount());
  }

  private Worker startWorker(Assignment part) {
    FutureTask<Boolean> run = new FutureTask<>(() -> task.runShards(part));
    return new Worker(Thread.ofPlatform().name("shard-" + part.rank()).start(run), run);
  }

  /** Runs only without workers, since it delays the next heartbeat. */
  private void findCompleteShards() throws InterruptedException {
    if (workers.isEmpty() && !assignment.equals(Assignment.NONE)) {
      int shard = completeShards.nextClearBit(0);
      while (shard < task.getShardCount() && task.isShardComplete(shard)) {
        completeShards.set(shard);
        shard = completeShards.nextClearBit(shard);
      }
    }
  }
}
