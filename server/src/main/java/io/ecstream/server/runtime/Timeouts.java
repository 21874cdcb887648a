package io.ecstream.server.runtime;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

/**
 * The timeouts and intervals of the protocols between roles. {@code TimeoutsTest} checks their
 * relations. The hedge delay is a setting, and the transport and the storage have their own values.
 */
public final class Timeouts {

  // Polling and failure detection

  /** Between the polls of a source or sink that has work in flight. */
  public static final long BUSY_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(1);

  public static final long IDLE_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(5);
  public static final long CONTROLLER_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(5);
  public static final long PROCESSOR_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(5000);

  /** A longer time between two polls counts as a pause of the role thread. */
  public static final long PAUSE_THRESHOLD_NANOS = MILLISECONDS.toNanos(10);

  /** From a request without a reply to the first ping. */
  public static final long FIRST_PING_DELAY_NANOS = MILLISECONDS.toNanos(10);

  /** From a request without a reply to the suspicion of the peer. */
  public static final long REPLY_TIMEOUT_NANOS = MILLISECONDS.toNanos(20);

  public static final long PEER_SCAN_INTERVAL_NANOS = MILLISECONDS.toNanos(4);
  public static final long PING_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  public static final long URGENT_PING_INTERVAL_NANOS = MILLISECONDS.toNanos(8);

  /** Without any message from a node, until it is reported and replaced as a holder. */
  public static final long LIVENESS_TIMEOUT_NANOS = MILLISECONDS.toNanos(1250);

  /** Above one scan of all nodes, so that an idle processor wakes for every second scan only. */
  public static final long LIVENESS_PING_DELAY_NANOS = MILLISECONDS.toNanos(440);

  public static final long LIVENESS_SCAN_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  public static final long CLIENT_HEARTBEAT_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /**
   * A filtered subscriber that has caught up gets at most one response with results per interval,
   * which is this plus FILTER_SCAN_INTERVAL_PER_CALL_NANOS for each filtered call of the sink.
   */
  public static final long FILTER_SCAN_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

  public static final long FILTER_SCAN_INTERVAL_PER_CALL_NANOS = 30_000;

  /** For a filtered subscriber that accepts sparse heartbeats. */
  public static final long SPARSE_HEARTBEAT_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** Limits how often the role thread iterates over all filtered subscriptions. */
  public static final long FILTER_POLL_INTERVAL_NANOS = MILLISECONDS.toNanos(2);

  /** How often a sink advances the positions that are followed by results of other streams. */
  public static final long POSITION_ADVANCE_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** How often it advances the lowest ones while the backlog is large. */
  public static final long URGENT_ADVANCE_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  // Metadata

  /** Without a controller's message, until a source or sink reports itself unhealthy. */
  public static final long CONTROLLER_TIMEOUT_NANOS = MILLISECONDS.toNanos(150);

  /** Without a FollowMetadata request, until a controller stops sending to the node. */
  public static final long REPLICA_FEED_TIMEOUT_NANOS = MILLISECONDS.toNanos(400);

  /** Between the FollowMetadata requests of a node that may lack entries. */
  public static final long FOLLOW_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** Between those of any other node, each of which goes to one controller. */
  public static final long FOLLOW_KEEPALIVE_INTERVAL_NANOS = 2 * FOLLOW_INTERVAL_NANOS;

  /** A controller that does not lead pushes entries for this long to a node that was behind it. */
  public static final long REPLICA_FEED_PUSH_DURATION_NANOS = MILLISECONDS.toNanos(200);

  /** From the announcement of a commit to two witnesses, until all of them get it. */
  public static final long ANNOUNCEMENT_HEDGE_DELAY_NANOS = MILLISECONDS.toNanos(2);

  public static final long REPLICA_FEED_STALL_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(15);
  public static final long SNAPSHOT_SEND_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** Until a proposal goes to every controller, so that each has it before an election ends. */
  public static final long FIRST_PROPOSAL_RETRY_DELAY_NANOS = MILLISECONDS.toNanos(20);

  public static final long PROPOSAL_RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(50);

