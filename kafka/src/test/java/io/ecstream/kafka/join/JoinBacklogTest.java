package io.ecstream.kafka.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog of an input, or of the export, causes no loss and no wrong value. */
class JoinBacklogTest extends TopologyFixture {
  @Test
  void keepsAnEventWhoseLabelIsUnreadAtTheEndOfItsWindow() {
    startJoin(1, false);
    sendScoredEvent("a", "label", 1);
    sendEvent("a", "result", 2);
    sendLabel("result", 1);
    for (int second = 0; second < WINDOW_SECONDS + 2; second++) {
      driver.advanceWallClockTime(Duration.ofSeconds(1));
    }
    passRequestedBarrier();
    sendLabel("label", 1);
    sendResult("a", "result", 0.2);
    passRequestedBarrier();

    assertThat(readOutput())
        .containsExactlyInAnyOrder(
            formatOutput("a", "label", 1, 1, 0.1), formatOutput("a", "result", 2, 1, 0.2));
  }

  @Test
  void givesNoLabelToAnEventWhoseIdWasReusedAfterTwoWindows() {
    startJoin(1, false);
    sendScoredEvent("a", "p", 1);
    advanceTimestamp(2 * WINDOW_SECONDS);
    sendScoredEvent("a", "p", 2);
    sendLabel("p", 1);
    assertThat(readOutput()).containsExactly(formatOutput("a", "p", 2, 1, 0.2));
    sendLabel("p", 1);

    assertThat(readOutput()).isEmpty();
    assertThat(readNonzeroCounters()).containsEntry(JoinCounter.EXPIRED_EVENTS, 1L);
  }

  @Test
  void givesAnUnmatchedLabelToNoEventTwoWindowsLater() {
    startJoin(1, false);
    sendLabel("p", 0);
    advanceTimestamp(2 * WINDOW_SECONDS);
    sendScoredEvent("a", "p", 2);
    assertThat(readOutput()).isEmpty();
    sendLabel("p", 1);

    assertThat(readOutput()).containsExactly(formatOutput("a", "p", 2, 1, 0.2));
  }

  @Test
  void givesALateResultToNoLaterEvent() {
    startJoin(1, false);
    sendEvent("a", "p", 1);
    sendLabel("p", 0);
    advanceClock(5 * WINDOW_SECONDS);
    sendEvent("a", "p", 2);
    sendLabel("p", 1);
    sendResult("a", "p", 0.1);
    assertThat(readOutput()).containsExactly("a {'parcel':'p','x':2,'late':1}");
    sendResult("a", "p", 0.2);
    passBarrier();
    sendScoredEvent("a", "p", 3);
    sendLabel("p", 1);

    assertThat(readOutput()).containsExactly(formatOutput("a", "p", 3, 1, 0.3));
  }

  @Test
  void givesAResultThatLagsByOneUseOfTheIdToNoLaterEvent() {
    startJoin(1, false);
    sendEvent("a", "p", 0);
    for (int x = 1; x <= 2; x++) {
      advanceClock(3 * WINDOW_SECONDS);
      sendEvent("a", "p", x);
      sendLabel("p", 1);
      sendResult("a", "p", (x - 1) / 10.0);
    }

    assertThat(readOutput()).doesNotContain(formatOutput("a", "p", 2, 1, 0.1));
  }

  /** The backlog takes several windows, and the first result seems to be that of a new event. */
  @Test
  void givesTheResultsOfASlowBacklogToNoLaterEvent() {
    startJoin(1, false);
    int backlogCount = 8;
    for (int x = 0; x < backlogCount; x++) {
      sendEvent("a", "p", x);
    }
    advanceClock(3 * WINDOW_SECONDS);
    for (int x = 0; x < backlogCount; x++) {
      sendEvent("a", "p", backlogCount + x);
      sendLabel("p", 1);
      sendResult("a", "p", 2 * x / 10.0);
      advanceClock(WINDOW_SECONDS / 3);
      sendResult("a", "p", (2 * x + 1) / 10.0);
      advanceClock(WINDOW_SECONDS / 3);
    }

    assertThat(readOutput())
        .hasSize(backlogCount)
        .noneMatch(event -> event.contains("served_prediction"));
  }

  @Test
  void forgetsAMissingResultAfterALaterEventIsScored() {
    startJoin(1, false);
    sendEvent("a", "p", 1);
    advanceClock(WINDOW_SECONDS + 3);
    sendScoredEvent("a", "later", 1);
    sendLabel("later", 1);
    advanceClock(2 * WINDOW_SECONDS + 3);

    assertStoresAreEmpty();
  }

