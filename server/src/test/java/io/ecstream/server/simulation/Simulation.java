package io.ecstream.server.simulation;

import io.ecstream.config.NodeRole;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.simulation.Scenario.Kind;
import io.ecstream.verify.check.Invariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.random.RandomGenerator;

/** One run of a whole cluster, a function of its seed: start, faults, then convergence. */
final class Simulation {
  private static final Duration CONVERGENCE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration CHECK_INTERVAL = Duration.ofMillis(20);
  private static final List<Workload.Variant> MIXED_VARIANTS =
      List.of(
          Workload.Variant.BASIC, Workload.Variant.JOB_UPDATES, Workload.Variant.STREAM_FILTERS);

  /** What two runs of one seed have in common. */
  record Summary(
      Kind kind,
      long longestGapNanos,
      long eventCount,
      long earlyBatchCount,
      long scheduledTaskCount,
      long historyHash) {}

  private final long seed;
  private final Scenario scenario;
  private final SimulatedCluster cluster;
  private final TimingChecker timing;
  private final Workload workload;
  private final RetentionChecker retention;
  private final FaultSchedule faults;
  private final MemberAdministrator members;
  private final List<String> trace = new ArrayList<>();
  private Runnable faultPhase;

  Simulation(long seed) {
    this(seed, Scenario::drawScenario, Workload.Variant.BASIC);
  }

  Simulation(long seed, Kind kind) {
    this(seed, random -> Scenario.drawScenario(random, kind), Workload.Variant.BASIC);
  }

  /** Returns the run of {@code seed} with a {@link JobAdministrator}. */
  static Simulation createWithJobUpdates(long seed) {
    return new Simulation(seed, Scenario::drawScenario, Workload.Variant.JOB_UPDATES);
  }

  /**
   * Keeps the feature count, so that no size check detects rows that are scaled for another job.
   */
  static Simulation createWithScalingUpdates(long seed) {
    return new Simulation(
        seed,
        random -> Scenario.drawScenario(random, Kind.CHAOS),
        Workload.Variant.SCALING_UPDATES);
  }

  /** Returns a run with a {@link PackableEventGenerator} under any faults. */
  static Simulation createWithPackableEvents(long seed) {
    return new Simulation(
        seed,
        random -> Scenario.drawScenario(random, Kind.CHAOS),
        Workload.Variant.PACKABLE_EVENTS);
  }

  /** Returns the run of {@code seed} with {@link FilteredSubscriber}s. */
  static Simulation createWithStreamFilters(long seed) {
    return new Simulation(seed, Scenario::drawScenario, Workload.Variant.STREAM_FILTERS);
  }

  /**
   * Returns a run with {@link ShardSubscriber}s on one to three sink pairs. With an odd seed,
   * members join and leave under any faults.
   */
  static Simulation createWithShards(long seed) {
    Simulation simulation =
        new Simulation(
            seed,
            random ->
                (seed % 2 == 0
                        ? Scenario.drawScenario(random)
                        : Scenario.drawScenario(random, Kind.CHAOS))
                    .withSinkPairs(random.nextInt(1, 4)),
            Workload.Variant.SHARDS);
    if (seed % 2 != 0) {
      simulation.members.startRandomChanges(/* mayStopProcessors= */ true);
    }
    if (simulation.scenario.kind() == Kind.CHAOS) {
      new BackupAdministrator(simulation.cluster).makeCalls();
    }
    return simulation;
  }

  /** Returns a run with two to four sink pairs. The seed also chooses the workload. */
  static Simulation createWithSinkPairs(long seed) {
    return new Simulation(
        seed,
        random ->
            (seed % 20 == 0
                    ? Scenario.drawScenario(random, Kind.STORAGE_FAULTS)
                    : Scenario.drawScenario(random))
                .withSinkPairs(random.nextInt(2, 5)),
        MIXED_VARIANTS.get(Math.floorMod(seed, MIXED_VARIANTS.size())));
  }

  /** Returns a run of a job with hashed columns, on one to three sink pairs. */
  static Simulation createWithHashedColumns(long seed) {
    return new Simulation(
        seed,
        random ->
            Scenario.drawScenario(random)
                .withHashedColumns(random)
                .withSinkPairs(random.nextInt(1, 4)),
        Workload.Variant.BASIC);
  }

