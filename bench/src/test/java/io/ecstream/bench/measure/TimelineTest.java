package io.ecstream.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class TimelineTest {
  private static final long MILLISECOND = 1_000_000;

  private final Timeline timeline = new Timeline(0);

  @Test
  void gapCountsInEveryRangeWithItsLengthUpToThere() {
    timeline.recordArrival(10 * MILLISECOND, 0);
    timeline.recordArrival(450 * MILLISECOND, 0);
    timeline.completeInterval();
    assertThat(timeline.getMaxGapMillis(0, 400 * MILLISECOND)).isEqualTo(390);
    assertThat(timeline.getMaxGapMillis(400 * MILLISECOND, Long.MAX_VALUE)).isEqualTo(440);
  }

  @Test
  void timeInWhichNoEventWasDueIsNoGap() {
    timeline.recordArrival(5 * MILLISECOND, 0);
    timeline.recordArrival(907 * MILLISECOND, 900 * MILLISECOND);
    timeline.completeInterval();
    assertThat(timeline.getMaxGapMillis(0, Long.MAX_VALUE)).isEqualTo(7);
  }
}
