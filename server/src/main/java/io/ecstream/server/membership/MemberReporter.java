package io.ecstream.server.membership;

import static io.ecstream.server.runtime.Timeouts.MEMBER_CHANGE_DELAY_NANOS;
import static io.ecstream.server.runtime.Timeouts.MEMBER_REPORT_INTERVAL_NANOS;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.metadata.MemberDependencies;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.members.MemberTable;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.runtime.NodeLiveness;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.MemberReport;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * Proposes the steps that complete a change of the members. Every member does, so a change depends
 * neither on its administrator nor on a leaving node.
 */
public final class MemberReporter {
  private final String nodeId;
  private final Network network;
  private final MetadataReplica replica;
  private final ClusterView view;
  private final NodeLiveness liveness;
  private final BooleanSupplier areResultsSafe;
  private final Interval reportInterval = Interval.ofNanos(MEMBER_REPORT_INTERVAL_NANOS);
  private long epoch;
  private long epochStartNanos;
  private long unreadyNanos;
  private boolean isReporting;

  /**
   * {@code areResultsSafe} tells whether running nodes other than the leaving sources have two
   * copies of the results. The log cannot, because it keeps the synced offset of a sink that is
   * down.
   */
  public MemberReporter(
      Environment environment,
      MetadataReplica replica,
      ClusterView view,
      NodeLiveness liveness,
      BooleanSupplier areResultsSafe) {
    this.liveness = liveness;
    this.areResultsSafe = areResultsSafe;
    nodeId = environment.getNodeId();
    network = environment.getNetwork();
    this.replica = replica;
    this.view = view;
    unreadyNanos = environment.getNanoTime();
  }

  /** {@code canWork} tells whether this node, if it is joining, could take work now. */
  public void poll(BooleanSupplier canWork, long nowNanos) {
    if (!reportInterval.tryRestart(nowNanos)) {
      return;
    }
    MetadataState state = replica.getState();
    MemberTable members = state.getMembers();
    if (epoch != members.getMembership().getEpoch()) {
      epoch = members.getMembership().getEpoch();
      epochStartNanos = nowNanos;
    }
    if (!replica.isConnected()
        || !members.hasState(nodeId, Member.State.STATE_JOINING)
        || !canWork.getAsBoolean()
        || !isConnectedToEveryStage(state, nowNanos)) {
      unreadyNanos = nowNanos;
    }
    if (isReporting || !replica.isConnected()) {
      return;
    }

    MemberReport.Builder report =
        MemberReport.newBuilder()
            .setAppliedEpoch(epoch)
            .setAppliedList(members.getWitnessList())
            .setIsReady(
                nowNanos - unreadyNanos >= MEMBER_CHANGE_DELAY_NANOS
                    && !members.getMembership().getReadyIdsList().contains(nodeId));
    boolean isConfirmationDue = members.isConfirmationDue(nodeId);
    if (nowNanos - epochStartNanos >= MEMBER_CHANGE_DELAY_NANOS) {
      // A list that is still in force lacks the confirmation of a second zone.
      isConfirmationDue = !members.listEarlierLists().isEmpty();
      report.setConfirmedEpoch(members.getMembership().getConfirmedList().getEpoch());
      members.getMembership().getMembersList().stream()
          .filter(member -> member.getState() == Member.State.STATE_LEAVING)
          .map(Member::getId)
          .filter(id -> MemberDependencies.findDependency(state, id).isEmpty())
          .filter(
              id -> state.getSinkPairs().findPairOf(id) != null || areResultsSafe.getAsBoolean())
          .forEach(report::addRemovableIds);
    }
    if (report.getIsReady() || report.getRemovableIdsCount() > 0 || isConfirmationDue) {
      isReporting = true;
      replica.submitCommand(Command.newBuilder().setMemberReport(report), _ -> isReporting = false);
    }
  }

  /**
   * Does not wait for nodes whose failure the cluster tolerates. A source needs no other source, so
   * it can replace those that are all down.
   */
  private boolean isConnectedToEveryStage(MetadataState state, long nowNanos) {
    ClusterConfig config = view.getActiveConfig(List.of());
    return config.getNodeIds(NodeRole.PROCESSOR).stream().filter(network::isConnected).count()
            >= config.dataPieceCount()
        && (view.getConfig().getNode(nodeId).role() == NodeRole.SOURCE
            || reachesAnyMember(config.getNodeIds(NodeRole.SOURCE), nowNanos))
        && state.getSinkPairs().listPairs().stream()
            .filter(SinkPairTable::isActive)
            .allMatch(pair -> reachesAnyMember(pair.getSinkIdsList(), nowNanos));
  }

  /**
   * A member sends on the connections that it dials, so those that this node dials prove nothing.
   */
  private boolean reachesAnyMember(List<String> memberIds, long nowNanos) {
    return memberIds.stream().anyMatch(id -> liveness.isReachableBothWays(id, nowNanos));
  }
}
