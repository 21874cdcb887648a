package io.ecstream.launcher;

import io.ecstream.client.AdminClient;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.ConfigException;
import io.ecstream.config.EnumNames;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.process.DetachedProcess;
import io.ecstream.protocol.v1.ChangeMembersRequest;
import io.ecstream.protocol.v1.Member;
import io.ecstream.protocol.v1.MemberList;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Changes the sources and sinks of a running cluster: it adds first, and removes once the added
 * nodes are active. Only a sink pair that is down leaves first, since no node can join beside it.
 * The file lists a node from before it joins until after it is removed, so that it can be restarted
 * at any time.
 */
final class MemberResizer {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(100);

  /** Most waits are shorter, and their reasons would only distract. */
  private static final Duration REASON_DELAY = Duration.ofSeconds(3);

  private static final int MAX_START_ATTEMPT_COUNT = 3;

  private final ClusterDirectory directory;
  private final ResizeRequest request;
  private final Consumer<String> progress;
  private final MemberPlan plan;
  private final Map<String, Integer> startCounts = new HashMap<>();

  /** Whether this command chooses the ports of the added nodes, and starts them. */
  private final boolean isLocal;

  private ClusterConfig config;

  /** Changes nothing, and throws {@link ConfigException} if the change is invalid. */
  MemberResizer(
      ClusterDirectory directory,
      ClusterConfig config,
      ResizeRequest request,
      Consumer<String> progress)
      throws InterruptedException {
    this.directory = directory;
    this.config = config;
    this.request = request;
    this.progress = progress;
    isLocal =
        config.nodes().stream().allMatch(node -> node.getHost().equals(LoopbackPlacement.HOST))
            && request.roleHosts().values().stream().allMatch(List::isEmpty);
    try (AdminClient admin = new AdminClient(ClientConfigs.createAdmin(config))) {
      plan = new MemberPlan(config, admin.listMembers(), request);
    }
    for (NodeRole role : List.of(NodeRole.SOURCE, NodeRole.SINK)) {
      if (!isLocal && plan.countAddedNodes(role) > 0 && request.getHosts(role).isEmpty()) {
        throw new ConfigException(
            "pass the hosts of the added %ss as --%<s-hosts".formatted(EnumNames.format(role)));
      }
      for (String host : request.getHosts(role)) {
        HostPlacement.requireProtectedHost(config, host);
      }
    }
  }

  List<String> getRemovedIds() {
    return plan.getRemovedIds();
  }

  /** Returns the configuration with the added members, which still has the removed ones. */
  ClusterConfig addNodes(LoopbackPlacement localPlacement) {
    if (plan.countAddedNodes(NodeRole.SOURCE) + plan.countAddedNodes(NodeRole.SINK) == 0) {
      return config;
    }
    if (isLocal) {
      ClusterConfig extended = addPlannedNodes(localPlacement);
      JvmOptions.requireMemory(extended.nodes());
      return extended;
    }
    ClusterConfig extended =
        addPlannedNodes(
            HostPlacement.extendCluster(config, request.roleHosts(), request.firstPort()));
    HostPlacement.findRisks(extended).forEach(risk -> progress.accept("warning: " + risk));
    return extended;
  }

  private ClusterConfig addPlannedNodes(NodePlacement placement) {
    return plan.addNodes(
        ZonePlacement.extendCluster(placement, config, request, plan.getRemovedIds()));
  }

  /** {@code writtenConfig} is the content of the file, with the members of {@link #addNodes}. */
  void resizeMembers(ClusterConfig writtenConfig, List<NodeStatus> statuses)
      throws IOException, InterruptedException {
    config = writtenConfig;
    try (AdminClient admin = new AdminClient(ClientConfigs.createAdmin(config))) {
      withdrawFailedPairs(admin, statuses);
      addMembers(admin);
      if (!plan.getRemovedIds().isEmpty()) {
        removeMembers(admin);
      }
    }
  }

  private void withdrawFailedPairs(AdminClient admin, List<NodeStatus> statuses)
      throws InterruptedException {
    List<String> failedIds =
        statuses.stream()
            .filter(status -> status.state() != NodeState.RUNNING)
            .map(status -> status.node().id())
            .filter(plan.getRemovedIds()::contains)
            .toList();
    List<String> withdrawnIds =
        config.getSinkPairs().stream()
            .map(pair -> pair.stream().map(NodeConfig::id).toList())
            .filter(failedIds::containsAll)
            .flatMap(List::stream)
            .toList();
    List<String> activeSinkIds =
        listIds(
            admin.listMembers(),
            member ->
                member.getRole() == Member.Role.ROLE_SINK
                    && member.getState() == Member.State.STATE_ACTIVE);
    if (!withdrawnIds.isEmpty() && !withdrawnIds.containsAll(activeSinkIds)) {
      // With the additions, because the other members alone may not survive the loss of a zone.
      admin.changeMembers(
          ChangeMembersRequest.newBuilder()
              .addAllAddedMembers(listKeptMembers())
              .addAllRemovedIds(withdrawnIds)
              .build());
    }
  }

