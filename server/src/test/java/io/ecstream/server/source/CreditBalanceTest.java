package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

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

    assertThat(takeEventsFor(60)).isBetween(UNUSED_COUNT / 4 - 5, UNUSED_COUNT / 4 + 5);
  }

  @Test
  void aSourceWithMoreLoadTakesAsMuchMoreOfTheUnusedCredit() {
    for (int index = 0; index < 4; index++) {
      sources.recordRun("source-" + index, index == 0 ? 300 : 100, 0, 0);
    }

    assertThat(takeEventsFor(60)).isBetween(UNUSED_COUNT / 2 - 5, UNUSED_COUNT / 2 + 5);
  }

  @Test
  void aSourceWithLittleLoadTakesAsMuchAsTheBusyOnes() {
    for (int index = 0; index < 4; index++) {
      sources.recordRun("source-" + index, index == 0 ? 1 : 1000, 0, 0);
    }

    assertThat(takeEventsFor(60)).isBetween(UNUSED_COUNT / 3 - 5, UNUSED_COUNT / 3 + 5);
  }

  @Test
  void aSourceWithMoreWaitingCallsTakesAsMuchMoreOfTheUnusedCredit() {
    sources.recordRun("source-0", 100, 3, 0);
    sources.recordRun("source-1", 100, 1, 0);

    assertThat(takeEventsFor(60)).isBetween(UNUSED_COUNT * 3 / 4 - 5, UNUSED_COUNT * 3 / 4 + 5);
  }

  @Test
  void aSourceTakesAllOfTheUnusedCreditOnceTheOthersAreIdle() {
    sources.recordRun("source-1", 100, 0, 0);
    nowNanos = 5_000_000_000L;
    sources.recordRun("source-0", 100, 0, nowNanos);

    assertThat(takeEventsFor(1)).isEqualTo(UNUSED_COUNT);
  }

  @Test
  void aSourceWithoutSyncsSlowsDownAndDoesNotReportThrottling() {
    takeEventsFor(100);

    assertThat(takeEventsFor(60)).isBetween(1, UNUSED_COUNT / 3);
    assertThat(credit.isLimitedBySyncs()).isTrue();
  }

  private int takeEventsFor(int durationMillis) {
    int takenCount = 0;
    for (int step = 0; step < durationMillis; step++) {
      nowNanos += 1_000_000;
      credit.recordCredit(UNUSED_COUNT, nowNanos);
      credit.updateMeans(nowNanos);
      credit.refillBalance(0, nowNanos);
      while (credit.tryTakeEvents(1, false)) {
        takenCount++;
      }
    }
    return takenCount;
  }
}
