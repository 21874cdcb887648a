package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One source in front of a window of 80 ms of the initial load, in steps of 1 ms. */
final class SteadyCreditTest {
  private static final int LOAD_PER_MILLI = 100;
  private static final int WINDOW_COUNT = 80 * LOAD_PER_MILLI;

  private final CompetingSources sources = new CompetingSources("source-0", 0);
  private final CreditBalance credit = new CreditBalance(1, sources, 0);
  private long nowNanos;
  private long waitingCount;
  private long endOffset;
  private long scoredOffset;
  private long maxUnscoredCount;

  @BeforeEach
  void carrySteadyLoad() {
    credit.setPacedSourceCount(2);
    runFor(3000, LOAD_PER_MILLI, LOAD_PER_MILLI * 5 / 4);
  }

  @Test
  void aStallOf400MillisThrottlesNothing() {
    for (int millis = 0; millis < 400; millis++) {
      runFor(1, LOAD_PER_MILLI, 0);

      assertThat(waitingCount).as("after %d ms", millis).isZero();
    }
  }

  @Test
  void aFloodDuringAStallIsAdmittedAtTheSteadyRate() {
    runFor(200, 100 * LOAD_PER_MILLI, 0);

    assertThat(maxUnscoredCount).isBetween(200L * LOAD_PER_MILLI, 400L * LOAD_PER_MILLI);
  }

  @Test
  void aFloodReturnsToTheWindow() {
    runFor(500, 100 * LOAD_PER_MILLI, 2 * LOAD_PER_MILLI);
    runFor(20_000, 100 * LOAD_PER_MILLI, 2 * LOAD_PER_MILLI);

    assertThat(maxUnscoredCount).isLessThanOrEqualTo(WINDOW_COUNT);
  }

  @Test
  void theSteadyRateIsDiscardedOnceTheCapacityIsLower() {
    runFor(3000, LOAD_PER_MILLI, LOAD_PER_MILLI / 2);
    runFor(5000, LOAD_PER_MILLI, LOAD_PER_MILLI / 2);

    assertThat(maxUnscoredCount).isLessThanOrEqualTo(WINDOW_COUNT);
  }

  private void runFor(int durationMillis, int offeredPerMilli, int capacityPerMilli) {
    maxUnscoredCount = 0;
    for (int step = 0; step < durationMillis; step++) {
      nowNanos += 1_000_000;
      waitingCount += offeredPerMilli;
      credit.recordCredit(scoredOffset + WINDOW_COUNT, nowNanos);
      credit.updateMeans(endOffset, nowNanos);
      credit.refillBalance(endOffset, nowNanos);
      int takenCount = 0;
      while (takenCount < waitingCount && credit.tryTakeEvents(1, false)) {
        takenCount++;
      }
      waitingCount -= takenCount;
      if (waitingCount > 0) {
        var _ = credit.tryReportThrottling(nowNanos);
      }
      credit.recordSync(takenCount);
      sources.recordRun("source-0", takenCount, 0, nowNanos);
      endOffset += takenCount;
      scoredOffset = Math.min(endOffset, scoredOffset + capacityPerMilli);
      maxUnscoredCount = Math.max(maxUnscoredCount, endOffset - scoredOffset);
    }
  }
}