  /**
   * Returns a run of a job with hashed columns and a {@link JobAdministrator}. By the seed, it has
   * any faults, those with resizing and backups, the loss of each zone, or storage faults.
   */
  static Simulation createWithHashedChanges(long seed) {
    int variant = Math.floorMod(seed, 4);
    Kind kind = List.of(Kind.CHAOS, Kind.CHAOS, Kind.ZONE_LOSS, Kind.STORAGE_FAULTS).get(variant);
    Simulation simulation =
        new Simulation(
            seed,
            random -> {
              Scenario scenario = Scenario.drawScenario(random, kind).withHashedColumns(random);
              return kind == Kind.ZONE_LOSS
                  ? scenario.withZones(random)
                  : scenario.withSinkPairs(random.nextInt(1, 3));
            },
            Workload.Variant.JOB_UPDATES);
    if (variant == 1) {
      simulation.members.startRandomChanges(/* mayStopProcessors= */ true);
      new BackupAdministrator(simulation.cluster).makeCalls();
    }
    return simulation;
  }

  /**
   * Returns a run under any faults whose sources dispatch runs of several requests early. By the
   * seed, it has job updates, those with hashed columns, scaling updates, or packable events.
   */
  static Simulation createWithEarlyDispatch(long seed) {
    int variant = Math.floorMod(seed, 4);
    Simulation simulation =
        new Simulation(
            seed,
            random -> {
              Scenario scenario =
                  Scenario.drawScenario(random, Kind.CHAOS).withEarlyDispatch(random);
              return variant == 1 ? scenario.withHashedColumns(random) : scenario;
            },
            List.of(
                    Workload.Variant.JOB_UPDATES,
                    Workload.Variant.JOB_UPDATES,
                    Workload.Variant.SCALING_UPDATES,
                    Workload.Variant.PACKABLE_EVENTS)
                .get(variant));
    simulation.workload.addBusyProducers(simulation.cluster, simulation.timing);
    if (seed % 3 == 0) {
      simulation.members.startRandomChanges(/* mayStopProcessors= */ true);
    }
    return simulation;
  }

  /** Returns a run under any faults in which controllers, sources and sinks share three hosts. */
  static Simulation createWithSharedHosts(long seed) {
    return new Simulation(
        seed,
        random -> Scenario.drawScenario(random, Kind.CHAOS).withSharedHosts(),
        Workload.Variant.BASIC);
  }

  /** Returns a run in which each of three zones is lost in turn, under the time limit of P10. */
  static Simulation createWithZoneLosses(long seed) {
    return new Simulation(
        seed,
        random -> Scenario.drawScenario(random, Kind.ZONE_LOSS).withZones(random),
        MIXED_VARIANTS.get(Math.floorMod(seed, MIXED_VARIANTS.size())));
  }

  /** Returns a run in three zones under any faults. With an odd seed, members join and leave. */
  static Simulation createWithZones(long seed) {
    Simulation simulation =
        new Simulation(
            seed,
            random -> Scenario.drawScenario(random, Kind.CHAOS).withZones(random),
            Workload.Variant.BASIC);
    if (seed % 2 != 0) {
      simulation.members.startRandomChanges(/* mayStopProcessors= */ true);
    }
    return simulation;
  }

  /** Returns a run whose failovers are less than 500 ms apart. */
  static Simulation createWithConsecutiveFailovers(long seed) {
    Simulation simulation = new Simulation(seed, Kind.FAILOVER);
    simulation.faultPhase = simulation.faults::runConsecutiveFailovers;
    return simulation;
  }

  /** Returns a run in which members join and leave without faults, under the time limit of P8. */
  static Simulation createWithTimedResizing(long seed) {
    Simulation simulation = new Simulation(seed, Kind.FAILOVER);
    simulation.faultPhase = () -> simulation.cluster.scheduler.runFor(Duration.ofSeconds(6));
    simulation.members.startRandomChanges(/* mayStopProcessors= */ false);
    return simulation;
  }

  /** Returns a run under any faults in which sources and sink pairs join and leave. */
  static Simulation createWithResizing(long seed) {
    Simulation simulation =
        new Simulation(
            seed,
            random -> Scenario.drawScenario(random, Kind.CHAOS).withSinkPairs(random.nextInt(1, 3)),
            MIXED_VARIANTS.get(Math.floorMod(seed, MIXED_VARIANTS.size())));
    simulation.members.startRandomChanges(/* mayStopProcessors= */ true);
    return simulation;
  }

  /** Returns a run of {@link #createWithResizing} with a {@link BackupAdministrator}. */
  static Simulation createWithBackups(long seed) {
    Simulation simulation = createWithResizing(seed);
    new BackupAdministrator(simulation.cluster).makeCalls();
    return simulation;
  }

