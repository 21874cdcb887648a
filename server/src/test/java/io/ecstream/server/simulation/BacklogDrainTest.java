package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.core.plan.Plan;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A throttled cluster with spare capacity drains its backlog (journal/flow-control.md). */
final class BacklogDrainTest {
  /** Without a limit, the first burst would give the credit a peak rate of many times the load. */
  private static final long REPLY_BYTES_PER_SECOND = 150_000;

  /** A dispatch after the commit needs two worker tasks, and so delays the order by 120 ms. */
  private static final Duration WORKER_DELAY = Duration.ofMillis(60);

  @ParameterizedTest
  @ValueSource(longs = {1, 2})
  void aBacklogDrainsWithin3SecondsWhileTwoOfFiveSourcesAreSlow(long seed) {
    NoisyCluster run = new NoisyCluster(seed, 5, 0.02, Plan.LOOKAHEAD);
    for (String processorId : run.cluster.config.getNodeIds(NodeRole.PROCESSOR)) {
      var _ =
          new GrayFaults(run.cluster)
              .limitLink(
                  (senderId, receiverId) ->
                      senderId.equals(processorId) && receiverId.startsWith("sink"),
                  REPLY_BYTES_PER_SECOND);
    }
    run.delayWorkers("source-[13]", WORKER_DELAY);
    run.measureInterval(Duration.ofSeconds(1));

    run.pauseNodes("controller-.*", Duration.ofSeconds(1));

    assertThat(run.measureInterval(Duration.ofSeconds(3)).getQuantileMillis(1))
        .as("the worst latency, which shows the backlog")
        .isGreaterThan(1_000);
    assertThat(run.measureInterval(Duration.ofSeconds(2)).getQuantileMillis(0.9)).isLessThan(200);
  }
}
