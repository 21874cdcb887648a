package io.ecstream.server.runtime;

import static io.ecstream.server.runtime.Timeouts.BUSY_POLL_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.CONTROLLER_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.FIRST_PING_DELAY_NANOS;
import static io.ecstream.server.runtime.Timeouts.FOLLOW_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.HEDGE_CHECK_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.HOLDER_BACKOFF_NANOS;
import static io.ecstream.server.runtime.Timeouts.IDLE_POLL_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.LIVENESS_PING_DELAY_NANOS;
import static io.ecstream.server.runtime.Timeouts.LIVENESS_SCAN_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.LIVENESS_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.LOST_RESULT_RETRY_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.PAUSE_THRESHOLD_NANOS;
import static io.ecstream.server.runtime.Timeouts.PEER_SCAN_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.PIECE_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.PING_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.PROGRESS_REPORT_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.PROPOSAL_DEDUPLICATION_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.PROPOSAL_RETRY_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.REPLICATION_STALL_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.REPLICATION_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.REPLICA_FEED_STALL_CHECK_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.REPLICA_FEED_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.REPLY_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.RESULT_LOSS_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.RESULT_SYNC_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.SCORING_OUTAGE_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.SINK_PROGRESS_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.SINK_PROGRESS_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.URGENT_PING_INTERVAL_NANOS;
import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.HedgePolicy;
import org.junit.jupiter.api.Test;

/** The relations between the values of {@link Timeouts} that the protocols rely on. */
final class TimeoutsTest {
  /** P8: output resumes within this time after the failure of a source or sink. */
  private static final long FAILOVER_LIMIT_NANOS = MILLISECONDS.toNanos(1000);

  /** A keepalive leaves at the end of a follow interval, each of which ends at a poll. */
  private static final long KEEPALIVE_PERIOD_NANOS =
      Math.ceilDiv(Timeouts.FOLLOW_KEEPALIVE_INTERVAL_NANOS, FOLLOW_INTERVAL_NANOS)
          * (FOLLOW_INTERVAL_NANOS + IDLE_POLL_INTERVAL_NANOS);

  @Test
  void idlePollsDoNotCountAsPauses() {
    assertThat(PAUSE_THRESHOLD_NANOS).isGreaterThanOrEqualTo(2 * IDLE_POLL_INTERVAL_NANOS);
    assertThat(PAUSE_THRESHOLD_NANOS)
        .isGreaterThan(HEDGE_CHECK_INTERVAL_NANOS + BUSY_POLL_INTERVAL_NANOS);
  }

  @Test
  void pingsAPeerBeforeSuspectingIt() {
    assertThat(REPLY_TIMEOUT_NANOS)
        .isGreaterThan(FIRST_PING_DELAY_NANOS + PEER_SCAN_INTERVAL_NANOS);
    assertThat(URGENT_PING_INTERVAL_NANOS).isBetween(PEER_SCAN_INTERVAL_NANOS, PING_INTERVAL_NANOS);
  }

  @Test
  void oneLostMessageExpiresNoTimeout() {
    long pingIntervalNanos = NodeLiveness.SLICE_COUNT * LIVENESS_SCAN_INTERVAL_NANOS;
    assertThat(LIVENESS_TIMEOUT_NANOS)
        .isGreaterThan(LIVENESS_PING_DELAY_NANOS + 2 * pingIntervalNanos);
    assertThat(SINK_PROGRESS_TIMEOUT_NANOS)
        .isGreaterThan(2 * (SINK_PROGRESS_INTERVAL_NANOS + IDLE_POLL_INTERVAL_NANOS));
    assertThat(CONTROLLER_TIMEOUT_NANOS).isGreaterThan(2 * KEEPALIVE_PERIOD_NANOS);
    assertThat(RESULT_SYNC_TIMEOUT_NANOS)
        .isGreaterThan(
            PROGRESS_REPORT_INTERVAL_NANOS
                + PROPOSAL_DEDUPLICATION_TIMEOUT_NANOS
                + PROPOSAL_RETRY_INTERVAL_NANOS);
    assertThat(SCORING_OUTAGE_TIMEOUT_NANOS)
        .isGreaterThan(
            2 * (Timeouts.IDLE_SINK_PROGRESS_INTERVAL_NANOS + SINK_PROGRESS_INTERVAL_NANOS));
    assertThat(RESULT_LOSS_TIMEOUT_NANOS).isGreaterThan(2 * LOST_RESULT_RETRY_INTERVAL_NANOS);
  }

