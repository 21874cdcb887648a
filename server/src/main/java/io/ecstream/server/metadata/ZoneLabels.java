package io.ecstream.server.metadata;

import io.ecstream.config.Members;
import io.ecstream.config.ZoneRules;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.wire.Membership;
import io.ecstream.server.wire.ZoneLabel;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * How the cluster.yaml of a starting member changes the recorded zones, from cluster version 6 on.
 *
 * <p>A file changes the zones of all members or of none, so one zone never has two names. It must
 * be <i>current</i>: it has a zone for every member, has every other member on its recorded host,
 * and repeats no label that a later file has replaced. A member that starts on another host needs a
 * zone from its file, so that file must be current or agree with the log.
 */
final class ZoneLabels {
  private final Membership membership;
  private final Member startingMember;
  private final Map<String, Member> fileMembersById;

  ZoneLabels(Membership membership, Member startingMember, List<Member> fileMembers) {
    this.membership = membership;
    this.startingMember = startingMember;
    fileMembersById =
        fileMembers.stream()
            .collect(Collectors.toMap(Member::getId, member -> member, (first, _) -> first));
  }

  /** Returns why the member must not start. */
  Optional<String> findError() {
    if (isRelabelling() || (hasMoved() && listConflictingMembers().isEmpty())) {
      return findLayoutError();
    }
    if (!hasMoved() || startingMember.getZone().isEmpty()) {
      return Optional.empty();
    }
    Member conflicting = listConflictingMembers().getFirst();
    return Optional.of(
        "%s has moved to another host, and its cluster.yaml has %s in zone '%s', but the cluster has recorded '%s'; start it with the recorded zones, and change them afterwards"
            .formatted(
                startingMember.getId(),
                conflicting.getId(),
                getFileMember(conflicting).getZone(),
                conflicting.getZone()));
  }

  /** Call only without an error. */
  void applyZones(Membership.Builder builder) {
    boolean isRelabelling = isRelabelling();
    boolean takesOwnZone = hasMoved() && listConflictingMembers().isEmpty();
    for (Member.Builder listed : builder.getMembersBuilderList()) {
      Member member = listed.build();
      String fileZone = getFileMember(member).getZone();
      if (isRelabelling && !member.getZone().isEmpty() && !member.getZone().equals(fileZone)) {
        builder.addReplacedLabels(createLabel(member));
      }
      if (isRelabelling || (takesOwnZone && member.getId().equals(startingMember.getId()))) {
        listed.setZone(fileZone);
      }
    }
  }

  private boolean isRelabelling() {
    return !listConflictingMembers().isEmpty()
        && membership.getMembersList().stream().allMatch(this::isEntryCurrent);
  }

  private boolean isEntryCurrent(Member member) {
    return fileMembersById.containsKey(member.getId())
        && !getFileMember(member).getZone().isEmpty()
        && (isOnRecordedHost(member) || member.getId().equals(startingMember.getId()))
        && !hasReplacedLabel(member);
  }

  private List<Member> listConflictingMembers() {
    return membership.getMembersList().stream()
        .filter(
            member ->
                isOnRecordedHost(member)
                    ? !getFileMember(member).getZone().equals(member.getZone())
                    : member.getId().equals(startingMember.getId()) && hasReplacedLabel(member))
        .toList();
  }

  /** The file has passed the rules, but with pairs in its own order. */
  private Optional<String> findLayoutError() {
    if (getFileMember(startingMember).getZone().isEmpty()) {
      return Optional.empty();
    }
    return ZoneRules.findMemberError(
            membership.getMembersList().stream()
                .map(this::getFileMember)
                .map(Members::toNode)
                .toList())
        .map(
            error ->
                "with the zones of cluster.yaml, %s. The order of the file does not change the pairs"
                    .formatted(error));
  }

  private boolean hasMoved() {
    return !isOnRecordedHost(startingMember);
  }

  private boolean isOnRecordedHost(Member member) {
    return Members.getHost(member).equals(Members.getHost(getFileMember(member)));
  }

  private boolean hasReplacedLabel(Member member) {
    return membership.getReplacedLabelsList().contains(createLabel(getFileMember(member)));
  }

  /** Returns {@code member} itself if the file lacks it. */
  private Member getFileMember(Member member) {
    return fileMembersById.getOrDefault(member.getId(), member);
  }

  private static ZoneLabel createLabel(Member member) {
    return ZoneLabel.newBuilder()
        .setHost(Members.getHost(member))
        .setZone(member.getZone())
        .setNodeId(member.getId())
        .build();
  }
}
