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
final class ReplicaFeedSet {
  private final Network network;
  private final DeliveryRule deliveryRule;
  private final Function<String, ReplicaFeed> createFeed;
  private final List<String> controllerIds;
  private final WitnessList fileList;
  private final Map<String, ReplicaFeed> feeds = new LinkedHashMap<>();
  private Membership membership = Membership.getDefaultInstance();
  private WitnessList reportedList = WitnessList.getDefaultInstance();

  /** A number of entries that includes the last change of {@code membership}. */
  private long membershipCount;

  private boolean isMembershipDelivered;
  private boolean hasJoinedQuorum;

  ReplicaFeedSet(
      ClusterConfig config,
      Network network,
      DeliveryRule deliveryRule,
      Function<String, ReplicaFeed> createFeed) {
    this.network = network;
    this.deliveryRule = deliveryRule;
    this.createFeed = createFeed;
    controllerIds = config.getNodeIds(NodeRole.CONTROLLER);
    fileList = Witnesses.createInitialList(config);
    updateFeeds();
    network.setAcceptsAnyPeer(true);
  }

  /** Records that the applied membership is current. */
  void recordQuorum() {
    if (!hasJoinedQuorum) {
      hasJoinedQuorum = true;
      network.setAcceptsAnyPeer(false);
    }
  }

  /** Call after each change of the state, before any entry is delivered. */
  void followMembership(Membership current, long appliedCount) {
    if (!current.equals(membership)) {
      membership = current;
      membershipCount = appliedCount;
      isMembershipDelivered = false;
      updateFeeds();
    }
  }

  /** Records that a member has received {@code appliedCount} entries. */
  void recordReceivedCount(long appliedCount) {
    isMembershipDelivered |= appliedCount >= membershipCount;
  }

  void recordWitnessList(WitnessList list) {
    if (list.getEpoch() > reportedList.getEpoch() && list.getWitnessesCount() > 0) {
      reportedList = list;
      updateAcceptedPeers();
    }
  }

  @Nullable ReplicaFeed findFeed(String nodeId) {
    return feeds.get(nodeId);
  }

  Collection<ReplicaFeed> getFeeds() {
    return feeds.values();
  }

  /** A removal counts once it is delivered, because until then it can be lost with a disk. */
  boolean isRemoved(String nodeId) {
    return isMembershipDelivered
        && !feeds.containsKey(nodeId)
        && membership.getRemovedIdsList().contains(nodeId);
  }

  /** Returns whether {@code nodeId} is a source or sink by the log, the file or the witnesses. */
  boolean mayBeWitness(String nodeId, WitnessList ownList) {
    return feeds.containsKey(nodeId)
        || (!hasJoinedQuorum && Witnesses.listIds(ownList).contains(nodeId))
        || Witnesses.listIds(fileList).contains(nodeId)
        || Witnesses.listIds(reportedList).contains(nodeId);
  }

  private void updateFeeds() {
    boolean isNamed = membership.getEpoch() > 0;
    List<String> memberIds =
        isNamed
            ? membership.getMembersList().stream().map(Member::getId).toList()
            : Witnesses.listIds(fileList);
    feeds.keySet().retainAll(memberIds);
    memberIds.forEach(id -> feeds.computeIfAbsent(id, createFeed));
    deliveryRule.replaceLists(isNamed ? membership.getWitnessListsList() : List.of(fileList));
    updateAcceptedPeers();
  }

  private void updateAcceptedPeers() {
    Set<String> peerIds = new HashSet<>(controllerIds);
    peerIds.addAll(feeds.keySet());
    peerIds.addAll(membership.getRemovedIdsList());
    peerIds.addAll(Witnesses.listIds(fileList));
    peerIds.addAll(Witnesses.listIds(reportedList));
    network.replaceAcceptedPeers(peerIds);
  }
}
