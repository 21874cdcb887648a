package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.wire.NodeMessage.KindCase;
import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A full send queue refuses one message while its connection carries the others. */
final class RefusedSendTest {
  private static final int MAX_DELAY_MILLIS = 100;

  @ParameterizedTest
  @EnumSource(
      names = {
        "STORE_RECORD",
        "STORE_OUTCOME",
        "PROPOSE",
        "METADATA_ENTRIES",
        "SINK_PROGRESS",
        "MANIFESTS",
        "PIECES",
        "MODEL_VERSIONS",
        "PIECE_REPLIES"
      })
  void delaysAcknowledgementsAndResultsByLessThan100Millis(KindCase kind) {
    ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 4_000_000);

    run.cluster.network.refuseNextSend(kind);

    for (int step = 0; step < 6; step++) {
      long committedOffset = run.getOrder().getNextOffset();
      run.runForMillis(MAX_DELAY_MILLIS);
      assertThat(run.subscriber.getDurableOffset()).isGreaterThanOrEqualTo(committedOffset);
    }
    assertThat(run.getMaxLatency()).isPositive().isLessThan(Duration.ofMillis(MAX_DELAY_MILLIS));
  }

  @Test
  void repeatsARequestThatBothSinksCouldNotSend() {
    ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 4_000_000);
    for (int sinkIndex = 0; sinkIndex < 2; sinkIndex++) {
      run.cluster.network.loseNextMessage(KindCase.MANIFESTS);
      run.cluster.network.refuseNextSend(KindCase.DISPATCH_REQUEST);
    }
    run.runForMillis(MAX_DELAY_MILLIS);
    long committedOffset = run.getOrder().getNextOffset();

    run.runForMillis(MAX_DELAY_MILLIS);

    assertThat(CongestionTest.countBatches(run.cluster, "hedged")).isGreaterThan(2);
    assertThat(run.subscriber.getDurableOffset()).isGreaterThanOrEqualTo(committedOffset);
  }
}