  private List<Member> listKeptMembers() {
    return Members.listMembers(config).stream()
        .filter(member -> !plan.getRemovedIds().contains(member.getId()))
        .toList();
  }

  private void addMembers(AdminClient admin) throws IOException, InterruptedException {
    Predicate<Member> isPending =
        member ->
            member.getState() == Member.State.STATE_JOINING
                && !plan.getRemovedIds().contains(member.getId());
    List<String> joiningIds =
        listIds(
            admin.changeMembers(
                ChangeMembersRequest.newBuilder().addAllAddedMembers(listKeptMembers()).build()),
            isPending);
    if (joiningIds.isEmpty()) {
      return;
    }
    progress.accept("Adding " + String.join(", ", joiningIds) + ".");
    if (!isLocal) {
      joiningIds.forEach(id -> progress.accept(describeStart(config.getNode(id))));
    }
    waitForMembers(admin, isPending, isLocal);
  }

  private String describeStart(NodeConfig node) {
    return "Copy cluster.yaml%s to %s, and start %s there."
        .formatted(
            config.tlsDirectory() == null ? "" : ", tls/ca.pem and tls/%s.*".formatted(node.id()),
            node.getHost(),
            node.id());
  }

  private void removeMembers(AdminClient admin) throws IOException, InterruptedException {
    List<String> removedIds = plan.getRemovedIds();
    admin.changeMembers(ChangeMembersRequest.newBuilder().addAllRemovedIds(removedIds).build());
    progress.accept("Removing " + String.join(", ", removedIds) + ".");
    waitForMembers(admin, member -> removedIds.contains(member.getId()), false);
    // Read again, because the wait can be long, and the processors may have been edited meanwhile.
    ClusterConfig current = ClusterConfigFile.read(directory.getConfigFile());
    ClusterConfigFile.rewriteFile(
        current.withNodes(
            current.nodes().stream().filter(node -> !removedIds.contains(node.id())).toList()),
        directory.getConfigFile());
    progress.accept(
        "Removed %s. %s"
            .formatted(
                String.join(", ", removedIds),
                isLocal
                    ? "Their data directories can be deleted."
                    : "Disable their services, and delete their data directories."));
  }

  private void waitForMembers(AdminClient admin, Predicate<Member> isPending, boolean startsNodes)
      throws IOException, InterruptedException {
    long startNanos = System.nanoTime();
    Map<String, String> printedReasons = new HashMap<>();
    while (true) {
      MemberList members = admin.listMembers();
      List<String> pendingIds = listIds(members, isPending);
      if (pendingIds.isEmpty()) {
        return;
      }
      if (startsNodes && startStoppedNodes(pendingIds)) {
        startNanos = System.nanoTime();
      }
      if (System.nanoTime() - startNanos > REASON_DELAY.toNanos()) {
        if (printedReasons.isEmpty()) {
          progress.accept("You can interrupt this command, and repeat it later.");
        }
        for (String nodeId : pendingIds) {
          String reason = members.getWaitReasonsOrDefault(nodeId, "");
          if (!reason.equals(printedReasons.put(nodeId, reason))) {
            progress.accept("Waiting for %s: %s.".formatted(nodeId, reason));
          }
        }
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  /** Starts one at a time, which leaves the CPU to the load. Returns whether it started any. */
  private boolean startStoppedNodes(List<String> nodeIds) throws IOException, InterruptedException {
    boolean hasStarted = false;
    for (String nodeId : nodeIds) {
      if (DetachedProcess.find(directory.getPidFile(nodeId)).isEmpty()) {
        hasStarted = true;
        startNode(nodeId);
      }
    }
    return hasStarted;
  }

  private void startNode(String nodeId) throws IOException, InterruptedException {
    int attemptNumber = startCounts.merge(nodeId, 1, Integer::sum);
    if (attemptNumber > MAX_START_ATTEMPT_COUNT) {
      throw new LocalNode(directory, config.getNode(nodeId), new MonitoringClient(config))
          .createFailure("has exited %d times".formatted(MAX_START_ATTEMPT_COUNT));
    }
    try {
      LocalCluster.open(directory.path()).startNodes(List.of(nodeId));
    } catch (IOException e) {
      if (attemptNumber == MAX_START_ATTEMPT_COUNT) {
        throw e;
      }
      progress.accept("Node %s has failed to start; starting it again.".formatted(nodeId));
    }
  }

  private static List<String> listIds(MemberList members, Predicate<Member> condition) {
    return members.getMembersList().stream().filter(condition).map(Member::getId).toList();
  }
}
