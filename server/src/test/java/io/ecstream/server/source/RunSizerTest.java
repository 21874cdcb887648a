package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class RunSizerTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  private final RunSizer sizer = new RunSizer(0);
  private long nowNanos;

  @ParameterizedTest(name = "{0}")
  @CsvSource({
    "a link of 1 Gbit/s,         1000,  80, 1572864",
    "the bytes of 15 ms,         1500,  80, 1800000",
    "the events of one dispatch, 6000,  80, 2400000",
    "the largest size,           2000, 320, 4194304"
  })
  void followsTheRateOfTheCommits(
      String limit, int eventsPerMillisecond, int eventBytes, long expectedBytes) {
    commitForTwoSeconds(eventsPerMillisecond, eventBytes);

    assertThat(sizer.getFullRunBytes()).isCloseTo(expectedBytes, withinPercentage(1));
  }

  @Test
  void growsWithTheMinimumIntervalOfAnOutage() {
    sizer.setMinInterval(30 * MILLISECOND_NANOS);
    commitForTwoSeconds(750, 100);

    assertThat(sizer.getFullRunBytes()).isCloseTo(2_250_000, withinPercentage(1));
  }

  @Test
  void returnsToTheSmallestSizeWhenCommitsStop() {
    commitForTwoSeconds(6000, 80);

    sizer.updateSize(nowNanos + 500 * MILLISECOND_NANOS);
    assertThat(sizer.getFullRunBytes()).isEqualTo(RunSizer.MIN_FULL_RUN_BYTES);
    sizer.updateSize(nowNanos + 1_000_000 * MILLISECOND_NANOS);
    assertThat(sizer.getFullRunBytes()).isEqualTo(RunSizer.MIN_FULL_RUN_BYTES);
  }

  private void commitForTwoSeconds(int eventsPerMillisecond, int eventBytes) {
    for (int step = 0; step < 2000; step++) {
      sizer.recordFinishedRequest(eventsPerMillisecond * eventBytes, eventsPerMillisecond);
      nowNanos += MILLISECOND_NANOS;
      sizer.updateSize(nowNanos);
    }
  }
}
