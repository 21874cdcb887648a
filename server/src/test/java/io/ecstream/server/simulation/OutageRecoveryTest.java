package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.core.plan.Plan;
import io.ecstream.testing.ExpectedFailure;
import java.time.Duration;
import java.util.List;
import java.util.function.BiPredicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/**
 * P9 under {@code lookahead}, after 2.5 s without processors. The load takes 80% of a bottleneck,
 * so the backlog needs at least 10 s to drain. The other nodes are stalled for 5% of the time.
 */
final class OutageRecoveryTest {
  private static final double UTILIZATION = 0.8;
  private static final long UNLIMITED_BYTES_PER_SECOND = 1_000_000_000;
  private static final Duration INTERVAL = Duration.ofSeconds(2);

  enum Link {
    ALL_TRAFFIC,
    PROCESSOR_OUTPUT,
    SINK_INPUT,
    SOURCE_OUTPUT
  }

  @ParameterizedTest
  @CsvSource({"2, ALL_TRAFFIC", "2, PROCESSOR_OUTPUT", "2, SINK_INPUT", "3, ALL_TRAFFIC"})
  void theBacklogDrains(int sourceCount, Link link) {
    assertThat(isRecovered(1, sourceCount, link, 60)).isTrue();
  }

  @Test
  @ExpectedFailure("a few large producers gather on one source, and leave the other's link idle")
  void theBacklogDrainsInTwiceTheMinimumTimeOnTheLinksOfTheSources() {
    // Half of the seeds fail, so an unrelated change of the schedule does not let all pass.
    for (long seed = 1; seed <= 20; seed++) {
      assertThat(isRecovered(seed, 2, Link.SOURCE_OUTPUT, 20)).as("seed %d", seed).isTrue();
    }
  }

  private static boolean isRecovered(long seed, int sourceCount, Link link, int timeoutSeconds) {
    NoisyCluster run = new NoisyCluster(seed, sourceCount, 1, Plan.LOOKAHEAD);
    var _ = run.stallNodes("(source|sink|controller).*", 0.05);
    limitLinks(run, listRoutes(run.cluster, link));
    run.measureInterval(Duration.ofSeconds(1));

    List<SimulatedNode> processors = run.cluster.getNodes(NodeRole.PROCESSOR);
    processors.forEach(SimulatedNode::crash);
    run.measureInterval(Duration.ofMillis(2_500));
    processors.forEach(SimulatedNode::start);

    for (long seconds = 0; seconds < timeoutSeconds; seconds += INTERVAL.toSeconds()) {
      NoisyCluster.Figures figures = run.measureInterval(INTERVAL);
      if (!figures.latenciesNanos().isEmpty() && figures.getQuantileMillis(0.9) < 200) {
        return true;
      }
    }
    return false;
  }

  /** Measures the traffic of the busiest route, and gives every route the same capacity. */
  private static void limitLinks(NoisyCluster run, List<BiPredicate<String, String>> routes) {
    List<Bottleneck> meters =
        routes.stream()
            .map(
                route ->
                    new Bottleneck(
                        run.cluster.scheduler,
                        route,
                        UNLIMITED_BYTES_PER_SECOND,
                        GrayFaults.MAX_QUEUED_BYTES,
                        /* hasSharedQueue= */ false))
            .toList();
    List<Runnable> removals = meters.stream().map(run.cluster.network::addBottleneck).toList();
    run.measureInterval(INTERVAL);
    removals.forEach(Runnable::run);
    double share =
        meters.stream()
            .mapToDouble(meter -> meter.computeUtilization(INTERVAL))
            .max()
            .orElseThrow();
    for (BiPredicate<String, String> route : routes) {
      var _ =
          new GrayFaults(run.cluster)
              .limitLink(route, (long) (share * UNLIMITED_BYTES_PER_SECOND / UTILIZATION));
    }
  }

  private static List<BiPredicate<String, String>> listRoutes(SimulatedCluster cluster, Link link) {
    return switch (link) {
      case ALL_TRAFFIC -> List.of(createRoute("", ""));
      case PROCESSOR_OUTPUT -> List.of(createRoute("processor", ""));
      case SINK_INPUT ->
          cluster.config.getNodeIds(NodeRole.SINK).stream().map(id -> createRoute("", id)).toList();
      case SOURCE_OUTPUT ->
          cluster.config.getNodeIds(NodeRole.SOURCE).stream()
              .map(id -> createRoute(id, ""))
              .toList();
    };
  }

  /** The simulated events are so few that the controllers' traffic would otherwise dominate. */
  private static BiPredicate<String, String> createRoute(
      String senderPrefix, String receiverPrefix) {
    return (senderId, receiverId) ->
        senderId.startsWith(senderPrefix)
            && receiverId.startsWith(receiverPrefix)
            && !senderId.startsWith("controller")
            && !receiverId.startsWith("controller");
  }
}
