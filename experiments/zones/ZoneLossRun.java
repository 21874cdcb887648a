package io.ecstream.bench.chaos;

import io.ecstream.client.AdminClient;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.verify.check.Violations;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.ExecutionException;
import org.apache.commons.io.file.PathUtils;

/**
 * Loses one zone after another under the clients and checks of {@code ecstream chaos}. The script
 * {@code measure} starts it. It exits with 1 if an invariant fails or a pause exceeds 1 s.
 */
public final class ZoneLossRun {
  private static final int ZONE_COUNT = 3;
  private static final Duration OUTAGE = Duration.ofSeconds(5);
  private static final long MAX_PAUSE_MILLIS = 1000;

  private record Pauses(long ackMillis, long outputMillis) {}

  private final String ecstream;
  private final String clusterDirectory;
  private final List<String> namespacePids;
  private final LocalCluster cluster;
  private final Clients clients;
  private final SinkAudit audit;

  private ZoneLossRun(String[] arguments, LocalCluster cluster, Clients clients, SinkAudit audit) {
    ecstream = arguments[0];
    clusterDirectory = arguments[1];
    namespacePids = List.of(arguments).subList(5, 5 + ZONE_COUNT);
    this.cluster = cluster;
    this.clients = clients;
    this.audit = audit;
  }

  /** Takes the command, the cluster, the rate, the loss count, the backlog's seconds and 3 pids. */
  public static void main(String[] arguments) throws Exception {
    LocalCluster cluster = LocalCluster.open(Path.of(arguments[1]));
    ClusterConfig config = cluster.getConfig();
    ChaosSpec spec =
        new ChaosSpec(List.of(), Duration.ZERO, Double.parseDouble(arguments[2]), 0.1, 1, true);
    Violations violations = new Violations();
    long maxPauseMillis = 0;
    try (AdminClient admin =
            new AdminClient(ClientConfigs.createAdmin(config).withTimeout(Liveness.TIMEOUT));
        Clients clients = new Clients(config, spec, violations)) {
      SinkAudit audit =
          new SinkAudit(
              ClientConfigs.create(config).withTimeout(Liveness.TIMEOUT),
              admin,
              clients,
              violations);
      ZoneLossRun run = new ZoneLossRun(arguments, cluster, clients, audit);
      clients.startSteadyLoad();
      clients.getClock().sleepUntil(Duration.ofSeconds(15).toNanos());
      clients.awaitResults();
      System.out.println("zone  fault    state    ack pause ms  output pause ms  caught up s");
      printRow("-", "none", "load", run.measurePauses(), 0);
      for (int index = 0; index < Integer.parseInt(arguments[3]); index++) {
        // Twelve consecutive indexes have every combination of zone, fault and state.
        int backlogSeconds = index / 2 % 2 == 0 ? 0 : Integer.parseInt(arguments[4]);
        Pauses pauses = run.loseZone(index % ZONE_COUNT, index % 2 == 1, backlogSeconds);
        maxPauseMillis =
            Math.max(maxPauseMillis, Math.max(pauses.ackMillis(), pauses.outputMillis()));
      }
      clients.drainLoad();
      System.out.printf(
          "%d results checked, %d read again from a single sink, longest pause %d ms, violations %s%n",
          clients.checkHistory(),
          audit.getComparedCount(),
          maxPauseMillis,
          violations.describeViolations());
    }
    System.exit(
        violations.describeViolations().isEmpty() && maxPauseMillis <= MAX_PAUSE_MILLIS ? 0 : 1);
  }

