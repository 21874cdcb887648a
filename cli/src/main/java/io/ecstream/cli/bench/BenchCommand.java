package io.ecstream.cli.bench;

import io.ecstream.bench.generator.GeneratorProcess;
import io.ecstream.bench.load.LoadSpec;
import io.ecstream.bench.run.BenchReport;
import io.ecstream.bench.run.Benchmark;
import io.ecstream.bench.run.FaultSpec;
import io.ecstream.cli.ConfigOption;
import io.ecstream.cli.StandardOutput;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.JobFile;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Job;
import io.ecstream.launcher.ClusterDirectory;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.TemporaryCluster;
import io.ecstream.verify.workload.Dataset;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Model.OptionSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.ParameterException;
import picocli.CommandLine.Spec;

@Command(
    name = "bench",
    sortOptions = false,
    description = {
      "Measure throughput and latency under open-loop load while nodes fail.",
      "Latency runs from an event's scheduled send time to its result at the subscriber; a refused"
          + " or missing event is infinitely late. Every result is compared with a"
          + " reference, and the command fails if one differs."
    })
public final class BenchCommand implements Callable<Integer> {
  private static final List<String> CLUSTER_OPTIONS =
      List.of(
          "--processors", "--code", "--zones", "--set", "--tls", "--directory", "--disk-roofline");
  private static final List<String> CHECKER_OPTIONS =
      List.of(
          "--generators",
          "--listen",
          "--data",
          "--subscription",
          "--timeline",
          "--marks",
          "--json",
          "--print-job",
          "--single-process",
          "--disk-roofline");

  @Spec private CommandSpec spec;
  @Mixin private LoadOptions loadOptions;
  @Mixin private DataOptions dataOptions;
  @Mixin private FaultOptions faultOptions;
  @Mixin private GeneratorOptions generatorOptions;
  @Mixin private SubscriberOptions subscriberOptions;
  @Mixin private TemporaryClusterOptions clusterOptions;

  @Option(
      names = "--config",
      paramLabel = "FILE",
      description =
          "Use this running cluster and its job. Synthetic events train its model, so never name a"
              + " production cluster. Nothing else may produce meanwhile.")
  private @Nullable Path configFile;

  @Option(
      names = "--print-job",
      description =
          "Print the job file that fits the data, for a cluster to use with --config, and exit.")
  boolean printsJob;

  @Option(
      names = "--subscription",
      paramLabel = "NAME",
      description = "The subscription to consume; created if absent. Default: default.")
  String subscription = "default";

  @Option(
      names = "--single-process",
      description = "Run the load through the uncoded learner alone, without network or disk.")
  boolean isSingleProcess;

  @Option(
      names = "--disk-roofline",
      description = "Afterwards, measure how many events/s the disk can sync twice.")
  boolean measuresDiskRoofline;

  @Option(
      names = "--timeline",
      paramLabel = "FILE",
      description = "Write a CSV with the results, latency and longest gap of every 100 ms.")
  private @Nullable Path timelineFile;

  @Option(
      names = "--marks",
      paramLabel = "FILE",
      description =
          "Report figures from each mark to the next. Read after the run; a line is a Unix time"
              + " in seconds and a name.")
  private @Nullable Path marksFile;

  @Option(names = "--json", description = "Print the figures as one JSON object.")
  boolean printsJson;

  @Override
  public Integer call() throws IOException, InterruptedException, ExecutionException {
    if (dataOptions.inputFile != null) {
      rejectOptions("--input", List.of("--data", "--features"));
    }
    if (faultOptions.pauseAllSeconds != null) {
      rejectOptions(
          "--pause-all", List.of("--fault", "--fault-count", "--rejoin-at", "--single-process"));
    }
    if (configFile == null) {
      rejectOptions(
          "a temporary cluster or a single process",
          List.of("--generators", "--listen", "--checker"));
    }
    if (configFile != null && generatorOptions.checkerAddress != null) {
      generateLoad(ConfigOption.resolveFile(configFile), generatorOptions.checkerAddress);
    } else if (printsJob) {
      rejectOptions("--print-job", List.of("--config"));
      StandardOutput.writeText(JobFile.format(createJob()));
    } else if (isSingleProcess) {
      rejectOptions("--single-process", CLUSTER_OPTIONS);
      rejectOptions(
          "--single-process",
          List.of("--config", "--fault-count", "--fault-node", "--subscribers"));
      Job job = createJob();
      LoadSpec load = createLoad(job, clusterOptions.sourceCount);
      printReport(createBenchmark(load).measureSingleProcess(job));
    } else if (configFile != null) {
      rejectOptions("--config", CLUSTER_OPTIONS);
      rejectOptions("--config", List.of("--sources", "--sinks", "--features"));
      printReport(measureRunningCluster(ConfigOption.resolveFile(configFile)));
    } else {
      measureNewCluster();
    }
    return 0;
  }

