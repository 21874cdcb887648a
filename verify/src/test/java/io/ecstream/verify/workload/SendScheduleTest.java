package io.ecstream.verify.workload;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class SendScheduleTest {
  private static final long SECOND = 1_000_000_000;

  private final SendSchedule schedule =
      new SendSchedule(1000, 3, Duration.ofSeconds(4), Duration.ofSeconds(10));

  @Test
  void burstsKeepTheRateAndHaveOneSendTime() {
    SendSchedule bursts =
        new SendSchedule(100_000, 100_000, 1000, 1, 10, Duration.ZERO, Duration.ofSeconds(10));

    for (int producer : new int[] {0, 1, 999}) {
      assertThat(bursts.getSendNanos(producer, 19)).isEqualTo(bursts.getSendNanos(producer, 10));
      assertThat(bursts.getSendNanos(producer, 20))
          .isGreaterThan(bursts.getSendNanos(producer, 19));
      assertThat(bursts.countEventsBefore(producer, Long.MAX_VALUE) % 10).isZero();
    }
    assertThat(bursts.countMeasuredEvents()).isBetween(999_000L, 1_001_000L);
    assertThat(bursts.countEventsBefore(10_000_000)).isBetween(800L, 1200L);
  }

  @Test
  void rateRisesDuringTheFirstHalfOfTheWarmUp() {
    assertThat(schedule.countEventsBefore(-3 * SECOND)).isEqualTo(250);
    assertThat(schedule.countEventsBefore(-2 * SECOND)).isEqualTo(1000);
    assertThat(schedule.countEventsBefore(0)).isEqualTo(3000);
  }

  @Test
  void measuresRateTimesDurationEvents() {
    assertThat(schedule.countMeasuredEvents()).isEqualTo(10_000);
    assertThat(schedule.countEventsBefore(99 * SECOND)).isEqualTo(13_000);
  }

  @Test
  void countsAgreeWithSendTimes() {
    for (long sequence = 0; sequence < 4000; sequence++) {
      long sendNanos = schedule.getSendNanos(1, sequence);
      assertThat(schedule.countEventsBefore(1, sendNanos)).isEqualTo(sequence);
      assertThat(schedule.countEventsBefore(1, sendNanos + 1)).isEqualTo(sequence + 1);
    }
  }

  @Test
  void skewDividesTheRateByZipfsLaw() {
    SendSchedule skewed =
        new SendSchedule(1100, 1100, 3, 1, 1, Duration.ZERO, Duration.ofSeconds(10));

    assertThat(
            IntStream.range(0, 3).mapToLong(index -> skewed.countEventsBefore(index, 99 * SECOND)))
        .containsExactly(6000L, 3000L, 2000L);
  }

  @Test
  void rateStepsFromTheWarmUpRateAtTimeZero() {
    SendSchedule stepped =
        new SendSchedule(10_000, 1000, 2, 0, 1, Duration.ofSeconds(4), Duration.ofSeconds(1));
    assertThat(stepped.countEventsBefore(-1_000_000_000L)).isEqualTo(2000);
    assertThat(stepped.countEventsBefore(0)).isEqualTo(3000);
    assertThat(stepped.countMeasuredEvents()).isEqualTo(10_000);
  }
}
