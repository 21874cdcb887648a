package io.ecstream.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.status.ClusterStatus.Latency;
import io.ecstream.server.status.ClusterStatus.Stage;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The dashboard of 16 sources, 8 sinks and 1,000 processors, each on its own host. */
@Tag("process")
class DashboardScaleTest extends DashboardFixture {
  private static final int PHONE_WIDTH = 360;

  @BeforeAll
  void setPhoneViewport() {
    browser.setViewport(PHONE_WIDTH, 640);
  }

  @Test
  void showsEveryNodeWithinTheWidthOfAPhone() {
    showState(_ -> {});

    browser.waitForText("#tolerance[data-severity=ok]", "15 sources, 1 controller, 1 sink, 998");
    browser.waitForText("[data-node=sink-7]", "pair 3");
    assertThat(browser.countElements("#groups .processor")).isEqualTo(1_000);
    assertThat(browser.countElements("#identity a")).isEqualTo(7);
    assertThat(browser.readNumber("html", "scrollWidth")).isLessThanOrEqualTo(PHONE_WIDTH);
  }

  @Test
  void needsASinkOfEachPair() {
    showState(state -> state.failedIds = Set.of("sink-1", "sink-2", "sink-7"));
    browser.waitForText("#output[data-severity=ok]", "Results flow");
    browser.waitForText("#tolerance", "One more failure can stop output", "Output needs host");

    showState(state -> state.failedIds = Set.of("sink-6", "sink-7"));
    browser.waitForText("#output[data-severity=error]", "need sink pair 3: sink-6");
    browser.waitForText("#tolerance[data-severity=error]", "sink-7");
  }

  @Test
  void doesNotNeedAPairThatIsJoiningOrHasNoRetainedResults() {
    showState(
        state -> {
          state.failedIds = Set.of("sink-6", "sink-7");
          state.isLastPairRequired = false;
        });

    browser.waitForText("#output[data-severity=ok]", "Results flow");
    browser.waitForText("#tolerance[data-severity=warning]", "Output survives 1 more failure");
  }

  @Test
  void namesThePairThatDelaysResults() {
    showState(
        state -> {
          state.latency = new Latency(12, 177, 369, 400);
          state.stages = List.of(new Stage("scoring", "sink-0", 390));
          state.lastPairLagMs = 350;
          state.slowIds = Set.of("sink-7");
        });

    browser.waitForText(
        "#output", "Sink pair 3 (sink-6, sink-7) was 350 ms behind", "sink-7 on", "took 300 ms");
  }

  @Test
  void showsTheLostResultsOfAnotherPair() {
    showState(state -> state.hasLastPairLostResults = true);

    browser.waitForText("#output[data-severity=error]", "Results are lost", "sink-6 or sink-7");
  }

  @Test
  void statesTheProblemOfAllSourcesOnce() {
    showState(state -> state.refusalReason = "its disk is full");

    browser.waitForText("#input", "source-3, and 12 more: its disk is full");
    assertThat(browser.readTexts("#input").getFirst()).containsOnlyOnce("its disk is full");
  }

  private void showState(Consumer<StatusServer.State> change) {
    server.replaceState(
        change.andThen(
            state -> {
              state.nodeIds = StatusServer.listNodeIds(16, 8, 1_000);
              state.hostCount = state.nodeIds.size();
            }));
    browser.openPage(server.getUrl());
  }
}
