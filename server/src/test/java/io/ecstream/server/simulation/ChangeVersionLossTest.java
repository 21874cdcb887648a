package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.ecstream.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** See journal/bugs/model/version-before-change-dropped.md. */
final class ChangeVersionLossTest {
  @Test
  @ExpectedFailure("a sink omits the version before a change whose table only other nodes have")
  void theHistoryKeepsTheVersionBeforeAChangeWhileTheHoldersOfItsTableAreUnconfirmed() {
    assertThatCode(Simulation.createWithHashedChanges(372)::run).doesNotThrowAnyException();
  }
}
