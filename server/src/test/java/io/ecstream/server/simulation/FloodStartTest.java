package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.server.simulation.ScaledCluster.Figures;
import io.ecstream.server.simulation.ScaledCluster.Link;
import io.ecstream.testing.ExpectedFailure;
import org.junit.jupiter.api.Test;

/** A flood follows a steady load, and lowers the capacity below it, as on saturated cores. */
final class FloodStartTest {
  private static final long UNREACHED_BYTES_PER_SECOND = 1_000_000_000;

  @Test
  @ExpectedFailure("the steady credit admits a flood into the order while the capacity is lower")
  void quietProducerKeepsItsLatencyWhileTheCapacityIsBelowTheSteadyRate() {
    for (long seed = 1; seed <= 4; seed++) {
      assertThat(measureFloodStart(seed).quietLatencyMillis())
          .as("seed %d", seed)
          .isBetween(1L, 200L);
    }
  }

  private static Figures measureFloodStart(long seed) {
    ScaledCluster run =
        new ScaledCluster(seed, 2, 1, Link.SOURCE_OUTPUT, UNREACHED_BYTES_PER_SECOND);
    run.setProducerCount(12);
    run.measureInterval(3);
    for (String processorId : run.cluster.config.getNodeIds(NodeRole.PROCESSOR)) {
      var _ =
          new GrayFaults(run.cluster)
              .limitLink((senderId, _) -> senderId.equals(processorId), 180_000);
    }
    run.setProducerCount(24);
    return run.measureInterval(2);
  }
}