  /**
   * A backlog consists of retained results, and of the payload that arrives while all processors
   * are paused. They resume as the zone fails, so the other zones score that payload. A destroyed
   * zone is cut off first, so that no connection is reset.
   */
  private Pauses loseZone(int zoneIndex, boolean destroysDisks, int backlogSeconds)
      throws Exception {
    List<NodeConfig> nodes =
        cluster.getConfig().nodes().stream()
            .filter(node -> ("zone-" + zoneIndex).equals(node.zone()))
            .toList();
    String host = nodes.getFirst().getHost();
    List<String> processorIds = cluster.getConfig().getNodeIds(NodeRole.PROCESSOR);
    if (backlogSeconds > 0) {
      audit.retainResults();
      Thread.sleep(Duration.ofSeconds(2));
      cluster.pauseNodes(processorIds);
      Thread.sleep(Duration.ofSeconds(backlogSeconds));
    }
    runCommand("nft", "add element ip zones isolated { " + host + " }");
    cluster.resumeNodes(processorIds);
    Thread killer = Thread.startVirtualThread(() -> destroyNodes(destroysDisks ? nodes : List.of()));
    Pauses pauses = measurePauses();
    killer.join();
    clients.awaitResults();

    long returnNanos = System.nanoTime();
    runCommand("nft", "flush set ip zones isolated");
    if (destroysDisks) {
      String namespace = "--net=/proc/%s/ns/net".formatted(namespacePids.get(zoneIndex));
      runCommand(
          "nsenter", namespace, ecstream, "cluster", "start", clusterDirectory, "--host", host);
    }
    new ClusterProbe(cluster).awaitRecovery();
    printRow(
        Integer.toString(zoneIndex),
        destroysDisks ? "destroy" : "cut",
        backlogSeconds > 0 ? "backlog" : "load",
        pauses,
        (System.nanoTime() - returnNanos) / 1e9);
    clients.awaitResults();
    audit.compareAndRelease();
    Thread.sleep(Duration.ofSeconds(2));
    return pauses;
  }

  private void destroyNodes(List<NodeConfig> nodes) {
    try {
      cluster.killNodes(nodes.stream().map(NodeConfig::id).toList());
      for (NodeConfig node : nodes) {
        if (node.role() != NodeRole.PROCESSOR) {
          PathUtils.deleteDirectory(node.dataDirectory());
        }
      }
    } catch (Exception e) {
      e.printStackTrace();
      System.exit(2);
    }
  }

  /** Returns the longest time within {@link #OUTAGE} without progress of any one client. */
  private Pauses measurePauses() throws ExecutionException, InterruptedException {
    long startNanos = System.nanoTime();
    List<Long> counts = readCounts();
    long[] changeNanos = new long[counts.size()];
    long[] pauseNanos = new long[counts.size()];
    Arrays.fill(changeNanos, startNanos);
    while (System.nanoTime() - startNanos < OUTAGE.toNanos()) {
      Thread.sleep(2);
      List<Long> currentCounts = readCounts();
      long nowNanos = System.nanoTime();
      for (int index = 0; index < counts.size(); index++) {
        pauseNanos[index] = Math.max(pauseNanos[index], nowNanos - changeNanos[index]);
        if (!currentCounts.get(index).equals(counts.get(index))) {
          changeNanos[index] = nowNanos;
        }
      }
      counts = currentCounts;
    }
    long ackNanos = Arrays.stream(pauseNanos).skip(1).max().orElseThrow();
    return new Pauses(ackNanos / 1_000_000, pauseNanos[0] / 1_000_000);
  }

  /** Returns the checked results, and then each producer's acknowledged events. */
  private List<Long> readCounts() throws ExecutionException {
    List<Long> counts = new ArrayList<>();
    counts.add(clients.getSubscriber().getHistory().getNextOffset());
    clients.getSteadyProducers().forEach(producer -> counts.add(producer.getMinCommittedCount()));
    return counts;
  }

  private static void printRow(
      String zone, String fault, String state, Pauses pauses, double catchUpSeconds) {
    System.out.printf(
        Locale.ROOT,
        "%-5s %-8s %-8s %12d %16d %12.1f%n",
        zone,
        fault,
        state,
        pauses.ackMillis(),
        pauses.outputMillis(),
        catchUpSeconds);
  }

  private static void runCommand(String... command) throws Exception {
    Process process = new ProcessBuilder(command).redirectErrorStream(true).start();
    String output = new String(process.getInputStream().readAllBytes());
    if (process.waitFor() != 0) {
      throw new IllegalStateException(String.join(" ", command) + " failed: " + output);
    }
  }
}
