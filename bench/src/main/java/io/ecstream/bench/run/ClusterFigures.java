package io.ecstream.bench.run;

import static io.ecstream.bench.run.BenchReport.roundFigure;

import io.ecstream.bench.measure.MetricsSnapshot;
import io.ecstream.bench.measure.NodeCounters;
import io.ecstream.bench.measure.StageLatency;
import io.ecstream.config.EnumNames;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.core.plan.Plan;
import java.util.EnumSet;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.TreeMap;

/** The figures that derive from the nodes' counters. */
record ClusterFigures(Map<NodeConfig, NodeCounters> countersByNode) {
  private static final String PREFIX = "ecstream_";
  private static final String SENT_BYTES = "transport_sent_bytes_total";
  private static final String RECEIVED_BYTES = "transport_received_bytes_total";
  private static final String CLIENT_SENT_BYTES = "api_sent_bytes_total";
  private static final String CLIENT_RECEIVED_BYTES = "api_received_bytes_total";
  private static final String CPU_SECONDS = "process_cpu_seconds_total";
  private static final String HEDGES = "sink_hedged_batches_total";

  /** Reports the increases, which {@code eventCount} events caused. */
  void addFigures(BenchReport report, long eventCount) {
    Map<String, Map<String, Double>> increasesByRole = sumIncreasesByRole();
    Map<String, Double> bytesPerEvent = new TreeMap<>();
    increasesByRole.forEach(
        (role, increases) ->
            bytesPerEvent.put(
                role, roundFigure(increases.getOrDefault(SENT_BYTES, 0.0) / eventCount)));
    report.putFigure(
        "bytes_between_nodes_per_event",
        roundFigure(bytesPerEvent.values().stream().reduce(0.0, Double::sum)));
    report.putFigure("bytes_sent_per_event", bytesPerEvent);
    addStageFigures(report);
    report.putFigure("nodes", describeSourcesAndSinks());
    Map<String, Double> sink = increasesByRole.getOrDefault("sink", Map.of());
    addPlanShares(report, sink);
    report.putFigure("hedged_batch_count", Math.round(sink.getOrDefault(HEDGES, 0.0)));
    report.putFigure("counters", increasesByRole);
  }

  /** Returns each role's CPU seconds per million results, from the cores that its nodes used. */
  Map<String, Double> computeCpuSecondsPerMillion(double eventsPerSecond) {
    Map<String, Double> secondsByRole = new TreeMap<>();
    countersByNode.forEach(
        (node, counters) ->
            secondsByRole.merge(
                EnumNames.format(node.role()),
                counters.getRate(CPU_SECONDS) * 1e6 / eventsPerSecond,
                Double::sum));
    return secondsByRole;
  }

  private void addStageFigures(BenchReport report) {
    Map<String, Map<String, Number>> figuresByStage = new TreeMap<>();
    StageLatency.sumStages(
            countersByNode.values().stream().map(NodeCounters::getPeriodIncreases).toList())
        .forEach(
            (name, stage) -> {
              Map<String, Number> figures = new LinkedHashMap<>();
              figures.put("mean_ms", roundFigure(stage.getMeanMillis()));
              figures.put("p50_ms", roundFigure(stage.getPercentileMillis(50)));
              figures.put("p999_ms", roundFigure(stage.getPercentileMillis(99.9)));
              figures.put("sample_count", stage.getSampleCount());
              figuresByStage.put(name, figures);
            });
    if (!figuresByStage.isEmpty()) {
      report.putFigure("stages", figuresByStage);
    }
  }

  private static void addPlanShares(BenchReport report, Map<String, Double> sinkIncreases) {
    Map<String, Double> countByPlan = new LinkedHashMap<>();
    for (Plan plan : EnumSet.complementOf(EnumSet.of(Plan.AUTO))) {
      String name = EnumNames.format(plan);
      countByPlan.put(
          name, sinkIncreases.getOrDefault("sink_updates_total{plan=\"%s\"}".formatted(name), 0.0));
    }
    double updateCount = Math.max(1, countByPlan.values().stream().reduce(0.0, Double::sum));
    countByPlan.forEach(
        (name, count) -> report.putFigure(name + "_plan_share", roundFigure(count / updateCount)));
  }

  private Map<String, Map<String, Double>> describeSourcesAndSinks() {
    Map<String, Map<String, Double>> figuresById = new LinkedHashMap<>();
    countersByNode.forEach(
        (node, counters) -> {
          if (node.role() == NodeRole.SOURCE || node.role() == NodeRole.SINK) {
            figuresById.put(node.id(), describeNode(counters));
          }
        });
    return figuresById;
  }

  private static Map<String, Double> describeNode(NodeCounters counters) {
    double clientReceivedRate = counters.getRate(PREFIX + CLIENT_RECEIVED_BYTES);
    double clientSentRate = counters.getRate(PREFIX + CLIENT_SENT_BYTES);
    Map<String, Double> figures = new LinkedHashMap<>();
    figures.put(
        "received_mb_per_second",
        (counters.getRate(PREFIX + RECEIVED_BYTES) + clientReceivedRate) / 1e6);
    figures.put(
        "sent_mb_per_second", (counters.getRate(PREFIX + SENT_BYTES) + clientSentRate) / 1e6);
    figures.put("received_from_clients_mb_per_second", clientReceivedRate / 1e6);
    figures.put("sent_to_clients_mb_per_second", clientSentRate / 1e6);
    figures.put("cpu_cores", counters.getRate(CPU_SECONDS));
    figures.put("host_steal_cores", counters.getRate("host_cpu_steal_seconds_total"));
    figures.replaceAll((_, value) -> roundFigure(value));
    return figures;
  }

  private Map<String, Map<String, Double>> sumIncreasesByRole() {
    Map<String, Map<String, Double>> increasesByRole = new TreeMap<>();
    countersByNode.forEach(
        (node, counters) -> {
          Map<String, Double> sums =
              increasesByRole.computeIfAbsent(EnumNames.format(node.role()), _ -> new TreeMap<>());
          counters
              .getIncreases()
              .forEach(
                  (series, increase) -> {
                    if (series.startsWith(PREFIX)
                        && MetricsSnapshot.isCounter(series)
                        && increase > 0) {
                      sums.merge(series.substring(PREFIX.length()), increase, Double::sum);
                    }
                  });
          sums.replaceAll((_, sum) -> roundFigure(sum));
        });
    return increasesByRole;
  }
}
