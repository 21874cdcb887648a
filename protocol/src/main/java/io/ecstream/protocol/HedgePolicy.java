package io.ecstream.protocol;

import java.util.ArrayList;
import java.util.List;

/**
 * Decides which of several equivalent peers gets an item, and when a late item is repeated at
 * another: a hedge. Producers use it for their requests, and sources for their copies. Nothing is
 * cancelled, so every attempt that completes is also a measurement of its peer
 * (journal/hedging.md).
 *
 * <p>Peers are numbered from 0. Does no I/O, and is not thread-safe.
 */
public final class HedgePolicy {
  /** A difference in latency below this justifies neither a hedge nor another peer. */
  public static final long MARGIN_NANOS = 25_000_000;

  /**
   * A peer without progress has failed after at most this long (P8), unless all items take longer.
   */
  public static final long MAX_FAILURE_TIMEOUT_NANOS = 16 * MARGIN_NANOS;

  private static final double SLOWDOWN_FACTOR = 2;
  private static final double SAMPLE_GAIN = 1.0 / 8;

  /** An event needs its source for its run, its copies, its commit and its dispatch. */
  private static final double STEPS_PER_ITEM = 4;

  private static final double DEFAULT_IDLE_TIME_CONSTANT_NANOS = 1e9;

  /** The baseline moves this slowly, so that one peer's growing queue does not become the norm. */
  private static final double BASELINE_TIME_CONSTANT_NANOS = 5e9;

  /** A budget above this decays like the baseline, so that it stays a share of recent items. */
  private static final double BASE_BUDGET_ITEMS = 64;

  private static final double BUDGET_PER_ITEM = 0.05;

  private static final class Peer {
    double latencyNanos;
    long sampleNanos;

    /** Whether {@code latencyNanos} is the penalty for a failure, and no answer has followed. */
    boolean isPenalized;

    /** Whether an item was sent after the last progress, and when the first one was. */
    boolean isAwaited;

    long awaitedSinceNanos;

    /** The latency to expect from recent stalls, as of {@code stallTimeNanos}. */
    double stallLatencyNanos;

    long stallTimeNanos;
  }

  private final List<Peer> peers = new ArrayList<>();
  private final double idleTimeConstantNanos;

  /** The mean latency of a healthy peer: a late item counts only up to its limit. */
  private double baselineNanos = MARGIN_NANOS;

  private long baselineSampleNanos;

  /** The latency of the last few items, at whichever peer. */
  private double recentLatencyNanos;

  private double budgetItems = BASE_BUDGET_ITEMS;

  public HedgePolicy(int peerCount, long nowNanos) {
    this(peerCount, DEFAULT_IDLE_TIME_CONSTANT_NANOS, nowNanos);
  }

  /**
   * An unused peer's latency returns to the baseline with {@code idleTimeConstantNanos}, so that it
   * is tried again. A shorter one suits callers for which a failed trial is cheap.
   */
  public HedgePolicy(int peerCount, double idleTimeConstantNanos, long nowNanos) {
    this.idleTimeConstantNanos = idleTimeConstantNanos;
    baselineSampleNanos = nowNanos;
    addPeersUpTo(peerCount, nowNanos);
  }

  /** Raises the number of peers to {@code peerCount}. New ones start with the baseline latency. */
  public void addPeersUpTo(int peerCount, long nowNanos) {
    while (peers.size() < peerCount) {
      Peer peer = new Peer();
      peer.latencyNanos = baselineNanos;
      peer.sampleNanos = nowNanos;
      peer.stallTimeNanos = nowNanos;
      peers.add(peer);
    }
  }

  public void recordSend(int peerIndex, long nowNanos) {
    Peer peer = getPeer(peerIndex, nowNanos);
    if (!peer.isAwaited) {
      peer.isAwaited = true;
      peer.awaitedSinceNanos = nowNanos;
    }
  }

