package io.ecstream.server.sink;

import static io.ecstream.server.runtime.Timeouts.DISCONNECTED_DRIVER_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.DRAIN_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.MAX_HEARTBEAT_AGE_NANOS;
import static io.ecstream.server.runtime.Timeouts.MIN_HEARTBEAT_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.PROGRESS_TIMEOUT_NANOS;
import static io.ecstream.server.wire.DriverHeartbeat.State.STATE_DRIVING;
import static io.ecstream.server.wire.DriverHeartbeat.State.STATE_HANDING_OVER;
import static io.ecstream.server.wire.DriverHeartbeat.State.STATE_STANDBY;

import io.ecstream.protocol.AdaptiveTimeout;
import io.ecstream.server.runtime.Timeouts;
import io.ecstream.server.wire.DriverHeartbeat;
import io.ecstream.server.wire.DriverHeartbeat.State;

/**
 * Decides whether this sink drives the processors. Both sinks compute the same function, so two
 * drivers at once only waste work and there is no election. Does no I/O.
 *
 * <ul>
 *   <li>Standby to driving: the peer hands over; or its heartbeats as the driver are absent or show
 *       no new commits, and no checkpoint has overtaken this sink; or neither sink has progressed
 *       for {@link Timeouts#PROGRESS_TIMEOUT_NANOS}, and the peer is idle or does not receive this
 *       sink's heartbeats.
 *   <li>Driving to handing over: see {@link HandoverPolicy}. The driver first drains: it dispatches
 *       nothing until the peer has the results of its work in flight, or {@link
 *       Timeouts#DRAIN_TIMEOUT_NANOS} has passed.
 *   <li>Driving to standby: the peer drives and is ahead, or level and first.
 *   <li>Handing over to standby: the peer drives, or {@link Timeouts#PROGRESS_TIMEOUT_NANOS} has
 *       passed.
 * </ul>
 *
 * So while the sinks exchange heartbeats, an overload never makes both drive.
 */
final class DriverSelection {
  private static final int MAX_HEARTBEAT_TIMEOUT_DOUBLINGS = 2;
  private static final long HEARTBEAT_TIMEOUT_DECAY_NANOS = 5_000_000_000L;

  /** A takeover that the peer ends within this time was needless. */
  private static final long MIN_USEFUL_TAKEOVER_NANOS = 1_000_000_000;

  private final boolean isFirstSink;
  private final CommitTimeline commits = new CommitTimeline();
  private final HandoverPolicy handoverPolicy = new HandoverPolicy(commits);
  private final AdaptiveTimeout heartbeatTimeout =
      new AdaptiveTimeout(
          MIN_HEARTBEAT_TIMEOUT_NANOS,
          MAX_HEARTBEAT_TIMEOUT_DOUBLINGS,
          HEARTBEAT_TIMEOUT_DECAY_NANOS);
  private State state = STATE_STANDBY;
  private Status status = new Status(0, 0, 0, 0, false, false);
  private DriverHeartbeat peer = DriverHeartbeat.getDefaultInstance();
  private boolean isDraining;
  private long drainStartNanos;
  private long stateStartNanos;
  private long peerHeartbeatNanos;
  private long peerCommitNanos = -MAX_HEARTBEAT_AGE_NANOS;
  private long peerDrivingNanos;
  private long progressNanos;
  private long overtakenNanos = -PROGRESS_TIMEOUT_NANOS;

  /**
   * What this sink knows at a poll.
   *
   * @param nextBatch its first micro-batch without results
   * @param dispatchedEndBatch the end of the micro-batches that it has in flight
   * @param checkpointBatch the first micro-batch after the cluster's checkpoint
   */
  record Status(
      long nextBatch,
      long dispatchedEndBatch,
      long checkpointBatch,
      long committedEndBatch,
      boolean hasCapacity,
      boolean isPeerConnected) {}

  /** All times are those of a clock that starts near 0 at the first {@link #poll}. */
  DriverSelection(boolean isFirstSink) {
    this.isFirstSink = isFirstSink;
  }

  boolean isDriving() {
    return state == STATE_DRIVING;
  }

  boolean isDraining() {
    return isDraining;
  }

  boolean isPeerHandingOver() {
    return peer.getState() == STATE_HANDING_OVER;
  }

  /** A driver ignores the lead of a peer that it replaces, whose last results may still arrive. */
  boolean followsPeer(long nowNanos) {
    return !isDriving() || (peer.getState() == STATE_DRIVING && isPeerCurrent(nowNanos));
  }

  DriverHeartbeat createHeartbeat(long nowNanos) {
    return DriverHeartbeat.newBuilder()
        .setNextBatch(status.nextBatch())
        .setState(state)
        .setCommittedEndBatch(status.committedEndBatch())
        .setHasCapacity(status.hasCapacity())
        .setIsPeerCurrent(isPeerCurrent(nowNanos))
        .setPeriodBatchCount(handoverPolicy.getPeriodBatchCount())
        .setClockNanos(nowNanos)
        .build();
  }

