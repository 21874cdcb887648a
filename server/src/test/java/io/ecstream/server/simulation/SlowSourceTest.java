package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.plan.Plan;
import io.ecstream.server.simulation.NoisyCluster.Figures;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** A source that still works, but would delay all results, gets no events until it recovers. */
final class SlowSourceTest {
  private static final String SLOW_ID = "source-0";

  enum Kind {
    STALLS,
    STUTTER,
    SLOW_WORK
  }

  @ParameterizedTest
  @CsvSource({"STALLS, 3", "STUTTER, 2", "SLOW_WORK, 3"})
  void aSlowSourceLosesItsLoadAndRegainsIt(Kind kind, int sourceCount) {
    NoisyCluster run = new NoisyCluster(1, sourceCount, 0.02, Plan.AUTO);
    Figures before = run.measureInterval(Duration.ofSeconds(2));
    assertThat(before.sumLoadShares(SLOW_ID)).isPositive();

    List<Fault> faults = startFault(run, kind);
    run.measureInterval(Duration.ofSeconds(2));
    Figures during = run.measureInterval(Duration.ofSeconds(4));
    faults.forEach(fault -> fault.repair().run());
    run.measureInterval(Duration.ofSeconds(5));
    Figures after = run.measureInterval(Duration.ofSeconds(2));

    assertThat(during.sumLoadShares(SLOW_ID)).isLessThan(0.01);
    assertThat(during.getQuantileMillis(0.5)).isLessThan(before.getQuantileMillis(0.5) + 5);
    assertThat(after.sumLoadShares(SLOW_ID)).isGreaterThan(0.7 * before.sumLoadShares(SLOW_ID));
  }

  private static List<Fault> startFault(NoisyCluster run, Kind kind) {
    Duration stutter = Duration.ofMillis(50);
    return switch (kind) {
      case STALLS -> run.stallNodes(SLOW_ID, 0.5);
      case STUTTER ->
          List.of(
              new GrayFaults(run.cluster)
                  .pauseInDutyCycle(run.cluster.getNode(SLOW_ID), stutter, stutter));
      case SLOW_WORK -> run.slowNodes(SLOW_ID);
    };
  }
}
