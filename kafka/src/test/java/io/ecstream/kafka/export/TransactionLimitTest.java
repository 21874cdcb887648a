package io.ecstream.kafka.export;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TransactionLimitTest {
  private static final Duration TIMEOUT = Duration.ofSeconds(60);
  private static final Duration COMMIT_LATENCY = Duration.ofMillis(20);

  private final TransactionLimit limit = new TransactionLimit(TIMEOUT);

  @ParameterizedTest
  @ValueSource(longs = {10_000, 100_000, 1_000_000})
  void keepsTransactionsWithinTheTimeoutUnderAQuota(long bytesPerSecond) {
    // A broker starts to throttle after the quota of its window of 11 s.
    long burstBytes = 11 * bytesPerSecond;
    for (int index = 0; index < 30; index++) {
      long byteCount = limit.getMaxBytes();
      long throttledBytes = Math.max(0, byteCount - burstBytes);
      burstBytes -= byteCount - throttledBytes;
      Duration elapsed = COMMIT_LATENCY.plusMillis(1000 * throttledBytes / bytesPerSecond);
      assertThat(elapsed).isLessThan(TIMEOUT.dividedBy(2));
      limit.recordSegment(byteCount, elapsed.toNanos());
    }

    assertThat(limit.getMaxBytes()).isGreaterThan(bytesPerSecond);
  }

  @Test
  void allowsSeveralSegmentsOnlyWhileTheWritesAreFast() {
    TransactionLimit minuteLimit = new TransactionLimit(Duration.ofMinutes(1));
    assertThat(minuteLimit.allowsFurtherSegment(minuteLimit.getMaxBytes(), 0)).isFalse();
    minuteLimit.recordSegment(16 << 20, 1);
    assertThat(minuteLimit.allowsFurtherSegment(minuteLimit.getMaxBytes(), 0)).isTrue();
    assertThat(
            minuteLimit.allowsFurtherSegment(
                minuteLimit.getMaxBytes(), Duration.ofSeconds(1).toNanos()))
        .isFalse();
    minuteLimit.recordSegment(16 << 20, Duration.ofSeconds(16).toNanos());
    assertThat(minuteLimit.allowsFurtherSegment(minuteLimit.getMaxBytes(), 0)).isFalse();
  }

  @Test
  void endsATransactionThatHasCaughtUp() {
    limit.recordSegment(16 << 20, 1);

    assertThat(limit.allowsFurtherSegment(1 << 20, 0)).isFalse();
  }

  @Test
  void ignoresASmallFastTransaction() {
    limit.recordSegment(limit.getMaxBytes(), COMMIT_LATENCY.toNanos());
    long expectedBytes = limit.getMaxBytes();

    limit.recordSegment(100, COMMIT_LATENCY.toNanos());

    assertThat(limit.getMaxBytes()).isEqualTo(expectedBytes);
  }
}
