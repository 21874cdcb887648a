package io.ecstream.server.controller;

import static io.ecstream.server.runtime.Timeouts.ANNOUNCEMENT_HEDGE_DELAY_NANOS;

import io.ecstream.server.wire.HistoryPosition;
import java.util.Collection;
import java.util.Set;

/**
 * Collects the reports that the {@link DeliveryRule} needs. It announces a commit to one witness
 * and one of its partners. If either is late, it announces to all witnesses, and the first two
 * whose reports make the commit deliverable get the later announcements
 * (journal/control-traffic.md).
 */
final class CommitAnnouncer {
  private final DeliveryRule deliveryRule;

  /** Empty while announcements go to every witness. */
  private Set<String> selectedIds = Set.of();

  /** The oldest position whose delivery is timed, and the time of its announcement. */
  private HistoryPosition awaitedPosition = HistoryPosition.getDefaultInstance();

  private long awaitedNanos;

  CommitAnnouncer(DeliveryRule deliveryRule) {
    this.deliveryRule = deliveryRule;
  }

  /** Returns the longest acceptable delay before the next call. */
  long poll(
      Collection<ReplicaFeed> feeds,
      HistoryPosition applied,
      long deliverableCount,
      long nowNanos) {
    // The announcement of a new term also makes each node repeat its proposal.
    boolean isNewTerm = applied.getTerm() != awaitedPosition.getTerm();
    if (isNewTerm || deliverableCount >= awaitedPosition.getEntryCount()) {
      if (isNewTerm) {
        selectedIds = Set.of();
      } else if (selectedIds.isEmpty()) {
        selectedIds = deliveryRule.findReportingPairs(deliverableCount, applied);
      }
      awaitedPosition = applied;
      awaitedNanos = nowNanos;
    }
    if (deliverableCount >= applied.getEntryCount()) {
      return Long.MAX_VALUE;
    }
    long hedgeDelayNanos = awaitedNanos + ANNOUNCEMENT_HEDGE_DELAY_NANOS - nowNanos;
    if (hedgeDelayNanos <= 0) {
      selectedIds = Set.of();
    }
    for (ReplicaFeed feed : feeds) {
      if (selectedIds.isEmpty() || selectedIds.contains(feed.getNodeId())) {
        feed.announceOnce(applied, nowNanos);
      }
    }
    return selectedIds.isEmpty() ? Long.MAX_VALUE : hedgeDelayNanos;
  }
}
