package io.ecstream.server.controller;

import static io.ecstream.server.runtime.Timeouts.REPLICA_FEED_PUSH_DURATION_NANOS;
import static io.ecstream.server.runtime.Timeouts.REPLICA_FEED_STALL_CHECK_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.REPLICA_FEED_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.SNAPSHOT_SEND_INTERVAL_NANOS;

import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.FollowMetadata;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.MetadataEntries;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.NodeMessage;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Sends one source or sink the proposals that the {@link DeliveryRule} allows, and repeats what it
 * has missed. The leader always pushes new ones. Another controller does so only after a request
 * has shown that the node is behind it.
 */
final class ReplicaFeed {
  private static final int MESSAGE_TARGET_BYTES = 1 << 20;

  private final String nodeId;
  private final Network network;
  private final ProposalTail tail;
  private final DeliveryRule deliveryRule;
  private final Supplier<MetadataSnapshot> snapshotSupplier;
  private final LongSupplier getSyncedCount;
  private final Interval snapshotInterval = Interval.ofNanos(SNAPSHOT_SEND_INTERVAL_NANOS);

  private final Interval stallInterval = Interval.ofNanos(REPLICA_FEED_STALL_CHECK_INTERVAL_NANOS);

  private long lastRequestNanos;

  /** The time of the last request by which the node was behind this controller. */
  private @Nullable Long behindNanos;

  private long reportedCount = -1;
  private long sentCount;

  /** The count that the node could have reached since the preceding stall check. */
  private long dueCount;

  private long repeatCount;
  private boolean hasState;
  private HistoryPosition announcedPosition = HistoryPosition.getDefaultInstance();

  /** A snapshot that waits for the delivery of its entries. */
  private @Nullable MetadataSnapshot pendingSnapshot;

  ReplicaFeed(
      String nodeId,
      Network network,
      ProposalTail tail,
      DeliveryRule deliveryRule,
      Supplier<MetadataSnapshot> snapshotSupplier,
      LongSupplier getSyncedCount) {
    this.getSyncedCount = getSyncedCount;
    this.nodeId = nodeId;
    this.network = network;
    this.tail = tail;
    this.deliveryRule = deliveryRule;
    this.snapshotSupplier = snapshotSupplier;
  }

  /**
   * Sends at least one message in answer. It repeats nothing until the node has received a message
   * that followed the last repeat; on a slow link, repeats would otherwise cause further stalls.
   */
  void answerRequest(FollowMetadata request, HistoryPosition applied, long nowNanos) {
    long appliedCount = request.getAppliedCount();
    lastRequestNanos = nowNanos;
    hasState = !request.getNeedsSnapshot();
    boolean mayRepeat = request.getReceivedRepeatCount() == repeatCount;
    boolean isStalled = hasState && detectStall(appliedCount, nowNanos) && mayRepeat;
    sentCount = isStalled ? appliedCount : Math.max(sentCount, appliedCount);

    long deliverableCount = deliveryRule.getDeliverableCount(applied);
    if (!hasState || appliedCount < applied.getEntryCount()) {
      behindNanos = nowNanos;
      if (limitToOwnReport(deliverableCount, applied) < applied.getEntryCount()) {
        announcePosition(applied);
      }
    }
    if (!pushEntries(applied, deliverableCount)) {
      // A restarted node compares this hash with its stored one before it gets a snapshot.
      sendEntries(
          tail.readEntries(appliedCount, 0, 0).toBuilder()
              .setRequestNanos(request.getSendNanos())
              .build(),
          applied);
    }
    boolean needsSnapshot =
        hasState
            ? isStalled && appliedCount < tail.getStartCount()
            : appliedCount <= tail.getEndCount();
    if (needsSnapshot
        && mayRepeat
        && pendingSnapshot == null
        && snapshotInterval.tryRestart(nowNanos)) {
      pendingSnapshot = snapshotSupplier.get();
    }
    pushSnapshot(applied, deliverableCount);
    if (isStalled) {
      repeatCount++;
    }
  }

  String getNodeId() {
    return nodeId;
  }

  /** Returns whether a controller that does not lead is to push entries to this node. */
  boolean wasRecentlyBehind(long nowNanos) {
    return behindNanos != null && nowNanos - behindNanos < REPLICA_FEED_PUSH_DURATION_NANOS;
  }

  /** Has no effect if this controller has already announced {@code applied} to the node. */
  void announceOnce(HistoryPosition applied, long nowNanos) {
    if (isResponsive(nowNanos) && !applied.equals(announcedPosition)) {
      announcePosition(applied);
    }
  }

  /** Sends what is deliverable and not sent yet. */
  void pushUpdates(HistoryPosition applied, long deliverableCount, long nowNanos) {
    if (isResponsive(nowNanos)) {
      pushSnapshot(applied, deliverableCount);
      pushEntries(applied, deliverableCount);
    }
  }

  /** Frees the snapshot of a node that has stopped requesting it. */
  void discardUnusedSnapshot(long nowNanos) {
    if (!isResponsive(nowNanos)) {
      discardSnapshot();
    }
  }

  void discardSnapshot() {
    pendingSnapshot = null;
  }

  /** Returns whether it sent any proposal. */
  private boolean pushEntries(HistoryPosition applied, long deliverableCount) {
    long initialCount = sentCount;
    while (hasState && sentCount >= tail.getStartCount() && sentCount < deliverableCount) {
      MetadataEntries entries = tail.readEntries(sentCount, deliverableCount, MESSAGE_TARGET_BYTES);
      if (!sendEntries(entries, applied)) {
        break;
      }
      sentCount += entries.getProposalsCount();
    }
    return sentCount > initialCount;
  }

  /** Returns whether the node has not advanced although it should have since the last check. */
  private boolean detectStall(long appliedCount, long nowNanos) {
    if (!stallInterval.tryRestart(nowNanos)) {
      return false;
    }
    boolean isStalled = appliedCount <= reportedCount && appliedCount < dueCount;
    reportedCount = appliedCount;
    dueCount = Math.max(sentCount, tail.getStartCount());
    return isStalled;
  }

  private void announcePosition(HistoryPosition applied) {
    network.send(nodeId, NodeMessage.newBuilder().setCommitAnnouncement(applied).build());
    announcedPosition = applied;
  }

  /** A snapshot carries no position, so the node must have recorded one before it gets that. */
  private long limitToOwnReport(long deliverableCount, HistoryPosition applied) {
    return Math.min(deliverableCount, deliveryRule.getReportedCount(nodeId, applied));
  }

  private boolean isResponsive(long nowNanos) {
    return nowNanos - lastRequestNanos <= REPLICA_FEED_TIMEOUT_NANOS;
  }

  private void pushSnapshot(HistoryPosition applied, long deliverableCount) {
    if (pendingSnapshot != null
        && pendingSnapshot.getAppliedCount() <= limitToOwnReport(deliverableCount, applied)) {
      network.send(nodeId, NodeMessage.newBuilder().setMetadataSnapshot(pendingSnapshot).build());
      sentCount = pendingSnapshot.getAppliedCount();
      repeatCount++;
      pendingSnapshot = null;
    }
  }

  private boolean sendEntries(MetadataEntries entries, HistoryPosition applied) {
    return network.send(
        nodeId,
        NodeMessage.newBuilder()
            .setMetadataEntries(
                entries.toBuilder()
                    .setRepeatCount(repeatCount)
                    .setPosition(applied)
                    .setSyncedCount(getSyncedCount.getAsLong()))
            .build());
  }
}
