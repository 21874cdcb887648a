package io.ecstream.cli.bench;

import io.ecstream.bench.load.LoadSpec;
import io.ecstream.bench.run.BenchReport;
import io.ecstream.bench.run.Benchmark;
import io.ecstream.bench.run.FaultSpec;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.TemporaryCluster;
import io.ecstream.verify.check.ReferenceKind;
import io.ecstream.verify.workload.SyntheticData;
import java.io.IOException;
import java.io.PrintWriter;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import picocli.CommandLine.Command;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "demo",
    description =
        "Start a local cluster, stream events while processors are killed, verify every result,"
            + " print the figures and stop.")
public final class DemoCommand implements Callable<Integer> {
  private static final int FEATURE_COUNT = 40;

  /** High enough that the model beats the base rate within seconds at the demo's low event rate. */
  private static final double LABEL_SHARE = 0.5;

  private static final int EVENTS_PER_SECOND_PER_CORE = 1000;
  private static final Duration WARM_UP = Duration.ofSeconds(8);

  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /** The cost of a small load is per request, not per event, so fewer cores get fewer requests. */
  private static final Duration SEND_INTERVAL = Duration.ofMillis(64).dividedBy(CORE_COUNT);

  @Spec private CommandSpec spec;

  @Option(
      names = "--rate",
      paramLabel = "N",
      description = "Events a second. Default: 1000 per core.")
  double eventsPerSecond = EVENTS_PER_SECOND_PER_CORE * CORE_COUNT;

  @Option(names = "--duration", paramLabel = "S", description = "Measured seconds. Default: 20.")
  double durationSeconds = 20;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    System.setProperty("org.slf4j.simpleLogger.log.io.ecstream.client", "warn");
    CodeParameters code = CodeParameters.DEFAULT;
    ClusterSpec clusterSpec =
        new ClusterSpec(SyntheticData.FREIGHT.createJob(FEATURE_COUNT), code.getGroupSize(), code);
    Duration duration = LoadOptions.toDuration(durationSeconds);
    LoadSpec load =
        new LoadSpec(
            SyntheticData.FREIGHT,
            ReferenceKind.EXACT,
            eventsPerSecond,
            eventsPerSecond,
            WARM_UP,
            duration,
            LABEL_SHARE,
            LoadOptions.createSeed(),
            LoadSpec.chooseProducerCount(eventsPerSecond, clusterSpec.sourceCount()),
            /* producerSkew= */ 0,
            clusterSpec.job().getBatchEventLimit(),
            SEND_INTERVAL,
            /* requiresUniqueIds= */ true,
            /* sendsBursts= */ false,
            /* connectionCount= */ null);
    FaultSpec fault =
        new FaultSpec(
            FaultSpec.Kind.KILL,
            code.parityPieceCount(),
            List.of(),
            duration.dividedBy(3),
            duration.multipliedBy(2).dividedBy(3),
            /* period= */ null);
    printProgress(
        "Each micro-batch is cut into %d pieces plus %d of parity, one per processor. Any %d answers suffice, so %d processors can fail without a pause."
            .formatted(
                code.dataPieceCount(),
                code.parityPieceCount(),
                code.dataPieceCount(),
                code.parityPieceCount()));
    Path parentDirectory = Path.of(System.getProperty("java.io.tmpdir"));
    try (TemporaryCluster temporary =
        new TemporaryCluster(parentDirectory, clusterSpec, this::printProgress)) {
      temporary.startNodes();
      LocalCluster cluster = temporary.getCluster();
      printProgress("Dashboard: " + cluster.getDashboardUrl());
      BenchReport report =
          new Benchmark(
                  load,
                  /* generators= */ null,
                  /* subscribers= */ null,
                  /* marksFile= */ null,
                  this::printProgress)
              .measureLocalCluster(cluster, "default", fault);
      FigurePrinter.requireNoViolation(report.getViolations(), load.seed());
      printSummary(report.getFigures());
      requireAllResults(report.getFigures());
      temporary.discardLogs();
    }
    return 0;
  }

  /** Throws if the summary of {@code figures} lists a refused or missing event. */
  static void requireAllResults(Map<String, Object> figures) {
    if (!Long.valueOf(0).equals(figures.get("refused_count"))) {
      throw new IllegalStateException(
          "%d events were refused or got no result in time; lower --rate, or run on idle cores"
              .formatted((Long) figures.get("refused_count")));
    }
  }

  private void printSummary(Map<String, Object> figures) {
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        Locale.ROOT,
        """

        Throughput     %,d events/s, %,.0f model updates/s
        Latency        median %.1f ms, p99.9 %.1f ms, from scheduled send to subscriber
        Longest gap    %.1f ms before the fault, %.1f ms with %d processors killed, %.1f ms at their restart
        Verification   %,d results compared bit for bit with an uncoded run: %d wrong, %d refused or missing

        Next: 'ecstream bench --help' for larger runs, 'ecstream job init FILE' for your own data.
        """,
        (Long) figures.get("events_per_second"),
        (Double) figures.get("updates_per_second"),
        (Double) figures.get("latency_p50_ms"),
        (Double) figures.get("latency_p999_ms"),
        (Double) figures.get("max_gap_before_fault_ms"),
        (Double) figures.get("max_gap_at_failure_ms"),
        (Integer) figures.get("fault_node_count"),
        (Double) figures.get("max_gap_at_rejoin_ms"),
        (Long) figures.get("checked_count"),
        (Long) figures.get("wrong_count"),
        (Long) figures.get("refused_count"));
    output.flush();
  }

  private void printProgress(String line) {
    spec.commandLine().getErr().println(line);
  }
}