  /** Records that an attempt completed after {@code latencyNanos}, whether or not it was first. */
  public void recordProgress(int peerIndex, long latencyNanos, long nowNanos) {
    recordActivity(peerIndex, nowNanos);
    Peer peer = peers.get(peerIndex);
    peer.latencyNanos += SAMPLE_GAIN * ((double) latencyNanos - peer.latencyNanos);
    recentLatencyNanos += SAMPLE_GAIN * ((double) latencyNanos - recentLatencyNanos);
    double gain =
        Math.min(
            SAMPLE_GAIN, (double) (nowNanos - baselineSampleNanos) / BASELINE_TIME_CONSTANT_NANOS);
    baselineSampleNanos = nowNanos;
    baselineNanos +=
        gain * (Math.min((double) latencyNanos, computeLimitNanos(baselineNanos)) - baselineNanos);
    budgetItems -= gain * Math.max(0, budgetItems - BASE_BUDGET_ITEMS);
  }

  /** Records progress whose latency says nothing about the peer, such as a throttled wait. */
  public void recordActivity(int peerIndex, long nowNanos) {
    Peer peer = getPeer(peerIndex, nowNanos);
    peer.latencyNanos = getSmoothedLatencyNanos(peer, nowNanos);
    peer.sampleNanos = nowNanos;
    peer.isAwaited = false;
    peer.isPenalized = false;
  }

  /** Records that a peer has refused an item or lost its connection, so that it is avoided. */
  public void recordFailure(int peerIndex, long nowNanos) {
    Peer peer = peers.get(peerIndex);
    peer.latencyNanos = Math.max(peer.latencyNanos, (double) MAX_FAILURE_TIMEOUT_NANOS);
    peer.sampleNanos = nowNanos;
    peer.isAwaited = false;
    peer.isPenalized = true;
  }

  /**
   * Records that a peer has sent nothing, not even a heartbeat, for {@code stallNanos}. Unlike a
   * latency, that can be measured under throttling, and before an item is late.
   */
  public void recordStall(int peerIndex, long stallNanos, long nowNanos) {
    if (stallNanos == 0) {
      return;
    }
    Peer peer = peers.get(peerIndex);
    peer.stallLatencyNanos =
        Math.max(
            getStallLatencyNanos(peer, nowNanos),
            Math.min(STEPS_PER_ITEM * (double) stallNanos, (double) MAX_FAILURE_TIMEOUT_NANOS));
    peer.stallTimeNanos = nowNanos;
  }

  /** Adds to the budget of hedges for {@code itemCount} items that are complete. */
  public void recordCompletedItems(int itemCount) {
    budgetItems += BUDGET_PER_ITEM * itemCount;
  }

  /** Returns whether the budget allows a hedge of a peer that still makes progress. */
  public boolean hasBudget() {
    return budgetItems > 0;
  }

  /**
   * Returns the first of {@code candidates}, which must not be empty, than which no other one is
   * clearly faster.
   */
  public int selectPeer(List<Integer> candidates, long nowNanos) {
    if (candidates.size() == 1) {
      return candidates.get(0);
    }
    double lowestNanos = Double.POSITIVE_INFINITY;
    for (int candidate : candidates) {
      lowestNanos = Math.min(lowestNanos, getExpectedLatencyNanos(candidate, nowNanos));
    }
    double limitNanos = computeLimitNanos(lowestNanos);
    return candidates.stream()
        .filter(candidate -> getExpectedLatencyNanos(candidate, nowNanos) <= limitNanos)
        .findFirst()
        .orElseThrow();
  }

  /**
   * Returns after how long an item is late at a peer as fast as the usual one of recent seconds.
   */
  public long getBaselineLimitNanos() {
    return (long) computeLimitNanos(baselineNanos);
  }

  /** Returns false if {@link #tryHedge} would, whatever the alternative is. */
  public boolean mayBeLate(int peerIndex, long ageNanos, long nowNanos) {
    return ageNanos > MARGIN_NANOS
        || getStallLatencyNanos(peers.get(peerIndex), nowNanos) > (double) MARGIN_NANOS;
  }