  @Test
  void controllersCheckForAStallAtEveryFollowRequest() {
    assertThat(REPLICA_FEED_STALL_CHECK_INTERVAL_NANOS).isLessThan(FOLLOW_INTERVAL_NANOS);
  }

  @Test
  void replicaTimesOutBeforeControllersStopSendingToIt() {
    assertThat(CONTROLLER_TIMEOUT_NANOS).isLessThan(REPLICA_FEED_TIMEOUT_NANOS);
  }

  @Test
  void controllerThatIsAskedInTurnSurvivesOneLostRequest() {
    long controllerCount = 3;
    assertThat(REPLICA_FEED_TIMEOUT_NANOS)
        .isGreaterThan(2 * controllerCount * KEEPALIVE_PERIOD_NANOS);
  }

  @Test
  void followersHaveEveryProposalBeforeTheyElectALeader() {
    assertThat(Timeouts.MIN_LEADER_TIMEOUT_NANOS)
        .isGreaterThan(Timeouts.FIRST_PROPOSAL_RETRY_DELAY_NANOS + IDLE_POLL_INTERVAL_NANOS)
        .isGreaterThan(
            Timeouts.ECHO_REQUEST_DELAY_NANOS
                + Timeouts.RAFT_RETRY_INTERVAL_NANOS
                + 2 * Timeouts.CONTROLLER_POLL_INTERVAL_NANOS);
  }

  @Test
  void leaderAppendsADeferredProposalBeforeItsRetry() {
    assertThat(Timeouts.FIRST_PROPOSAL_RETRY_DELAY_NANOS)
        .isGreaterThan(
            Timeouts.MAX_PROPOSAL_DEFERRAL_NANOS + Timeouts.CONTROLLER_POLL_INTERVAL_NANOS);
  }

  @Test
  void leaderAcceptsEverySecondRetryOfAProposal() {
    assertThat(PROPOSAL_DEDUPLICATION_TIMEOUT_NANOS)
        .isStrictlyBetween(PROPOSAL_RETRY_INTERVAL_NANOS, 2 * PROPOSAL_RETRY_INTERVAL_NANOS);
  }

  @Test
  void sourceResendsACopyBeforeFailingItsRequests() {
    assertThat(REPLICATION_TIMEOUT_NANOS).isGreaterThan(2 * HedgePolicy.MAX_FAILURE_TIMEOUT_NANOS);
  }

  @Test
  void scoringCreditOutlastsAHedgeButNotTheFailoverLimit() {
    assertThat(SCORING_OUTAGE_TIMEOUT_NANOS)
        .isStrictlyBetween(HOLDER_BACKOFF_NANOS, FAILOVER_LIMIT_NANOS / 2);
  }

  @Test
  void failoverTimeoutsSumToLessThanTheGuarantee() {
    assertThat(HedgePolicy.MAX_FAILURE_TIMEOUT_NANOS + REPLICATION_STALL_TIMEOUT_NANOS)
        .isLessThan(FAILOVER_LIMIT_NANOS);
    assertThat(
            Timeouts.SINK_STALL_TIMEOUT_NANOS
                + Timeouts.SINK_PROGRESS_TIMEOUT_NANOS
                + HOLDER_BACKOFF_NANOS)
        .isLessThan(FAILOVER_LIMIT_NANOS);

    assertThat(PIECE_TIMEOUT_NANOS).isGreaterThan(FAILOVER_LIMIT_NANOS);
  }
}
