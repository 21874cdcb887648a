package io.ecstream.bench.chaos;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import io.ecstream.bench.measure.MetricsSnapshot;
import io.ecstream.bench.measure.Timeline;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientException;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.ClusterSpec;
import io.ecstream.launcher.CodeParameters;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.MonitoringClient;
import io.ecstream.launcher.NodeState;
import io.ecstream.launcher.TemporaryCluster;
import io.ecstream.protocol.v1.FinalizeUpgradeResponse;
import io.ecstream.verify.check.Invariant;
import io.ecstream.verify.check.Violations;
import io.ecstream.verify.workload.Workload;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.assertj.core.api.SoftAssertions;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/**
 * Upgrades a cluster under load to {@link NextRelease}, rolls it back, upgrades it again and
 * finalizes, and checks every result. With {@code -Dupgrade.timed=true}, which needs an idle
 * machine, it runs the code 8+2, rolls back every node instead of three, and also requires the
 * limits on pauses and latency. {@code -Dupgrade.rate} sets the events per second.
 */
@SuppressWarnings("NullAway.Init") // The test sets the fields before it calls any other method.
@Tag("process")
class RollingUpgradeTest {
  private static final boolean IS_TIMED = Boolean.getBoolean("upgrade.timed");
  private static final int EVENTS_PER_SECOND = Integer.getInteger("upgrade.rate", 2_000);
  private static final CodeParameters CODE =
      IS_TIMED ? CodeParameters.DEFAULT : new CodeParameters(2, 1);
  private static final String CLASS_PATH_PROPERTY = "java.class.path";
  private static final int VERSION = NextRelease.CLUSTER_VERSION;
  private static final String FINALIZED_MESSAGE = "finalized at cluster version " + VERSION;

  /** A time range of the run. A step that stops only processors has a lower limit on its gaps. */
  private record Step(String name, boolean stopsProcessors, long startNanos, long endNanos) {}

  private interface Action {
    void run() throws Exception;
  }

  private final String oldBuild = System.getProperty(CLASS_PATH_PROPERTY);
  private final Violations violations = new Violations();
  private final List<Step> steps = new ArrayList<>();

  private String newBuild;
  private LocalCluster cluster;
  private ClusterConfig config;
  private AdminClient admin;
  private Clients clients;
  private SinkAudit audit;

  @Test
  void upgradesRollsBackAndFinalizesUnderLoad(@TempDir Path buildDirectory) throws Exception {
    newBuild = NextRelease.compileBuild(buildDirectory);
    ClusterSpec spec = new ClusterSpec(Workload.createJob(40), CODE.getGroupSize(), CODE);
    ChaosSpec load = new ChaosSpec(List.of(), Duration.ZERO, EVENTS_PER_SECOND, 0.1, 1, IS_TIMED);
    try (TemporaryCluster temporary =
        new TemporaryCluster(Path.of("target"), spec, RollingUpgradeTest::printLine)) {
      temporary.startNodes();
      cluster = temporary.getCluster();
      config = cluster.getConfig();
      try (AdminClient openedAdmin = new AdminClient(ClientConfigs.createAdmin(config));
          Clients openedClients = new Clients(config, load, violations)) {
        admin = openedAdmin;
        clients = openedClients;
        audit = new SinkAudit(ClientConfigs.create(config), admin, clients, violations);
        runScenario();
      }
      temporary.discardLogs();
    }
  }

  private static void printLine(String line) {
    System.out.println(line);
  }

  private void runScenario() throws Exception {
    clients.startSteadyLoad();
    clients.getClock().sleepUntil(Duration.ofSeconds(IS_TIMED ? 20 : 0).toNanos());
    clients.awaitResults();

    upgradeAndRollBack();
    upgradeAndFinalize();
    checkFinalizedCluster();

    Thread.sleep(300); // The timeline completes the interval of the last step.
    clients.drainLoad();
    long checkedCount = clients.checkHistory();
    System.out.printf("checked %d results, compared %d%n", checkedCount, audit.getComparedCount());
    assertThat(violations.describeViolations()).isEmpty();
    assertThat(checkedCount).isEqualTo(admin.listSubscriptions().getNextOffset()).isPositive();
    reportSteps();
  }

