package io.ecstream.server.sink;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;

/**
 * The window in front of a model of scoring with a capacity and a fixed delay, in steps of 1 ms.
 */
final class CreditWindowTest {
  private static final long FLOOD_PER_MILLI = 1_000_000;

  private final CreditWindow window = new CreditWindow(10, 0);
  private final Queue<Long> delayedOffsets = new ArrayDeque<>();
  private long offeredPerMilli = FLOOD_PER_MILLI;
  private long capacityPerMilli = 1000;
  private int delayMillis = 10;
  private int refillMillis = 1;
  private long peerLimitCount;

  /** The sink does not poll for this part of every 100 ms. */
  private int pauseMillis;

  private long nowMillis;
  private long offeredCount;
  private long endOffset;
  private long servedOffset;
  private long scoredOffset;
  private long maxUnscoredCount;
  private long maxWaitingCount;

  @Test
  void aFloodUsesTheCapacityWithAQueueOfAbout100Millis() {
    runFor(2000);

    assertThat(runFor(10_000)).isEqualTo(10_000 * capacityPerMilli);
    assertThat(maxUnscoredCount).isLessThan(110 * capacityPerMilli);
  }

  @Test
  void theQueueOfAFloodGrowsWithTheSourcesUpTo180Millis() {
    window.setSourceCount(16);
    runFor(3000);

    assertThat(runFor(10_000)).isEqualTo(10_000 * capacityPerMilli);
    assertThat(maxUnscoredCount).isBetween(160 * capacityPerMilli, 190 * capacityPerMilli);
  }

  @Test
  void theQueueFollowsAFallOfTheCapacityWithin3Seconds() {
    runFor(3000);
    capacityPerMilli = 200;
    runFor(3000);

    assertThat(runFor(10_000)).isEqualTo(10_000 * capacityPerMilli);
    assertThat(maxUnscoredCount).isLessThan(110 * capacityPerMilli);
  }

  @Test
  void aQueueFromTheOtherSinksCreditDoesNotCountAsBaseLatency() {
    peerLimitCount = 1000 * capacityPerMilli;
    runFor(10_000);

    assertThat(window.getCreditEndOffset() - scoredOffset).isLessThan(110 * capacityPerMilli);

    peerLimitCount = 0;
    runFor(2000);
    assertThat(runFor(10_000)).isEqualTo(10_000 * capacityPerMilli);
    assertThat(maxUnscoredCount).isLessThan(110 * capacityPerMilli);
  }

  /** The window is twice the base latency, which is the delay and up to one pause. */
  @Test
  void pausesOfTheSinkDoNotMultiplyTheBaseLatency() {
    delayMillis = 200;
    pauseMillis = 70;
    runFor(60_000);

    assertThat(runFor(20_000)).isGreaterThan(16_000 * capacityPerMilli);
    assertThat(maxUnscoredCount).isLessThan(600 * capacityPerMilli);
  }

  @Test
  void aPauseOfTheSinkIsNotAStallOfScoring() {
    runFor(10_000);

    window.poll(scoredOffset, endOffset, (nowMillis + 100) * 1_000_000);

    assertThat(window.getCreditEndOffset() - scoredOffset).isLessThan(110 * capacityPerMilli);
  }

  @Test
  void resultsOfMissedCommitsDoNotRaiseTheRate() {
    runFor(10_000);
    long missedEndOffset = endOffset + 3000 * capacityPerMilli;
    long resumeNanos = (nowMillis + 3000) * 1_000_000;

    window.setOrderStale(true);
    window.poll(scoredOffset, endOffset, resumeNanos);
    window.setOrderStale(false);
    window.poll(scoredOffset, missedEndOffset, resumeNanos + 1_000_000);
    window.poll(missedEndOffset, missedEndOffset, resumeNanos + 2_000_000);

    assertThat(window.getCreditEndOffset() - missedEndOffset).isLessThan(110 * capacityPerMilli);
  }

  @Test
  void theWindowKeepsItsSizeWhileTheOrderIsStale() {
    offeredPerMilli = 800;
    runFor(3000);
    offeredPerMilli = 0;
    window.setOrderStale(true);
    runFor(3000);
    window.setOrderStale(false);
    runFor(1);

    assertThat(window.getCreditEndOffset() - scoredOffset).isBetween(75 * 800L, 85 * 800L);
  }

