package io.ecstream.server.controller;

import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.FollowMetadata;
import io.ecstream.server.wire.MetadataEntries;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.NodeMessage;
import java.util.function.Supplier;

/** Sends the applied proposals to one source or sink, and repeats those that it has missed. */
final class MetadataFollower {
  private static final long SILENCE_TIMEOUT_NANOS = 200_000_000;
  private static final int MESSAGE_TARGET_BYTES = 1 << 20;

  private final String nodeId;
  private final Network network;
  private final ProposalTail tail;
  private final Supplier<MetadataSnapshot> snapshotSupplier;
  private final Interval snapshotInterval = new Interval(200);

  /** Shorter than the period of FollowMetadata; requests that arrive in a burst count once. */
  private final Interval stallInterval = new Interval(15);

  private long lastRequestNanos;
  private long reportedCount = -1;
  private long sentCount;

  /** The count that the node could have reached since the preceding stall check. */
  private long dueCount;

  private long repeatCount;
  private boolean hasState;

  MetadataFollower(
      String nodeId,
      Network network,
      ProposalTail tail,
      Supplier<MetadataSnapshot> snapshotSupplier) {
    this.nodeId = nodeId;
    this.network = network;
    this.tail = tail;
    this.snapshotSupplier = snapshotSupplier;
  }

  /**
   * Sends at least one message in answer. It repeats nothing until the node has received a message
   * that followed the last repeat; on a slow link, repeats would otherwise cause further stalls.
   */
  void answerRequest(FollowMetadata request, long nowNanos) {
    long appliedCount = request.getAppliedCount();
    lastRequestNanos = nowNanos;
    hasState = !request.getNeedsSnapshot();
    boolean mayRepeat = request.getReceivedRepeatCount() == repeatCount;
    boolean isStalled = hasState && detectStall(appliedCount, nowNanos) && mayRepeat;
    sentCount = isStalled ? appliedCount : Math.max(sentCount, appliedCount);

    boolean needsSnapshot =
        hasState
            ? isStalled && appliedCount < tail.getStartCount()
            : appliedCount <= tail.getEndCount();
    boolean sendsSnapshot = needsSnapshot && mayRepeat && snapshotInterval.tryRestart(nowNanos);
    if (sendsSnapshot) {
      sendSnapshot();
    } else if (!pushEntries(nowNanos)) {
      sendEntries(tail.readEntries(appliedCount, 0));
    }
    if (sendsSnapshot || isStalled) {
      repeatCount++;
    }
  }

  /** Sends the proposals that are not sent yet, and returns whether it sent any. */
  boolean pushEntries(long nowNanos) {
    if (!hasState || nowNanos - lastRequestNanos > SILENCE_TIMEOUT_NANOS) {
      return false;
    }
    long initialCount = sentCount;
    while (sentCount >= tail.getStartCount() && sentCount < tail.getEndCount()) {
      MetadataEntries entries = tail.readEntries(sentCount, MESSAGE_TARGET_BYTES);
      if (!sendEntries(entries)) {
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

  private void sendSnapshot() {
    MetadataSnapshot snapshot = snapshotSupplier.get();
    network.send(nodeId, NodeMessage.newBuilder().setMetadataSnapshot(snapshot).build());
    sentCount = snapshot.getAppliedCount();
  }

  private boolean sendEntries(MetadataEntries entries) {
    return network.send(
        nodeId,
        NodeMessage.newBuilder()
            .setMetadataEntries(entries.toBuilder().setRepeatCount(repeatCount))
            .build());
  }
}
