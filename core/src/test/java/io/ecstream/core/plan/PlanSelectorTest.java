package io.ecstream.core.plan;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class PlanSelectorTest {
  private static final double ROUND_TRIP_NANOS = 1e6;
  private static final long SECOND_NANOS = 1_000_000_000;

  @Test
  void usesCodedOnlyWhileRoundTripsKeepUp() {
    PlanSelector selector = new PlanSelector(Plan.AUTO);
    recordUpdates(selector, 0, 50);
    assertThat(selector.selectPlan(1, ROUND_TRIP_NANOS, SECOND_NANOS)).isEqualTo(Plan.CODED);
    assertThat(selector.selectPlan(50, ROUND_TRIP_NANOS, SECOND_NANOS)).isEqualTo(Plan.LOOKAHEAD);

    recordUpdates(selector, SECOND_NANOS, 3000);
    assertThat(selector.selectPlan(1, ROUND_TRIP_NANOS, 2 * SECOND_NANOS))
        .isEqualTo(Plan.LOOKAHEAD);
    assertThat(selector.selectPlan(1, ROUND_TRIP_NANOS, 3 * SECOND_NANOS)).isEqualTo(Plan.CODED);
  }

  @Test
  void keepsAConfiguredPlan() {
    assertThat(new PlanSelector(Plan.CODED).selectPlan(1000, 1e9, 0)).isEqualTo(Plan.CODED);
    assertThat(new PlanSelector(Plan.LOOKAHEAD).selectPlan(0, 1, 0)).isEqualTo(Plan.LOOKAHEAD);
  }

  private static void recordUpdates(PlanSelector selector, long startNanos, int updateCount) {
    for (int index = 0; index < updateCount; index++) {
      selector.recordUpdate(startNanos + index * SECOND_NANOS / updateCount);
    }
  }
}
