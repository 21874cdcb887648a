package io.ecstream.bench.run;

import static io.ecstream.bench.run.BenchReport.roundFigure;

import io.ecstream.bench.generator.RemoteGenerators;
import io.ecstream.bench.load.ClusterTarget;
import io.ecstream.bench.load.LoadGenerator;
import io.ecstream.bench.load.LoadSpec;
import io.ecstream.bench.load.LoadTarget;
import io.ecstream.bench.load.LocalGenerator;
import io.ecstream.bench.load.SingleProcessTarget;
import io.ecstream.bench.load.TaskGroup;
import io.ecstream.bench.measure.DiskRoofline;
import io.ecstream.bench.measure.Mark;
import io.ecstream.bench.measure.RunClock;
import io.ecstream.bench.subscribers.SubscriberLoad;
import io.ecstream.bench.subscribers.SubscriberSpec;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Job;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.verify.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Runs one load against a cluster or a single process, and collects the figures.
 *
 * @param generators null sends the load from this process
 * @param subscribers null for none beside the one that reads every result
 * @param marksFile read after the load; see {@link Mark#readMarks}
 */
public record Benchmark(
    LoadSpec load,
    RemoteGenerators.@Nullable Spec generators,
    @Nullable SubscriberSpec subscribers,
    @Nullable Path marksFile,
    Consumer<String> progress) {
  private static final Duration ROOFLINE_DURATION = Duration.ofSeconds(5);

  /** Event id, label, stream length and a typical stream name. */
  private static final int EVENT_OVERHEAD_BYTES = 34;

  public BenchReport measureSingleProcess(Job job) throws ExecutionException, InterruptedException {
    ResourceMonitor resources = new ResourceMonitor(/* expectsOutage= */ false);
    try (LoadTarget target = new SingleProcessTarget(job)) {
      LoadOutcome outcome =
          runLocalLoad(load.createWorkload(job), target, /* subscriberLoad= */ null, resources);
      resources.takeLastSample();
      BenchReport report = createReport(outcome, job, List.of());
      resources.addFigures(report, Map.of());
      return report;
    }
  }

  /** Measures a cluster whose nodes this machine does not manage: no faults. */
  public BenchReport measureRemoteCluster(ClusterConfig config, String subscription)
      throws ExecutionException, InterruptedException, IOException {
    ClusterMonitor monitor = new ClusterMonitor(config, _ -> true);
    monitor.scrapeAllNodes();
    ResourceMonitor resources = new ResourceMonitor(/* expectsOutage= */ false);
    try (LoadTarget target = connectToCluster(config, subscription)) {
      LoadOutcome outcome =
          runClusterLoad(
              config, target, resources, clock -> monitor.scrapeRepeatedly(clock, load.duration()));
      resources.takeLastSample();
      BenchReport report = createReport(outcome, config.job(), List.of());
      resources.addFigures(
          report,
          new ClusterFigures(monitor.getCountersByNode())
              .computeCpuSecondsPerMillion(outcome.getOutputEventsPerSecond()));
      addClusterFigures(report, config, monitor, outcome);
      return report;
    }
  }

  /** Measures a running local cluster, and leaves every node that it failed running again. */
  public BenchReport measureLocalCluster(LocalCluster cluster, String subscription, FaultSpec fault)
      throws ExecutionException, InterruptedException, IOException {
    ClusterConfig config = cluster.getConfig();
    FaultDriver faults = new FaultDriver(cluster, fault, load.seed(), progress);
    faults.warmUpSignals();
    ClusterMonitor monitor = new ClusterMonitor(config, faults::killsNode);
    monitor.scrapeAllNodes();
    ResourceMonitor resources = new ResourceMonitor(fault.stopsOutput(config));
    resources.addNodes(cluster.getStatus());
    LoadOutcome outcome;
    try (LoadTarget target = connectToCluster(config, subscription)) {
      outcome =
          runClusterLoad(
              config,
              target,
              resources,
              clock -> faults.injectFaults(clock, load.duration()),
              clock -> monitor.scrapeRepeatedly(clock, load.duration()));
      resources.addNodes(cluster.getStatus());
      resources.takeLastSample();
    } finally {
      faults.restoreNodes();
    }
    BenchReport report = createReport(outcome, config.job(), faults.getMarks());
    resources.addFigures(report, Map.of());
    faults.addFigures(report, load.duration(), resources);
    Path dataDirectory = config.getNodes(NodeRole.SOURCE).getFirst().dataDirectory();
    report.putFigure("file_system", Files.getFileStore(dataDirectory).type());
    addClusterFigures(report, config, monitor, outcome);
    return report;
  }

  /** Measures the two-copy limit of the file system of {@code directory}, which must be idle. */
  public void addDiskRoofline(BenchReport report, Job job, Path directory)
      throws ExecutionException, InterruptedException {
    progress.accept("measuring the disk roofline in " + directory);
    double bytesPerSecond = DiskRoofline.measurePayloadBytesPerSecond(directory, ROOFLINE_DURATION);
    int eventBytes = job.getFeatureCount() * Double.BYTES + EVENT_OVERHEAD_BYTES;
    report.putFigure("disk_roofline_mb_per_second", roundFigure(bytesPerSecond / 1e6));
    report.putFigure("disk_roofline_events_per_second", Math.round(bytesPerSecond / eventBytes));
  }

  private interface TimedTask {
    void run(RunClock clock) throws IOException, InterruptedException;
  }

  private LoadTarget connectToCluster(ClusterConfig config, String subscription)
      throws InterruptedException {
    return ClusterTarget.connect(
        config,
        subscription,
        generators == null ? load.selectProducers(0, 1) : List.of(),
        load.connectionCount());
  }

  private LoadOutcome runClusterLoad(
      ClusterConfig config, LoadTarget target, ResourceMonitor resources, TimedTask... timedTasks)
      throws ExecutionException, InterruptedException, IOException {
    Workload workload = load.createWorkload(config.job());
    try (SubscriberLoad subscriberLoad =
        subscribers == null
            ? null
            : new SubscriberLoad(config, subscribers, workload, load.createSchedule())) {
      if (subscriberLoad != null) {
        progress.accept("opening the subscribers");
        subscriberLoad.openSubscribers();
      }
      if (generators == null) {
        return runLocalLoad(workload, target, subscriberLoad, resources, timedTasks);
      }
      try (RemoteGenerators remote =
          RemoteGenerators.awaitGenerators(
              generators, config.clusterId(), load, workload, progress)) {
        LoadRun run = new LoadRun(load, workload, target, remote, subscriberLoad, progress);
        return runLoad(run, resources, timedTasks).withGenerators(remote.endRun());
      }
    }
  }

  private LoadOutcome runLocalLoad(
      Workload workload,
      LoadTarget target,
      @Nullable SubscriberLoad subscriberLoad,
      ResourceMonitor resources,
      TimedTask... timedTasks)
      throws ExecutionException, InterruptedException {
    try (LoadGenerator local =
        new LocalGenerator(load, workload, target, load.selectProducers(0, 1))) {
      LoadRun run = new LoadRun(load, workload, target, local, subscriberLoad, progress);
      return runLoad(run, resources, timedTasks);
    }
  }

  private static LoadOutcome runLoad(
      LoadRun run, ResourceMonitor resources, TimedTask... timedTasks)
      throws ExecutionException, InterruptedException {
    RunClock clock = run.startClock();
    try (TaskGroup tasks = new TaskGroup();
        TaskGroup sampling = new TaskGroup()) {
      sampling.startTask(
          "resource-monitor", () -> resources.sampleRepeatedly(clock, run::getReceivedCount));
      for (TimedTask task : timedTasks) {
        tasks.startTask("timed-task", () -> task.run(clock));
      }
      LoadOutcome outcome = run.runLoad(clock, LoadRun.STALL_TIMEOUT);
      tasks.awaitTasks();
      return outcome;
    }
  }

  private BenchReport createReport(LoadOutcome outcome, Job job, List<Mark> faultMarks) {
    BenchReport report = outcome.createReport();
    report.putFigure("feature_count", job.getFeatureCount());
    List<Mark> marks = new ArrayList<>(faultMarks);
    if (marksFile != null) {
      marks.addAll(Mark.readMarks(marksFile, outcome.startEpochSeconds(), progress));
    }
    if (!marks.isEmpty()) {
      report.putFigure("phases", outcome.createPhaseFigures().describePhases(marks));
    }
    return report;
  }

  private static void addClusterFigures(
      BenchReport report, ClusterConfig config, ClusterMonitor monitor, LoadOutcome outcome)
      throws InterruptedException, ExecutionException {
    report.putFigure("processor_count", config.getNodes(NodeRole.PROCESSOR).size());
    report.putFigure("source_count", config.getNodes(NodeRole.SOURCE).size());
    report.putFigure("sink_count", config.getNodes(NodeRole.SINK).size());
    report.putFigure("code", config.dataPieceCount() + "+" + config.parityPieceCount());
    report.putFigure("tls", config.tlsDirectory() != null);
    report.putFigure("unreachable_node_count", monitor.scrapeAllNodes());
    new ClusterFigures(monitor.getCountersByNode())
        .addFigures(report, outcome.checker().getCheckedCount());
  }
}