  private void measureNewCluster() throws IOException, InterruptedException, ExecutionException {
    ClusterSpec clusterSpec = clusterOptions.createSpec(createJob());
    LoadSpec load = createLoad(clusterSpec.job(), clusterSpec.sourceCount());
    FaultSpec fault =
        faultOptions.createSpec(FaultSpec.Kind.KILL, clusterSpec.code(), load.duration());
    Benchmark benchmark = createBenchmark(load);
    try (TemporaryCluster temporary =
        new TemporaryCluster(clusterOptions.parentDirectory, clusterSpec, this::printProgress)) {
      LocalCluster cluster = temporary.getCluster();
      fault.validateNodes(cluster.getConfig());
      temporary.startNodes();
      BenchReport report = benchmark.measureLocalCluster(cluster, subscription, fault);
      if (measuresDiskRoofline) {
        cluster.stop();
        benchmark.addDiskRoofline(report, clusterSpec.job(), temporary.getDirectory());
      }
      printReport(report);
      if (!clusterOptions.keepsLogs) {
        temporary.discardLogs();
      }
    }
  }

  private BenchReport measureRunningCluster(Path file)
      throws IOException, InterruptedException, ExecutionException {
    ClusterConfig config = ClusterConfigFile.read(file);
    LoadSpec load = createLoad(config.job(), config.getNodes(NodeRole.SOURCE).size());
    Benchmark benchmark = createBenchmark(load);
    Path absoluteFile = file.toAbsolutePath().normalize();
    Path directory = Objects.requireNonNull(absoluteFile.getParent());
    if (new ClusterDirectory(directory).getConfigFile().equals(absoluteFile)
        && config.nodes().stream().allMatch(NodeConfig::isOnLoopback)) {
      FaultSpec fault =
          faultOptions.createSpec(
              FaultSpec.Kind.NONE,
              new CodeParameters(config.dataPieceCount(), config.parityPieceCount()),
              load.duration());
      return benchmark.measureLocalCluster(LocalCluster.open(directory), subscription, fault);
    }
    if (faultOptions.isFaultRequested()) {
      throw new ParameterException(
          spec.commandLine(),
          "faults need a cluster that 'ecstream cluster start' runs on this machine; omit them");
    }
    return benchmark.measureRemoteCluster(config, subscription);
  }

  private void generateLoad(Path file, String checkerAddress)
      throws IOException, InterruptedException, ExecutionException {
    for (String mixinName :
        List.of("loadOptions", "faultOptions", "subscriberOptions", "clusterOptions")) {
      CommandSpec mixin = Objects.requireNonNull(spec.mixins().get(mixinName));
      rejectOptions("--checker", mixin.options().stream().map(OptionSpec::longestName).toList());
    }
    rejectOptions("--checker", CHECKER_OPTIONS);
    ClusterConfig config = ClusterConfigFile.read(file);
    Dataset csvData =
        dataOptions.inputFile == null ? null : dataOptions.selectDataset(config.job());
    new GeneratorProcess(config, csvData, this::printProgress)
        .generateLoad(GeneratorOptions.parseAddress(checkerAddress));
  }

  private Benchmark createBenchmark(LoadSpec load) {
    return new Benchmark(
        load,
        generatorOptions.createSpec(),
        subscriberOptions.createSpec(),
        marksFile,
        this::printProgress);
  }

  private Job createJob() throws IOException, InterruptedException {
    return dataOptions.createJob(clusterOptions.featureCount, spec.commandLine().getErr());
  }

  private LoadSpec createLoad(Job job, int sourceCount) throws IOException, InterruptedException {
    return loadOptions.createSpec(
        dataOptions.selectDataset(job), job, sourceCount, generatorOptions.getGeneratorCount());
  }

  private void printReport(BenchReport report) throws IOException {
    if (printsJson) {
      FigurePrinter.printJson(spec.commandLine().getOut(), report.getFigures());
    } else {
      FigurePrinter.printText(spec.commandLine().getOut(), report.getFigures());
    }
    if (timelineFile != null) {
      report.getTimeline().writeCsv(timelineFile);
    }
    FigurePrinter.requireNoViolation(report.getViolations(), loadOptions.seed);
  }

  private void rejectOptions(String mode, List<String> names) {
    for (String name : names) {
      if (spec.commandLine().getParseResult().hasMatchedOption(name)) {
        throw new ParameterException(spec.commandLine(), name + " does not apply with " + mode);
      }
    }
  }

  private void printProgress(String line) {
    spec.commandLine().getErr().println(line);
  }
}