  /** The leader drops repeats of a proposal for this long only, as consensus reports no loss. */
  public static final long PROPOSAL_DEDUPLICATION_TIMEOUT_NANOS = MILLISECONDS.toNanos(90);

  /** A proposal that no event waits for is appended with the next run, or else after this time. */
  public static final long MAX_PROPOSAL_DEFERRAL_NANOS = MILLISECONDS.toNanos(8);

  /** From the start of a follower's last complete round trip, until it requests a heartbeat. */
  public static final long ECHO_REQUEST_DELAY_NANOS = MILLISECONDS.toNanos(10);

  /** Between the repeats of a Raft message that needs an answer. */
  public static final long RAFT_RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(4);

  /** The longest time without a message from the leader, if a follower requests none. */
  public static final long LEADER_HEARTBEAT_INTERVAL_NANOS = MILLISECONDS.toNanos(20);

  /** Without a round trip to the leading controller, until a follower suspects it. */
  public static final long MIN_LEADER_TIMEOUT_NANOS = MILLISECONDS.toNanos(30);

  /**
   * Without a round trip between leader and follower, until a controller stops serving. A starting
   * controller waits longer than this before the witnesses stand in for a missing one.
   */
  public static final long QUORUM_TIMEOUT_NANOS = MILLISECONDS.toNanos(360);

  // Sources and holders

  /** Under load, the runs of all sources together close this far apart. */
  public static final long RUN_INTERVAL_NANOS = MILLISECONDS.toNanos(5);

  /**
   * Without a new result, until the scoring credit is suspended and the backlog fills. Exceeds the
   * pause of a failover, after which a quiet producer would wait for that backlog.
   */
  public static final long SCORING_OUTAGE_TIMEOUT_NANOS = MILLISECONDS.toNanos(400);

  /** Without any message from a node that was sent a copy, until that copy is hedged. */
  public static final long MAX_COPY_TARGET_TIMEOUT_NANOS = MILLISECONDS.toNanos(240);

