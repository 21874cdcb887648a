package io.ecstream.kafka.join;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.testing.ExpectedFailure;
import java.time.Duration;
import org.junit.jupiter.api.Test;

/**
 * Inputs that the join handles wrongly; journal/bug-join-indistinguishable-inputs.md has the
 * reasons.
 */
class JoinKnownIssueTest extends TopologyFixture {
  @Test
  @ExpectedFailure("an id that is reused before its label looks like a repeated scan")
  void labelsOnlyTheFirstEventOfAnIdThatIsReusedBeforeItsLabel() {
    startJoin(1, false);
    sendScoredEvent("a", "p", 1);
    sendScoredEvent("a", "p", 2);
    sendLabel("p", 1);

    assertThat(readOutput()).containsExactly(formatOutput("a", "p", 1, 1, 0.1));
  }

  @Test
  @ExpectedFailure("the label of an unread event looks like one that overtook the next event")
  void dropsTheLabelOfAnUnreadEvent() {
    startJoin(1, false);
    sendLabel("p", 1);
    sendScoredEvent("a", "p", 2);

    assertThat(readOutput()).isEmpty();
  }

  @Test
  @ExpectedFailure("the result of an unread event looks like that of the next event")
  void dropsTheResultOfAnUnreadEvent() {
    startJoin(1, false);
    sendResult("a", "p", 0.1);
    sendEvent("a", "p", 2);
    sendLabel("p", 1);

    assertThat(readOutput()).doesNotContain(formatOutput("a", "p", 2, 1, 0.1));
  }

  @Test
  @ExpectedFailure("a duplicate label after a reuse looks like the second event's label")
  void dropsADuplicateLabelAfterAReuse() {
    startJoin(1, false);
    for (int x = 1; x <= 2; x++) {
      sendScoredEvent("a", "p", x);
      sendLabel("p", 1);
    }

    assertThat(readOutput()).containsExactly(formatOutput("a", "p", 1, 1, 0.1));
  }

  @Test
  @ExpectedFailure("two labels for two events look like a corrected label of repeated scans")
  void labelsTwoEventsThatPrecedeBothLabels() {
    startJoin(1, false);
    sendScoredEvent("a", "p", 1);
    sendScoredEvent("a", "p", 2);
    sendLabel("p", 0);
    sendLabel("p", 1);

    assertThat(readOutput()).hasSize(2);
  }

  @Test
  @ExpectedFailure("a label waits until every input's backlog and open transactions have ended")
  void writesAnEventWhileAnInputHasABacklog() {
    startJoin(1, false);
    sendScoredEvent("a", "p", 1);
    sendLabel("p", 1);
    driver.advanceWallClockTime(Duration.ofSeconds(5));

    assertThat(readOutputWithoutBarrier()).hasSize(1);
  }

  @Test
  @ExpectedFailure(
      "an id keeps at most maxEntryCount entries, and none is resolved within a backlog")
  void writesEveryEventOfAnIdThatFillsABacklog() {
    maxEntryCount = EntryPages.PAGE_ENTRY_COUNT; // The default would take minutes to reach.
    startJoin(1, false);
    int eventCount = maxEntryCount / 3 + 10;
    for (int index = 0; index < eventCount; index++) {
      sendScoredEvent("a", "p", index);
      sendLabel("p", 1);
    }

    assertThat(readOutput()).hasSize(eventCount);
  }

  @Test
  @ExpectedFailure("a result that never arrives looks like results that lag by one use of the id")
  void pairsResultsAgainAfterEveryIdHadAnUnscoredEvent() {
    startJoin(1, false);
    sendEvent("a", "p", 0);
    for (int x = 1; x <= 3; x++) {
      advanceClock(3 * WINDOW_SECONDS);
      sendScoredEvent("a", "p", x);
      sendLabel("p", 1);
    }

    assertThat(readOutput()).contains(formatOutput("a", "p", 3, 1, 0.3));
  }

  @Test
  @ExpectedFailure(
      "a result counts as lost one window after a later event of its partition is scored")
  void givesAResultOfADelayedExportShardToNoLaterEvent() {
    startJoin(1, false);
    sendEvent("a", "p", 1);
    advanceClock(WINDOW_SECONDS + 3);
    sendScoredEvent("b", "later", 1);
    sendLabel("later", 1);
    advanceClock(2 * WINDOW_SECONDS + 3);
    sendEvent("a", "p", 2);
    sendLabel("p", 1);
    sendResult("a", "p", 0.1);

    assertThat(readOutput()).doesNotContain(formatOutput("a", "p", 2, 1, 0.1));
  }

  @Test
  @ExpectedFailure("the pairing of a prefix compares the timestamps of events and results")
  void givesAnUnscoredEventNoPredictionDespiteASlowClockOfTheExport() {
    startJoin(1, false);
    sendEvent("a", "p", 1);
    sendLabel("p", 1);
    advanceTimestamp(1);
    sendEvent("a", "p", 2);
    sendRecord("results", "a", "{'stream':'a','event_id':'p','probability':0.2}", 500);

    assertThat(readOutput()).doesNotContain(formatOutput("a", "p", 1, 1, 0.2));
  }
}
