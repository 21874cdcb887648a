package io.ecstream.server.consensus;

import static io.ecstream.server.transport.LoopbackPorts.allocateAddress;
import static io.ecstream.server.transport.SocketFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.transport.SocketFixtures;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.WitnessReport;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Stream;
import org.apache.ratis.util.FileUtils;

/** Three controllers in this JVM, with real files, and small segments. */
final class ControllerGroup implements AutoCloseable {
  static final List<String> CONTROLLER_IDS =
      List.of("controller-0", "controller-1", "controller-2");
  static final List<String> WITNESS_IDS = List.of("source-0", "source-1", "sink-0");
  static final int SNAPSHOT_INTERVAL = 50;

  private final Path directory;
  private final Map<String, NodeConfig> nodes = new TreeMap<>();
  private final Map<String, TestController> running = new ConcurrentHashMap<>();
  private final Map<String, Duration> syncDelays = new ConcurrentHashMap<>();
  private final Map<String, Duration> sendDelays = new ConcurrentHashMap<>();
  private List<String> committedEntries = List.of();
  private volatile double lossRatio;
  private int segmentBytes = 2048;
  private int nextEntryNumber;

  ControllerGroup(Path directory) {
    this.directory = directory;
    CONTROLLER_IDS.forEach(this::assignAddress);
    WITNESS_IDS.forEach(nodeId -> nodes.put(nodeId, SocketFixtures.createNode(nodeId)));
  }

  void setSegmentBytes(int segmentBytes) {
    this.segmentBytes = segmentBytes;
  }

  /** Sets the duration of each sync of the controller's log, including a sync in progress. */
  void setSyncDelay(String nodeId, Duration delay) {
    syncDelays.put(nodeId, delay);
  }

  /** Delays the messages that the controller sends. */
  void setSendDelay(String nodeId, Duration delay) {
    sendDelays.put(nodeId, delay);
  }

  /** Drops this share of all messages, unnoticed by their senders. */
  void setLossRatio(double lossRatio) {
    this.lossRatio = lossRatio;
  }

  /** Gives the controller a new address, which controllers see from their next start. */
  void assignAddress(String nodeId) {
    nodes.put(
        nodeId,
        new NodeConfig(
            nodeId,
            NodeRole.CONTROLLER,
            allocateAddress(),
            null,
            null,
            directory.resolve(nodeId),
            null));
  }

  ClusterConfig getConfig() {
    return SocketFixtures.createConfig(null, nodes.values().toArray(NodeConfig[]::new));
  }

  RaftSettings getSettings(String nodeId) {
    return new RaftSettings(
        getConfig(), nodeId, SNAPSHOT_INTERVAL, segmentBytes, () -> delaySync(nodeId));
  }

  TestController getController(String nodeId) {
    return Objects.requireNonNull(running.get(nodeId), nodeId);
  }

  List<String> getCommittedEntries() {
    return committedEntries;
  }

  void startAll() {
    CONTROLLER_IDS.stream().filter(id -> !running.containsKey(id)).forEach(this::startController);
  }

  void startController(String nodeId) {
    running.put(nodeId, new TestController(getSettings(nodeId), createNetwork(nodeId)));
    WITNESS_IDS.forEach(
        id -> getController(nodeId).recordWitness(id, WitnessReport.getDefaultInstance()));
  }

  void stopController(String nodeId) {
    Objects.requireNonNull(running.remove(nodeId), nodeId).close();
  }

  void stopAll() {
    List.copyOf(running.keySet()).forEach(this::stopController);
  }

  String waitForLeader() {
    List<String> leaderIds = new ArrayList<>();
    waitUntil(
        "a controller leads",
        () ->
            leaderIds.addAll(
                running.keySet().stream().filter(id -> getController(id).isLeader()).toList()));
    return leaderIds.getFirst();
  }

  /** Leadership may change at any time, so a test derives every role from one {@code leaderId}. */
  static List<String> listFollowerIds(String leaderId) {
    return CONTROLLER_IDS.stream().filter(id -> !id.equals(leaderId)).toList();
  }

  /** Commits new entries, and checks that the leader has kept all earlier ones. */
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
   * Waits until every running controller is in the quorum and has exactly the committed entries.
   */
  void waitForConvergence() {
    commitEntries(1);
    running.forEach(
        (nodeId, controller) ->
            waitUntil(
                nodeId + " has caught up",
                () -> controller.isInQuorum() && controller.getEntries().equals(committedEntries)));
  }

