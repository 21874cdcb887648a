package io.ecstream.bench.run;

import io.ecstream.bench.measure.MetricsSnapshot;
import io.ecstream.bench.measure.NodeCounters;
import io.ecstream.bench.measure.RunClock;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.MonitoringClient;
import java.io.IOException;
import java.time.Duration;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Reads the nodes' metrics before, during and after a load. Any node may be down at any time. */
final class ClusterMonitor {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterMonitor.class);

  /** An unresponsive node occupies a thread until the timeout of the {@link MonitoringClient}. */
  private static final int MAX_CONCURRENT_SCRAPES = 128;

  private static final long MIN_SCRAPE_INTERVAL_MILLIS = 1000;

  /** Bounds the CPU time that scraping hundreds of processors takes from the measured system. */
  private static final long MIN_SCRAPE_SPACING_MILLIS = 20;

  private final MonitoringClient client;
  private final Map<NodeConfig, NodeCounters> countersByNode = new LinkedHashMap<>();
  private final Predicate<NodeConfig> mayBeKilled;

  /** During the load, only the processors for which {@code mayBeKilled} holds are scraped. */
  ClusterMonitor(ClusterConfig config, Predicate<NodeConfig> mayBeKilled) {
    this.mayBeKilled = mayBeKilled;
    client = new MonitoringClient(config);
    config.nodes().forEach(node -> countersByNode.put(node, new NodeCounters()));
  }

  /** Scrapes every node once, and returns the number that did not answer. */
  int scrapeAllNodes() throws InterruptedException, ExecutionException {
    List<Callable<Boolean>> scrapes =
        countersByNode.keySet().stream()
            .<Callable<Boolean>>map(node -> () -> scrapeNode(node))
            .toList();
    int unreachableCount = 0;
    try (ExecutorService executor = Executors.newFixedThreadPool(MAX_CONCURRENT_SCRAPES)) {
      for (Future<Boolean> hasAnswered : executor.invokeAll(scrapes)) {
        unreachableCount += hasAnswered.get() ? 0 : 1;
      }
    }
    return unreachableCount;
  }

  /** Scrapes until {@code clock} reaches {@code duration}. Rates cover the time from 0 on. */
  void scrapeRepeatedly(RunClock clock, Duration duration) throws InterruptedException {
    try (ScheduledExecutorService executor =
        Executors.newScheduledThreadPool(MAX_CONCURRENT_SCRAPES)) {
      countersByNode.keySet().stream()
          .filter(node -> node.role() != NodeRole.PROCESSOR || mayBeKilled.test(node))
          .collect(Collectors.groupingBy(NodeConfig::role))
          .forEach((_, nodes) -> scheduleScrapes(executor, nodes, clock));
      clock.sleepUntil(duration.toNanos());
    }
  }

  Map<NodeConfig, NodeCounters> getCountersByNode() {
    return countersByNode;
  }

  private void scheduleScrapes(
      ScheduledExecutorService executor, List<NodeConfig> nodes, RunClock clock) {
    long intervalMillis =
        Math.max(MIN_SCRAPE_INTERVAL_MILLIS, nodes.size() * MIN_SCRAPE_SPACING_MILLIS);
    for (int index = 0; index < nodes.size(); index++) {
      NodeConfig node = nodes.get(index);
      long delayMillis = intervalMillis * index / nodes.size();
      var _ =
          executor.scheduleWithFixedDelay(
              () -> sampleNode(node, clock), delayMillis, intervalMillis, TimeUnit.MILLISECONDS);
    }
  }

  private void sampleNode(NodeConfig node, RunClock clock) {
    if (scrapeNode(node) && clock.getNanos() >= 0) {
      getCounters(node).extendRatePeriod(clock.getNanos());
    }
  }

  private boolean scrapeNode(NodeConfig node) {
    try {
      getCounters(node).addSnapshot(MetricsSnapshot.scrapeNode(client, node));
      return true;
    } catch (IOException e) {
      LOGGER.debug("Cannot read the metrics of {}: {}", node.id(), e.toString());
      return false;
    }
  }

  private NodeCounters getCounters(NodeConfig node) {
    return Objects.requireNonNull(countersByNode.get(node));
  }
}
