package io.ecstream.protocol;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;

class HedgePolicyTest {
  private static final long MILLI = 1_000_000;
  private static final List<Integer> PEERS = List.of(0, 1);

  private final HedgePolicy policy = new HedgePolicy(2, 0);
  private long nowNanos;

  HedgePolicyTest() {
    completeItems(0, 10 * MILLI, 30_000);
  }

  @Test
  void hedgesAfterTheMarginAndTwiceTheUsualLatency() {
    policy.recordSend(0, nowNanos);

    assertThat(policy.tryHedge(0, 1, 44 * MILLI, 1, nowNanos + 44 * MILLI)).isFalse();
    assertThat(policy.tryHedge(0, 1, 46 * MILLI, 1, nowNanos + 46 * MILLI)).isTrue();
  }

  @Test
  void theBudgetLimitsHedgesOfAPeerThatProgresses() {
    int hedgeCount = 0;
    for (int index = 0; index < 10_000; index++) {
      completeItems(0, 10 * MILLI, 1);
      hedgeCount += policy.tryHedge(0, 1, 100 * MILLI, 1, nowNanos) ? 1 : 0;
    }

    assertThat(hedgeCount).isBetween(500, 850);
  }

  @Test
  void theBudgetDoesNotKeepItemsAtAFailedPeer() {
    assertThat(policy.tryHedge(0, 1, 100 * MILLI, 10_000, nowNanos)).isTrue();
    assertThat(policy.tryHedge(0, 1, 100 * MILLI, 1, nowNanos)).isFalse();

    assertThat(policy.tryHedge(0, 1, 150 * MILLI, 1, nowNanos + 50 * MILLI)).isTrue();
  }

  @Test
  void anAlternativeThatIsLateTooGetsItemsOnlyAfterTheLongestTimeout() {
    PEERS.forEach(peer -> policy.recordSend(peer, nowNanos));

    assertThat(policy.tryHedge(0, 1, 399 * MILLI, 1, nowNanos + 399 * MILLI)).isFalse();
    assertThat(policy.tryHedge(0, 1, 401 * MILLI, 1, nowNanos + 401 * MILLI)).isTrue();
  }

  @Test
  void keepsTheFirstCandidateUnlessAnotherIsClearlyFaster() {
    completeItems(0, 40 * MILLI, 100);
    assertThat(policy.selectPeer(PEERS, nowNanos)).isZero();

    completeItems(0, 60 * MILLI, 100);
    assertThat(policy.selectPeer(PEERS, nowNanos)).isOne();
  }

  @Test
  void triesAFailedPeerAgainAfterAFewSeconds() {
    policy.recordFailure(0, nowNanos);

    assertThat(policy.selectPeer(PEERS, nowNanos + 2_000 * MILLI)).isOne();
    assertThat(policy.selectPeer(PEERS, nowNanos + 3_000 * MILLI)).isZero();
  }

  @Test
  void avoidsAPeerThatOwesAnItemButNotForever() {
    policy.recordSend(0, nowNanos);

    assertThat(policy.selectPeer(PEERS, nowNanos + 50 * MILLI)).isOne();
    assertThat(policy.selectPeer(PEERS, nowNanos + 6_000 * MILLI)).isZero();
  }

  @Test
  void aSecondOfVeryLateItemsHardlyDelaysTheNextHedge() {
    completeItems(0, 2_000 * MILLI, 1_000);

    assertThat(policy.tryHedge(0, 1, 65 * MILLI, 1, nowNanos)).isTrue();
  }

  @Test
  void aLatencyThatLastsBecomesTheBaseline() {
    completeItems(0, 200 * MILLI, 30_000);

    assertThat(policy.tryHedge(0, 1, 350 * MILLI, 1, nowNanos)).isFalse();
    assertThat(policy.selectPeer(PEERS, nowNanos)).isZero();
  }

  @Test
  void activityEndsAWaitWithoutASample() {
    policy.recordSend(0, nowNanos);
    policy.recordActivity(0, nowNanos + 300 * MILLI);

    assertThat(policy.selectPeer(PEERS, nowNanos + 300 * MILLI)).isZero();
  }

  /** Completes one item per millisecond. */
  private void completeItems(int peerIndex, long latencyNanos, int itemCount) {
    for (int index = 0; index < itemCount; index++) {
      policy.recordSend(peerIndex, nowNanos);
      nowNanos += MILLI;
      policy.recordProgress(peerIndex, latencyNanos, nowNanos);
      policy.recordCompletedItems(1);
    }
  }
}
