package io.ecstream.server.membership;

import static io.ecstream.server.runtime.Timeouts.PROCESSOR_ACTIVATION_DELAY_NANOS;
import static io.ecstream.server.runtime.Timeouts.PROCESSOR_DISCONNECT_DELAY_NANOS;
import static io.ecstream.server.runtime.Timeouts.REMOVAL_NOTICE_INTERVAL_NANOS;

import com.google.common.collect.Maps;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.ActiveNodes;
import io.ecstream.protocol.v1.Member;
import io.ecstream.protocol.v1.NodeAddress;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.wire.Membership;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RemovalNotice;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * The nodes that a source or sink works with and is connected to. The controllers and processors
 * come from its file, and the sources and sinks from the log. A member that the file lists has the
 * file's addresses, so that a restored copy of a cluster never dials the original. Its zone is that
 * of the log.
 *
 * <p>Nodes reload their processors at different times, so each connects before any uses a
 * processor, and disconnects long after the last has stopped using it. A longer skew costs hedges,
 * never a result: a piece that is not delivered is an erasure.
 */
public final class ClusterView {
  private final Environment environment;
  private final ClusterConfig fileConfig;
  private final Map<String, NodeConfig> fileNodesById;
  private final List<Consumer<ClusterConfig>> listeners = new ArrayList<>();

  /** The processors of every list since the last disconnection, by id. */
  private final Map<String, NodeConfig> dialedProcessors = new LinkedHashMap<>();

  private Membership membership = Membership.getDefaultInstance();
  private List<NodeConfig> controllers;
  private List<NodeConfig> activeProcessors;
  private List<NodeConfig> latestProcessors;
  private long reloadNanos;
  private long removalNoticeNanos;
  private ClusterConfig config;
  private ActiveNodes activeNodes = ActiveNodes.getDefaultInstance();

  public ClusterView(Environment environment, ClusterConfig fileConfig) {
    this.environment = environment;
    this.fileConfig = fileConfig;
    fileNodesById = Maps.uniqueIndex(fileConfig.nodes(), NodeConfig::id);
    config = fileConfig;
    removalNoticeNanos = environment.getNanoTime() - REMOVAL_NOTICE_INTERVAL_NANOS;
    controllers = fileConfig.getNodes(NodeRole.CONTROLLER);
    activeProcessors = fileConfig.getNodes(NodeRole.PROCESSOR);
    latestProcessors = activeProcessors;
    latestProcessors.forEach(node -> dialedProcessors.put(node.id(), node));
  }

  /** {@code listener} gets the result of {@link #getConfig} after each change of the nodes. */
  public void addListener(Consumer<ClusterConfig> listener) {
    listeners.add(listener);
  }

  /** Returns the configuration with the members in every state. */
  public ClusterConfig getConfig() {
    return config;
  }

  /** Returns the configuration whose only members are the active ones and {@code otherIds}. */
  public ClusterConfig getActiveConfig(List<String> otherIds) {
    return createConfig(
        member ->
            member.getState() == Member.State.STATE_ACTIVE || otherIds.contains(member.getId()));
  }

  /** Returns the active members of this node's role, for its clients. */
  public ActiveNodes getActiveNodes() {
    return activeNodes;
  }

  /** Only their zones may differ. They are published together with the next processors. */
  public void replaceControllers(List<NodeConfig> controllers) {
    this.controllers = controllers;
  }

  /** Connects to {@code processors} now, and uses them after a delay. */
  public void replaceProcessors(List<NodeConfig> processors) {
    latestProcessors = processors;
    reloadNanos = environment.getNanoTime();
    processors.forEach(node -> dialedProcessors.put(node.id(), node));
    updateConnections();
  }

  /** Call after each change of the metadata, before a role acts on it. */
  public void followMembership(Membership current) {
    boolean hasChanged = current.getEpoch() != membership.getEpoch();
    membership = current;
    if (hasChanged) {
      publishConfig();
    }
  }

  @SuppressWarnings("ReferenceEquality") // Runs in every poll, for up to 1,000 processors.
  public void poll(long nowNanos) {
    if (activeProcessors != latestProcessors
        && nowNanos - reloadNanos >= PROCESSOR_ACTIVATION_DELAY_NANOS) {
      activeProcessors = latestProcessors;
      publishConfig();
    }
    if (dialedProcessors.size() > latestProcessors.size()
        && nowNanos - reloadNanos >= PROCESSOR_DISCONNECT_DELAY_NANOS) {
      dialedProcessors.values().retainAll(Set.copyOf(latestProcessors));
      updateConnections();
    }
    if (membership.getRemovedIdsCount() > 0
        && nowNanos - removalNoticeNanos >= REMOVAL_NOTICE_INTERVAL_NANOS) {
      removalNoticeNanos = nowNanos;
      NodeMessage notice =
          NodeMessage.newBuilder()
              .setRemovalNotice(
                  RemovalNotice.newBuilder().addAllRemovedIds(membership.getRemovedIdsList()))
              .build();
      dialedProcessors.keySet().forEach(id -> environment.getNetwork().send(id, notice));
    }
  }

  private void publishConfig() {
    config = createConfig(_ -> true);
    ActiveNodes.Builder active =
        ActiveNodes.newBuilder()
            .setEpoch(membership.getEpoch())
            .setSenderId(environment.getNodeId());
    for (NodeConfig node :
        getActiveConfig(List.of()).getNodes(fileConfig.getNode(environment.getNodeId()).role())) {
      active.addNodes(
          NodeAddress.newBuilder()
              .setId(node.id())
              .setZone(node.getZoneOrHost())
              .setApiAddress(Objects.toString(node.apiAddress(), "")));
    }
    activeNodes = active.build();
    updateConnections();
    listeners.forEach(listener -> listener.accept(config));
  }

  private ClusterConfig createConfig(Predicate<Member> isIncluded) {
    if (membership.getEpoch() == 0) {
      return fileConfig.withProcessors(activeProcessors);
    }
    List<NodeConfig> nodes = new ArrayList<>(controllers);
    membership.getMembersList().stream().filter(isIncluded).map(this::findNode).forEach(nodes::add);
    // A new node may follow a controller that has not applied its addition yet.
    if (membership.getMembersList().stream()
        .map(Member::getId)
        .noneMatch(environment.getNodeId()::equals)) {
      nodes.add(fileConfig.getNode(environment.getNodeId()));
    }
    nodes.addAll(activeProcessors);
    return fileConfig.withNodes(List.copyOf(nodes));
  }

  private NodeConfig findNode(Member member) {
    NodeConfig node = fileNodesById.get(member.getId());
    if (node == null || node.role() != Members.getRole(member)) {
      return Members.toNode(member);
    }
    return member.getZone().isEmpty() ? node : node.withZone(member.getZone());
  }

  private void updateConnections() {
    environment
        .getNetwork()
        .replaceDialedPeers(config.withProcessors(List.copyOf(dialedProcessors.values())).nodes());
    environment
        .getNetwork()
        .replaceAcceptedPeers(
            Members.listMembers(config).stream().map(Member::getId).collect(Collectors.toSet()));
  }
}
