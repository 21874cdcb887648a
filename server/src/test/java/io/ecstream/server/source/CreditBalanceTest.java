package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** One of four sources, with 1,000 events of unused credit, in steps of 1 ms. */
final class CreditBalanceTest {
  private static final int UNUSED_COUNT = 1000;

  private final CompetingSources sources = new CompetingSources("source-0", 0);
  private final CreditBalance credit = new CreditBalance(10, sources, 0);
  private long nowNanos;

  @BeforeEach
  void setSourceCount() {
    credit.setPacedSourceCount(4);
  }

  @Test
  void competingSourcesTakeEqualPartsOfTheUnusedCredit() {
    for (int index = 0; index < 4; index++) {
      sources.recordRun("source-" + index, 100, 0, 0);
    }

    assertShare(UNUSED_COUNT / 4);
  }

  @Test
  void aSourceWithMoreLoadTakesAsMuchMoreOfTheUnusedCredit() {
    for (int index = 0; index < 4; index++) {
      sources.recordRun("source-" + index, index == 0 ? 300 : 100, 0, 0);
    }

    assertShare(UNUSED_COUNT / 2);
  }

  @Test
  void aSourceWithLittleLoadTakesAsMuchAsTheBusyOnes() {
    for (int index = 0; index < 4; index++) {
      sources.recordRun("source-" + index, index == 0 ? 1 : 1000, 0, 0);
    }

    assertShare(UNUSED_COUNT / 3);
  }

  @Test
  void aSourceWithMoreWaitingCallsTakesAsMuchMoreOfTheUnusedCredit() {
    sources.recordRun("source-0", 100, 3, 0);
    sources.recordRun("source-1", 100, 1, 0);

    assertShare(UNUSED_COUNT * 3 / 4);
  }

  @Test
  void aSourceTakesAllOfTheUnusedCreditOnceTheOthersAreIdle() {
    sources.recordRun("source-1", 100, 0, 0);
    nowNanos = 5_000_000_000L;
    sources.recordRun("source-0", 100, 0, nowNanos);

    assertThat(takeEventsFor(1, true)).isEqualTo(UNUSED_COUNT);
  }

  @Test
  void aSourceWithoutSyncsSlowsDownAndDoesNotReportThrottling() {
    takeEventsFor(100, false);

    assertThat(takeEventsFor(60, false)).isBetween(1, UNUSED_COUNT / 3);
    assertThat(credit.tryReportThrottling(nowNanos)).isFalse();
  }

  @Test
  void aQueueOfUnsyncedEventsDoesNotRaiseItsOwnLimit() {
    assertThat(takeEventsFor(2000, false)).isBetween(UNUSED_COUNT - 5, UNUSED_COUNT + 1);
  }

  @Test
  void theEventsOfTheBaseLatencyDoNotCountAsAQueue() {
    credit.setBaseLatency(500_000_000);
    takeEventsFor(500, true);

    assertThat(takeEventsFor(120, false)).isGreaterThan(2 * UNUSED_COUNT);
    assertThat(credit.tryReportThrottling(nowNanos)).isTrue();
  }

  @Test
  void aSourceWhoseSyncsStopUnderASteadyLoadDoesNotReportThrottling() {
    takeEventsFor(1000, true);
    takeEventsFor(20, false);

    advanceWithoutSyncs(20);

    assertThat(credit.tryReportThrottling(nowNanos)).isFalse();
  }

  @Test
  void throttlingThatHasBegunWithTheSyncsOnTimeContinuesWhileTheyAreOverdue() {
    takeEventsFor(1000, true);
    takeEventsFor(20, false);
    assertThat(credit.tryReportThrottling(nowNanos)).isTrue();

    advanceWithoutSyncs(20);
    assertThat(credit.tryReportThrottling(nowNanos)).isTrue();

    advanceWithoutSyncs(1000);
    assertThat(credit.tryReportThrottling(nowNanos)).isFalse();
  }

  private void advanceWithoutSyncs(int durationMillis) {
    nowNanos += durationMillis * 1_000_000L;
    credit.updateMeans(0, nowNanos);
  }

  /** The lookahead adds 4% in the first refill period. */
  private void assertShare(int expectedCount) {
    assertThat(takeEventsFor(60, true) / 1.04).isCloseTo(expectedCount, within(5.0));
  }

  private int takeEventsFor(int durationMillis, boolean syncsAtOnce) {
    int takenCount = 0;
    for (int step = 0; step < durationMillis; step++) {
      nowNanos += 1_000_000;
      credit.recordCredit(UNUSED_COUNT, nowNanos);
      credit.updateMeans(0, nowNanos);
      credit.refillBalance(0, nowNanos);
      while (credit.tryTakeEvents(1, false)) {
        takenCount++;
        credit.recordSync(syncsAtOnce ? 1 : 0);
      }
    }
    return takenCount;
  }
}
