package io.ecstream.server.metadata;

import com.google.common.collect.Lists;
import io.ecstream.config.Members;
import io.ecstream.protocol.v1.ChangeMembersRequest;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.members.MemberTable;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.wire.MemberReport;
import io.ecstream.server.wire.SinkPairState;
import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.Optional;

/**
 * The transitions of a member. The two sinks of a pair make each of them together.
 *
 * <ul>
 *   <li>Unknown to joining, and joining or active to leaving: by an administrator's request.
 *   <li>Joining to active: when it reports that it is ready.
 *   <li>Leaving to removed: when any member proposes it and {@link MemberDependencies} finds none.
 * </ul>
 *
 * <p>No transition can be undone, so a repeated or delayed command changes nothing.
 */
final class MemberChanges {
  private final MetadataState state;
  private final MemberTable members;

  MemberChanges(MetadataState state) {
    this.state = state;
    members = state.getMembers();
  }

  /** Returns why {@code nodeId} must not start with {@code fileMembers}. */
  Optional<String> findStartError(String nodeId, List<Member> fileMembers) {
    return findZoneLabels(nodeId, fileMembers).flatMap(ZoneLabels::findError);
  }

  /** {@code fileMembers} are those of the configuration of {@code nodeId}, which has started. */
  void recordStart(String nodeId, List<Member> fileMembers) {
    Member member = members.findMember(nodeId);
    if (member == null) {
      members.updateMembership(builder -> builder.addAllMembers(fileMembers));
      return;
    }
    Optional<ZoneLabels> labels = findZoneLabels(nodeId, fileMembers);
    members.updateMembership(
        builder -> {
          labels.ifPresent(zones -> zones.applyZones(builder));
          if (state.getClusterVersion() >= ClusterVersion.V7) {
            labels.ifPresent(zones -> zones.recordFormerHost(builder));
          }
          for (Member fileMember : fileMembers) {
            for (Member.Builder listed : builder.getMembersBuilderList()) {
              if (listed.getId().equals(fileMember.getId())) {
                applyFile(listed, fileMember, nodeId);
              }
            }
          }
        });
    withdrawReadiness(nodeId);
  }

  private Optional<ZoneLabels> findZoneLabels(String nodeId, List<Member> fileMembers) {
    return Optional.ofNullable(members.findMember(nodeId))
        .filter(_ -> state.getClusterVersion() >= ClusterVersion.V6)
        .map(member -> new ZoneLabels(members.getMembership(), member, fileMembers));
  }

  /**
   * Takes the addresses of the starting node from its file. Before cluster version 6, any file also
   * sets the zone of each member that it has on its recorded host.
   */
  private void applyFile(Member.Builder member, Member fileMember, String startingId) {
    boolean isStarting = member.getId().equals(startingId);
    if (state.getClusterVersion() < ClusterVersion.V6) {
      boolean isOnSameHost = Members.getHost(member.build()).equals(Members.getHost(fileMember));
      if (isOnSameHost ? !fileMember.getZone().isEmpty() : isStarting) {
        member.setZone(fileMember.getZone());
      }
    }
    if (isStarting) {
      member
          .setAddress(fileMember.getAddress())
          .setApiAddress(fileMember.getApiAddress())
          .setHttpAddress(fileMember.getHttpAddress());
    }
  }

  Outcome changeMembers(ChangeMembersRequest request) {
    List<Member> addedMembers =
        MemberTable.readMembers(request.getAddedMembersList(), state.getClusterVersion()).stream()
            .filter(member -> members.findMember(member.getId()) == null)
            .toList();
    Map<String, String> zonesById =
        state.getClusterVersion() >= ClusterVersion.V6 ? request.getZonesMap() : Map.of();
    Optional<String> error =
        zonesById.isEmpty()
            ? MemberChangeValidator.findError(state, addedMembers, request.getRemovedIdsList())
            : MemberChangeValidator.findRelabellingError(members, request);
    if (error.isPresent()) {
      return new Outcome.Failed(Status.INVALID_ARGUMENT.withDescription(error.get()));
    }
    long epoch = members.getMembership().getEpoch();
    // The repeat of an applied request succeeds, although that request has raised the epoch.
    boolean isApplied =
        addedMembers.isEmpty()
            && request.getRemovedIdsList().stream().allMatch(members::isWithdrawn)
            && members.getMembership().getMembersList().stream()
                .allMatch(
                    member ->
                        member
                            .getZone()
                            .equals(zonesById.getOrDefault(member.getId(), member.getZone())));
    if (request.getExpectedEpoch() != 0 && request.getExpectedEpoch() != epoch && !isApplied) {
      return new Outcome.Failed(
          Status.OUT_OF_RANGE.withDescription(
              "nothing was changed: expected_epoch is %d, but the members have epoch %d"
                  .formatted(request.getExpectedEpoch(), epoch)));
    }
    members.updateMembership(
        builder ->
            builder
                .getMembersBuilderList()
                .forEach(
                    member ->
                        member.setZone(zonesById.getOrDefault(member.getId(), member.getZone()))));
    addMembers(addedMembers);
    request.getRemovedIdsList().forEach(this::startLeaving);
    return Outcome.APPLIED;
  }

