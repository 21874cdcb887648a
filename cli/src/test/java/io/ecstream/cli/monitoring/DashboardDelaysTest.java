package io.ecstream.cli.monitoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.status.ClusterStatus.Latency;
import io.ecstream.server.status.ClusterStatus.Stage;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** The dashboard's explanations of late results, in a browser. */
@Tag("process")
class DashboardDelaysTest extends DashboardFixture {
  private static final Set<String> OTHER_IDS =
      Set.copyOf(StatusServer.NODE_IDS.stream().filter(id -> !id.equals("sink-0")).toList());

  @Test
  void namesTheHolderOfASlowStoreStageAndNoToleratedFailure() {
    showLateResults(
        state -> {
          state.failedIds = Set.of("processor-0", "controller-1");
          state.stages =
              List.of(
                  new Stage("queue", "source-0", 420),
                  new Stage("store", "source-0", 380),
                  new Stage("sync", "source-0", 4),
                  new Stage("sync", "sink-1", 379),
                  new Stage("process", "sink-0", 60));
        });
    browser.waitForText(
        "#output", "slow stage is store", "380 ms at source-0", "sink-1 took 379 ms to sync");
    assertThat(browser.readTexts("#output").getFirst())
        .doesNotContain("processor-0", "controller-1", "source-0 took");
  }

  @Test
  void namesProcessorsOnlyBeyondTheParity() {
    List<Stage> stages =
        List.of(new Stage("decode", "sink-0", 391), new Stage("process", "sink-0", 390));
    showLateResults(
        state -> {
          state.stages = stages;
          state.failedIds = Set.of("processor-0");
          state.slowIds = Set.of("processor-1");
        });
    browser.waitForText("#output", "slow stage is process");
    assertThat(browser.readTexts("#output").getFirst()).doesNotContain("processor-");

    showLateResults(
        state -> {
          state.stages = stages;
          state.failedIds = Set.of("processor-0");
          state.slowIds = Set.of("processor-1", "processor-2");
        });
    browser.waitForText(
        "#output", "processor-1 on host-2 took 300 ms to answer", "processor-0 on host-1 is down");
  }

  @Test
  void aStartingOrSlowSinkDoesNotReportAnOutage() {
    showLateResults(
        state -> {
          state.failedIds = OTHER_IDS;
          state.isStarting = true;
          state.uptimeMs = 500;
        });
    assertNoOutage("sink-0 is starting");

    showLateResults(
        state -> {
          state.failedIds = OTHER_IDS;
          state.pauseMs = 3000;
          state.isRecovering = true;
        });
    assertNoOutage("sink-0 is slow", "stalled for 3.0 s");

    showLateResults(state -> state.slowIds = OTHER_IDS);
    assertNoOutage("sink-0 is slow", "network link");
  }

  @Test
  void namesOnlyTheSourceWhoseStallMadeItsStageSlow() {
    showLateResults(
        state -> {
          state.slowIds = Set.of("controller-1");
          state.stages =
              List.of(new Stage("commit", "source-0", 2200), new Stage("pause", "source-0", 2190));
        });
    browser.waitForText("#output", "slow stage is commit", "source-0 stalled for 2.2 s");
    assertThat(browser.readTexts("#output").getFirst()).doesNotContain("controller-1");
  }

  @Test
  void anEarlierStallOfTheSinkHidesNoFailure() {
    showLateResults(
        state -> {
          state.pauseMs = 300;
          state.failedIds = Set.of("processor-0");
        });
    browser.waitForText("#output", "sink-0 is slow");
    browser.waitForText("#tolerance", "processor-0 on host-1 is down");

    showLateResults(
        state -> {
          state.pauseMs = 300;
          state.failedIds = Set.of("processor-0", "processor-1", "processor-2");
        });
    browser.waitForText("#output[data-severity=error]", "Results have stopped");
  }

  @Test
  void aSinkWithoutOtherNodesReportsAnError() {
    showLateResults(state -> state.failedIds = OTHER_IDS);
    browser.waitForText("#output[data-severity=error]", "sink-0 reaches no other node");

    showLateResults(
        state -> {
          state.failedIds = Set.of("controller-0", "controller-1");
          state.isStarting = true;
        });
    browser.waitForText("#output[data-severity=error]", "cannot finish starting", "controller-1");
  }

  private void assertNoOutage(String... expectedTexts) {
    browser.waitForText("#output", expectedTexts);
    assertThat(browser.countElements("#summary [data-severity=error]")).isZero();
  }

  private void showLateResults(Consumer<StatusServer.State> change) {
    server.replaceState(change.andThen(state -> state.latency = new Latency(12, 177, 400, 420)));
    browser.openPage(server.getUrl());
  }
}
