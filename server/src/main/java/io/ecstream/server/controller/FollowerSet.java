package io.ecstream.server.controller;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.Member;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.runtime.Witnesses;
import io.ecstream.server.wire.Membership;
import io.ecstream.server.wire.WitnessList;
import java.util.Collection;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The sources and sinks that a controller serves: the members of its log, or those of its file
 * until the log names them. It also accepts the connections of removed nodes, to notify them, and
 * of the witnesses that others report, because its own log and file may be too old to name them.
 * They may name no current witness at all, so until its first quorum it accepts any node of the
 * cluster.
 */
final class FollowerSet {
  private final Network network;
  private final ReleaseRule releaseRule;
  private final Function<String, MetadataFollower> createFollower;
  private final List<String> controllerIds;
  private final WitnessList fileList;
  private final Map<String, MetadataFollower> followers = new LinkedHashMap<>();
  private Membership membership = Membership.getDefaultInstance();
  private WitnessList reportedList = WitnessList.getDefaultInstance();

  /** A number of entries that includes the last change of {@code membership}. */
  private long membershipCount;

  private boolean isMembershipReleased;
  private boolean hasJoinedQuorum;

  FollowerSet(
      ClusterConfig config,
      Network network,
      ReleaseRule releaseRule,
      Function<String, MetadataFollower> createFollower) {
    this.network = network;
    this.releaseRule = releaseRule;
    this.createFollower = createFollower;
    controllerIds = config.getNodeIds(NodeRole.CONTROLLER);
    fileList = Witnesses.createInitialList(config);
    updateFollowers();
    network.setAcceptsAnyPeer(true);
  }

  /** Records that the applied membership is current. */
  void recordQuorum() {
    if (!hasJoinedQuorum) {
      hasJoinedQuorum = true;
      network.setAcceptsAnyPeer(false);
    }
  }

  /** Call after each change of the state, before any entry is released. */
  void followMembership(Membership current, long appliedCount) {
    if (!current.equals(membership)) {
      membership = current;
      membershipCount = appliedCount;
      isMembershipReleased = false;
      updateFollowers();
    }
  }

  /** Records that a member has received {@code appliedCount} entries. */
  void recordReceivedCount(long appliedCount) {
    isMembershipReleased |= appliedCount >= membershipCount;
  }

  void recordWitnessList(WitnessList list) {
    if (list.getEpoch() > reportedList.getEpoch() && list.getWitnessesCount() > 0) {
      reportedList = list;
      updateAcceptedPeers();
    }
  }

  @Nullable MetadataFollower findFollower(String nodeId) {
    return followers.get(nodeId);
  }

  Collection<MetadataFollower> getFollowers() {
    return followers.values();
  }

  /** A removal counts once it is released, because until then it can be lost with a disk. */
  boolean isRemoved(String nodeId) {
    return isMembershipReleased
        && !followers.containsKey(nodeId)
        && membership.getRemovedIdsList().contains(nodeId);
  }

  /** Returns whether {@code nodeId} is a source or sink by the log, the file or the witnesses. */
  boolean mayBeWitness(String nodeId, WitnessList ownList) {
    return followers.containsKey(nodeId)
        || (!hasJoinedQuorum && Witnesses.listIds(ownList).contains(nodeId))
        || Witnesses.listIds(fileList).contains(nodeId)
        || Witnesses.listIds(reportedList).contains(nodeId);
  }

  private void updateFollowers() {
    boolean isNamed = membership.getEpoch() > 0;
    List<String> memberIds =
        isNamed
            ? membership.getMembersList().stream().map(Member::getId).toList()
            : Witnesses.listIds(fileList);
    followers.keySet().retainAll(memberIds);
    memberIds.forEach(id -> followers.computeIfAbsent(id, createFollower));
    releaseRule.replaceLists(isNamed ? membership.getWitnessListsList() : List.of(fileList));
    updateAcceptedPeers();
  }

  private void updateAcceptedPeers() {
    Set<String> peerIds = new HashSet<>(controllerIds);
    peerIds.addAll(followers.keySet());
    peerIds.addAll(membership.getRemovedIdsList());
    peerIds.addAll(Witnesses.listIds(fileList));
    peerIds.addAll(Witnesses.listIds(reportedList));
    network.replaceAcceptedPeers(peerIds);
  }
}
