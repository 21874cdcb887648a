package io.ecstream.bench.run;

import static io.ecstream.bench.run.BenchReport.roundFigure;

import io.ecstream.bench.measure.MetricsSnapshot;
import io.ecstream.launcher.MonitoringClient;
import io.ecstream.server.config.ClusterConfig;
import io.ecstream.server.config.EnumNames;
import io.ecstream.server.config.NodeConfig;
import java.io.IOException;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The metrics of every node that answered at one time. A killed node's counts are lost. */
record ClusterCounters(Map<NodeConfig, MetricsSnapshot> snapshots) {
  private static final Logger LOGGER = LoggerFactory.getLogger(ClusterCounters.class);
  private static final String PREFIX = "ecstream_";
  private static final String SENT_BYTES = "transport_sent_bytes_total";
  private static final String HEDGES = "sink_hedged_batches_total";
  private static final String UPDATES = "sink_updates_total{plan=\"%s\"}";

  static ClusterCounters scrapeNodes(ClusterConfig config) {
    Map<NodeConfig, MetricsSnapshot> snapshots = new ConcurrentHashMap<>();
    MonitoringClient client = new MonitoringClient(config);
    config.nodes().parallelStream()
        .forEach(
            node -> {
              try {
                snapshots.put(node, MetricsSnapshot.scrapeNode(client, node));
              } catch (IOException e) {
                LOGGER.warn("The figures lack the metrics of {}: {}", node.id(), e.toString());
              }
            });
    return new ClusterCounters(snapshots);
  }

  /** Reports the increases since {@code earlier}, which {@code eventCount} events caused. */
  void addFigures(BenchReport report, ClusterCounters earlier, long eventCount) {
    Map<String, Map<String, Double>> increasesByRole = sumIncreasesByRole(earlier);
    Map<String, Double> bytesPerEvent = new TreeMap<>();
    increasesByRole.forEach(
        (role, increases) ->
            bytesPerEvent.put(
                role, roundFigure(increases.getOrDefault(SENT_BYTES, 0.0) / eventCount)));
    report.putFigure("bytes_sent_per_event", bytesPerEvent);
    Map<String, Double> sink = increasesByRole.getOrDefault("sink", Map.of());
    double codedCount = sink.getOrDefault(UPDATES.formatted("coded"), 0.0);
    double lookaheadCount = sink.getOrDefault(UPDATES.formatted("lookahead"), 0.0);
    double updateCount = Math.max(1, codedCount + lookaheadCount);
    report.putFigure("coded_plan_share", roundFigure(codedCount / updateCount));
    report.putFigure("lookahead_plan_share", roundFigure(lookaheadCount / updateCount));
    report.putFigure("hedged_batch_count", Math.round(sink.getOrDefault(HEDGES, 0.0)));
    report.putFigure("counters", increasesByRole);
  }

  private Map<String, Map<String, Double>> sumIncreasesByRole(ClusterCounters earlier) {
    Map<String, Map<String, Double>> increasesByRole = new TreeMap<>();
    snapshots.forEach(
        (node, snapshot) -> {
          Map<String, Double> sums =
              increasesByRole.computeIfAbsent(EnumNames.format(node.role()), _ -> new TreeMap<>());
          snapshot
              .computeCounterIncreases(
                  earlier.snapshots.getOrDefault(node, new MetricsSnapshot(Map.of())))
              .forEach(
                  (series, increase) -> {
                    if (series.startsWith(PREFIX) && increase > 0) {
                      sums.merge(series.substring(PREFIX.length()), increase, Double::sum);
                    }
                  });
          sums.replaceAll((_, sum) -> roundFigure(sum));
        });
    return increasesByRole;
  }
}