  /** Without a finished record, until a source reports itself unhealthy. */
  public static final long REPLICATION_STALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);

  /** Without a finished record, until a source fails the requests of the oldest one. */
  public static final long REPLICATION_TIMEOUT_NANOS = MILLISECONDS.toNanos(2000);

  public static final long PAYLOAD_FETCH_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);
  public static final long PAYLOAD_RECLAIM_INTERVAL_NANOS = MILLISECONDS.toNanos(100);
  public static final long HOLDER_SCAN_INTERVAL_NANOS = MILLISECONDS.toNanos(1000);
  public static final long COPY_REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** Without a repaired record, until a holder whose writes fail or hang reports that. */
  public static final long REPAIR_WRITE_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

  /** The upper limit of a fetch timeout that grows while a repair's requests are unanswered. */
  public static final long MAX_FETCH_TIMEOUT_NANOS = MILLISECONDS.toNanos(3200);

  public static final long MEMBER_REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /**
   * A joining member must be able to work for this long, in which its peers dial it. A leaving one
   * stays for at least as long, in which its clients move and the runs that it holds commit.
   */
  public static final long MEMBER_CHANGE_DELAY_NANOS = MILLISECONDS.toNanos(1000);

  /**
   * From the reload of the processors to their use, and to the end of the removed ones'
   * connections.
   */
  public static final long PROCESSOR_ACTIVATION_DELAY_NANOS = MILLISECONDS.toNanos(2000);

  public static final long PROCESSOR_DISCONNECT_DELAY_NANOS = MILLISECONDS.toNanos(30_000);

  // Scoring

  public static final long HEDGE_CHECK_INTERVAL_NANOS = MILLISECONDS.toNanos(1);
  public static final long HOLDER_BACKOFF_NANOS = MILLISECONDS.toNanos(200);

  /** The wait for a missing partial gradient, after which the sink trains on the rows itself. */
  public static final long GRADIENT_TIMEOUT_NANOS = MILLISECONDS.toNanos(2);

  /** Sources and sinks repeat the ids of the removed members to the processors at this interval. */
  public static final long REMOVAL_NOTICE_INTERVAL_NANOS = MILLISECONDS.toNanos(2000);

  /** A processor forgets a removal once the members have sent only other messages for this long. */
  public static final long REMOVAL_NOTICE_TIMEOUT_NANOS = 5 * REMOVAL_NOTICE_INTERVAL_NANOS;

  /** A processor keeps a piece without its model, or the reverse, for this long. */
  public static final long PIECE_TIMEOUT_NANOS = MILLISECONDS.toNanos(5000);

  /** A holder serves the other sink's request for the same attempt once within this time. */
  public static final long REQUEST_DEDUPLICATION_TIMEOUT_NANOS = MILLISECONDS.toNanos(50);

  /** Labelled rows that wait longer for their model show that the update chain is behind. */
  public static final long CHAIN_WAIT_TIMEOUT_NANOS = 2 * RUN_INTERVAL_NANOS;

  public static final long SINK_PROGRESS_INTERVAL_NANOS = MILLISECONDS.toNanos(10);

  /** Between the reports of a sink that has no work, and nothing new to report. */
  public static final long IDLE_SINK_PROGRESS_INTERVAL_NANOS = MILLISECONDS.toNanos(100);

  /** The least time for which a sink's report counts. The report may state a longer one. */
  public static final long SINK_PROGRESS_TIMEOUT_NANOS = 5 * SINK_PROGRESS_INTERVAL_NANOS;

  /** Until ListModels, or an export at a past time, answers without the unscored versions. */
  public static final long MODEL_LIST_TIMEOUT_NANOS = MILLISECONDS.toNanos(1000);

  /** From the syncs of a run, until its proposal stops waiting for its early dispatch. */
  public static final long EARLY_DISPATCH_TIMEOUT_NANOS = MILLISECONDS.toNanos(400);

  /** Without a checkpoint although the results are safe, until a sink reports itself unhealthy. */
  public static final long CHECKPOINT_STALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(30_000);

  /** Without a result for a committed micro-batch, until a sink reports itself unhealthy. */
  public static final long SINK_STALL_TIMEOUT_NANOS = MILLISECONDS.toNanos(200);

  // Results

  /** Results that every subscription consumes within this time are never written. */
  public static final long RESULT_WRITE_DELAY_NANOS = MILLISECONDS.toNanos(500);

  /** With results synced on only one node, until a source copies them. */
  public static final long RESULT_SYNC_TIMEOUT_NANOS = MILLISECONDS.toNanos(300);

  public static final long PROGRESS_REPORT_INTERVAL_NANOS = MILLISECONDS.toNanos(50);
  public static final long RESULT_COPY_FETCH_TIMEOUT_NANOS = MILLISECONDS.toNanos(250);
  public static final long RESULT_COPY_IDLE_DELAY_NANOS = MILLISECONDS.toNanos(10);
  public static final long RESULT_COPY_RESCAN_INTERVAL_NANOS = MILLISECONDS.toNanos(1000);

  /** Before the first fetch of a gap, which reordered shipments usually close. */
  public static final long RESULT_REORDER_TIMEOUT_NANOS = MILLISECONDS.toNanos(10);

  public static final long RESULT_FETCH_TIMEOUT_NANOS = MILLISECONDS.toNanos(100);
  public static final long LOST_RESULT_RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(250);

  /** A gap that the peer reports for less time may be a transient read error or a late message. */
  public static final long RESULT_LOSS_TIMEOUT_NANOS = MILLISECONDS.toNanos(5000);

  /** Exceeds the age of any current copy report, so that no outdated one can confirm a loss. */
  public static final long INPUT_LOSS_TIMEOUT_NANOS = 2 * LIVENESS_TIMEOUT_NANOS;

  public static final long SURVEY_RETRY_INTERVAL_NANOS = MILLISECONDS.toNanos(200);

  /** For the answers to a survey. After twice this time, any sink cancels the survey. */
  public static final long SURVEY_TIMEOUT_NANOS = MILLISECONDS.toNanos(3000);

  /** For the reports of all controllers, sources and sinks, before an upgrade is finalized. */
  public static final long VERSION_CHECK_TIMEOUT_NANOS = MILLISECONDS.toNanos(3000);

  private Timeouts() {}
}
