package io.ecstream.server.controller;

import static io.ecstream.server.runtime.Timeouts.ANNOUNCEMENT_HEDGE_DELAY_NANOS;

import io.ecstream.server.wire.HistoryPosition;
import java.util.Collection;
import java.util.Set;

/**
 * Collects the reports that the {@link ReleaseRule} needs. It announces a commit to one witness and
 * one of its backups. If either is late, it announces to all witnesses, and the first two whose
 * reports release the commit get the later announcements (journal/control-traffic.md).
 */
final class CommitAnnouncer {
  private final ReleaseRule releaseRule;

  /** Empty while announcements go to every witness. */
  private Set<String> selectedIds = Set.of();

  /** The oldest position whose release is timed, and the time of its announcement. */
  private HistoryPosition awaitedPosition = HistoryPosition.getDefaultInstance();

  private long awaitedNanos;

  CommitAnnouncer(ReleaseRule releaseRule) {
    this.releaseRule = releaseRule;
  }

  /** Returns the longest acceptable delay before the next call. */
  long poll(
      Collection<MetadataFollower> followers,
      HistoryPosition applied,
      long releasedCount,
      long nowNanos) {
    // The announcement of a new term also makes each node repeat its proposal.
    boolean isNewTerm = applied.getTerm() != awaitedPosition.getTerm();
    if (isNewTerm || releasedCount >= awaitedPosition.getEntryCount()) {
      if (isNewTerm) {
        selectedIds = Set.of();
      } else if (selectedIds.isEmpty()) {
        selectedIds = releaseRule.findReportingPairs(releasedCount, applied);
      }
      awaitedPosition = applied;
      awaitedNanos = nowNanos;
    }
    if (releasedCount >= applied.getEntryCount()) {
      return Long.MAX_VALUE;
    }
    long hedgeDelayNanos = awaitedNanos + ANNOUNCEMENT_HEDGE_DELAY_NANOS - nowNanos;
    if (hedgeDelayNanos <= 0) {
      selectedIds = Set.of();
    }
    for (MetadataFollower follower : followers) {
      if (selectedIds.isEmpty() || selectedIds.contains(follower.getNodeId())) {
        follower.announceOnce(applied, nowNanos);
      }
    }
    return selectedIds.isEmpty() ? Long.MAX_VALUE : hedgeDelayNanos;
  }
}
