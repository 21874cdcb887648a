package io.ecstream.server.source;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.SourceWeight;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.LoadReport;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** One source among others, which all commit every 20 ms. */
final class SourceWeightsTest {
  private static final long STEP_NANOS = 20_000_000;

  private final LatencyMeter meter = new LatencyMeter(0);
  private final SlowStart slowStart = new SlowStart();
  private final SourceWeights weights = new SourceWeights("own", meter, slowStart);
  private long nowNanos;
  private int waitingCallCount;
  private int rangeCount = 1;
  private int producerCount = Integer.MAX_VALUE;

  @Test
  void theWeightFallsGraduallyWhileTheSourceIsSlowAndRisesMoreSlowly() {
    runFor(200, 100, 10, 10, 10);
    assertThat(weights.getOwnWeight()).isEqualTo(60);
    runFor(400, 100, 10, 10, 10);
    assertThat(weights.getOwnWeight()).isZero();

    runFor(2_000, 10, 10, 10, 10);
    assertThat(weights.getOwnWeight()).isBetween(10, 70);
    runFor(2_000, 10, 10, 10, 10);
    assertThat(weights.listReducedWeights()).isEmpty();
  }

  @Test
  void aSourceThatStartsAmongManyProducersRaisesItsWeightSlowly() {
    slowStart.recordStart(true, 0);
    rangeCount = 200;

    runFor(5_000, 10, 10);
    assertThat(weights.getOwnWeight()).isEqualTo(10);
    runFor(9_000, 10, 10);
    assertThat(weights.getOwnWeight()).isEqualTo(50);
    assertThat(slowStart.isWarmingUp(nowNanos)).isTrue();
    runFor(6_000, 10, 10);
    assertThat(slowStart.isWarmingUp(nowNanos)).isFalse();
    assertThat(weights.getOwnWeight()).isEqualTo(100);
  }

  @Test
  void aSourceThatStartsAmongFewProducersHasItsWeightAtOnceAndWarmsUp() {
    slowStart.recordStart(true, 0);
    rangeCount = 200;
    producerCount = 16;

    runFor(3_000, 10, 10);
    assertThat(weights.getOwnWeight()).isEqualTo(100);
    assertThat(slowStart.isWarmingUp(nowNanos)).isTrue();

    runFor(600, 10, 10);
    assertThat(slowStart.isWarmingUp(nowNanos)).isFalse();
  }

  @Test
  void aRunningSourceKeepsItsWeightWhenManyRequestsBegin() {
    slowStart.recordStart(false, 0);
    assertThat(slowStart.isWarmingUp(0)).isFalse();
    nowNanos = 600_000_000;
    rangeCount = 200;

    runFor(1_000, 10, 10);

    assertThat(weights.getOwnWeight()).isEqualTo(100);
  }

  @Test
  void aSourceKeepsItsWeightIfMostSourcesAreAsSlow() {
    runFor(2_000, 100, 10, 100, 100);

    assertThat(weights.getOwnWeight()).isEqualTo(100);
  }

  @Test
  void theReportOfAFailedSourceStopsBeingTheReference() {
    runFor(1_000, 50, 50, 10);
    assertThat(weights.getOwnWeight()).isZero();

    runFor(1_600, 50, 50);

    assertThat(weights.getOwnWeight()).isGreaterThanOrEqualTo(50);
  }

  @ParameterizedTest
  @CsvSource({"60, 60, 0", "60, 10, 100"})
  void slowCopiesLowerTheWeightOnlyIfTwoNodesShareTheDelay(
      long firstMillis, long secondMillis, int expectedWeight) {
    for (int step = 0; step < 100; step++) {
      meter.recordCopy(
          1 + step % 2, 1_000_000 * (step % 2 == 0 ? firstMillis : secondMillis), nowNanos);
      runFor(20, 10, 10, 10);
    }

    assertThat(weights.getOwnWeight()).isEqualTo(expectedWeight);
    assertThat(meter.getLatencyNanos()).isEqualTo(10_000_000);
  }

  @Test
  void oneVeryLateSyncRaisesTheLatencyLikeADelayOf100Millis() {
    runFor(1_000, 10, 10);

    meter.recordLocalSync(2_000_000_000, nowNanos + 2_000_000_000);

    assertThat(meter.getTotalLatencyNanos()).isBetween(40_000_000L, 60_000_000L);
  }

  @Test
  void slowRunsLowerTheWeightOnlyWithoutAFlood() {
    waitingCallCount = 1;
    recordCommit("own", 100, 100);
    runFor(200, 100, 10);
    assertThat(weights.getOwnWeight()).isEqualTo(100);

    runFor(500, 100, 10);
    assertThat(weights.getOwnWeight()).isZero();
  }

  @Test
  void aSourceWithoutRunsLosesItsWeightIfItsPollsAreLate() {
    for (int step = 0; step < 100; step++) {
      nowNanos += STEP_NANOS;
      meter.recordPoll(1_000_000, nowNanos);
      recordCommit("other", 10, 100);
      weights.poll(nowNanos);
    }

    assertThat(weights.getOwnWeight()).isZero();
  }

  @Test
  void aSlowSourceProbesOnlyAfterEventsOfAnotherSource() {
    runFor(1_000, 100, 10);
    recordCommit("own", 100, 0);
    assertThat(weights.needsProbe(250_000_000)).isFalse();

    recordCommit("other", 10, 100);
    assertThat(weights.needsProbe(250_000_000)).isTrue();
  }

  @Test
  void aSourceWithFullWeightProbesRarelyAndOnlyIfAnotherMayBeSlow() {
    runFor(100, 5, 8);
    assertThat(weights.needsProbe(Long.MAX_VALUE)).isFalse();

    runFor(100, 5, 15);
    assertThat(weights.needsProbe(250_000_000)).isFalse();
    assertThat(weights.needsProbe(500_000_000)).isTrue();
  }

  @Test
  void theWeightOfASourceThatStopsCommittingExpires() {
    recordCommit("failed", 100, 30);

    runFor(2_000, 10);
    assertThat(weights.listReducedWeights())
        .containsExactly(SourceWeight.newBuilder().setSourceId("failed").setWeight(30).build());
    assertThat(weights.isSlow("failed")).isTrue();

    runFor(2_000, 10);
    assertThat(weights.listReducedWeights()).isEmpty();
  }

  private void runFor(long durationMillis, long ownMillis, long... otherLatenciesMillis) {
    for (long endNanos = nowNanos + durationMillis * 1_000_000; nowNanos < endNanos; ) {
      nowNanos += STEP_NANOS;
      meter.recordLocalSync(ownMillis * 1_000_000, nowNanos);
      for (int index = 0; index < otherLatenciesMillis.length; index++) {
        recordCommit("other-" + index, otherLatenciesMillis[index], 100);
      }
      weights.poll(nowNanos);
    }
  }

  private void recordCommit(String sourceId, long latencyMillis, int weight) {
    weights.recordCommit(
        CommitRecord.newBuilder()
            .setRecord(
                RecordReference.newBuilder().setId(RecordId.newBuilder().setSourceId(sourceId)))
            .addAllRanges(
                IntStream.range(0, rangeCount)
                    .mapToObj(
                        index ->
                            ProducerRange.newBuilder()
                                .setProducerId("p" + index % producerCount)
                                .build())
                    .toList())
            .setReport(
                LoadReport.newBuilder()
                    .setLatencyMicros(1_000 * latencyMillis)
                    .setWeight(weight)
                    .setWaitingCallCount(waitingCallCount))
            .build(),
        nowNanos);
  }
}