  private Simulation(
      long seed, Function<RandomGenerator, Scenario> drawScenario, Workload.Variant variant) {
    this.seed = seed;
    SplittableRandom random = new SplittableRandom(seed);
    scenario = drawScenario.apply(random);
    cluster = new SimulatedCluster(random, scenario);
    timing = new TimingChecker(cluster.scheduler, scenario.kind());
    workload = new Workload(cluster, scenario.kind(), timing, variant);
    retention = new RetentionChecker(cluster, workload::getConsumedOffset);
    faults = new FaultSchedule(cluster, workload, retention, timing, trace);
    members = new MemberAdministrator(cluster);
    faultPhase = () -> faults.runFaults(scenario.kind());
  }

  /** Throws an {@link AssertionError} that names the seed if an invariant or a role fails. */
  Summary run() {
    try {
      startCluster();
      timing.startChecking();
      faultPhase.run();
      timing.finishChecking();
      awaitConvergence();
    } catch (AssertionError | RuntimeException e) {
      throw new AssertionError(
          "seed %d (%s) failed at %d ms: %s%nRepeat it with -Dsimulation.seeds=%d. Faults:%n%s"
              .formatted(
                  seed,
                  scenario,
                  cluster.scheduler.getNowNanos() / 1_000_000,
                  e,
                  seed,
                  String.join("\n", trace)),
          e);
    }
    return new Summary(
        scenario.kind(),
        timing.getLongestGapNanos(),
        cluster.history.getExpectedResults().getEndOffset(),
        cluster.history.getEarlyBatchCount(),
        cluster.scheduler.getScheduledEventCount(),
        cluster.history.getState().getHistoryHash());
  }

  /** Chaos may also hit a cluster during its first start. */
  private void startCluster() {
    cluster.getAllNodes().forEach(SimulatedNode::start);
    if (scenario.kind() == Kind.CHAOS) {
      cluster.scheduler.runFor(Duration.ofMillis(cluster.random.nextInt(1500)));
    } else {
      int clientCount = workload.producers.size() + workload.subscribers.size();
      awaitCondition(
          Invariant.OUTPUT_RESUMES,
          "progress of every client",
          () -> timing.getActiveClientCount() == clientCount);
      cluster.scheduler.runFor(Duration.ofMillis(200));
    }
  }

  /** Holds back processors and then subscribers, so that a release cannot stand in for a repair. */
  private void awaitConvergence() {
    workload.stopInput();
    members.stop();
    faults.repairAllFaults();
    workload.setSubscribersReading(false);
    // Not in every run, because restarting the processors could also end a stall.
    if (cluster.random.nextBoolean()) {
      cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::crash);
    }
    awaitCondition(
        Invariant.COPIES_ARE_REGAINED, "two copies of the payload", retention::hasTwoPayloadCopies);

    cluster.getNodes(NodeRole.PROCESSOR).forEach(SimulatedNode::start);
    awaitCondition(
        Invariant.COPIES_ARE_REGAINED, "two copies of the results", retention::hasTwoResultCopies);
    awaitCondition(Invariant.OUTPUT_RESUMES, "a checkpoint at the end", this::isCheckpointAtEnd);

    workload.setSubscribersReading(true);
    awaitCondition(
        Invariant.ACKNOWLEDGEMENTS_RESUME, "an answer to every request", workload::isInputFinished);
    awaitCondition(
        Invariant.OUTPUT_RESUMES,
        "the delivery of every result",
        () -> workload.getConsumedOffset() == cluster.history.getExpectedResults().getEndOffset());
    awaitCondition(
        Invariant.OUTPUT_RESUMES,
        "the end of every filtered subscription",
        () -> workload.filteredSubscribers.stream().allMatch(FilteredSubscriber::isFinished));
    awaitCondition(
        Invariant.OUTPUT_RESUMES,
        "the end of every shard, and the fencing of its replaced readers",
        () -> workload.shardSubscribers.stream().allMatch(ShardSubscriber::isFinished));
    awaitCondition(
        Invariant.NODES_RECOVER, "the end of every change of the members", members::isFinished);
    awaitCondition(
        Invariant.BACKLOG_IS_BOUNDED, "the release of all space", retention::isAllSpaceReleased);
  }

  private boolean isCheckpointAtEnd() {
    BatchOrder order = cluster.history.getState().getOrder();
    return order.getCheckpoint().getNextBatch() == order.getNextBatch();
  }

  private void awaitCondition(Invariant invariant, String description, BooleanSupplier condition) {
    long endNanos = cluster.scheduler.getNowNanos() + CONVERGENCE_TIMEOUT.toNanos();
    while (!condition.getAsBoolean()) {
      invariant.requireCondition(
          cluster.scheduler.getNowNanos() < endNanos, () -> "timeout waiting for " + description);
      cluster.scheduler.runFor(CHECK_INTERVAL);
    }
  }
}
