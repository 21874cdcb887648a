package io.ecstream.server.metadata.replica;

import static io.ecstream.server.runtime.Timeouts.FOLLOW_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.FOLLOW_KEEPALIVE_INTERVAL_NANOS;

import io.ecstream.server.runtime.Interval;
import java.util.List;

/**
 * Decides which controllers get a replica's next {@code FollowMetadata} request. The leader pushes
 * new entries unasked, so normally one controller in turn gets a keepalive. All of them get a
 * request in each follow interval in which the replica has not advanced, if
 *
 * <ul>
 *   <li>it awaits an entry;
 *   <li>it has advanced recently, since the link from the leader may have stalled; or
 *   <li>no controller has sent anything since its last request.
 * </ul>
 */
final class FollowSchedule {
  /** The follow intervals after an advance in which the lack of another one counts as a stall. */
  private static final int STALL_INTERVAL_COUNT = 2;

  private final List<String> controllerIds;
  private final Interval followInterval = Interval.ofNanos(FOLLOW_INTERVAL_NANOS);
  private final Interval keepaliveInterval = Interval.ofNanos(FOLLOW_KEEPALIVE_INTERVAL_NANOS);
  private long previousCount;
  private int remainingStallCount;
  private int controllerIndex;
  private boolean isRequestUnanswered = true;

  FollowSchedule(List<String> controllerIds) {
    this.controllerIds = controllerIds;
  }

  /** Records a message of a controller whose log is not shorter than the replica's. */
  void recordContact() {
    isRequestUnanswered = false;
  }

  /** Returns the controllers to which a request is due, which the caller must then send. */
  List<String> takeDueControllers(long appliedCount, boolean awaitsEntry, long nowNanos) {
    if (!followInterval.tryRestart(nowNanos)) {
      return List.of();
    }
    boolean hasAdvanced = appliedCount > previousCount;
    boolean isStalled =
        !hasAdvanced && (awaitsEntry || remainingStallCount > 0 || isRequestUnanswered);
    previousCount = appliedCount;
    remainingStallCount = hasAdvanced ? STALL_INTERVAL_COUNT : Math.max(0, remainingStallCount - 1);
    if (!keepaliveInterval.tryRestart(nowNanos) && !isStalled) {
      return List.of();
    }
    isRequestUnanswered = true;
    if (isStalled) {
      return controllerIds;
    }
    controllerIndex = (controllerIndex + 1) % controllerIds.size();
    return List.of(controllerIds.get(controllerIndex));
  }
}
