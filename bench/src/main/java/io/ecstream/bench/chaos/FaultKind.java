package io.ecstream.bench.chaos;

/** The faults of the suite. A "node" is a seeded choice among sources, sinks and controllers. */
public enum FaultKind {
  /** No fault: the pauses that the machine causes by itself. */
  NONE(PauseLimit.CODED),
  /** R processors of every group. */
  KILL_PROCESSORS(PauseLimit.CODED),
  PAUSE_PROCESSORS(PauseLimit.CODED),
  /** R + 1 processors of every group, killed or paused. */
  EXCESS_PROCESSORS(PauseLimit.UNLIMITED),
  KILL_ALL_PROCESSORS(PauseLimit.UNLIMITED),
  KILL_SOURCE(PauseLimit.FAILOVER),
  PAUSE_SOURCE(PauseLimit.FAILOVER),
  /** The first sink. */
  KILL_SINK(PauseLimit.FAILOVER),
  PAUSE_SINK(PauseLimit.FAILOVER),
  /** The controller that leads. */
  KILL_LEADER(PauseLimit.FAILOVER),
  PAUSE_LEADER(PauseLimit.FAILOVER),
  /** Any node, killed or paused. */
  ANY_NODE(PauseLimit.FAILOVER),
  /** One source and one sink at once, killed or paused. */
  SOURCE_AND_SINK(PauseLimit.FAILOVER),
  /** Every node in turn, and R processors of every group at a time. */
  ROLLING_RESTART(PauseLimit.FAILOVER),
  /** Every node of one zone. To the other zones, this resembles a partition. */
  PAUSE_ZONE(PauseLimit.FAILOVER),
  /** Every node of one zone is killed, and returns with an empty data directory. */
  DESTROY_ZONE(PauseLimit.FAILOVER),
  /** SIGKILL to every process at once. Unlike a power loss, it keeps unsynced writes. */
  KILL_CLUSTER(PauseLimit.UNLIMITED),
  /** A node restarts with an empty data directory. */
  EMPTY_DISK(PauseLimit.FAILOVER),
  /** A node restarts with a copy of its data directory from some seconds earlier. */
  OLD_DISK(PauseLimit.FAILOVER),
  /** Every node of one role loses its disk in turn, while its data is still needed. */
  SUCCESSIVE_DISK_LOSS(PauseLimit.UNLIMITED),
  /** A source or sink restarts with damaged records, and then its peer loses its disk. */
  FLIPPED_BITS(PauseLimit.UNLIMITED),
  /** A subscriber stops reading until the backlog bound stops a flooding producer. */
  STALLED_SUBSCRIBER(PauseLimit.UNLIMITED),
  /** A producer sends without a rate limit beside the steady ones. */
  FLOOD(PauseLimit.UNLIMITED),
  /** Producer instances that are sending fence each other under one id. */
  DUPLICATE_PRODUCER_ID(PauseLimit.FAILOVER),
  /** Random, oversized and truncated input on the ports of the cluster's nodes. */
  MALFORMED_FRAMES(PauseLimit.FAILOVER);

  /** The promise that bounds the pauses during a fault. */
  enum PauseLimit {
    CODED,
    FAILOVER,
    UNLIMITED
  }

  private final PauseLimit pauseLimit;

  FaultKind(PauseLimit pauseLimit) {
    this.pauseLimit = pauseLimit;
  }

  public boolean needsZones() {
    return this == PAUSE_ZONE || this == DESTROY_ZONE;
  }

  PauseLimit getPauseLimit() {
    return pauseLimit;
  }
}
