package io.ecstream.cli.monitoring;

import static java.lang.Double.NaN;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.status.ClusterStatus.Candidate;
import io.ecstream.server.status.ClusterStatus.Challengers;
import io.ecstream.server.status.ClusterStatus.FeatureState;
import io.ecstream.server.status.ClusterStatus.Latency;
import io.ecstream.server.status.ClusterStatus.Quality;
import io.ecstream.server.status.ClusterStatus.SubscriptionLag;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Renders each state of the dashboard in a browser. */
@Tag("process")
class DashboardStatesTest extends DashboardFixture {
  private static final String MARKUP = "<img src=x><i>\"a\" & b</i>";
  private static final int PHONE_WIDTH = 360;
  private static final int PHONE_HEIGHT = 640;

  @BeforeAll
  void setPhoneViewport() {
    browser.setViewport(PHONE_WIDTH, PHONE_HEIGHT);
  }

  @Test
  void showsAHealthyCluster() {
    showState(_ -> {});
    browser.waitForText("#input[data-severity=ok]", "Events are accepted", "1K events/s");
    browser.waitForText("#output[data-severity=ok]", "Results flow", "1K results/s");
    browser.waitForText(
        "#tolerance[data-severity=ok]",
        "Output survives 1 more failure",
        "1 source, 1 controller, 1 sink, 2 processors");
    browser.waitForText(
        "#model[data-severity=ok]", "beats the base rate", "by the served predictions");
    browser.waitForText("[data-node=source-1]", "host-1");
    browser.waitForText("a[href='//localhost:8006/']", "sink-1");
    assertThat(browser.readTexts("#tolerance").getFirst()).doesNotContain("needs host");
  }

  @Test
  void marksTheBestChallengerByTheDelayedLossIfLabelsAreLate() {
    List<Candidate> early =
        List.of(new Candidate("served", 0.48, NaN), new Candidate("fast", 0.44, NaN));
    showState(
        state -> state.challengers = new Challengers("sink-1", 7, 9000, 1, false, NaN, early));
    browser.waitForText(
        "#challengers", "fast (best)", "0.4400", "9,000 labels", "no served prediction");

    showState(state -> state.challengers = new Challengers("sink-1", 7, 9000, 1, true, NaN, early));
    browser.waitForText("#challengers", "not yet measured");
    assertThat(browser.readTexts("#challengers").getFirst()).doesNotContain("best", "null");

    List<Candidate> late =
        List.of(new Candidate("served", 0.48, 0.5), new Candidate("fast", 0.44, 0.65));
    showState(
        state -> state.challengers = new Challengers("sink-1", 7, 9000, 0.9, true, 14.4e6, late));
    browser.waitForText("#challengers", "served (best)", "0.6500", "240 min late", "90%");
  }

  @Test
  void showsAnIdleClusterWithoutLabels() {
    showState(
        state -> {
          state.eventRate = 0;
          state.latency = new Latency(NaN, NaN, NaN, NaN);
          state.quality = new Quality(NaN, NaN, NaN, NaN, NaN, NaN, NaN);
        });
    browser.waitForText("#input[data-severity=ok]", "None arrive now");
    browser.waitForText("#output[data-severity=neutral]", "No new results");
    browser.waitForText("#model[data-severity=neutral]", "quality is unknown");
    assertThat(browser.readTexts("body").getFirst()).doesNotContain("NaN", "null", "undefined");
  }

  @Test
  void namesTheSubscriptionThatFillsTheBacklog() {
    showState(state -> state.backlogBytes = 80);
    browser.waitForText("#input[data-severity=warning]", "may be refused", "80%", "“depot”");

    showState(state -> state.refusalReason = "backlog.max_bytes is reached");
    browser.waitForText("#input[data-severity=warning]", "Some events are refused", "“depot”");
  }

  @Test
  void namesNoSubscriptionIfUnscoredEventsFillTheBacklog() {
    showState(
        state -> {
          state.refusalReason = "backlog.max_bytes is reached";
          state.eventRate = 0;
          state.pendingCount = 9_000_000_000L;
        });
    browser.waitForText(
        "#input[data-severity=error]", "Events are refused", "9,000,000,000 events to score");
  }

  @Test
  void showsAnExpiredSubscriptionButNotAsACause() {
    showState(
        state -> {
          state.subscription = new SubscriptionLag("depot", 5, 0, true);
          state.backlogBytes = 80;
        });
    browser.waitForText("#input", "events to score");
    browser.waitForText("#output[data-severity=warning]", "subscription has expired", "“depot”");
    assertThat(browser.readTexts("#subscriptions td")).containsExactly("depot", "5", "expired");
  }

  @Test
  void namesSourcesThatAreUpButCannotCommit() {
    showState(state -> state.sourceFailure = "its disk is full or failing");
    browser.waitForText(
        "#input[data-severity=error]", "not accepted", "source-1: its disk is full");
  }

  @ParameterizedTest
  @CsvSource({
    "source-0 source-1, error, source-1 on host-1 is down",
    "controller-0 controller-1, error, The controllers have no quorum: controller-0",
    "processor-0 processor-1 processor-2, ok, Fewer than 2 processors are up: processor-0"
  })
  void showsAnOutageOnTheFirstScreenOfAPhone(String failedIds, String inputSeverity, String cause) {
    showState(
        state -> {
          state.failedIds = Set.of(failedIds.split(" "));
          state.sourceFailure = failedIds.contains("controller") ? "no controller answers" : "";
          state.eventRate = 0;
        });
    browser.waitForText("#input[data-severity=" + inputSeverity + "]", "accepted");
    browser.waitForText("#output[data-severity=error]", "Results have stopped", cause);
    browser.waitForText("#tolerance[data-severity=error]", failedIds.split(" "));
    assertThat(browser.readNumber("#tolerance", "getBoundingClientRect().bottom"))
        .isLessThan(PHONE_HEIGHT);
  }

