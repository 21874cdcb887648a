package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.ClusterConfigValidator;
import io.ecstream.config.ConfigException;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.launcher.process.DetachedProcess;
import io.ecstream.launcher.process.ExclusiveFileLock;
import io.ecstream.launcher.process.ProcessSet;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Changes the sources and sinks of a running cluster, and the processors of a local one, running or
 * stopped, by whole groups. A run that was interrupted is completed by the next.
 */
public final class ClusterResizer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration RELOAD_TIMEOUT = Duration.ofSeconds(30);
  private static final String PID_SUFFIX = ".pid";

  private final ClusterDirectory directory;
  private final PendingResize pending;

  public ClusterResizer(Path path) {
    directory = new ClusterDirectory(path);
    pending = new PendingResize(directory);
  }

  /**
   * Returns when added nodes work and removed ones have been drained and stopped. {@code progress}
   * receives status lines.
   *
   * @throws ConfigException if the request is invalid, in which case nothing has changed
   */
  public void resizeCluster(ResizeRequest request, Consumer<String> progress)
      throws IOException, InterruptedException {
    Integer processorCount = request.nodeCounts().get(NodeRole.PROCESSOR);
    ClusterConfig config = openCluster().getConfig();
    if (processorCount != null) {
      validateRequest(config, processorCount);
    }
    ClusterConfigValidator.validateMemberCounts(
        getCount(config, request, NodeRole.SOURCE), getCount(config, request, NodeRole.SINK));

    try (var _ = ExclusiveFileLock.acquire(directory.getRunDirectory().resolve("resize.lock"))) {
      applyRequest(
          request.hasOptions() ? request : pending.findRequest().orElse(request),
          !isOnlyForProcessors(request),
          progress);
    }
  }

  private void applyRequest(
      ResizeRequest request, boolean includesMembers, Consumer<String> progress)
      throws IOException, InterruptedException {
    LocalCluster cluster = openCluster();
    List<NodeStatus> statuses = cluster.getStatus();
    boolean isRunning =
        statuses.stream()
            .anyMatch(
                status ->
                    status.state() != NodeState.STOPPED && status.state() != NodeState.REMOVED);
    MemberResizer memberResizer = null;
    if (!isRunning) {
      requireSameMembers(cluster.getConfig(), request);
    } else if (includesMembers) {
      memberResizer = new MemberResizer(directory, cluster.getConfig(), request, progress);
    }
    ResizeRequest remainder =
        request.createRemainder(memberResizer == null ? List.of() : memberResizer.getRemovedIds());
    if (pending
        .findRequest()
        .filter(
            earlier ->
                earlier.hasOptions() && !earlier.equals(request) && !earlier.equals(remainder))
        .isPresent()) {
      progress.accept("note: this request replaces the remaining steps of an interrupted one");
    }
    if (memberResizer != null) {
      memberResizer.resizeMembers(statuses);
    }
    Integer processorCount = request.nodeCounts().get(NodeRole.PROCESSOR);
    if (processorCount != null) {
      writeConfig(openCluster().getConfig(), processorCount, request.createRemainder(List.of()));
      cluster = openCluster();
      if (cluster.getStatus().stream().anyMatch(status -> status.pid() != null)) {
        cluster.startNodes(cluster.getConfig().getNodeIds(NodeRole.PROCESSOR));
      }
    }
    stopRemovedNodes(openCluster().getConfig());
    pending.deleteRequest();
  }

  private LocalCluster openCluster() {
    return LocalCluster.open(directory.path());
  }

  private static int getCount(ClusterConfig config, ResizeRequest request, NodeRole role) {
    return request.nodeCounts().getOrDefault(role, config.getNodes(role).size());
  }

  /** Such a change needs neither a quorum nor the admin certificate. */
  private static boolean isOnlyForProcessors(ResizeRequest request) {
    return request.nodeCounts().keySet().equals(Set.of(NodeRole.PROCESSOR))
        && request.removedIds().isEmpty();
  }

  private void requireSameMembers(ClusterConfig config, ResizeRequest request) {
    if (!request.removedIds().isEmpty()
        || Stream.of(NodeRole.SOURCE, NodeRole.SINK)
            .anyMatch(role -> getCount(config, request, role) != config.getNodes(role).size())) {
      throw new ConfigException(
          "sources and sinks change only while the cluster runs; first run 'ecstream cluster start %s'"
              .formatted(directory.path()));
    }
  }

  private void validateRequest(ClusterConfig config, int processorCount) {
    new CodeParameters(config.dataPieceCount(), config.parityPieceCount())
        .validateProcessorCount(processorCount);
    for (NodeConfig node : config.nodes()) {
      if (!node.isOnLoopback()) {
        throw new ConfigException(
            "node %s belongs to host %s; on several hosts, edit the processors in %s as docs/resizing.md describes"
                .formatted(node.id(), node.getHost(), directory.getConfigFile()));
      }
    }
  }

  /** Removes the groups with the highest numbers, or appends groups. */
  private void writeConfig(ClusterConfig config, int processorCount, ResizeRequest remainder)
      throws IOException {
    List<NodeConfig> processors =
        config.getNodes(NodeRole.PROCESSOR).stream()
            .sorted(Comparator.comparingInt(ClusterResizer::getGroup))
            .limit(processorCount)
            .collect(Collectors.toCollection(ArrayList::new));
    Set<String> usedIds = config.nodes().stream().map(NodeConfig::id).collect(Collectors.toSet());
    int groupSize = config.getGroupSize();
    try (LoopbackPlacement placement = new LoopbackPlacement(directory.getConfigFile())) {
      for (int index = 0; processors.size() < processorCount; index++) {
        if (!usedIds.contains(ConfigGenerator.formatNodeId(NodeRole.PROCESSOR, index))) {
          int group = getGroup(processors.getLast()) + (processors.size() % groupSize == 0 ? 1 : 0);
          processors.add(
              ConfigGenerator.createNode(
                  NodeRole.PROCESSOR, index, group, placement, directory.getDataRoot()));
        }
      }
      ClusterConfig resizedConfig = config.withProcessors(processors);
      if (config.tlsDirectory() != null) {
        CertificateGenerator.writeCertificates(resizedConfig);
      }
      pending.saveRequest(remainder);
      ClusterConfigFile.write(resizedConfig, directory.getConfigFile());
    }
  }

  /** Finds them by their pid files, because the configuration no longer names them. */
  private void stopRemovedNodes(ClusterConfig config) throws IOException, InterruptedException {
    List<String> removedIds;
    try (Stream<Path> files = Files.list(directory.getRunDirectory())) {
      removedIds =
          files
              .map(file -> file.getFileName().toString())
              .filter(name -> name.endsWith(PID_SUFFIX))
              .map(name -> name.substring(0, name.length() - PID_SUFFIX.length()))
              .filter(id -> config.nodes().stream().noneMatch(node -> node.id().equals(id)))
              .toList();
    }
    long startNanos = System.nanoTime();
    while (!removedIds.isEmpty() && isAnyInUse(config, removedIds)) {
      if (System.nanoTime() - startNanos > RELOAD_TIMEOUT.toNanos()) {
        throw new IOException(
            "a sink still uses the removed nodes after %d s; read its log, and repeat the command"
                .formatted(RELOAD_TIMEOUT.toSeconds()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
    new ProcessSet(
            removedIds.stream()
                .flatMap(id -> DetachedProcess.find(directory.getPidFile(id)).stream())
                .toList())
        .terminate();
  }

  private static boolean isAnyInUse(ClusterConfig config, List<String> nodeIds) {
    MonitoringClient client = new MonitoringClient(config);
    return config.getNodes(NodeRole.SINK).stream()
        .flatMap(sink -> client.listKnownNodeIds(sink).stream())
        .anyMatch(nodeIds::contains);
  }

  private static int getGroup(NodeConfig processor) {
    return Objects.requireNonNull(processor.group());
  }
}
