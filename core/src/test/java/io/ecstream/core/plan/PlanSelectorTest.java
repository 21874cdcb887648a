package io.ecstream.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;

class PlanSelectorTest {
  private static final long MILLI_NANOS = 1_000_000;
  private static final long SECOND_NANOS = 1_000_000_000;

  private final PlanSelector selector = new PlanSelector(Plan.AUTO, 3, 0);
  private long nowNanos;

  @ParameterizedTest
  @CsvSource({
    "2, 50, 44000, 1, CODED",
    "2, 50, 44000, 20, HANDOFF",
    "2, 3000, 880, 1, LOOKAHEAD",
    "2, 50, 0, 1, LOOKAHEAD",
    "2, 3000, 4300, 1, LOOKAHEAD",
    "2, 3000, 4500, 1, HANDOFF",
    "3, 1, 880, 1, LOOKAHEAD",
    "3, 3000, 880, 1, LOOKAHEAD",
    "3, 1000, 44000, 1, LOOKAHEAD",
    "3, 3000, 44000, 1, HANDOFF",
    "4, 3000, 44000, 1, HANDOFF",
    "8, 4000, 44000, 1, LOOKAHEAD",
    "16, 10000, 19000, 1, LOOKAHEAD",
    "8, 30000, 44000, 1, HANDOFF",
    "8, 30000, 44000, 20, HANDOFF",
    "8, 30000, 44000, 80, LOOKAHEAD"
  })
  void selectsThePlanByTheSourcesAndTheUtilization(
      int sourceCount,
      int updatesPerSecond,
      int bytesPerUpdate,
      long roundTripMillis,
      Plan expected) {
    selector.setSourceCount(sourceCount);
    recordSecond(updatesPerSecond, bytesPerUpdate, roundTripMillis);

    assertThat(selector.selectPlan(1, (double) (roundTripMillis * MILLI_NANOS), nowNanos))
        .isEqualTo(expected);
  }

  @Test
  void leavesCodedForABacklogAndReturnsWhenTheLoadEnds() {
    selector.setSourceCount(2);
    assertThat(selector.selectPlan(50, 1e6, nowNanos)).isEqualTo(Plan.HANDOFF);

    recordSecond(3000, 44_000, 1);
    assertThat(selector.selectPlan(1, 1e6, nowNanos + SECOND_NANOS)).isEqualTo(Plan.CODED);
  }

  @Test
  void keepsHandoffThroughABriefQueue() {
    recordSecond(30_000, 44_000, 1);
    selector.recordRoundTrip(300 * MILLI_NANOS, nowNanos);

    assertThat(selector.selectPlan(500, 300e6, nowNanos)).isEqualTo(Plan.HANDOFF);
  }

  @ParameterizedTest
  @EnumSource(names = {"CODED", "LOOKAHEAD", "HANDOFF"})
  void keepsAConfiguredPlan(Plan plan) {
    assertThat(new PlanSelector(plan, 3, 0).selectPlan(1000, 1e9, 0)).isEqualTo(plan);
  }

  private void recordSecond(int updateCount, int bytesPerUpdate, long roundTripMillis) {
    for (int index = 0; index < updateCount; index++) {
      nowNanos += SECOND_NANOS / updateCount;
      selector.recordUpdates(1, bytesPerUpdate, 44_000, nowNanos);
      selector.recordRoundTrip(roundTripMillis * MILLI_NANOS, nowNanos);
    }
  }
}