  @Test
  void writesTheEventsOfAnIdThatIsReusedBeforeEachBarrier() {
    startJoin(1, false);
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < EntryPages.PAGE_ENTRY_COUNT + 100; index++) {
      sendScoredEvent("a", "p", index);
      sendLabel("p", index % 2);
      expected.add(formatOutput("a", "p", index, index % 2, index / 10.0));
      if (index % 50 == 0) {
        passRequestedBarrier();
      }
    }

    List<String> output = new ArrayList<>(readOutputWithoutBarrier());
    assertThat(output).hasSizeGreaterThan(expected.size() - 150);
    output.addAll(readOutput());
    assertThat(output).isEqualTo(expected);
  }

  /** The results follow all labels, as after an outage of the cluster. */
  @ParameterizedTest
  @ValueSource(ints = {1, 1000})
  void writesEveryEventOfAnIdWithSeveralPagesInABacklog(int streamCount) {
    startJoin(1, false);
    List<String> expected = new ArrayList<>();
    for (int index = 0; index < IdJoin.MAX_STEP_ENTRY_COUNT + 10; index++) {
      String stream = "s" + index % streamCount;
      sendEvent(stream, "p", index);
      sendRecord("labels", stream, "{'parcel':'p','late':%d}".formatted(index % 2));
      expected.add(formatOutput(stream, "p", index, index % 2, index / 10.0));
    }
    for (int index = 0; index < expected.size(); index++) {
      sendResult("s" + index % streamCount, "p", index / 10.0);
    }

    assertThat(readOutput()).isEqualTo(expected);
    advanceClock(WINDOW_SECONDS + 2);
    assertStoresAreEmpty();
  }

  @Test
  void expiresEveryEventOfAnIdWithSeveralPages() {
    startJoin(1, false);
    long eventCount = IdJoin.MAX_STEP_ENTRY_COUNT + 10;
    for (int index = 0; index < eventCount; index++) {
      sendScoredEvent("a", "p", index);
    }
    advanceClock(2 * WINDOW_SECONDS + 3);

    assertThat(readNonzeroCounters())
        .isEqualTo(
            Map.of(JoinCounter.KEPT_EVENTS, eventCount, JoinCounter.EXPIRED_EVENTS, eventCount));
    assertStoresAreEmpty();
  }

  /** Each result follows the next event, as it would if the first event had none. */
  @Test
  void writesTheEventsOfAnIdWhoseResultsAlwaysLag() {
    startJoin(1, false);
    for (int index = 0; index < 3 * ResultPairing.MAX_UNPAIRED_RESULT_COUNT; index++) {
      sendEvent("a", "p", index);
      sendLabel("p", 1);
      if (index > 0) {
        sendResult("a", "p", index);
      }
      if (index % 20 == 0) {
        passRequestedBarrier();
      }
    }

    assertThat(readOutput())
        .hasSize(3 * ResultPairing.MAX_UNPAIRED_RESULT_COUNT)
        .noneMatch(event -> event.contains("served_prediction"));
  }

  @Test
  void writesAnEventWhoseResultMayBeThatOfALaterOne() {
    startJoin(1, false);
    for (int x = 1; x <= 2; x++) {
      sendEvent("a", "p", x);
      sendLabel("p", 1);
    }
    sendResult("a", "p", 0.1);
    advanceClock(WINDOW_SECONDS + 3);

    assertThat(readOutput())
        .containsExactly("a {'parcel':'p','x':1,'late':1}", "a {'parcel':'p','x':2,'late':1}");
  }

  /** Otherwise a store that has lost changes of {@code storeName} has the current sentinel. */
  @ParameterizedTest
  @ValueSource(strings = {"entries", "arrivals"})
  void replacesTheSentinelInEachTickWithAChange(String storeName) {
    startJoin(1, false);
    var changelog =
        driver.createOutputTopic(
            "join-%s-changelog".formatted(storeName),
            new ByteArrayDeserializer(),
            new ByteArrayDeserializer());
    changelog.readRecordsToList();
    for (String id : List.of("p", "q")) {
      driver.advanceWallClockTime(Duration.ofMillis(250));
      sendEvent("a", id, 1);
    }

    assertThat(changelog.readKeyValuesToList())
        .filteredOn(record -> record.value == null && record.key[0] == (byte) 0xff)
        .hasSize(2);
  }

  /** A store that has missed the id's tombstone must also have missed that of its sentinel. */
  @Test
  void deletesTheSentinelBeforeAnIdInEachTransaction() {
    startJoin(1, false);
    var changelog =
        driver.createOutputTopic(
            "join-entries-changelog", new ByteArrayDeserializer(), new ByteArrayDeserializer());
    sendResult("a", "p", 0.1);
    advanceClock(2);
    changelog.readRecordsToList();
    advanceClock(WINDOW_SECONDS + 1);

    assertThat(changelog.readKeyValuesToList())
        .filteredOn(record -> record.value == null)
        .extracting(record -> record.key[0])
        .containsExactly((byte) 0xff, (byte) 'p');
  }
}
