package io.ecstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Futures;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Another program fences a killed join while its output has no leader. */
class JoinErasedOutcomeTest extends KilledJoinFixture {
  /** A fencing also initializes the ids, so their coordinator no longer has the outcome. */
  @ParameterizedTest
  @ValueSource(strings = {"state", "other"})
  void needsSkipDeletedAfterAFencingHasErasedTheOutcome(String secondStateName) throws Exception {
    List<String> transactionalIds = killJoinBeforeCommit();
    runWithoutSecondBroker(
        List.of(() -> Futures.getUnchecked(admin.fenceProducers(transactionalIds).all())));

    try (var join = startJoinWithState(secondStateName, "1h")) {
      assertThat(join.process().waitFor(TIMEOUT)).isTrue();
      assertThat(join.process().exitValue()).isOne();
    }
    assertThat(logFile).content().contains("its outcome is unknown", "pass --skip-deleted");

    assertEventIsJoinedOnce(secondStateName, "--skip-deleted");
    assertThat(logFile).content().contains("its outcome is unknown");
  }
}
