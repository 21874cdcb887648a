package io.ecstream.server.node;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.server.runtime.Role;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Has the JIT compile the event path of a source or sink while the node is idle, by sending events
 * through a {@link WarmUpCluster}. A full load on uncompiled code expires the failover timeouts,
 * and delays results for seconds (journal/start-time.md).
 */
final class RoleWarmUp {
  private static final Logger LOGGER = LoggerFactory.getLogger(RoleWarmUp.class);

  private static final int ROUND_COUNT = 100;
  private static final Duration MAX_DURATION = Duration.ofSeconds(20);
  private static final Duration HEALTH_POLL_INTERVAL = Duration.ofMillis(200);

  /** The real cluster has load once it has committed this many events during the warm-up. */
  private static final long MAX_IDLE_EVENT_COUNT = 10_000;

  /** On fewer cores for each source and sink of a host, the warm-up would delay the real roles. */
  private static final int MIN_CORE_COUNT = 4;

  /** Leaves room for the queues of the temporary nodes beside full queues of the real one. */
  private static final long MIN_HEAP_BYTES = 1L << 30;

  private RoleWarmUp() {}

  /**
   * Starts a daemon thread that waits until {@code role} is healthy, and ends early once the real
   * cluster has load.
   *
   * @param nextOffset returns the number of committed events; runs on the role thread
   */
  static void startWarmUp(NodeProcess process, Role role, LongSupplier nextOffset) {
    if (hasSpareResources(process.getConfig(), process.getNode())) {
      Thread.ofPlatform()
          .name("warm-up")
          .daemon()
          .start(() -> warmUpWhileIdle(process.getExecutors().role(), role, nextOffset));
    }
  }

  /** Returns the number of events that were scored; runs at least one round. */
  static long runRounds(BooleanSupplier shouldContinue) throws IOException, InterruptedException {
    try (WarmUpCluster cluster = new WarmUpCluster();
        WarmUpLoad load = new WarmUpLoad()) {
      load.connectClients(cluster.startNodes(WarmUpLoad.JOB));
      int round = 0;
      do {
        load.runRound(round++);
      } while (round < ROUND_COUNT && shouldContinue.getAsBoolean());
      return load.getResultCount();
    }
  }

  private static boolean hasSpareResources(ClusterConfig config, NodeConfig node) {
    long nodeCount =
        config.nodes().stream()
            .filter(other -> other.apiAddress() != null && other.getHost().equals(node.getHost()))
            .count();
    return Runtime.getRuntime().availableProcessors() >= MIN_CORE_COUNT * nodeCount
        && Runtime.getRuntime().maxMemory() >= MIN_HEAP_BYTES;
  }

  private static void warmUpWhileIdle(Executor roleExecutor, Role role, LongSupplier nextOffset) {
    LongSupplier offsetReader =
        () -> CompletableFuture.supplyAsync(nextOffset::getAsLong, roleExecutor).join();
    try {
      while (!CompletableFuture.supplyAsync(role::isHealthy, roleExecutor).join()) {
        Thread.sleep(HEALTH_POLL_INTERVAL);
      }
      long startNanos = System.nanoTime();
      long maxIdleOffset = offsetReader.getAsLong() + MAX_IDLE_EVENT_COUNT;
      long eventCount =
          runRounds(
              () ->
                  offsetReader.getAsLong() <= maxIdleOffset
                      && System.nanoTime() - startNanos < MAX_DURATION.toNanos());
      LOGGER.info(
          "Warmed up with {} synthetic events in {} ms",
          eventCount,
          Duration.ofNanos(System.nanoTime() - startNanos).toMillis());
    } catch (IOException | InterruptedException | RuntimeException exception) {
      LOGGER.warn("The warm-up failed, which only slows the first seconds of load", exception);
    }
  }
}
