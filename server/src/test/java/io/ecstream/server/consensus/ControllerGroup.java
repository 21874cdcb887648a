package io.ecstream.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.storage.Disk;
import io.ecstream.server.transport.SocketFixtures;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.WitnessReport;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.TreeMap;
import java.util.function.BooleanSupplier;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Three controllers on a seeded scheduler, with simulated disks and frequent snapshots. */
final class ControllerGroup {
  static final List<String> CONTROLLER_IDS =
      List.of("controller-0", "controller-1", "controller-2");
  static final List<String> WITNESS_IDS = List.of("source-0", "source-1", "sink-0");
  static final int SNAPSHOT_INTERVAL = 50;
  static final long DISK_BYTES = 64 << 20;
  static final ClusterConfig CONFIG =
      SocketFixtures.createConfig(
          null,
          Stream.concat(CONTROLLER_IDS.stream(), WITNESS_IDS.stream())
              .map(nodeId -> SocketFixtures.createNode(nodeId, nodeId + ":1"))
              .toArray(NodeConfig[]::new));
  private static final Duration TIMEOUT = Duration.ofSeconds(20);

  final Scheduler scheduler = new Scheduler();
  final RandomGenerator random;
  final Map<String, TestController> running = new TreeMap<>();
  final ControllerNetwork network;
  private final Map<String, SimulatedDisk> disks = new HashMap<>();
  private final Map<String, SimulatedDisk> backups = new HashMap<>();
  private List<String> committedEntries = List.of();
  private int nextEntryNumber;

  ControllerGroup(long seed) {
    random = new SplittableRandom(seed);
    network = new ControllerNetwork(scheduler, random, running);
    CONTROLLER_IDS.forEach(this::eraseDisk);
    CONTROLLER_IDS.forEach(this::formatDisk);
  }

  TestController getController(String nodeId) {
    return Objects.requireNonNull(running.get(nodeId), nodeId);
  }

  SimulatedDisk getDisk(String nodeId) {
    return Objects.requireNonNull(disks.get(nodeId), nodeId);
  }

  List<String> getCommittedEntries() {
    return committedEntries;
  }

  void startAll() {
    CONTROLLER_IDS.stream().filter(id -> !running.containsKey(id)).forEach(this::startController);
  }

  void startController(String nodeId) {
    startController(nodeId, getDisk(nodeId));
  }

  void startController(String nodeId, Disk logDisk) {
    running.put(nodeId, new TestController(this, nodeId, logDisk));
    WitnessReport report = WitnessReport.newBuilder().setFenceTerm(network.getFenceTerm()).build();
    WITNESS_IDS.forEach(id -> getController(nodeId).recordWitness(id, report));
  }

  void stopController(String nodeId) {
    Objects.requireNonNull(running.remove(nodeId), nodeId).process.crash();
  }

  void stopAll() {
    List.copyOf(running.keySet()).forEach(this::stopController);
  }

  void waitUntil(String description, BooleanSupplier condition) {
    assertThat(scheduler.runUntil(condition, TIMEOUT)).as(description).isTrue();
  }

  Optional<String> findLeaderId() {
    return running.keySet().stream().filter(id -> getController(id).isLeader()).findFirst();
  }

  String waitForLeader() {
    waitUntil("a controller leads", () -> findLeaderId().isPresent());
    return findLeaderId().orElseThrow();
  }

  static List<String> listFollowerIds(String leaderId) {
    return CONTROLLER_IDS.stream().filter(id -> !id.equals(leaderId)).toList();
  }

  /** Commits new entries, and checks that all earlier ones are kept. */
  void commitEntries(int entryCount) {
    for (int index = 0; index < entryCount; index++) {
      Interval retryInterval = Interval.ofMillis(2000);
      int firstEntryNumber = nextEntryNumber;
      waitUntil(
          "entry-" + firstEntryNumber + " or a retry is committed",
          () -> tryCommit(firstEntryNumber, retryInterval));
    }
  }

  /**
   * Waits until every running controller is in the quorum, has exactly the committed entries, and
   * has had time to sync them.
   */
  void waitForConvergence() {
    commitEntries(1);
    running.forEach(
        (nodeId, controller) ->
            waitUntil(
                nodeId + " has caught up",
                () -> controller.isInQuorum() && controller.getEntries().equals(committedEntries)));
    scheduler.runFor(Duration.ofMillis(10));
  }

  /** Makes {@code witnessIds} report the committed entries until a leader exists. */
  void reportUntilElection(List<String> witnessIds) {
    Interval reportInterval = Interval.ofMillis(20);
    waitUntil(
        "a controller leads",
        () -> {
          if (reportInterval.tryRestart(scheduler.getNowNanos())) {
            reportHistory(witnessIds, committedEntries, 1);
          }
          return findLeaderId().isPresent();
        });
  }

  void reportHistory(List<String> witnessIds, List<String> history, long term) {
    HistoryPosition.Builder position =
        HistoryPosition.newBuilder()
            .setTerm(term)
            .setEntryCount(history.size())
            .setHistoryHash(RecordedEntries.computeHash(history));
    WitnessReport report =
        WitnessReport.newBuilder()
            .setPosition(position)
            .setIsComplete(true)
            .setFenceTerm(network.getFenceTerm())
            .build();
    for (TestController controller : running.values()) {
      witnessIds.forEach(id -> controller.recordWitness(id, report));
    }
  }

  /** Treats the commits after {@code entryCount} as never announced, so they may be discarded. */
  void truncateCommittedEntries(int entryCount) {
    committedEntries = committedEntries.subList(0, entryCount);
  }

  void eraseDisk(String nodeId) {
    disks.put(nodeId, new SimulatedDisk(random, DISK_BYTES));
  }

  void formatDisk(String nodeId) {
    FormattedDisks.formatDisk(getDisk(nodeId), CONFIG);
  }

  void replaceDisk(String nodeId, SimulatedDisk disk) {
    disks.put(nodeId, disk);
  }

  void backUpDisk(String nodeId) {
    backups.put(nodeId, getDisk(nodeId).copySyncedContent());
  }

  void restoreDisk(String nodeId) {
    disks.put(nodeId, Objects.requireNonNull(backups.get(nodeId), nodeId).copySyncedContent());
  }

  /** Succeeds only with the last attempt: no earlier one can be applied after it. */
  private boolean tryCommit(int firstEntryNumber, Interval retryInterval) {
    String lastAttempt = "entry-" + (nextEntryNumber - 1);
    for (TestController controller : running.values()) {
      List<String> entries = controller.getEntries();
      if (nextEntryNumber > firstEntryNumber
          && !entries.isEmpty()
          && entries.getLast().equals(lastAttempt)) {
        assertThat(entries.subList(0, Math.min(entries.size(), committedEntries.size())))
            .isEqualTo(committedEntries);
        committedEntries = List.copyOf(entries);
        return true;
      }
    }
    if (findLeaderId().isPresent() && retryInterval.tryRestart(scheduler.getNowNanos())) {
      getController(waitForLeader()).submitEntry("entry-" + nextEntryNumber++);
    }
    return false;
  }
}
