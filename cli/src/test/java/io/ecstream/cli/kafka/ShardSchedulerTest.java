package io.ecstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.cli.SmallCluster;
import io.ecstream.kafka.sharing.Assignment;
import io.ecstream.kafka.sharing.GroupId;
import io.ecstream.kafka.sharing.ShardScheduler;
import io.ecstream.kafka.sharing.ShardedTask;
import io.ecstream.launcher.ClientConfigs;
import java.util.List;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** Members that exchange their heartbeats through a real cluster. */
@Timeout(600)
@Tag("process")
class ShardSchedulerTest {
  @RegisterExtension static final SmallCluster cluster = new SmallCluster();

  @Test
  void movesTheShardsOfAMemberWhoseProbesFailUntilItRecovers() {
    try (Member first = new Member();
        Member second = new Member()) {
      waitForShards(first, 4, second, 4);

      first.isConnected = false;
      waitForShards(first, 0, second, 8);

      int warningCount = second.warningCount.get();
      second.isConnected = false;
      await().atMost(KafkaFixture.TIMEOUT).until(() -> second.warningCount.get() > warningCount);
      waitForShards(first, 0, second, 8); // No other member can take over.
      first.isConnected = true;
      waitForShards(first, 8, second, 0);

      second.isConnected = true;
      waitForShards(first, 4, second, 4);
    }
  }

  private static void waitForShards(Member first, int firstCount, Member second, int secondCount) {
    await()
        .atMost(KafkaFixture.TIMEOUT)
        .untilAsserted(
            () -> {
              assertThat(List.of(first.run, second.run)).noneMatch(Future::isDone);
              assertThat(first.runningShardCount).hasValue(firstCount);
              assertThat(second.runningShardCount).hasValue(secondCount);
            });
  }

  private static final class Member implements ShardedTask, ShardScheduler.Listener, AutoCloseable {
    final AtomicInteger runningShardCount = new AtomicInteger();
    final AtomicInteger warningCount = new AtomicInteger();
    volatile boolean isConnected = true;
    final ExecutorService executor = Executors.newSingleThreadExecutor();
    final Future<?> run =
        executor.submit(
            () -> {
              new ShardScheduler(this, this)
                  .runShards(
                      ClientConfigs.create(cluster.getCluster().getConfig()),
                      new GroupId("test", 1));
              return true;
            });

    @Override
    public int getShardCount() {
      return 8;
    }

    @Override
    public List<Assignment> splitAssignment(Assignment assignment) {
      return List.of(assignment);
    }

    @Override
    public boolean runShards(Assignment part) throws InterruptedException {
      int shardCount = (int) part.listShards(getShardCount()).count();
      runningShardCount.addAndGet(shardCount);
      try {
        Thread.sleep(Long.MAX_VALUE);
        return false;
      } finally {
        runningShardCount.addAndGet(-shardCount);
      }
    }

    @Override
    public boolean probeConnections() {
      return isConnected;
    }

    @Override
    public boolean isShardComplete(int shard) {
      return false;
    }

    @Override
    public void onAssignment(int shardCount, int processCount) {}

    @Override
    public void onWarning(String problem) {
      warningCount.incrementAndGet();
    }

    @Override
    public void close() {
      executor.shutdownNow();
      executor.close();
    }
  }
}
