package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.wire.NodeMessage.KindCase;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/** One of the connections to a holder stalls, while the others deliver later copies. */
final class OvertakenCopyTest {
  @Test
  void delaysAcknowledgementsByLessThan100Millis() {
    ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 4_000_000);
    run.cluster.network.loseNextMessage(KindCase.STORE_RECORD);

    run.runForMillis(600);

    assertThat(run.getMaxLatency()).isPositive().isLessThan(Duration.ofMillis(100));
  }
}
