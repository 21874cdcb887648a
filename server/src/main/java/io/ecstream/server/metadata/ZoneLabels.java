package io.ecstream.server.metadata;

import io.ecstream.config.Members;
import io.ecstream.config.ZoneRules;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.wire.FormerHosts;
import io.ecstream.server.wire.Membership;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * How the cluster.yaml of a starting member changes the recorded zones, from cluster version 6 on.
 * Nothing shows whether that file is older than the log, so it never changes which members share a
 * zone: only {@code ChangeMembersRequest.zones} does, and a member that starts on another host.
 *
 * <ul>
 *   <li>A file with a zone for every member records them all, if it keeps the <i>grouping</i>: it
 *       only renames zones, or gives members their first one.
 *   <li>With another grouping of the members on their recorded hosts, the member must not start.
 *   <li>A member on another host takes its zone from its file, so that file must have the recorded
 *       names. From cluster version 7 on, that excludes a host that the member has had: its file
 *       may precede a correction, so it must have the member's recorded zone.
 *   <li>Any other file changes no zone.
 * </ul>
 */
final class ZoneLabels {
  private static final int MAX_FORMER_HOST_COUNT = 32;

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
    if (recordsAllZones()) {
      return streamMembers().allMatch(this::hasRecordedZone) ? Optional.empty() : findLayoutError();
    }
    if (takesOwnZone()) {
      return findLayoutError();
    }
    boolean lacksOwnZone = hasMoved() && !startingMember.getZone().isEmpty();
    if (!lacksOwnZone && keepsGrouping(listComparableMembers())) {
      return Optional.empty();
    }
    if (returnsWithOtherZone() && hasFileZone(startingMember)) {
      // --record-zones refuses a file that has the member on another than its recorded host.
      return Optional.of(
          "cluster.yaml moves %s back to host %s in zone '%s', but the cluster has recorded %1$s in '%s' on host %s, so the file may precede a correction of zones. If the move is intended, run 'ecstream cluster resize DIR --record-zones' with a copy of this file that has %1$s on host %5$s in zone '%3$s', and start this node again"
              .formatted(
                  startingMember.getId(),
                  Members.getHost(getFileMember(startingMember)),
                  getFileZone(startingMember),
                  startingMember.getZone(),
                  Members.getHost(startingMember)));
    }
    return Optional.of(
        "the zones in cluster.yaml are not those that the cluster has recorded: %s; start this node with the recorded zones, or first record those of this file with 'ecstream cluster resize DIR --record-zones'"
            .formatted(
                streamMembers()
                    .map(member -> "%s in '%s'".formatted(member.getId(), member.getZone()))
                    .collect(Collectors.joining(", "))));
  }

  /** Call only without an error. */
  void applyZones(Membership.Builder builder) {
    boolean recordsAllZones = recordsAllZones();
    boolean takesOwnZone = takesOwnZone();
    for (Member.Builder listed : builder.getMembersBuilderList()) {
      if (recordsAllZones || (takesOwnZone && listed.getId().equals(startingMember.getId()))) {
        listed.setZone(getFileZone(listed.build()));
      }
    }
  }

  /** Adds the host that the starting member leaves, if any, to its former hosts. */
  void recordFormerHost(Membership.Builder builder) {
    String host = Members.getHost(startingMember);
    if (hasMoved() && !mayBeFormerHost(host)) {
      builder.putFormerHosts(
          startingMember.getId(), getFormerHosts().toBuilder().addHosts(host).build());
    }
  }

  private boolean mayBeFormerHost(String host) {
    List<String> hosts = getFormerHosts().getHostsList();
    return hosts.size() >= MAX_FORMER_HOST_COUNT || hosts.contains(host);
  }

  private FormerHosts getFormerHosts() {
    return membership.getFormerHostsOrDefault(
        startingMember.getId(), FormerHosts.getDefaultInstance());
  }

  private boolean recordsAllZones() {
    if (!streamMembers().allMatch(this::hasFileZone)) {
      return false;
    }
    // A first label describes a host, so it needs the host on which the member runs.
    return keepsGrouping(membership.getMembersList())
        && streamMembers()
            .filter(member -> member.getZone().isEmpty() && !member.equals(startingMember))
            .allMatch(this::isOnRecordedHost);
  }

  private boolean takesOwnZone() {
    return hasMoved()
        && !returnsWithOtherZone()
        && streamMembers().filter(this::isOnRecordedHost).allMatch(this::hasRecordedZone);
  }

  private boolean returnsWithOtherZone() {
    return hasMoved()
        && !hasRecordedZone(startingMember)
        && mayBeFormerHost(Members.getHost(getFileMember(startingMember)));
  }

  private List<Member> listComparableMembers() {
    return streamMembers().filter(this::hasFileZone).filter(this::isOnRecordedHost).toList();
  }

  /**
   * Returns whether any two of {@code members} share a zone in both the log and the file, or in
   * neither.
   */
  private boolean keepsGrouping(List<Member> members) {
    List<Member> labelled = members.stream().filter(member -> !member.getZone().isEmpty()).toList();
    long combinationCount =
        labelled.stream()
            .map(member -> List.of(member.getZone(), getFileZone(member)))
            .distinct()
            .count();
    return combinationCount == labelled.stream().map(Member::getZone).distinct().count()
        && combinationCount == labelled.stream().map(this::getFileZone).distinct().count();
  }

  /** The file has passed the rules, but with pairs in its own order. */
  private Optional<String> findLayoutError() {
    if (!hasFileZone(startingMember)) {
      return Optional.empty();
    }
    return ZoneRules.findMemberError(
            streamMembers().map(this::getFileMember).map(Members::toNode).toList())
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

  private boolean hasRecordedZone(Member member) {
    return getFileZone(member).equals(member.getZone());
  }

  private boolean hasFileZone(Member member) {
    return fileMembersById.containsKey(member.getId()) && !getFileZone(member).isEmpty();
  }

  private String getFileZone(Member member) {
    return getFileMember(member).getZone();
  }

  /** Returns {@code member} itself if the file lacks it. */
  private Member getFileMember(Member member) {
    return fileMembersById.getOrDefault(member.getId(), member);
  }

  private Stream<Member> streamMembers() {
    return membership.getMembersList().stream();
  }
}
