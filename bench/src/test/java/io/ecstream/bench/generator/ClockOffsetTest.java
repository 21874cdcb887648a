package io.ecstream.bench.generator;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ClockOffsetTest {
  private static final long MILLISECOND = 1_000_000;
  private static final long TRUE_OFFSET_NANOS = -86_400_000 * MILLISECOND;

  private final ClockOffset offset = new ClockOffset();

  @Test
  void isBehindByTheFastestReplyAndWithinItsStatedError() {
    addReading(0, 1, 40, TRUE_OFFSET_NANOS);
    addReading(100, 30, 2, TRUE_OFFSET_NANOS);
    addReading(200, 9, 9, TRUE_OFFSET_NANOS);
    assertThat(offset.getOffsetNanos()).isEqualTo(TRUE_OFFSET_NANOS - 2 * MILLISECOND);
    assertThat(offset.getErrorNanos()).isEqualTo(3 * MILLISECOND);
  }

  @Test
  void followsADriftOf100PpmForTenMinutes() {
    for (long millis = 0; millis < 600_000; millis += 50) {
      long trueOffsetNanos = TRUE_OFFSET_NANOS - millis * 100;
      addReading(millis, 1, 1, trueOffsetNanos);
      assertThat(offset.getOffsetNanos() - trueOffsetNanos)
          .isBetween(-MILLISECOND, -MILLISECOND / 2);
    }
  }

  private void addReading(long sendMillis, long requestMillis, long replyMillis, long offsetNanos) {
    long arrivalNanos = (sendMillis + requestMillis) * MILLISECOND;
    offset.addReading(
        sendMillis * MILLISECOND,
        arrivalNanos + offsetNanos,
        arrivalNanos + replyMillis * MILLISECOND);
  }
}
