package io.ecstream.server.simulation;

import io.ecstream.config.Members;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.ChangeMembersRequest;
import io.ecstream.protocol.v1.Member;
import io.ecstream.protocol.v1.MemberList;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.wire.SinkPairState;
import io.ecstream.verify.check.Invariant;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.Stream;

/** Adds and removes sources and sink pairs. Its requests overlap, and are repeated and delayed. */
final class MemberAdministrator implements Administrator {
  private static final long RETRY_INTERVAL_NANOS = 200_000_000;
  private static final int MAX_NODE_COUNT_PER_ROLE = 6;

  private final SimulatedCluster cluster;
  private final List<ChangeMembersRequest> pendingRequests = new ArrayList<>();
  private boolean isStopped;
  private boolean mayStopProcessors;

  MemberAdministrator(SimulatedCluster cluster) {
    this.cluster = cluster;
  }

  /**
   * Makes random changes until {@link #stop}. One of the first sources and one of the first pairs
   * stay, so that a client that is cut off for long still knows a member.
   */
  void startRandomChanges(boolean mayStopProcessors) {
    this.mayStopProcessors = mayStopProcessors;
    List<String> keptIds =
        List.of(
            cluster.pickNode(NodeRole.SOURCE).config.id(),
            cluster.pickNode(NodeRole.SINK).config.id());
    cluster.scheduler.schedule(0, () -> makeRandomChange(keptIds));
  }

  /** Starts the new nodes after up to {@code maxStartDelayNanos}, and returns their ids. */
  List<String> addNodes(NodeRole role, int count, long maxStartDelayNanos) {
    List<SimulatedNode> nodes = cluster.addNodes(role, count);
    nodes.forEach(
        node ->
            cluster.scheduler.schedule(cluster.random.nextLong(maxStartDelayNanos), node::start));
    submitRequest(
        ChangeMembersRequest.newBuilder()
            .addAllAddedMembers(nodes.stream().map(node -> Members.toMember(node.config)).toList())
            .build());
    return nodes.stream().map(node -> node.config.id()).toList();
  }

  void removeNodes(List<String> nodeIds) {
    submitRequest(ChangeMembersRequest.newBuilder().addAllRemovedIds(nodeIds).build());
  }

  @Override
  public void stop() {
    isStopped = true;
  }

  /** Returns whether every change is complete. */
  @Override
  public boolean isFinished() {
    return pendingRequests.isEmpty()
        && cluster.history.getState().getMembers().getMembership().getMembersList().stream()
            .allMatch(member -> member.getState() == Member.State.STATE_ACTIVE);
  }

  private void makeRandomChange(List<String> keptIds) {
    if (isStopped) {
      return;
    }
    cluster.scheduler.schedule(
        cluster.random.nextLong(800_000_000), () -> makeRandomChange(keptIds));
    if (!cluster.history.getState().getMembers().isNamed()) {
      return;
    }
    NodeRole role = cluster.random.nextBoolean() ? NodeRole.SOURCE : NodeRole.SINK;
    if (cluster.random.nextInt(3) == 0 && cluster.getNodes(role).size() < MAX_NODE_COUNT_PER_ROLE) {
      addNodes(role, role == NodeRole.SINK ? 2 : 1, 500_000_000);
    } else {
      String nodeId = cluster.pickNode(role).config.id();
      SinkPairState pair = cluster.history.getState().getSinkPairs().findPairOf(nodeId);
      List<String> nodeIds = pair == null ? List.of(nodeId) : pair.getSinkIdsList();
      if ((role == NodeRole.SOURCE || pair != null)
          && nodeIds.stream().noneMatch(keptIds::contains)) {
        removeNodesAfterBacklog(nodeIds);
      }
    }
  }

  /** Payload is normally released before its holder can be removed, so this may stop scoring. */
  private void removeNodesAfterBacklog(List<String> nodeIds) {
    if (mayStopProcessors && cluster.random.nextInt(3) == 0) {
      Fault fault = new NodeFaults(cluster).cutPower(cluster.getNodes(NodeRole.PROCESSOR));
      cluster.scheduler.schedule(cluster.random.nextLong(2_500_000_000L), fault.repair());
    }
    removeNodes(nodeIds);
  }

  private void submitRequest(ChangeMembersRequest request) {
    pendingRequests.add(request);
    sendRequest(request, cluster.pickNode(NodeRole.SINK));
  }

  /** A sink that is not a member yet does not answer, so each retry goes to the next one. */
  private void sendRequest(ChangeMembersRequest request, SimulatedNode sink) {
    if (!pendingRequests.contains(request)) {
      return;
    }
    ClientCall<MemberList> call =
        new ClientCall<>(
            cluster,
            sink,
            _ -> pendingRequests.remove(request),
            status -> handleFailure(request, status));
    call.sendToServer(
        SinkRole.class, role -> role.getMemberRequests().changeMembers(request, call));
    cluster.scheduler.schedule(
        RETRY_INTERVAL_NANOS, () -> sendRequest(request, cluster.getNextNode(sink)));
  }

  private void handleFailure(ChangeMembersRequest request, Status status) {
    if (status.getCode() != Status.Code.UNAVAILABLE) {
      Invariant.CLIENTS_SEE_NO_ERROR.requireCondition(
          Stream.of("would remain", "is removed", "after this change")
              .anyMatch(Objects.toString(status.getDescription())::contains),
          () -> request + " failed with " + status);
      pendingRequests.remove(request);
    }
  }
}
