package io.ecstream.client.receiving;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The delay that one sink's fault adds to a subscriber, and the cost of avoiding it. */
class SinkFaultTest {
  private static final long MAX_DELAY_MILLIS = 50;

  private final ModelSinks model = new ModelSinks();
  private final ModelSinks.Sink sender = model.sinks.get(0);

  @Test
  void withoutAFaultEachResultArrivesOnce() {
    model.runFor(5_000);

    assertThat(model.receivedCount).isEqualTo(model.nextOffset).isGreaterThan(4_990);
  }

  @Test
  void aKillAndARestartOfEachSinkAddNoPause() {
    for (ModelSinks.Sink sink : model.sinks) {
      model.runFor(1_000);
      sink.isKilled = true;
      model.runFor(1_000);
      sink.isKilled = false;
    }

    assertThat(model.maxLatencyMillis).isLessThan(MAX_DELAY_MILLIS);
  }

  /** 50 ms in every 100 is a stutter, and 200 ms are a retransmission timeout. */
  @ParameterizedTest
  @ValueSource(longs = {50, 100, 200, 2_000, 5_000})
  void pausesOfAlternatingSinksAddNoPause(long pauseMillis) {
    model.runFor(1_000);
    for (int count = 0; count < 20; count++) {
      model.sinks.get(count % 2).pausedUntilMillis = model.nowMillis + pauseMillis;
      model.runFor(2 * pauseMillis);
    }

    assertThat(model.maxLatencyMillis).isLessThan(MAX_DELAY_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.01, 0.1, 0.5, 0.95})
  void aLinkBelowTheRateOfTheResultsAddsNoDelay(double linkResultsPerMilli) {
    model.runFor(1_000);
    sender.linkResultsPerMilli = linkResultsPerMilli;
    model.runFor(5_000);

    assertThat(model.maxLatencyMillis).isLessThan(MAX_DELAY_MILLIS);
  }

  @ParameterizedTest
  @ValueSource(doubles = {0.05, 0.5, 4})
  void aBacklogKeepsMostOfTheSubscribersOwnLink(double subscriberResultsPerMilli) {
    model.backlogCount = 1_000_000;
    model.subscriberResultsPerMilli = subscriberResultsPerMilli;
    model.runFor(60_000);

    assertThat((double) model.nextOffset).isGreaterThan(0.85 * subscriberResultsPerMilli * 60_000);
  }

  @Test
  void aPauseDuringABacklogAddsNoPause() {
    model.backlogCount = 1_000_000;
    for (int count = 0; count < 20; count++) {
      model.runFor(700);
      model.sinks.get(count % 2).pausedUntilMillis = model.nowMillis + 200;
    }

    assertThat(model.maxGapMillis).isLessThan(MAX_DELAY_MILLIS);
  }
}
