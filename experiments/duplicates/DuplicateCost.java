package io.ecstream.server.simulation;

import io.ecstream.config.NodeRole;
import io.ecstream.core.plan.Plan;
import io.ecstream.server.simulation.ScaledCluster.Link;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;

/**
 * Prints the share of micro-batches that are dispatched twice, with the rate or the latency, for
 * each seed of a scenario (journal/bugs/latency/duplicates-repeat-whole-dispatch.md).
 *
 * <p>Arguments: the number of seeds, and the scenarios. variants.patch adds the system properties.
 */
final class DuplicateCost {
  private record Counts(double used, double repeated, double hedged) {
    static Counts read(SimulatedCluster cluster) {
      String name = "ecstream.holder.early.batches";
      return new Counts(
          sumCounters(cluster, NodeRole.SOURCE, name, "outcome", "used"),
          sumCounters(cluster, NodeRole.SOURCE, name, "outcome", "repeated"),
          sumCounters(cluster, NodeRole.SINK, "ecstream.sink.hedged.batches"));
    }

    String formatSince(Counts start) {
      double totalCount = used + repeated - start.used - start.repeated;
      return "repeated_percent=%.1f hedged_percent=%.1f"
          .formatted(
              100 * (repeated - start.repeated) / totalCount,
              100 * (hedged - start.hedged) / totalCount);
    }
  }

  public static void main(String[] arguments) {
    for (String scenario : List.of(arguments).subList(1, arguments.length)) {
      LongStream.rangeClosed(1, Long.parseLong(arguments[0]))
          .parallel()
          .mapToObj(seed -> scenario + " seed=" + seed + " " + measureScenario(scenario, seed))
          .forEachOrdered(System.out::println);
    }
  }

  private static String measureScenario(String scenario, long seed) {
    return switch (scenario) {
      case "overload-4" -> measureOverload(seed, 4, 2_000_000, 10);
      case "overload-8" -> measureOverload(seed, 8, 1_000_000, 6);
      case "stalls" -> measureStalls(seed);
      case "pauses" -> measurePauses(seed);
      default -> throw new IllegalArgumentException("unknown scenario " + scenario);
    };
  }

  /** The first 4 s of ScaledOverloadTest's overload. */
  private static String measureOverload(
      long seed, int sourceCount, long bytesPerSecond, int producerCount) {
    ScaledCluster run = new ScaledCluster(seed, sourceCount, 3, Link.SOURCE_OUTPUT, bytesPerSecond);
    run.setProducerCount(producerCount);
    run.measureInterval(2);
    Counts start = Counts.read(run.cluster);
    run.setProducerCount(120);
    ScaledCluster.Figures figures = run.measureInterval(4);
    return "%s results_per_second=%d quiet_ms=%d"
        .formatted(
            Counts.read(run.cluster).formatSince(start),
            figures.resultsPerSecond(),
            figures.quietLatencyMillis());
  }

  /** Every source, sink and controller stalls for a quarter of the time. */
  private static String measureStalls(long seed) {
    NoisyCluster run = new NoisyCluster(seed, 4, 0.3, Plan.LOOKAHEAD);
    run.stallNodes("(source|sink|controller).*", 0.25);
    run.measureInterval(Duration.ofSeconds(1));
    return measureLatency(run);
  }

  /** One source after another is paused for 120 ms, once a second. */
  private static String measurePauses(long seed) {
    NoisyCluster run = new NoisyCluster(seed, 4, 0.3, Plan.LOOKAHEAD);
    run.measureInterval(Duration.ofSeconds(1));
    for (int index = 0; index < 4; index++) {
      SimulatedNode source = run.cluster.getNode("source-" + index);
      run.cluster.scheduler.schedule(
          index * 1_000_000_000L,
          () ->
              run.cluster.scheduler.schedule(
                  120_000_000, new NodeFaults(run.cluster).pauseNode(source).repair()));
    }
    return measureLatency(run);
  }

  private static String measureLatency(NoisyCluster run) {
    Counts start = Counts.read(run.cluster);
    NoisyCluster.Figures figures = run.measureInterval(Duration.ofSeconds(4));
    return "%s p50_ms=%.1f p99_ms=%.1f max_ms=%.1f"
        .formatted(
            Counts.read(run.cluster).formatSince(start),
            figures.getQuantileMillis(0.5),
            figures.getQuantileMillis(0.99),
            figures.getQuantileMillis(1));
  }

  private static double sumCounters(
      SimulatedCluster cluster, NodeRole role, String name, String... tags) {
    return cluster.getNodes(role).stream()
        .map(node -> node.findInstance().orElseThrow().process().getMeterRegistry())
        .map(registry -> registry.find(name).tags(tags).counter())
        .filter(Objects::nonNull)
        .mapToDouble(counter -> counter.count())
        .sum();
  }
}
