package io.ecstream.cli.kafka;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.TransactionState;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The transaction of a killed join is aborted while its output has no leader. */
class JoinAbortMarkerTest extends KilledJoinFixture {
  @ParameterizedTest
  @ValueSource(strings = {"state", "other"})
  void joinsAnEventOnceAlthoughAnAbortMarkerIsLost(String secondStateName) throws Exception {
    List<String> transactionalIds = killJoinBeforeCommit();
    runWithoutSecondBroker(List.of(() -> abortTransactions(transactionalIds)));

    assertEventIsJoinedOnce(secondStateName);
  }

  /**
   * Aborts the ongoing transactions, as their timeout would. The first request of a fencing only
   * aborts; it is the retry that initializes the id.
   */
  private static void abortTransactions(List<String> transactionalIds) {
    List<String> ongoingIds =
        transactionalIds.stream()
            .filter(id -> fetchTransactionState(id) == TransactionState.ONGOING)
            .toList();
    assertThat(ongoingIds).isNotEmpty();
    try (Admin client = Admin.create(Map.of("bootstrap.servers", broker.address(), "retries", 0))) {
      for (String id : ongoingIds) {
        assertThatThrownBy(() -> client.fenceProducers(List.of(id)).all().get())
            .hasMessageContaining("Exceeded maxRetries");
        await()
            .atMost(TIMEOUT)
            .until(() -> fetchTransactionState(id) == TransactionState.COMPLETE_ABORT);
      }
    }
  }
}