  /** Makes {@code witnessIds} report the committed entries until a leader exists. */
  void reportUntilElection(List<String> witnessIds) {
    waitUntil(
        "a controller leads",
        () -> {
          reportHistory(witnessIds, committedEntries);
          return running.values().stream().anyMatch(TestController::isLeader);
        });
  }

  void reportHistory(List<String> witnessIds, List<String> history) {
    HistoryPosition.Builder position =
        HistoryPosition.newBuilder()
            .setTerm(1)
            .setEntryCount(history.size())
            .setHistoryHash(RecordedEntries.computeHash(history));
    WitnessReport report =
        WitnessReport.newBuilder().setPosition(position).setIsComplete(true).build();
    for (TestController controller : running.values()) {
      witnessIds.forEach(id -> controller.recordWitness(id, report));
    }
  }

  /** Treats the commits after {@code entryCount} as never announced, so they may be discarded. */
  void truncateCommittedEntries(int entryCount) {
    committedEntries = committedEntries.subList(0, entryCount);
  }

  void eraseDisk(String nodeId) throws IOException {
    deleteAtomically(directory.resolve(nodeId));
  }

  /** A running controller would create files in a directory that is partly deleted. */
  void deleteAtomically(Path path) throws IOException {
    FileUtils.deleteFully(Files.move(path, directory.resolve("deleted")));
  }

  /** Restarts the controller, and copies its disk while it is stopped. */
  void backUpDisk(String nodeId) throws IOException {
    stopController(nodeId);
    Path source = directory.resolve(nodeId);
    try (Stream<Path> paths = Files.walk(source)) {
      for (Path path : paths.toList()) {
        Files.copy(path, directory.resolve(nodeId + "-backup").resolve(source.relativize(path)));
      }
    }
    startController(nodeId);
    waitForConvergence();
  }

  void restoreDisk(String nodeId) throws IOException {
    eraseDisk(nodeId);
    Files.move(directory.resolve(nodeId + "-backup"), directory.resolve(nodeId));
  }

  Path getLogDirectory(String nodeId) {
    return getRaftDirectory(nodeId).getLogDirectory();
  }

  RaftDirectory getRaftDirectory(String nodeId) {
    RaftSettings settings = getSettings(nodeId);
    return new RaftDirectory(settings.getStorageDirectory(), settings.createGroup().getGroupId());
  }

  @Override
  public void close() {
    syncDelays.clear();
    stopAll();
  }

  /** Succeeds only with the last attempt: no earlier one can be applied after it. */
  private boolean tryCommit(int firstEntryNumber, Interval retryInterval) {
    TestController leader = getController(waitForLeader());
    List<String> entries = leader.getEntries();
    if (nextEntryNumber > firstEntryNumber && entries.contains("entry-" + (nextEntryNumber - 1))) {
      assertThat(entries.subList(0, Math.min(entries.size(), committedEntries.size())))
          .isEqualTo(committedEntries);
      committedEntries = entries;
      return true;
    }
    if (retryInterval.tryRestart(System.nanoTime())) {
      leader.submitEntry("entry-" + nextEntryNumber++);
    }
    return false;
  }

  private void delaySync(String nodeId) {
    long startNanos = System.nanoTime();
    while (System.nanoTime() - startNanos
        < syncDelays.getOrDefault(nodeId, Duration.ZERO).toNanos()) {
      LockSupport.parkNanos(1_000_000);
    }
  }

  private Network createNetwork(String senderId) {
    return new Network() {
      @Override
      public boolean send(String nodeId, NodeMessage message) {
        TestController receiver = running.get(nodeId);
        if (receiver != null && ThreadLocalRandom.current().nextDouble() >= lossRatio) {
          long delayNanos = sendDelays.getOrDefault(senderId, Duration.ZERO).toNanos();
          CompletableFuture.delayedExecutor(delayNanos, TimeUnit.NANOSECONDS, Runnable::run)
              .execute(() -> receiver.handleMessage(senderId, message));
        }
        return receiver != null;
      }

      @Override
      public boolean isConnected(String nodeId) {
        return running.containsKey(nodeId);
      }
    };
  }
}