  void handleHeartbeat(DriverHeartbeat heartbeat, long nowNanos) {
    boolean hasAdvanced = heartbeat.getNextBatch() > peer.getNextBatch();
    if (heartbeat.getCommittedEndBatch() > peer.getCommittedEndBatch()) {
      peerCommitNanos = nowNanos;
    }
    peer = heartbeat;
    peerHeartbeatNanos = nowNanos;
    if (heartbeat.getState() != STATE_DRIVING || !isPeerCurrent(nowNanos)) {
      return;
    }
    peerDrivingNanos = nowNanos;
    long lead = heartbeat.getNextBatch() - status.nextBatch();
    if (hasAdvanced && lead >= 0) {
      progressNanos = nowNanos;
    }
    // The lead of an idle peer does not count: this sink computes results whose shipment was lost.
    boolean losesTie = lead == 0 && !isFirstSink && !isStalled(nowNanos);
    if (hasAdvanced && (lead > 0 || losesTie)) {
      yieldToPeer(nowNanos);
    }
    if (losesTie || state == STATE_HANDING_OVER) {
      enterState(STATE_STANDBY, nowNanos);
    }
  }

  /** Stops driving, because the peer has computed this sink's next results first. */
  void yieldToPeer(long nowNanos) {
    if (isDriving()) {
      if (nowNanos - stateStartNanos < MIN_USEFUL_TAKEOVER_NANOS) {
        heartbeatTimeout.recordExpiry(nowNanos);
      }
      enterState(STATE_STANDBY, nowNanos);
    }
  }

  /** A checkpoint past this sink shows that the peer serves, even if their link is down. */
  void handleOvertakingCheckpoint(long nowNanos) {
    overtakenNanos = nowNanos;
    if (isDriving() && (peer.getState() == STATE_DRIVING || !isPeerCurrent(nowNanos))) {
      enterState(STATE_STANDBY, nowNanos);
    }
  }

  void poll(Status newStatus, long nowNanos) {
    if (newStatus.nextBatch() != status.nextBatch()
        || newStatus.nextBatch() >= newStatus.committedEndBatch()) {
      progressNanos = nowNanos;
    }
    status = newStatus;
    // The peer's commits count too, so that a driver whose metadata is late measures its true lag.
    commits.recordCommits(
        status.checkpointBatch(),
        Math.max(status.committedEndBatch(), peer.getCommittedEndBatch()),
        nowNanos);
    if (state == STATE_STANDBY) {
      boolean isHandover = isPeerHandingOver() && isPeerCurrent(nowNanos);
      if (isHandover || hasPeerTimedOut(nowNanos) || isPeerUnableToHandOver(nowNanos)) {
        enterState(STATE_DRIVING, nowNanos);
        handoverPolicy.startDriving(status, peer, nowNanos);
      }
    } else if (state == STATE_DRIVING) {
      if (!isDraining
          && handoverPolicy.tryHandOver(status, peer, isPeerCurrent(nowNanos), nowNanos)) {
        isDraining = true;
        drainStartNanos = nowNanos;
      }
      if (isDraining
          && (peer.getNextBatch() >= status.dispatchedEndBatch()
              || nowNanos - Math.min(drainStartNanos, progressNanos) >= DRAIN_TIMEOUT_NANOS)) {
        enterState(STATE_HANDING_OVER, nowNanos);
      }
    } else if (nowNanos - stateStartNanos > PROGRESS_TIMEOUT_NANOS) {
      enterState(STATE_STANDBY, nowNanos);
    }
  }

  private boolean hasPeerTimedOut(long nowNanos) {
    long timeoutNanos = MIN_HEARTBEAT_TIMEOUT_NANOS;
    if (peer.getState() == STATE_DRIVING) {
      timeoutNanos = heartbeatTimeout.getTimeout(nowNanos);
      if (!status.isPeerConnected()) {
        timeoutNanos -= MIN_HEARTBEAT_TIMEOUT_NANOS - DISCONNECTED_DRIVER_TIMEOUT_NANOS;
      }
    }
    return nowNanos - peerDrivingNanos > timeoutNanos
        && nowNanos - overtakenNanos > PROGRESS_TIMEOUT_NANOS;
  }

  private boolean isPeerUnableToHandOver(long nowNanos) {
    return isStalled(nowNanos)
        && (!peer.getIsPeerCurrent() || peer.getNextBatch() >= status.committedEndBatch());
  }

  private boolean isStalled(long nowNanos) {
    return nowNanos - progressNanos > PROGRESS_TIMEOUT_NANOS;
  }

  /**
   * Returns whether heartbeats arrive and show that the peer follows the commits. Behind a
   * saturated link they do so with a delay, which a second driver would increase.
   */
  private boolean isPeerCurrent(long nowNanos) {
    long delayNanos = commits.getAgeNanos(peer.getCommittedEndBatch(), nowNanos);
    return nowNanos - peerHeartbeatNanos < MAX_HEARTBEAT_AGE_NANOS
        && Math.min(delayNanos, nowNanos - peerCommitNanos) < MAX_HEARTBEAT_AGE_NANOS;
  }

  private void enterState(State newState, long nowNanos) {
    state = newState;
    isDraining = false;
    stateStartNanos = nowNanos;
  }
}