  @Test
  void showsWhichFailureWouldStopOutput() {
    showState(state -> state.failedIds = Set.of("sink-1"));
    browser.waitForText(
        "#tolerance[data-severity=warning]", "One more failure can stop output", "0 sinks");

    showState(state -> state.hostCount = 1);
    browser.waitForText("#tolerance", "Output needs host host-0");
  }

  @Test
  void showsWhichZonesAreDownOrNeeded() {
    showState(state -> state.hasZones = true);
    browser.waitForText(
        "#tolerance[data-severity=ok]", "The cluster survives the loss of any zone");
    browser.waitForText("[data-node=source-1]", "host-1", "zone-1");

    showState(
        state -> {
          state.hasZones = true;
          state.failedIds = Set.of("controller-1", "source-1", "processor-0", "processor-3");
        });
    browser.waitForText(
        "#tolerance[data-severity=warning]",
        "Zone zone-1 is down",
        "The cluster needs zone zone-0, zone-2");

    // Each role would survive zone-0, but the remaining source and sink would share zone-2.
    showState(
        state -> {
          state.hasZones = true;

          state.nodeIds =
              List.of(
                  "controller-0",
                  "controller-1",
                  "controller-2",
                  "source-0",
                  "source-1",
                  "source-2",
                  "sink-0",
                  "processor-0",
                  "sink-1",
                  "processor-1",
                  "processor-2",
                  "processor-3");
          state.failedIds = Set.of("source-1");
        });
    browser.waitForText(
        "#tolerance[data-severity=warning]", "The cluster needs zone zone-0, zone-2");
  }

  @Test
  void showsLostResultsAndASinkWithoutControllers() {
    showState(state -> state.hasLostResults = true);
    browser.waitForText("#output[data-severity=error]", "Results are lost");

    showState(
        state -> {
          state.isHealthy = false;
          state.eventRate = 0;
        });
    browser.waitForText("#output[data-severity=error]", "sink-0 reaches no controller");
  }

  @Test
  void drawsASingleLateSampleAboveTheLatencyTarget() {
    showState(state -> state.latency = new Latency(12, 177, 369, 400));
    browser.waitForText("#output[data-severity=warning]", "Results are late", "10 s is 369 ms");
    browser.waitForText("#latency .note", "last 10 s");
    assertThat(browser.readTexts("#latency b")).containsExactly("12 ms", "369 ms", "400 ms");
    assertThat(browser.readNumber("#latency .limit", "y1.baseVal.value"))
        .isStrictlyBetween(
            browser.readNumber("#latency .series-1 .dot", "points[0].y"),
            browser.readNumber("#latency .series-0 .dot", "points[0].y"));
  }

  @Test
  void showsTheFullDurationOfAStall() {
    showState(
        state -> {
          state.eventRate = 0;
          state.pendingAgeMs = 95_000;
          state.latency = new Latency(NaN, NaN, NaN, NaN);
        });
    browser.waitForText("#output[data-severity=error]", "Results have stopped", "waited 95 s");
    assertThat(browser.readTexts("#latency b")).containsExactly("stalled", "stalled", "≥ 95 s");
    assertThat(
            browser.readNumber(
                "#latency .series-2 .dot",
                "computedStyleMap().get('stroke').toString().indexOf('rgb')"))
        .as("index of a colour in the stroke of the maximum")
        .isZero();
  }

  @Test
  void warnsOfABadModelAndOfChangedData() {
    showState(state -> state.quality = new Quality(0.582, 0.573, 0.75, 0.26, 0.26, 0, 0));
    browser.waitForText(
        "#model[data-severity=warning]",
        "does not beat the base rate",
        "25% of the labels carry no served prediction");

    showState(state -> state.quality = new Quality(0.1, 0.2, 0, 0.97, 0.95, 1.6, 1.6));
    browser.waitForText(
        "#model[data-severity=warning]",
        "mean prediction has risen to 0.970",
        "label rate has risen to 0.950");
  }

  @Test
  void showsTheAgeOfStaleFiguresUntilTheSinkRecovers() {
    showState(state -> state.isRoleThreadBlocked = true);
    browser.waitForText("#summary section[data-severity=error]", "does not answer", " s old");
    assertThat(browser.countElements("[data-severity=ok]")).isZero();
    browser.waitForText("#identity a", "sink-1");

    server.replaceState(_ -> {});
    browser.waitForText("body:not(.stale) #output", "Results flow");
  }

  @Test
  void keepsLongNamesWithMarkupAsTextAndNumbersOnOneLine() {
    String name = MARKUP + "w".repeat(200);
    showState(
        state -> {
          state.subscription = new SubscriptionLag(name, 1_000_000_000, 4_000_000_000L, false);
          state.feature = new FeatureState(name, -12.5, 0.25, 0);
          state.backlogBytes = 80;
        });
    browser.waitForText("#input", MARKUP);
    browser.waitForText("#model", MARKUP);
    assertThat(browser.readTexts("#subscriptions td"))
        .containsExactly(name, "1,000,000,000", "4,000,000,000");
    assertThat(browser.readTexts("#features td")).containsExactly(name, "-12.50", "25%", "0%");
    assertThat(browser.countElements("img, td *, #summary i")).isZero();
    assertThat(browser.readNumber("#subscriptions tr", "offsetHeight")).isLessThan(40);
    assertThat(browser.readNumber("html", "scrollWidth")).isLessThanOrEqualTo(PHONE_WIDTH);
  }

  private void showState(Consumer<StatusServer.State> change) {
    server.replaceState(change);
    browser.openPage(server.getUrl());
  }
}
