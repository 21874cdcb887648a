package io.ecstream.client.sending;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.client.sending.ModelSources.Source;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** What the faults of one source, and delays that all share, cost in latency and traffic (P8). */
class SourceFaultTest {
  private static final long FAULT_MILLIS = 20_000;

  @ParameterizedTest
  @ValueSource(strings = {"killed", "paused", "blocked", "slow", "narrow", "lossy", "slow commit"})
  void aFaultOfTheAssignedSourceCostsAtMost100Millis(String fault) {
    ModelSources run = startRun(2);
    Source source = run.sources.get(0);
    long endMillis = run.nowMillis + FAULT_MILLIS;
    switch (fault) {
      case "killed" -> source.isKilled = true;
      case "paused" -> source.pausedUntilMillis = endMillis;
      case "blocked" -> source.linkStalledUntilMillis = endMillis;
      case "slow" -> source.linkRequestsPerMilli = 0.1 * ModelSources.REQUESTS_PER_MILLI;
      case "narrow" -> source.linkRequestsPerMilli = 0.9 * ModelSources.REQUESTS_PER_MILLI;
      case "slow commit" -> source.commitMillis = 300;
      default -> {}
    }
    while (run.nowMillis < endMillis) {
      // A retransmission timeout twice a second.
      if (fault.equals("lossy") && run.random.nextInt(50) == 0) {
        source.linkStalledUntilMillis = run.nowMillis + 200;
      }
      run.runFor(10);
    }
    source.isKilled = false;
    source.linkRequestsPerMilli = 3 * ModelSources.REQUESTS_PER_MILLI;
    source.commitMillis = 10;
    run.runFor(10_000);

    assertThat(run.maxLatencyMillis).isLessThan(100);
    assertThat(run.sentCount).isLessThan(run.addedCount * 11 / 10);
    assertThat(run.sender.getActiveSourceIndex()).isZero();
  }

  /** The simulation's SlowSourceTest shows that such a source reports no weight. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aSourceThatStuttersGetsAlmostNoRequests(boolean isThrottled) {
    ModelSources run = startRun(2);
    Source source = run.sources.get(0);
    source.isThrottled = isThrottled;
    source.weight = 0;
    int activeCount = 0;

    for (int round = 0; round < 200; round++) {
      source.pausedUntilMillis = run.nowMillis + 50;
      run.runFor(100);
      activeCount += run.sender.getActiveSourceIndex() == 0 ? 1 : 0;
    }

    assertThat(activeCount).isLessThan(3);
    source.weight = 100;
    run.runFor(2_000);
    assertThat(run.sender.getActiveSourceIndex()).isZero();
  }

  @Test
  void aThrottledProducerLeavesASourceThatStuttersAtItsFullWeight() {
    ModelSources run = startRun(2);
    for (Source source : run.sources) {
      source.isThrottled = true;
      source.commitMillis = 100;
    }
    run.runFor(2_000);
    int activeCount = 0;

    for (int round = 0; round < 200; round++) {
      run.sources.get(0).pausedUntilMillis = run.nowMillis + 50;
      run.runFor(100 + round % 7);
      activeCount += run.sender.getActiveSourceIndex() == 0 ? 1 : 0;
    }

    // A producer that is not throttled returns for 17 of these rounds, to try the source again.
    assertThat(activeCount).isLessThan(25);
  }

  @ParameterizedTest
  @CsvSource({"2, 450", "16, 450", "16, 1500"})
  void anElectionSendsARequestToTwoSourcesAtMost(int sourceCount, long stallMillis) {
    ModelSources run = startRun(sourceCount);
    long extraCount = run.sentCount - run.addedCount;
    run.commitsStalledUntilMillis = run.nowMillis + stallMillis;

    run.runFor(stallMillis + 5_000);

    assertThat((double) (run.sentCount - run.addedCount - extraCount))
        .isLessThan(ModelSources.REQUESTS_PER_MILLI * (double) stallMillis);
    assertThat(run.maxLatencyMillis).isLessThan(stallMillis + 50);
  }

  @ParameterizedTest
  @CsvSource({"2, 100", "2, 300", "2, 1000", "16, 100", "16, 300", "16, 1000"})
  void aSlowCommitOfAllSourcesAddsLittleTraffic(int sourceCount, long commitMillis) {
    ModelSources run = startRun(sourceCount);
    run.sources.forEach(source -> source.commitMillis = commitMillis);

    run.runFor(FAULT_MILLIS);

    double offeredCount = ModelSources.REQUESTS_PER_MILLI * FAULT_MILLIS;
    assertThat((double) (run.sentCount - run.addedCount)).isLessThan(0.25 * offeredCount);
    assertThat(run.maxLatencyMillis).isLessThan(2 * commitMillis + 100);
  }

  @ParameterizedTest
  @ValueSource(longs = {100, 3_000})
  void aThrottledWaitCausesNoHedge(long commitMillis) {
    ModelSources run = startRun(2);
    run.sources.get(0).isThrottled = true;
    run.sources.get(0).commitMillis = commitMillis;

    run.runFor(FAULT_MILLIS);

    assertThat(run.failoverCount).isZero();
    assertThat(run.sender.getActiveSourceIndex()).isZero();
  }

  private static ModelSources startRun(int sourceCount) {
    ModelSources run = new ModelSources(sourceCount);
    run.runFor(10_000);
    assertThat(run.sentCount).isEqualTo(run.addedCount);
    run.maxLatencyMillis = 0;
    return run;
  }
}
