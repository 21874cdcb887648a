package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.ClusterConfigValidator;
import io.ecstream.config.ConfigException;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.ZoneRules;
import io.ecstream.config.certificates.CertificateGenerator;
import io.ecstream.launcher.PendingResize.Steps;
import io.ecstream.launcher.process.ExclusiveFileLock;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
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
      Steps earlier =
          pending
              .findSteps()
              .orElse(new Steps(ResizeRequest.createRemainder(List.of()), List.of()));
      applyRequest(
          request.hasOptions() || !earlier.request().hasOptions()
              ? request.mergeEarlierRequest(earlier.request(), openCluster().getConfig())
              : earlier.request(),
          earlier,
          !isOnlyForProcessors(request),
          progress);
    }
  }

  private void applyRequest(
      ResizeRequest request, Steps earlier, boolean includesMembers, Consumer<String> progress)
      throws IOException, InterruptedException {
    LocalCluster cluster = openCluster();
    ClusterConfig config = cluster.getConfig();
    List<NodeStatus> statuses = cluster.getStatus();
    boolean isRunning =
        statuses.stream()
            .anyMatch(
                status ->
                    status.state() != NodeState.STOPPED && status.state() != NodeState.REMOVED);
    MemberResizer memberResizer = null;
    if (includesMembers && isRunning) {
      memberResizer = new MemberResizer(directory, config, request, progress);
    } else if (includesMembers) {
      requireSameMembers(config, request, earlier.addedIds());
    }
    ResizeRequest remainder =
        includesMembers
            ? ResizeRequest.createRemainder(
                memberResizer == null ? List.of() : memberResizer.getRemovedIds())
            : request.omitProcessorCount();
    Integer processorCount = request.nodeCounts().get(NodeRole.PROCESSOR);
    if (processorCount != null) {
      // An added processor can have the id of one that an interrupted run has not stopped.
      stopRemovedNodes(config, remainder.removedIds());
    }

    ClusterConfig resizedConfig;
    List<String> addedIds;
    try (LoopbackPlacement placement = new LoopbackPlacement(directory.getConfigFile())) {
      resizedConfig = memberResizer == null ? config : memberResizer.addNodes(placement);
      if (processorCount != null) {
        resizedConfig =
            resizeProcessors(
                resizedConfig,
                processorCount,
                ZonePlacement.extendCluster(placement, resizedConfig, request, List.of()));
      }
      validateZones(resizedConfig, remainder.removedIds());
      addedIds =
          resizedConfig.nodes().stream()
              .filter(
                  node -> earlier.addedIds().contains(node.id()) || !config.nodes().contains(node))
              .map(NodeConfig::id)
              .toList();
      if (!resizedConfig.equals(config)) {
        writeConfig(resizedConfig, new Steps(request, addedIds));
      }
    }
    pending.saveSteps(new Steps(remainder, addedIds));
    if (!request.nodeCounts().entrySet().containsAll(earlier.request().nodeCounts().entrySet())
        || !remainder.removedIds().containsAll(earlier.request().removedIds())) {
      progress.accept("note: this request replaces the remaining steps of an interrupted one");
    }

    if (statuses.stream().anyMatch(status -> status.pid() != null)) {
      List<String> startedIds =
          resizedConfig.getNodeIds(NodeRole.PROCESSOR).stream()
              .filter(id -> processorCount != null || addedIds.contains(id))
              .toList();
      if (!startedIds.isEmpty()) {
        openCluster().startNodes(startedIds);
      }
    }
    if (memberResizer != null) {
      memberResizer.resizeMembers(resizedConfig, statuses);
    }
    stopRemovedNodes(
        openCluster().getConfig(), includesMembers ? List.of() : remainder.removedIds());
    List<String> addedMemberIds = new ArrayList<>(addedIds);
    addedMemberIds.removeAll(resizedConfig.getNodeIds(NodeRole.PROCESSOR));
    if (includesMembers || (!remainder.hasOptions() && addedMemberIds.isEmpty())) {
      pending.deleteSteps();
    } else {
      pending.saveSteps(new Steps(remainder, addedMemberIds));
      progress.accept(
          "note: a change of the sources or sinks was interrupted; complete it with 'ecstream cluster resize %s'"
              .formatted(directory.path()));
    }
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

  private void requireSameMembers(
      ClusterConfig config, ResizeRequest request, List<String> addedIds) {
    if (!request.removedIds().isEmpty()
        || Members.listMembers(config).stream()
            .anyMatch(member -> addedIds.contains(member.getId()))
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
            "node %s belongs to host %s; on several hosts, edit the processors in %s as docs/reference/resizing.md describes"
                .formatted(node.id(), node.getHost(), directory.getConfigFile()));
      }
    }
  }

  /** Removes the groups with the highest numbers, or appends groups. */
  private ClusterConfig resizeProcessors(
      ClusterConfig config, int processorCount, NodePlacement placement) {
    List<NodeConfig> processors =
        config.getNodes(NodeRole.PROCESSOR).stream()
            .sorted(Comparator.comparingInt(ClusterResizer::getGroup))
            .limit(processorCount)
            .collect(Collectors.toCollection(ArrayList::new));
    Set<String> usedIds = config.nodes().stream().map(NodeConfig::id).collect(Collectors.toSet());
    int groupSize = config.getGroupSize();
    for (int index = 0; processors.size() < processorCount; index++) {
      if (!usedIds.contains(ConfigGenerator.formatNodeId(NodeRole.PROCESSOR, index))) {
        int group = getGroup(processors.getLast()) + (processors.size() % groupSize == 0 ? 1 : 0);
        processors.add(
            ConfigGenerator.createNode(
                NodeRole.PROCESSOR, index, group, placement, directory.getDataRoot()));
      }
    }
    ClusterConfig resizedConfig = config.withProcessors(processors);
    if (resizedConfig.nodes().size() > config.nodes().size()) {
      JvmOptions.requireMemory(resizedConfig.nodes());
    }
    return resizedConfig;
  }

  /** Checks the nodes that remain at the end, while the file still has {@code removedIds}. */
  private static void validateZones(ClusterConfig config, List<String> removedIds) {
    Optional<String> error =
        ZoneRules.findError(
            config.withNodes(
                config.nodes().stream().filter(node -> !removedIds.contains(node.id())).toList()));
    if (error.isPresent()) {
      throw new ConfigException("after this change, " + error.get());
    }
  }

  /** Makes the last checks that can refuse the request, and then its first change. */
  private void writeConfig(ClusterConfig config, Steps steps) throws IOException {
    ClusterConfigValidator.validate(config);
    if (config.tlsDirectory() != null) {
      CertificateGenerator.writeCertificates(config);
    }
    pending.saveSteps(steps);
    ClusterConfigFile.rewriteFile(config, directory.getConfigFile());
  }

  /** Waits until no sink uses them. {@code leavingIds} must run until their removal. */
  private void stopRemovedNodes(ClusterConfig config, List<String> leavingIds)
      throws IOException, InterruptedException {
    UnlistedNodes unlistedNodes = new UnlistedNodes(directory, config);
    List<String> removedIds =
        unlistedNodes.listIds().stream().filter(id -> !leavingIds.contains(id)).toList();
    long startNanos = System.nanoTime();
    while (!removedIds.isEmpty() && isAnyInUse(config, removedIds)) {
      if (System.nanoTime() - startNanos > RELOAD_TIMEOUT.toNanos()) {
        throw new IOException(
            "a sink still uses the removed nodes after %d s; read its log, and repeat the command"
                .formatted(RELOAD_TIMEOUT.toSeconds()));
      }
      Thread.sleep(POLL_INTERVAL);
    }
    unlistedNodes.stopNodes(removedIds);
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
