package io.ecstream.server.simulation;

import io.ecstream.config.NodeRole;
import io.ecstream.config.ZoneRules;
import io.ecstream.server.simulation.Scenario.Kind;
import io.ecstream.verify.check.Invariant;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Set;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Decides which faults a scenario gets, and when they begin and end. */
final class FaultSchedule {
  private final SimulatedCluster cluster;
  private final Workload workload;
  private final RandomGenerator random;
  private final NodeFaults nodeFaults;
  private final DiskFaults diskFaults;
  private final ControllerFaults controllerFaults;
  private final ZoneFaults zoneFaults;
  private final RetentionChecker retention;
  private final TimingChecker timing;
  private final List<String> trace;
  private final List<Fault> activeFaults = new ArrayList<>();

  /** Each fault and repair is added to {@code trace}. */
  FaultSchedule(
      SimulatedCluster cluster,
      Workload workload,
      RetentionChecker retention,
      TimingChecker timing,
      List<String> trace) {
    this.timing = timing;
    this.cluster = cluster;
    this.workload = workload;
    this.retention = retention;
    this.trace = trace;
    random = cluster.random;
    nodeFaults = new NodeFaults(cluster);
    controllerFaults = new ControllerFaults(cluster);
    diskFaults = new DiskFaults(cluster, retention);
    zoneFaults = new ZoneFaults(cluster, retention);
  }

  /** Runs the cluster through the faults of {@code kind}; some may be active afterward. */
  void runFaults(Kind kind) {
    switch (kind) {
      case CHAOS -> runChaos();
      case PROCESSOR_FAULTS -> runProcessorFaults();
      case BACKPRESSURE -> runStoppedSubscriber();
      case STORAGE_FAULTS -> runStorageFaults();
      case FAILOVER -> runFailovers();
      case ZONE_LOSS -> runZoneLosses();
    }
  }

  void repairAllFaults() {
    List.copyOf(activeFaults).forEach(this::repairFault);
  }

  private void runChaos() {
    // Each run has its own mix, in which some faults are absent and others frequent.
    List<Supplier<Fault>> mix = new ArrayList<>(List.of(this::disableCoreNode));
    for (Supplier<Fault> fault : listChaosFaults()) {
      mix.addAll(Collections.nCopies(Scenario.pickElement(random, List.of(0, 0, 1, 1, 4)), fault));
    }
    if (ZoneRules.declaresZones(cluster.config.nodes())) {
      mix.add(() -> zoneFaults.isolateZone(Scenario.pickElement(random, zoneFaults.listZones())));
      mix.add(() -> zoneFaults.cutPower(Scenario.pickElement(random, zoneFaults.listZones())));
    }
    int maxGapMillis = 60 << random.nextInt(5);
    for (int remainingMillis = random.nextInt(2000, 6000); remainingMillis > 0; ) {
      Fault fault = startFault(Scenario.pickElement(random, mix).get());
      cluster.scheduler.schedule(
          random.nextLong(10_000_000L << random.nextInt(9)), () -> repairFault(fault));
      int gapMillis = random.nextInt(maxGapMillis);
      cluster.scheduler.runFor(Duration.ofMillis(gapMillis));
      remainingMillis -= gapMillis;
    }
    if (random.nextBoolean()) {
      destroyRetainedData();
    }
  }

