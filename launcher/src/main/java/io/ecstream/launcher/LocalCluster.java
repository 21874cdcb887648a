package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.ConfigException;
import io.ecstream.config.EnumNames;
import io.ecstream.config.HostPort;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import io.ecstream.config.SettingsFormat;
import io.ecstream.launcher.process.DetachedProcess;
import io.ecstream.launcher.process.ProcessSet;
import io.ecstream.launcher.process.Signal;
import io.ecstream.server.node.NodeMain;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Runs the nodes of a {@link ClusterDirectory} as processes of this machine. The processes outlive
 * this object and this JVM until {@link #stop}. All state is in the directory, so several threads
 * and processes may manage one cluster.
 */
public final class LocalCluster {
  /** The timeout of {@link #waitUntilServing} for a cluster that has just been started. */
  public static final Duration SERVING_TIMEOUT = Duration.ofMinutes(3);

  private static final Duration POLL_INTERVAL = Duration.ofMillis(50);

  /** A node on a host that is down occupies a thread for the whole timeout. */
  private static final int MAX_QUERY_THREAD_COUNT = 256;

  private final ClusterDirectory directory;
  private final ClusterConfig config;
  private final List<LocalNode> nodes;

  private LocalCluster(ClusterDirectory directory, ClusterConfig config, List<LocalNode> nodes) {
    this.directory = directory;
    this.config = config;
    this.nodes = nodes;
  }

  /**
   * Writes the configuration of a new cluster on free loopback ports, and formats its controllers.
   * Starts no node.
   */
  public static LocalCluster create(Path directory, ClusterSpec spec) throws IOException {
    ConfigGenerator.writeLoopbackConfig(new ClusterDirectory(directory), spec);
    LocalCluster cluster = open(directory);
    cluster.formatControllers();
    return cluster;
  }

  /** Opens the cluster that {@code path/cluster.yaml} describes. Starts no node. */
  public static LocalCluster open(Path path) {
    ClusterDirectory directory = new ClusterDirectory(path);
    if (!directory.hasConfigFile()) {
      throw new ConfigException(path + " is not a cluster directory: it has no cluster.yaml");
    }
    ClusterConfig config = ClusterConfigFile.read(directory.getConfigFile());
    MonitoringClient monitoring = new MonitoringClient(config);
    return new LocalCluster(
        directory,
        config,
        config.nodes().stream().map(node -> new LocalNode(directory, node, monitoring)).toList());
  }

  /** Returns a view that manages only the nodes whose address names {@code host}. */
  public LocalCluster selectHost(String host) {
    List<NodeConfig> hostNodes = listHostNodes(config, host, getConfigFile());
    return new LocalCluster(
        directory, config, getNodes(hostNodes.stream().map(NodeConfig::id).toList()));
  }

  /** Returns the nodes whose address names {@code host}, and throws if there is none. */
  public static List<NodeConfig> listHostNodes(ClusterConfig config, String host, Path configFile) {
    List<NodeConfig> hostNodes =
        config.nodes().stream()
            .filter(node -> node.getHost().equals(HostPort.stripBrackets(host)))
            .toList();
    if (hostNodes.isEmpty()) {
      throw new ConfigException(configFile + " has no node on host '" + host + "'");
    }
    return hostNodes;
  }

  public ClusterConfig getConfig() {
    return config;
  }

  public Path getConfigFile() {
    return directory.getConfigFile();
  }

  /** Returns the controllers that this object manages. */
  public List<NodeConfig> listControllers() {
    return nodes.stream()
        .map(LocalNode::config)
        .filter(node -> node.role() == NodeRole.CONTROLLER)
        .toList();
  }

  /** Allows the controllers to form a new cluster once. Throws if one runs or has data. */
  public void formatControllers() throws IOException {
    NodeMain.formatControllers(listControllers(), config.clusterId());
  }

  /** Returns the controllers that have neither been formatted nor started on this machine. */
  public List<NodeConfig> listEmptyControllers() {
    return listControllers().stream().filter(node -> !NodeMain.hasLogDirectory(node)).toList();
  }

  /**
   * Lets one start of the other controllers on this machine proceed without {@code lostId}.
   *
   * @return the controllers that have received the declaration
   * @throws IOException if {@code lostId} runs, or no other controller has its log here
   */
  public List<NodeConfig> declareLost(String lostId) throws IOException {
    if (config.getNode(lostId).role() != NodeRole.CONTROLLER) {
      throw new ConfigException(
          lostId
              + " is not a controller; remove a lost source or sink with 'ecstream cluster resize'");
    }
    if (getNodes(List.of(lostId)).getFirst().isRunning()) {
      throw new IOException(
          lostId
              + " is running, so it cannot be declared lost; the other controllers need only reach it");
    }
    List<NodeConfig> receivers =
        listControllers().stream()
            .filter(node -> !node.id().equals(lostId) && NodeMain.hasLogDirectory(node))
            .toList();
    if (receivers.isEmpty()) {
      throw new IOException(
          "no other controller has its data_directory on this machine; run this command on their hosts");
    }
    for (NodeConfig receiver : receivers) {
      NodeMain.declareLost(receiver, lostId);
    }
    return receivers;
  }

  /** Returns the URL of the first sink's dashboard. */
  public String getDashboardUrl() {
    return MonitoringClient.formatUrl(config, config.getNodes(NodeRole.SINK).getFirst(), "/");
  }

  public Path getLogFile(String nodeId) {
    return directory.getLogFile(nodeId);
  }

  /**
   * Applies {@code KEY=VALUE} assignments to the configuration file. Open the cluster again to read
   * them.
   *
   * @throws ConfigException if a value changes while a node runs, which would keep the old one
   */
  public void changeSettings(List<String> assignments) {
    Settings settings = SettingsFormat.applyAssignments(config.settings(), assignments);
    if (settings.equals(config.settings())) {
      return;
    }
    if (!findProcesses(nodes).members().isEmpty()) {
      throw new ConfigException(
          "settings cannot change while nodes run; first run 'ecstream cluster stop "
              + directory.path()
              + "'");
    }
    ClusterConfigFile.rewriteFile(
        new ClusterConfig(
            config.clusterId(),
            config.job(),
            config.dataPieceCount(),
            config.parityPieceCount(),
            config.subscriptions(),
            settings,
            config.tlsDirectory(),
            config.nodes(),
            config.subscriptionOptions()),
        getConfigFile());
  }

  /** Calls {@link #startNodes} for every node; {@code progress} receives status lines. */
  public void startStoppedNodes(Consumer<String> progress)
      throws IOException, InterruptedException {
    // A process that does not answer may be exiting, so its existence alone does not count.
    List<LocalNode> nodesWithProcess =
        nodes.stream().filter(node -> node.findProcess().isPresent()).toList();
    List<NodeStatus> statuses = queryStatuses(nodesWithProcess);
    List<LocalNode> selectedNodes = new ArrayList<>(nodes);
    for (int index = 0; index < statuses.size(); index++) {
      if (statuses.get(index).pid() != null
          && statuses.get(index).state() != NodeState.UNREACHABLE) {
        selectedNodes.remove(nodesWithProcess.get(index));
      }
    }
    launchNodes(selectedNodes, progress);
  }

  /**
   * Starts those of {@code nodeIds} that have no process, and returns when each answers on its
   * health endpoint, healthy or not, or waits for disk space. Processors start a few at a time.
   *
   * @throws IOException with the node's error output if a node exits meanwhile
   */
  public void startNodes(Collection<String> nodeIds) throws IOException, InterruptedException {
    launchNodes(getNodes(nodeIds), _ -> {});
  }

  /**
   * Returns when every node is healthy in one round of queries, and the sinks have then reached
   * every processor. Meanwhile, {@code progress} receives the state of those that are not.
   *
   * @throws IOException with the node's error output if one has no process or {@code timeout} ends
   */
  public void waitUntilServing(Duration timeout, Consumer<String> progress)
      throws IOException, InterruptedException {
    long deadlineNanos = System.nanoTime() + timeout.toNanos();
    waitForNodes(timeout, progress, null);
    new ProcessorConnections(config, progress)
        .waitUntilConnected(nodes.stream().map(LocalNode::config).toList(), deadlineNanos);
  }

  /**
   * Like {@link #waitUntilServing}, but does not wait for full or failing disks, or for the sinks
   * to reach the processors.
   */
  public void waitUntilStarted(Consumer<String> progress) throws IOException, InterruptedException {
    waitForNodes(SERVING_TIMEOUT, progress, new DiskCheck(config));
  }

  private void waitForNodes(
      Duration timeout, Consumer<String> progress, @Nullable DiskCheck diskCheck)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    StartProgress startProgress = new StartProgress(progress);
    List<LocalNode> pendingNodes = nodes;
    while (true) {
      List<LocalNode> queriedNodes = pendingNodes;
      List<NodeStatus> statuses = queryStatuses(queriedNodes);
      pendingNodes = new ArrayList<>();
      for (int index = 0; index < statuses.size(); index++) {
        LocalNode node = queriedNodes.get(index);
        NodeState state = statuses.get(index).state();
        if (state == NodeState.STOPPED) {
          throw node.createFailure("is not running");
        } else if (state != NodeState.RUNNING && state != NodeState.REMOVED) {
          if (System.nanoTime() - startNanos > timeout.toNanos()) {
            throw node.createFailure(
                "is " + EnumNames.format(state) + " after " + timeout.toSeconds() + " s");
          }
          pendingNodes.add(node);
        }
      }
      if (pendingNodes.isEmpty()) {
        if (queriedNodes.size() == nodes.size()) {
          return;
        }
        // A node that answered in an earlier round may have failed since.
        pendingNodes = nodes;
        continue;
      }
      requireMembership(statuses, pendingNodes);
      if (diskCheck != null) {
        diskCheck.checkNodes(pendingNodes.stream().map(LocalNode::config).toList());
      }
      startProgress.reportPendingNodes(
          statuses.stream().filter(status -> status.state() != NodeState.RUNNING).toList());
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Throws if a controller waits for disk space before it opens its ports. */
  public void requireSpaceToStart() throws IOException {
    for (LocalNode node : nodes) {
      if (node.isWaitingForSpace()) {
        throw new IOException(
            "node %s cannot start, because the disk of %s is full; free space, and repeat the command"
                .formatted(node.getId(), node.config().dataDirectory()));
      }
    }
  }

  /** Throws if a node is suspended by SIGSTOP, which no wait would change. */
  public void requireNoPausedNode() throws IOException {
    List<LocalNode> pausedNodes =
        nodes.stream()
            .filter(node -> node.findProcess().filter(DetachedProcess::isPaused).isPresent())
            .toList();
    if (!pausedNodes.isEmpty()) {
      throw new IOException(
          "paused by SIGSTOP: %s; resume with 'kill -CONT %s', and repeat the command"
              .formatted(
                  pausedNodes.stream().map(LocalNode::getId).collect(Collectors.joining(", ")),
                  findProcesses(pausedNodes).members().stream()
                      .map(process -> Long.toString(process.pid()))
                      .collect(Collectors.joining(" "))));
    }
  }

  /** Returns the status of every node in file order. */
  public List<NodeStatus> getStatus() {
    return queryStatuses(nodes);
  }

  /** Sends SIGKILL to all of {@code nodeIds}, then waits until they have exited. */
  public void killNodes(Collection<String> nodeIds) throws IOException, InterruptedException {
    findProcesses(getNodes(nodeIds)).kill();
  }

  /** Sends SIGSTOP to those of {@code nodeIds} that have a process. */
  public void pauseNodes(Collection<String> nodeIds) throws IOException {
    findProcesses(getNodes(nodeIds)).sendSignal(Signal.STOP);
  }

  /** Sends SIGCONT to those of {@code nodeIds} that have a process. */
  public void resumeNodes(Collection<String> nodeIds) throws IOException {
    findProcesses(getNodes(nodeIds)).sendSignal(Signal.CONT);
  }

  /**
   * Terminates every node, paused ones too, and waits until all have exited. Keeps the data.
   *
   * @return the number of processes that were running
   */
  public int stop() throws IOException, InterruptedException {
    ProcessSet processes = findProcesses(nodes);
    processes.terminate();
    return processes.members().size();
  }

  /**
   * Throws unless every node's address refuses connections. {@link #stop} does not end a node that
   * runs under a service manager or on another host.
   */
  public void requireStopped() throws IOException {
    List<String> findings =
        queryNodes(nodes, LocalNode::describeListener).stream().flatMap(Optional::stream).toList();
    if (!findings.isEmpty()) {
      throw new IOException(
          "%d of %d nodes may still run, without a pid file in %s; stop them with their service manager, or on each host with --host:\n%s"
              .formatted(
                  findings.size(), nodes.size(), directory.path(), String.join("\n", findings)));
    }
  }

  /**
   * Throws if a healthy sink does not list an unhealthy source or sink, which would wait forever.
   */
  private void requireMembership(List<NodeStatus> statuses, List<LocalNode> pendingNodes)
      throws IOException {
    List<String> unhealthyIds =
        statuses.stream()
            .filter(
                status ->
                    status.state() == NodeState.UNHEALTHY
                        && Members.isMemberRole(status.node().role()))
            .map(status -> status.node().id())
            .toList();
    for (LocalNode node : unhealthyIds.isEmpty() ? List.<LocalNode>of() : nodes) {
      if (node.config().role() == NodeRole.SINK && !pendingNodes.contains(node)) {
        // A removed sink is not pending either, and does not answer.
        node.requireKnownNodes(unhealthyIds);
      }
    }
  }

  private void launchNodes(List<LocalNode> selectedNodes, Consumer<String> progress)
      throws IOException, InterruptedException {
    JvmOptions.requireMemory(nodes.stream().map(LocalNode::config).toList());
    boolean mayBeUnderLoad =
        nodes.stream()
            .anyMatch(
                node -> node.config().role() == NodeRole.SOURCE && node.findProcess().isPresent());
    new NodeStarter(directory, config, selectedNodes, progress).startNodes(mayBeUnderLoad);
  }

  private List<LocalNode> getNodes(Collection<String> nodeIds) {
    Set<NodeConfig> selected = nodeIds.stream().map(config::getNode).collect(Collectors.toSet());
    return nodes.stream().filter(node -> selected.contains(node.config())).toList();
  }

  private static List<NodeStatus> queryStatuses(List<LocalNode> nodes) {
    return queryNodes(nodes, LocalNode::queryStatus);
  }

  private static <T> List<T> queryNodes(List<LocalNode> nodes, Function<LocalNode, T> query) {
    // Not virtual threads: their socket poller stays in native code, which delays the JVM's exit by
    // 300 ms.
    try (ExecutorService executor = Executors.newFixedThreadPool(MAX_QUERY_THREAD_COUNT)) {
      List<CompletableFuture<T>> queries =
          nodes.stream()
              .map(n -> CompletableFuture.supplyAsync(() -> query.apply(n), executor))
              .toList();
      return queries.stream().map(CompletableFuture::join).toList();
    }
  }

  private static ProcessSet findProcesses(List<LocalNode> nodes) {
    return new ProcessSet(nodes.stream().flatMap(node -> node.findProcess().stream()).toList());
  }
}
