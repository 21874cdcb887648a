package io.ecstream.server.sink;

import static io.ecstream.server.runtime.Timeouts.DELIVERY_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.MAX_DRIVER_LAG_NANOS;
import static io.ecstream.server.runtime.Timeouts.MAX_PEER_DEFICIT_NANOS;

import io.ecstream.protocol.AdaptiveTimeout;
import io.ecstream.server.runtime.Timeouts;
import io.ecstream.server.sink.DriverSelection.Status;
import io.ecstream.server.wire.DriverHeartbeat;

/**
 * Decides when a driving sink is too slow: its lag exceeds {@link Timeouts#MAX_DRIVER_LAG_NANOS}
 * and grows. The lag is the age of the oldest commit whose results are not delivered, to the peer
 * or to every subscription.
 *
 * <p>Only a trial tells a slow sink from an overloaded cluster. So each handover doubles the time
 * for which this sink drives before the next, unless it is less than half as fast as its
 * predecessor or its results stop for the delivery timeout. That timeout is longer for a driver
 * whose first results already exceeded it: each handover discards the work in flight.
 */
final class HandoverPolicy {
  private static final long PERIOD_NANOS = 200_000_000;

  private static final int MAX_BACKOFF_DOUBLINGS = 7;
  private static final long BACKOFF_DECAY_NANOS = 30_000_000_000L;

  private static final long MAX_DELIVERY_TIMEOUT_NANOS = 8 * DELIVERY_TIMEOUT_NANOS;

  private final CommitTimeline commits;
  private final AdaptiveTimeout handoverBackoff =
      new AdaptiveTimeout(2 * PERIOD_NANOS, MAX_BACKOFF_DOUBLINGS, BACKOFF_DECAY_NANOS);
  private long drivingStartNanos;
  private long periodStartNanos;
  private long periodStartBatch;
  private long periodStartLagNanos;
  private long periodBatchCount;
  private long predecessorBatchCount;
  private long deliveryNanos;
  private long deliveryTimeoutNanos = DELIVERY_TIMEOUT_NANOS;

  HandoverPolicy(CommitTimeline commits) {
    this.commits = commits;
  }

  long getPeriodBatchCount() {
    return periodBatchCount;
  }

  void startDriving(Status status, DriverHeartbeat peer, long nowNanos) {
    drivingStartNanos = nowNanos;
    deliveryNanos = nowNanos;
    predecessorBatchCount =
        peer.getState() == DriverHeartbeat.State.STATE_HANDING_OVER
            ? peer.getPeriodBatchCount()
            : 0;
    handoverBackoff.recordExpiry(nowNanos);
    startPeriod(findUndeliveredBatch(status, peer), nowNanos);
  }

  /** Returns whether this sink must hand over now. */
  boolean tryHandOver(Status status, DriverHeartbeat peer, boolean isPeerCurrent, long nowNanos) {
    if (nowNanos - periodStartNanos < PERIOD_NANOS) {
      return false;
    }
    long undeliveredBatch = findUndeliveredBatch(status, peer);
    periodBatchCount = Math.max(0, undeliveredBatch - periodStartBatch);
    // One slow period may be a stall of a link, which ends sooner than a handover would help.
    boolean isLagGrowing =
        commits.getAgeNanos(undeliveredBatch, nowNanos)
                > Math.max(MAX_DRIVER_LAG_NANOS, periodStartLagNanos)
            && (periodBatchCount == 0 || periodStartLagNanos > MAX_DRIVER_LAG_NANOS);
    startPeriod(undeliveredBatch, nowNanos);
    if (periodBatchCount > 0) {
      recordDelivery(nowNanos);
    }
    if (isLagGrowing
        && isPeerCurrent
        && canPeerDrive(status, peer, nowNanos)
        && isTrialDue(nowNanos)) {
      // After a failed trial the predecessor drives for its whole backoff.
      periodBatchCount = 2 * periodBatchCount < predecessorBatchCount ? 0 : periodBatchCount;
      handoverBackoff.recordExpiry(nowNanos);
      return true;
    }
    return false;
  }

  private void recordDelivery(long nowNanos) {
    long waitNanos = nowNanos - deliveryNanos;
    if (periodStartLagNanos <= MAX_DRIVER_LAG_NANOS) {
      deliveryTimeoutNanos = DELIVERY_TIMEOUT_NANOS;
    } else if (deliveryNanos == drivingStartNanos) {
      deliveryTimeoutNanos =
          waitNanos > DELIVERY_TIMEOUT_NANOS
              ? Math.min(2 * waitNanos, MAX_DELIVERY_TIMEOUT_NANOS)
              : DELIVERY_TIMEOUT_NANOS;
    }
    deliveryNanos = nowNanos;
  }

  private boolean canPeerDrive(Status status, DriverHeartbeat peer, long nowNanos) {
    long deficitNanos =
        commits.getAgeNanos(peer.getNextBatch(), nowNanos)
            - commits.getAgeNanos(status.nextBatch(), nowNanos);
    return peer.getHasCapacity() && deficitNanos < MAX_PEER_DEFICIT_NANOS;
  }

  private boolean isTrialDue(long nowNanos) {
    return nowNanos - drivingStartNanos >= handoverBackoff.getTimeout(nowNanos)
        || (deliveryNanos > drivingStartNanos && nowNanos - deliveryNanos >= deliveryTimeoutNanos)
        || 2 * periodBatchCount < predecessorBatchCount;
  }

  private static long findUndeliveredBatch(Status status, DriverHeartbeat peer) {
    return Math.min(status.nextBatch(), Math.max(peer.getNextBatch(), status.checkpointBatch()));
  }

  private void startPeriod(long undeliveredBatch, long nowNanos) {
    periodStartNanos = nowNanos;
    periodStartBatch = undeliveredBatch;
    periodStartLagNanos = commits.getAgeNanos(undeliveredBatch, nowNanos);
  }
}