  /**
   * Returns whether to repeat, at {@code alternativeIndex}, {@code itemCount} items of which the
   * oldest has waited {@code ageNanos} for {@code peerIndex}. That is so if the alternative is
   * clearly faster than this wait or than the peer's stalls allow, and either the budget allows it
   * or the peer has failed. A failed peer is also left for one that has not been tried since its
   * own failure, such as a node that has just restarted.
   */
  public boolean tryHedge(
      int peerIndex, int alternativeIndex, long ageNanos, int itemCount, long nowNanos) {
    boolean isLate =
        Math.max((double) ageNanos, getStallLatencyNanos(peers.get(peerIndex), nowNanos))
            > computeLimitNanos(getExpectedLatencyNanos(alternativeIndex, nowNanos));
    if (hasFailed(peerIndex, ageNanos, nowNanos)) {
      Peer alternative = peers.get(alternativeIndex);
      return isLate
          || ageNanos > MAX_FAILURE_TIMEOUT_NANOS
          || (alternative.isPenalized && !alternative.isAwaited);
    }
    if (!isLate || !hasBudget()) {
      return false;
    }
    budgetItems -= itemCount;
    return true;
  }

  /** Returns whether an item of {@code ageNanos} has seen no progress for the peer's timeout. */
  private boolean hasFailed(int peerIndex, long ageNanos, long nowNanos) {
    Peer peer = peers.get(peerIndex);
    // Otherwise the gap that follows the hedge of a long queue would cause the next hedge.
    double timeoutNanos =
        Math.max(
            recentLatencyNanos,
            Math.min((double) MAX_FAILURE_TIMEOUT_NANOS, computeLimitNanos(peer.latencyNanos)));
    return (double) Math.min(ageNanos, nowNanos - peer.sampleNanos) > timeoutNanos;
  }

  private static double computeLimitNanos(double latencyNanos) {
    return (double) MARGIN_NANOS + SLOWDOWN_FACTOR * latencyNanos;
  }

  private double getExpectedLatencyNanos(int peerIndex, long nowNanos) {
    Peer peer = getPeer(peerIndex, nowNanos);
    return Math.max(
        Math.max(getSmoothedLatencyNanos(peer, nowNanos), getStallLatencyNanos(peer, nowNanos)),
        peer.isAwaited ? (double) (nowNanos - peer.awaitedSinceNanos) : 0);
  }

  private double getStallLatencyNanos(Peer peer, long nowNanos) {
    return peer.stallLatencyNanos == 0
        ? 0
        : peer.stallLatencyNanos
            * StrictMath.exp((double) (peer.stallTimeNanos - nowNanos) / idleTimeConstantNanos);
  }

  /** Ends a wait that has become too long with a failure, because its items may be lost. */
  private Peer getPeer(int peerIndex, long nowNanos) {
    Peer peer = peers.get(peerIndex);
    long waitNanos = nowNanos - peer.awaitedSinceNanos;
    if (peer.isAwaited && waitNanos > 4 * MAX_FAILURE_TIMEOUT_NANOS) {
      peer.latencyNanos = (double) (4 * MAX_FAILURE_TIMEOUT_NANOS);
      peer.sampleNanos = peer.awaitedSinceNanos + 4 * MAX_FAILURE_TIMEOUT_NANOS;
      peer.isAwaited = false;
      peer.isPenalized = false;
    }
    return peer;
  }

  private double getSmoothedLatencyNanos(Peer peer, long nowNanos) {
    long idleEndNanos = peer.isAwaited ? peer.awaitedSinceNanos : nowNanos;
    double weight =
        StrictMath.exp((double) (peer.sampleNanos - idleEndNanos) / idleTimeConstantNanos);
    return baselineNanos + weight * (peer.latencyNanos - baselineNanos);
  }
}
