package io.ecstream.cli.bench;

import io.ecstream.bench.chaos.ChaosReport;
import io.ecstream.bench.chaos.ChaosRun;
import io.ecstream.bench.chaos.ChaosSpec;
import io.ecstream.bench.chaos.FaultKind;
import io.ecstream.config.EnumNames;
import io.ecstream.launcher.TemporaryCluster;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.Arrays;
import java.util.Iterator;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.Callable;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "chaos",
    sortOptions = false,
    description = {
      "Run a seeded sequence of faults against a new local cluster under load.",
      "Records what the clients sent and received, checks that history against every guarantee,"
          + " prints the longest pauses per kind of fault, and fails on a violation."
    })
public final class ChaosCommand implements Callable<Integer> {
  @Spec private CommandSpec spec;

  @Option(
      names = "--duration",
      paramLabel = "S",
      description = "Repeat the faults for this long. Default: each fault once.")
  double durationSeconds;

  @Option(
      names = "--faults",
      paramLabel = "KIND",
      split = ",",
      completionCandidates = FaultNames.class,
      description =
          "Some of: ${COMPLETION-CANDIDATES}. Default: all; those of zones only with --zones.")
  private @Nullable List<FaultKind> faults;

  @Option(names = "--rate", paramLabel = "N", description = "Steady events/s. Default: 20000.")
  double eventsPerSecond = 20_000;

  @Option(
      names = "--label-share",
      paramLabel = "F",
      description = "The share of events with a label. Default: 0.1.")
  double labelShare = 0.1;

  @Option(
      names = "--seed",
      paramLabel = "N",
      description = "Determines the events, the faults and their targets. Default: random.")
  long seed = LoadOptions.createSeed();

  @Option(
      names = "--no-pause-limits",
      description =
          "Report pauses, but do not fail beyond 50 ms (processors) or 1 s (failover). For a busy"
              + " or small machine.")
  boolean ignoresPauseLimits;

  @Mixin private TemporaryClusterOptions clusterOptions;

  @Option(names = "--json", description = "Print the report as one JSON object.")
  boolean printsJson;

  @Override
  public Integer call() throws IOException, InterruptedException {
    ChaosSpec chaos =
        new ChaosSpec(
            selectFaults(),
            LoadOptions.toDuration(durationSeconds),
            eventsPerSecond,
            labelShare,
            seed,
            !ignoresPauseLimits);
    clusterOptions.settings.addFirst(ChaosSpec.BACKLOG_SETTING);
    PrintWriter errors = spec.commandLine().getErr();
    errors.println("seed " + seed);
    try (TemporaryCluster temporary =
        new TemporaryCluster(
            clusterOptions.parentDirectory, clusterOptions.createSpec(), errors::println)) {
      temporary.startNodes();
      ChaosReport report = ChaosRun.runSuite(temporary.getCluster(), chaos, errors::println);
      if (printsJson) {
        FigurePrinter.printJson(spec.commandLine().getOut(), report);
      } else {
        printTable(report);
      }
      FigurePrinter.requireNoViolation(report.violations(), seed);
      if (!clusterOptions.keepsLogs) {
        temporary.discardLogs();
      }
    }
    return 0;
  }

  private List<FaultKind> selectFaults() {
    boolean hasZones = clusterOptions.zoneCount != null;
    if (faults == null) {
      return Arrays.stream(FaultKind.values())
          .filter(kind -> hasZones || !kind.needsZones())
          .toList();
    }
    if (!hasZones && faults.stream().anyMatch(FaultKind::needsZones)) {
      throw new IllegalArgumentException("the faults pause_zone and destroy_zone need --zones");
    }
    return faults;
  }

  private void printTable(ChaosReport report) {
    PrintWriter output = spec.commandLine().getOut();
    output.printf(
        "%-24s %6s %18s %21s%n", "fault", "count", "max ack pause ms", "max output pause ms");
    report
        .faults()
        .forEach(
            (name, pauses) ->
                output.printf(
                    Locale.ROOT,
                    "%-24s %6d %18.0f %21.0f%n",
                    name,
                    pauses.count(),
                    pauses.maxAckPauseMs(),
                    pauses.maxOutputPauseMs()));
    output.printf(
        Locale.ROOT,
        "%,d results checked, %,d read again from a single sink, %d invariants violated%n",
        report.checkedCount(),
        report.rereadCount(),
        report.violations().size());
    output.flush();
  }

  static final class FaultNames implements Iterable<String> {
    @Override
    public Iterator<String> iterator() {
      return Arrays.stream(FaultKind.values()).map(EnumNames::format).iterator();
    }
  }
}