  /** Data is normally released before a disk fault can hit it, so this lets it accumulate first. */
  private void destroyRetainedData() {
    repairAllFaults();
    startFault(stopSubscriber());
    cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(1000)));
    cluster.getNodes(NodeRole.PROCESSOR).forEach(node -> startFault(nodeFaults.killNode(node)));
    for (int round = 0; round < 4; round++) {
      cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(400)));
      repairFault(startFault(diskFaults.destroyData()));
      if (random.nextBoolean()) {
        repairFault(
            startFault(nodeFaults.cutPower(cluster.getNodes(NodeRole.SOURCE, NodeRole.SINK))));
      }
    }
  }

  private List<Supplier<Fault>> listChaosFaults() {
    return List.of(
        () -> nodeFaults.killNode(cluster.pickNode(NodeRole.SOURCE, NodeRole.SINK)),
        () -> nodeFaults.disableNode(cluster.pickNode(NodeRole.PROCESSOR)),
        () -> nodeFaults.slowDownNode(pickCoreNode()),
        () -> nodeFaults.cutPower(List.of(pickCoreNode())),
        () -> nodeFaults.cutPower(cluster.getNodes(NodeRole.PROCESSOR)),
        () -> nodeFaults.cutPower(cluster.getAllNodes()),
        nodeFaults::blockRandomLinks,
        nodeFaults::degradeNetwork,
        diskFaults::failOperations,
        diskFaults::fillDisk,
        diskFaults::destroyData,
        controllerFaults::replaceDisk,
        controllerFaults::disableLeader,
        this::startSecondProducer,
        this::restartSubscriber,
        this::stopSubscriber);
  }

  private void runProcessorFaults() {
    int groupSize = cluster.config.getGroupSize();
    List<SimulatedNode> processors = cluster.getNodes(NodeRole.PROCESSOR);
    for (int round = 0; round < 8; round++) {
      for (int first = 0; first < processors.size(); first += groupSize) {
        List<SimulatedNode> group = new ArrayList<>(processors.subList(first, first + groupSize));
        Collections.shuffle(group, random);
        for (SimulatedNode node : group.subList(0, cluster.config.parityPieceCount())) {
          startFault(
              random.nextInt(4) == 0
                  ? nodeFaults.slowDownNode(node)
                  : nodeFaults.disableNode(node));
        }
      }
      cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(400)));
      repairAllFaults();
      cluster.scheduler.runFor(Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(50)));
    }
  }

  private void runStoppedSubscriber() {
    startFault(stopSubscriber());
    cluster.scheduler.runFor(Duration.ofSeconds(3));
  }

  /** Each round accumulates payload or results, empties the caches, and reads under a fault. */
  private void runStorageFaults() {
    StorageFaults storageFaults = new StorageFaults(cluster);
    for (int round = 0; round < 3; round++) {
      startFault(
          random.nextBoolean()
              ? stopSubscriber()
              : nodeFaults.cutPower(cluster.getNodes(NodeRole.PROCESSOR)));
      cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(1200)));
      cluster.getNodes(NodeRole.SOURCE).forEach(SimulatedNode::restart);
      repairAllFaults();
      if (retention.isDamageRepaired()) {
        startFault(storageFaults.startPermanentFault());
      }
      startFault(storageFaults.startTransientFault());
      cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(800)));
      List.copyOf(activeFaults).reversed().forEach(this::repairFault);
    }
  }

  private void runFailovers() {
    for (int round = 0; round < 3; round++) {
      if (random.nextInt(4) == 0) {
        disableSourceAndSink();
      } else if (random.nextInt(4) == 0) {
        startFault(random.nextBoolean() ? diskFaults.fillDisk() : diskFaults.failOperations());
      } else {
        startFault(disableCoreNode());
      }
      cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(1100, 1600)));
      repairAllFaults();
      cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(500, 1000)));
    }
  }

  /** Spares a sink that has the only other copy of a run, since nothing could then score that. */
  private void disableSourceAndSink() {
    SimulatedNode source = cluster.pickNode(NodeRole.SOURCE);
    startFault(nodeFaults.disableNode(source));
    SimulatedNode sink = cluster.pickNode(NodeRole.SINK);
    Set<String> nodeIds = Set.of(source.config.id(), sink.config.id());
    boolean haveEveryCopy =
        cluster.history.getState().getOrder().listSpans(0).stream()
            .map(span -> span.getFirst().getRecord().getHolderIdsList())
            .anyMatch(holderIds -> nodeIds.equals(Set.copyOf(holderIds)));
    if (!haveEveryCopy) {
      startFault(nodeFaults.disableNode(sink));
    }
  }

  /** The time limit also covers the return of each zone, until its data is restored. */
  private void runZoneLosses() {
    for (String zone : zoneFaults.listZones()) {
      if (random.nextBoolean()) {
        accumulateBacklog();
      }
      startFault(
          random.nextBoolean() ? zoneFaults.isolateZone(zone) : zoneFaults.destroyZone(zone));
      cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(1100, 2600)));
      repairAllFaults();
      Invariant.COPIES_ARE_REGAINED.requireCondition(
          cluster.scheduler.runUntil(zoneFaults::isRepaired, Duration.ofSeconds(10)),
          () -> zone + " has not caught up");
      cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(1000)));
    }
  }

  /** Retains results, and then payload. The time limit applies again from the return. */
  private void accumulateBacklog() {
    timing.finishChecking();
    startFault(stopSubscriber());
    cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(1200)));
    cluster.getNodes(NodeRole.PROCESSOR).forEach(node -> startFault(nodeFaults.pauseNode(node)));
    cluster.scheduler.runFor(Duration.ofMillis(random.nextInt(1200)));
    repairAllFaults();
    timing.startChecking();
  }

  /** One node fails at a time, 0 to 500 ms after the previous one has returned. */
  void runConsecutiveFailovers() {
    for (int round = 0; round < 4; round++) {
      startFault(disableCoreNode());
      int durationMillis = round % 2 == 0 ? random.nextInt(10, 500) : random.nextInt(1100, 1600);
      cluster.scheduler.runFor(Duration.ofMillis(durationMillis));
      repairAllFaults();
      cluster.scheduler.runFor(Duration.ofMillis(random.nextBoolean() ? 0 : random.nextInt(500)));
    }
  }

  private Fault disableCoreNode() {
    return nodeFaults.disableNode(pickCoreNode());
  }

  private SimulatedNode pickCoreNode() {
    return cluster.pickNode(NodeRole.SOURCE, NodeRole.SINK, NodeRole.CONTROLLER);
  }

  private Fault startSecondProducer() {
    ModelProducer first = Scenario.pickElement(random, workload.producers);
    workload.producers.add(first.startSuccessor());
    if (random.nextBoolean()) {
      first.stop();
    }
    return Fault.createInstant("start another instance of a producer");
  }

  private Fault restartSubscriber() {
    ModelSubscriber subscriber = Scenario.pickElement(random, workload.subscribers);
    subscriber.restart();
    return Fault.createInstant("restart " + subscriber);
  }

  private Fault stopSubscriber() {
    ModelSubscriber subscriber = Scenario.pickElement(random, workload.subscribers);
    subscriber.setReading(false);
    return new Fault("stop " + subscriber, () -> subscriber.setReading(true));
  }

  private Fault startFault(Fault fault) {
    addToTrace(fault.description());
    activeFaults.add(fault);
    return fault;
  }

  private void repairFault(Fault fault) {
    if (activeFaults.remove(fault)) {
      addToTrace("end: " + fault.description());
      fault.repair().run();
    }
  }

  private void addToTrace(String event) {
    trace.add(cluster.scheduler.getNowNanos() / 1_000_000 + " ms: " + event);
  }
}
