package io.ecstream.server.metadata;

import io.ecstream.config.ClusterConfigValidator;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.ZoneRules;
import io.ecstream.protocol.v1.ChangeMembersRequest;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.metadata.members.MemberTable;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.runtime.ClusterVersion;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** The rules that a change of the members must meet in the state to which it is applied. */
final class MemberChangeValidator {
  private MemberChangeValidator() {}

  /** {@code addedMembers} are no members yet. */
  static Optional<String> findError(
      MetadataState state, List<Member> addedMembers, List<String> removedIds) {
    return findAdditionError(state.getMembers(), addedMembers, removedIds)
        .or(() -> findRemovalError(state, removedIds))
        .or(() -> findZoneError(state, addedMembers, removedIds));
  }

  static Optional<String> findRelabellingError(MemberTable members, ChangeMembersRequest request) {
    if (request.getAddedMembersCount() + request.getRemovedIdsCount() > 0) {
      return Optional.of("a request with zones must have no added_members and no removed_ids");
    }
    return ZoneRules.findMemberError(
            members.getMembership().getMembersList().stream()
                .map(
                    member ->
                        member.toBuilder()
                            .setZone(request.getZonesOrDefault(member.getId(), ""))
                            .build())
                .map(Members::toNode)
                .toList())
        .map(error -> "after this change, " + error);
  }

  /** If every active member has a zone, those that remain active must survive the loss of one. */
  private static Optional<String> findZoneError(
      MetadataState state, List<Member> addedMembers, List<String> removedIds) {
    List<Member> activeMembers =
        state.getMembers().getMembership().getMembersList().stream()
            .filter(member -> member.getState() == Member.State.STATE_ACTIVE)
            .toList();
    if (activeMembers.stream().anyMatch(member -> member.getZone().isEmpty())) {
      return Optional.empty();
    }
    List<NodeConfig> remaining =
        activeMembers.stream()
            .filter(member -> !removedIds.contains(member.getId()))
            .map(Members::toNode)
            .toList();
    boolean isVersion6 = state.getClusterVersion() >= ClusterVersion.V6;
    List<Member> newMembers =
        Stream.concat(
                state.getMembers().getMembership().getMembersList().stream()
                    .filter(member -> isVersion6 && member.getState() == Member.State.STATE_JOINING)
                    .filter(member -> !removedIds.contains(member.getId())),
                addedMembers.stream())
            .toList();
    List<NodeConfig> extended =
        Stream.concat(remaining.stream(), newMembers.stream().map(Members::toNode)).toList();
    // No sink can become active beside a pair that is down, so that pair must leave first.
    boolean replacesPair =
        isVersion6
            && newMembers.stream().anyMatch(member -> member.getRole() == Member.Role.ROLE_SINK)
            && removedIds.stream()
                .allMatch(
                    id ->
                        state.getMembers().isRemoved(id)
                            || state.getSinkPairs().findPairOf(id) != null);
    return ZoneRules.findMemberError(extended)
        .or(
            () ->
                removedIds.isEmpty() || replacesPair
                    ? Optional.empty()
                    : ZoneRules.findMemberError(remaining))
        .map(error -> "after this change, " + error);
  }

  private static Optional<String> findAdditionError(
      MemberTable members, List<Member> addedMembers, List<String> removedIds) {
    for (Member added : addedMembers) {
      if (members.isRemoved(added.getId()) || removedIds.contains(added.getId())) {
        return Optional.of(
            "node id '%s' is removed, and cannot be used again; choose a new id"
                .formatted(added.getId()));
      }
      for (Member member : members.getMembership().getMembersList()) {
        if (listAddresses(added).stream().anyMatch(listAddresses(member)::contains)) {
          return Optional.of(
              "node %s has an address of node %s".formatted(added.getId(), member.getId()));
        }
      }
    }
    long sinkCount =
        addedMembers.stream().filter(member -> member.getRole() == Member.Role.ROLE_SINK).count();
    return sinkCount % SinkPairTable.SINKS_PER_PAIR == 0
        ? Optional.empty()
        : Optional.of(
            "sinks are added in pairs, but the request has %d new sinks".formatted(sinkCount));
  }

  private static Optional<String> findRemovalError(MetadataState state, List<String> removedIds) {
    for (String nodeId : removedIds) {
      List<String> pairIds = MemberDependencies.listPairIds(state, nodeId);
      if (!removedIds.containsAll(pairIds)) {
        return Optional.of(
            "the sinks %s form a pair, so remove both or neither".formatted(pairIds));
      }
    }
    List<Member.Role> remainingRoles =
        state.getMembers().getMembership().getMembersList().stream()
            .filter(
                member ->
                    member.getState() == Member.State.STATE_ACTIVE
                        && !removedIds.contains(member.getId()))
            .map(Member::getRole)
            .toList();
    long sourceCount =
        remainingRoles.stream().filter(role -> role == Member.Role.ROLE_SOURCE).count();
    long sinkCount = remainingRoles.size() - sourceCount;
    return sourceCount >= ClusterConfigValidator.MIN_SOURCE_COUNT
            && sinkCount >= SinkPairTable.SINKS_PER_PAIR
        ? Optional.empty()
        : Optional.of(
            "%d active sources and %d active sinks would remain, but at least %d and %d must; add their replacements first"
                .formatted(
                    sourceCount,
                    sinkCount,
                    ClusterConfigValidator.MIN_SOURCE_COUNT,
                    SinkPairTable.SINKS_PER_PAIR));
  }

  private static List<String> listAddresses(Member member) {
    return Stream.of(member.getAddress(), member.getApiAddress(), member.getHttpAddress())
        .filter(address -> !address.isEmpty())
        .toList();
  }
}
