package io.ecstream.server.node;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.time.Duration;
import org.junit.jupiter.api.Test;

final class RoleWarmUpTest {
  @Test
  void scoresEventsAndLeavesNoThread() throws Exception {
    assertThat(RoleWarmUp.runRounds(() -> false)).isPositive();

    await()
        .atMost(Duration.ofSeconds(60))
        .untilAsserted(
            () ->
                assertThat(Thread.getAllStackTraces().keySet())
                    .noneMatch(thread -> thread.getName().startsWith(WarmUpCluster.NAME)));
  }
}