  private void upgradeAndRollBack() throws Exception {
    List<String> nodeIds =
        IS_TIMED
            ? config.nodes().stream().map(NodeConfig::id).toList()
            : List.of("controller-0", "source-0", "sink-0");
    restartNodes("upgrade", nodeIds, newBuild);
    JsonNode status = fetchSinkStatus();
    assertThat(status.path("cluster_version").asInt()).isEqualTo(VERSION - 1);
    assertThat(status.path("nodes"))
        .filteredOn(node -> node.at("/supported_versions/max").asInt() == VERSION)
        .extracting(node -> node.path("id").asText())
        .containsExactlyInAnyOrderElementsOf(nodeIds);
    admin.createSubscription(NextRelease.RESERVED_SUBSCRIPTION, true);
    admin.deleteSubscription(NextRelease.RESERVED_SUBSCRIPTION);

    restartNodes("roll back", nodeIds.reversed(), oldBuild);
    assertThat(admin.finalizeUpgrade().getVersion()).isEqualTo(VERSION - 1);
  }

  private void upgradeAndFinalize() throws Exception {
    List<String> processorIds = config.getNodeIds(NodeRole.PROCESSOR);
    String outdatedId = processorIds.getFirst();
    // Both sinks are old, so the old build coordinates this attempt.
    restartNodes("upgrade", List.of("source-0", "controller-0", "controller-1"), newBuild);
    assertRefused("processors " + outdatedId);
    restartNodes("upgrade", processorIds.subList(1, processorIds.size()), newBuild);
    restartNodes("upgrade", List.of("sink-0", "sink-1"), newBuild);
    assertRefused("controller-2 supports only up to", "source-1 supports only up to");
    restartNodes("upgrade", List.of("source-1"), newBuild);
    runStep(
        "upgrade controller-2, with a refusal",
        false,
        () -> {
          cluster.killNodes(List.of("controller-2"));
          assertRefused("but controller-2 does not answer");
          startNode("controller-2", newBuild);
        });

    runStep(
        "finalize",
        true,
        () -> {
          FinalizeUpgradeResponse response = admin.finalizeUpgrade();
          assertThat(response.getPreviousVersion()).isEqualTo(VERSION - 1);
          assertThat(response.getVersion()).isEqualTo(VERSION);
          assertThat(response.getOutdatedProcessorIdsList()).containsExactly(outdatedId);
          waitForExit(outdatedId, FINALIZED_MESSAGE);
          clients.awaitResults();
          startNode(outdatedId, newBuild);
        });
  }

  private void checkFinalizedCluster() throws Exception {
    assertThat(admin.finalizeUpgrade().getPreviousVersion()).isEqualTo(VERSION);
    assertThatThrownBy(() -> admin.createSubscription(NextRelease.RESERVED_SUBSCRIPTION, true))
        .hasMessageContaining("is reserved");
    for (String nodeId : List.of("controller-0", "source-0", "sink-0")) {
      assertThat(
              MetricsSnapshot.scrapeNode(new MonitoringClient(config), config.getNode(nodeId))
                  .samples())
          .containsEntry("ecstream_cluster_version", (double) VERSION);
    }

    attemptRollback("controller-1", FINALIZED_MESSAGE);
    // A source writes the header of a segment whenever it has filled one of 8 MiB.
    RecordingProducer producer = clients.openProducer("bulk");
    while (producer.getSentCount() < 100_000) {
      clients.sendEvents(producer, clients.getRequestEvents());
    }
    clients.awaitResults();
    attemptRollback("source-0", "segment format version " + NextRelease.SEGMENT_FORMAT);
  }

