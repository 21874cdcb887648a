package io.ecstream.server.source;

import static io.ecstream.server.runtime.Timeouts.MAX_SCORING_LAG_NANOS;

import java.util.ArrayDeque;
import java.util.Queue;

/**
 * The limit on the unscored events while scoring progresses, but lags by more than {@code
 * MAX_SCORING_LAG_NANOS}. Accepting more would take cores, disks and links from scoring
 * (journal/overload.md).
 *
 * <p>The limit starts above the current count and falls gradually, so that producers continue while
 * the backlog of an outage drains.
 */
final class OverloadLimit {
  /** Covers the events that arrive while scoring regains its rate after a pause. */
  private static final double INITIAL_LIMIT_FACTOR = 1.25;

  /** Producers get the remainder of the scoring rate while the limit falls. */
  private static final double DECREASE_PER_SCORED_EVENT = 1.0 / 8;

  /** The lag under a lasting overload. */
  private static final double TARGET_LAG_NANOS = 1.25 * MAX_SCORING_LAG_NANOS;

  /** Ends the limit. It is far below the target, since all waiting requests then pass at once. */
  private static final double END_LAG_NANOS = 0.25 * MAX_SCORING_LAG_NANOS;

  private record Commit(long endOffset, long timeNanos) {}

  private final Queue<Commit> recentCommits = new ArrayDeque<>();
  private double eventLimit;
  private boolean isActive;
  private long endOffset;

  /** The end of the events that were committed over {@code MAX_SCORING_LAG_NANOS} ago. */
  private long overdueOffset;

  /**
   * The state of scoring at one poll.
   *
   * @param scoredCount the events scored since the previous poll
   * @param unscoredCount includes the events that await their commit
   * @param stallNanos how long committed events have waited without any new result
   */
  record Progress(
      long scoredOffset,
      long endOffset,
      long scoredCount,
      double unscoredCount,
      double scoredEventsPerNano,
      long stallNanos) {}

  void poll(Progress progress, long nowNanos) {
    if (progress.endOffset() > endOffset) {
      endOffset = progress.endOffset();
      recentCommits.add(new Commit(endOffset, nowNanos));
    }
    while (!recentCommits.isEmpty()
        && nowNanos - recentCommits.element().timeNanos() > MAX_SCORING_LAG_NANOS) {
      overdueOffset = recentCommits.remove().endOffset();
    }
    eventLimit =
        Math.max(
            progress.scoredEventsPerNano() * TARGET_LAG_NANOS,
            isActive
                ? eventLimit - DECREASE_PER_SCORED_EVENT * (double) progress.scoredCount()
                : INITIAL_LIMIT_FACTOR * progress.unscoredCount());
    boolean exceedsEndLag =
        (double) (endOffset - progress.scoredOffset())
            > progress.scoredEventsPerNano() * END_LAG_NANOS;
    isActive =
        (progress.scoredOffset() < overdueOffset || (isActive && exceedsEndLag))
            && progress.stallNanos() < MAX_SCORING_LAG_NANOS;
  }

  boolean isReached(double unscoredCount) {
    return isActive && unscoredCount >= eventLimit;
  }
}