  @Test
  void aDelayAboveTheTargetDoesNotLowerASteadyRate() {
    offeredPerMilli = 500;
    runFor(3000);
    delayMillis = 250;
    runFor(10_000);

    assertThat(runFor(10_000)).isEqualTo(10_000 * offeredPerMilli);
    assertThat(maxWaitingCount).isZero();
  }

  @Test
  void aDelayInThePartOfTheWindowThatManySourcesLeaveUnusedDoesNotLowerASteadyRate() {
    window.setSourceCount(16);
    refillMillis = 65;
    offeredPerMilli = 500;
    runFor(3000);
    delayMillis = 210;
    runFor(20_000);

    assertThat(runFor(10_000)).isEqualTo(10_000 * offeredPerMilli);
  }

  @Test
  void repeatedStallsOfScoringDoNotDelayProducers() {
    offeredPerMilli = 1000;
    capacityPerMilli = 2200;
    delayMillis = 35;
    runFor(3000);

    for (int round = 0; round < 50; round++) {
      capacityPerMilli = 0;
      runFor(70);
      capacityPerMilli = 2200;
      runFor(70);
    }

    assertThat(maxWaitingCount).isZero();
  }

  @Test
  void theBacklogAbsorbsAnOutageAndDrainsWithoutDelayingProducers() {
    offeredPerMilli = 800;
    runFor(3000);
    capacityPerMilli = 0;
    runFor(500);
    runFor(2000);
    assertThat(maxWaitingCount).isZero();

    capacityPerMilli = 1000;
    runFor(11_000);

    assertThat(maxWaitingCount).isZero();
    assertThat(endOffset - scoredOffset).isLessThan(20 * capacityPerMilli);
  }

  @Test
  void anOutageAdmitsAFloodAtItsEarlierRate() {
    runFor(3000);
    capacityPerMilli = 0;
    runFor(1000);
    long startOffset = endOffset;

    runFor(1500);

    assertThat(endOffset - startOffset).isBetween(1500 * 800L, 1500 * 1100L);
  }

  @Test
  void aLongOutageLiftsTheLimitAfterAFloodToo() {
    runFor(3000);
    capacityPerMilli = 0;
    runFor(3100);

    assertThat(window.getCreditEndOffset()).isEqualTo(Long.MAX_VALUE);
  }

  @Test
  void aBurstBeforeAnIdlePeriodDoesNotLimitALaterOutage() {
    offeredPerMilli = 0;
    offeredCount = 200_000;
    runFor(15_000);
    assertThat(scoredOffset).isEqualTo(offeredCount);

    capacityPerMilli = 0;
    offeredCount += 100_000;
    runFor(500);

    assertThat(endOffset).isEqualTo(offeredCount);
  }

  @Test
  void aSinkThatStartsDuringAnOutageDoesNotDelayProducersWhileTheBacklogDrains() {
    endOffset = 20_000 * capacityPerMilli;
    offeredCount = endOffset;
    offeredPerMilli = 500;
    refillMillis = 30;
    runFor(500);

    runFor(10_000);

    assertThat(maxWaitingCount).isZero();
  }

  /** Returns the number of results. */
  private long runFor(int durationMillis) {
    long startOffset = scoredOffset;
    maxUnscoredCount = 0;
    maxWaitingCount = 0;
    for (int step = 0; step < durationMillis; step++) {
      offeredCount += offeredPerMilli;
      long creditEndOffset = Math.max(window.getCreditEndOffset(), scoredOffset + peerLimitCount);
      long unusedCount = Math.max(0, creditEndOffset - endOffset);
      endOffset += Math.min(offeredCount - endOffset, Math.ceilDiv(unusedCount, refillMillis));
      servedOffset = Math.min(endOffset, servedOffset + capacityPerMilli);
      delayedOffsets.add(servedOffset);
      while (delayedOffsets.size() > delayMillis) {
        scoredOffset = delayedOffsets.remove();
      }
      if (++nowMillis % 100 >= pauseMillis) {
        window.poll(scoredOffset, endOffset, nowMillis * 1_000_000);
      }
      maxUnscoredCount = Math.max(maxUnscoredCount, endOffset - scoredOffset);

      maxWaitingCount = Math.max(maxWaitingCount, offeredCount - endOffset);
    }
    return scoredOffset - startOffset;
  }
}