  Outcome applyReport(String nodeId, MemberReport report) {
    members.recordAppliedEpoch(nodeId, report.getAppliedEpoch());
    members.confirmList(report.getAppliedList());
    members.endListsBefore(report.getConfirmedEpoch());
    if (report.getIsReady() && members.hasState(nodeId, Member.State.STATE_JOINING)) {
      recordReadiness(nodeId);
    }
    for (String leavingId : report.getRemovableIdsList()) {
      if (members.hasState(leavingId, Member.State.STATE_LEAVING)
          && MemberDependencies.findDependency(state, leavingId).isEmpty()) {
        removeMember(leavingId);
      }
    }
    return Outcome.APPLIED;
  }

  private void addMembers(List<Member> addedMembers) {
    members.updateMembership(
        builder ->
            addedMembers.forEach(
                member ->
                    builder.addMembers(member.toBuilder().setState(Member.State.STATE_JOINING))));
    List<String> sinkIds =
        addedMembers.stream()
            .filter(member -> member.getRole() == Member.Role.ROLE_SINK)
            .map(Member::getId)
            .toList();
    Lists.partition(sinkIds, SinkPairTable.SINKS_PER_PAIR).forEach(state.getSinkPairs()::addPair);
  }

  private void recordReadiness(String nodeId) {
    if (!members.getMembership().getReadyIdsList().contains(nodeId)) {
      members.updateMembership(builder -> builder.addReadyIds(nodeId));
    }
    List<String> nodeIds = MemberDependencies.listPairIds(state, nodeId);
    if (members.getMembership().getReadyIdsList().containsAll(nodeIds)) {
      setState(nodeIds, Member.State.STATE_ACTIVE);
      SinkPairState pair = state.getSinkPairs().findPairOf(nodeId);
      if (pair != null) {
        state.getSinkPairs().activatePair(pair.getNumber(), state.getOrder().getNextOffset());
      }
    }
  }

  private void startLeaving(String nodeId) {
    if (members.findMember(nodeId) == null) {
      // A delayed request must not add it.
      recordRemoval(nodeId);
      return;
    }
    if (members.hasState(nodeId, Member.State.STATE_LEAVING)) {
      return;
    }
    setState(MemberDependencies.listPairIds(state, nodeId), Member.State.STATE_LEAVING);
    SinkPairState pair = state.getSinkPairs().findPairOf(nodeId);
    if (pair != null) {
      state.getSinkPairs().retirePair(pair.getNumber(), state.getOrder().getNextOffset());
    } else {
      // From now on, no checkpoint relies on this source's copies of results.
      state.getSessions().withdrawSyncedOffsets(nodeId);
      members.updateMembership(
          builder ->
              builder.putCopyEndOffsets(nodeId, state.getOrder().getCheckpoint().getNextOffset()));
    }
  }

  private void removeMember(String nodeId) {
    List<String> nodeIds = MemberDependencies.listPairIds(state, nodeId);
    SinkPairState pair = state.getSinkPairs().findPairOf(nodeId);
    if (pair == null
        || state
            .getSinkPairs()
            .tryRemovePair(pair.getNumber(), state.getSubscriptions().getRetainedOffset())) {
      nodeIds.forEach(this::recordRemoval);
    }
  }

  private void recordRemoval(String nodeId) {
    if (members.isRemoved(nodeId)) {
      return;
    }
    List<Member> remaining =
        members.getMembership().getMembersList().stream()
            .filter(member -> !member.getId().equals(nodeId))
            .toList();
    members.updateMembership(
        builder ->
            builder
                .clearMembers()
                .addAllMembers(remaining)
                .addRemovedIds(nodeId)
                .removeFormerHosts(nodeId)
                .removeCopyEndOffsets(nodeId));
    state.getSessions().closeSession(nodeId);
    state.getTables().recordRemoval(nodeId);
  }

  /** Changes all of {@code nodeIds} in one epoch. */
  private void setState(List<String> nodeIds, Member.State newState) {
    members.updateMembership(
        builder ->
            builder.getMembersBuilderList().stream()
                .filter(member -> nodeIds.contains(member.getId()))
                .forEach(member -> member.setState(newState)));
    nodeIds.forEach(this::withdrawReadiness);
  }

  private void withdrawReadiness(String nodeId) {
    List<String> readyIds =
        members.getMembership().getReadyIdsList().stream()
            .filter(id -> !id.equals(nodeId))
            .toList();
    members.updateMembership(builder -> builder.clearReadyIds().addAllReadyIds(readyIds));
  }
}