  private void attemptRollback(String nodeId, String expectedMessage) throws Exception {
    runStep(
        "refused rollback of " + nodeId,
        false,
        () -> {
          cluster.killNodes(List.of(nodeId));
          try {
            startNode(nodeId, oldBuild);
          } catch (IOException exitedDuringStart) {
            // The node may also exit just after its first answer on the health endpoint.
            assertThat(exitedDuringStart).hasMessageContaining(expectedMessage);
          }
          waitForExit(nodeId, expectedMessage);
          startNode(nodeId, newBuild);
        });
  }

  /**
   * Restarts the nodes one at a time, and compares what each sink has retained meanwhile. New
   * events must get their results while a node is down (P5, P8).
   */
  private void restartNodes(String name, List<String> nodeIds, String classPath) throws Exception {
    audit.retainResults();
    for (String nodeId : nodeIds) {
      runStep(
          name + " " + nodeId,
          config.getNode(nodeId).role() == NodeRole.PROCESSOR,
          () -> {
            cluster.killNodes(List.of(nodeId));
            Thread.sleep(100); // Some events become due after the node's exit.
            clients.awaitResults();
            startNode(nodeId, classPath);
          });
    }
    audit.compareAndRelease();
  }

  private void runStep(String name, boolean stopsProcessors, Action action) throws Exception {
    long startNanos = clients.getClock().getNanos();
    action.run();
    new ClusterProbe(cluster).awaitRecovery();
    clients.awaitResults();
    // The timeline's intervals are 100 ms long, and each must belong to one step.
    clients.getClock().sleepUntil(Timeline.roundDown(clients.getClock().getNanos()) + 100_000_000);
    steps.add(new Step(name, stopsProcessors, startNanos, clients.getClock().getNanos()));
  }

  /** The launcher gives a node the class path of this JVM. */
  private void startNode(String nodeId, String classPath) throws IOException, InterruptedException {
    System.setProperty(CLASS_PATH_PROPERTY, classPath);
    try {
      cluster.startNodes(List.of(nodeId));
    } finally {
      System.setProperty(CLASS_PATH_PROPERTY, oldBuild);
    }
  }

  private void waitForExit(String nodeId, String expectedMessage) throws Exception {
    Liveness.waitUntil(
        Invariant.NODES_RECOVER,
        () -> nodeId + " has not exited",
        () ->
            cluster.getStatus().stream()
                .anyMatch(
                    status ->
                        status.node().id().equals(nodeId) && status.state() == NodeState.STOPPED));
    assertThat(Files.readAllLines(cluster.getLogFile(nodeId)))
        .filteredOn(line -> line.startsWith("ecstream: "))
        .singleElement()
        .asString()
        .contains(expectedMessage);
  }

  private void assertRefused(String... messageParts) {
    assertThatThrownBy(admin::finalizeUpgrade)
        .isExactlyInstanceOf(ClientException.class)
        .hasMessageContainingAll(messageParts);
  }

  private JsonNode fetchSinkStatus() throws InterruptedException {
    Thread.sleep(500); // A sink publishes its status every 250 ms.
    return new MonitoringClient(config).fetchStatus(config.getNode("sink-0"));
  }

  private void reportSteps() {
    Timeline output = clients.getSubscriber().getTimeline();
    SoftAssertions limits = new SoftAssertions();
    for (Step step : steps) {
      double gapMillis = output.getMaxGapMillis(step.startNanos(), step.endNanos());
      double latencyMillis = output.getMaxLatencyMillis(step.startNanos(), step.endNanos());
      System.out.printf(
          Locale.ROOT,
          "%-38s %5.1f s  max gap %6.1f ms  max latency %6.1f ms%n",
          step.name(),
          (step.endNanos() - step.startNanos()) / 1e9,
          gapMillis,
          latencyMillis);
      if (IS_TIMED) {
        limits
            .assertThat(gapMillis)
            .as("output gap in: %s", step.name())
            .isLessThanOrEqualTo(step.stopsProcessors() ? 50 : 1000);
        limits.assertThat(latencyMillis).as("latency in: %s", step.name()).isLessThanOrEqualTo(200);
      }
    }
    limits.assertAll();
  }
}
