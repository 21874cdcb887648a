package io.ecstream.kafka.join;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.List;
import org.apache.kafka.common.serialization.ByteArrayDeserializer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A backlog causes no loss and no delay, and a store that lacks changes can be detected. */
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

  /** The label belongs to the second event, which Kafka has and the join has not read. */
  @Test
  void writesNoEventWithTheLabelOfAnUnreadEventOfTheSameWindow() {
    startJoin(1, true);
    sendScoredEvent("a", "p", 1);
    sendLabel("p", 1);
    passRequestedBarrier(); // It was requested before these records.
    sendScoredEvent("a", "p", 2);

    assertThat(readOutput()).isEmpty();
    assertThat(readNonzeroCounters()).containsEntry(JoinCounter.AMBIGUOUS_EVENTS, 1L);
  }

  @Test
  void requestsTheBarrierOfAMatchBeforeAnEarlierBarrierArrives() {
    startJoin(1, false);
    addMatchAndTick("p");
    addMatchAndTick("q");
    driver.advanceWallClockTime(Duration.ofMillis(250));
    assertThat(requestedBarriers).as("one earlier barrier, and one per match").hasSize(3);

    passRequestedBarrier();
    assertThat(readOutputWithoutBarrier()).isEmpty();
    passRequestedBarrier();
    assertThat(readOutputWithoutBarrier()).containsExactly(formatOutput("a", "p", 1, 1, 0.1));
    passRequestedBarrier();
    assertThat(readOutputWithoutBarrier()).containsExactly(formatOutput("a", "q", 1, 1, 0.1));
  }

  @Test
  void boundsTheRequestedBarriersDuringABacklog() {
    startJoin(1, false);
    int matchCount = JoinProcessor.MAX_AWAITED_BARRIER_COUNT + 2;
    for (int index = 0; index < matchCount; index++) {
      addMatchAndTick("p" + index);
    }

    assertThat(requestedBarriers).hasSize(JoinProcessor.MAX_AWAITED_BARRIER_COUNT);
    assertThat(readOutput()).hasSize(matchCount);
  }

  /** The label is read after the barriers' requests, so none of them can release its match. */
  @Test
  void keepsAMatchThatCompletesAfterOverlappingBarriersHaveEndedItsWindow() {
    startJoin(1, false);
    sendScoredEvent("a", "late", 2);
    for (int second = 0; second < WINDOW_SECONDS + 2; second++) {
      driver.advanceWallClockTime(Duration.ofSeconds(1));
    }
    addMatchAndTick("p");
    addMatchAndTick("q");
    sendLabel("late", 1);
    for (int count = requestedBarriers.size(); count > 0; count--) {
      passRequestedBarrier();
    }
    assertThat(readOutputWithoutBarrier()).hasSize(2);

    assertThat(readOutput()).containsExactly(formatOutput("a", "late", 2, 1, 0.2));
  }

  private void addMatchAndTick(String id) {
    sendScoredEvent("a", id, 1);
    sendLabel(id, 1);
    driver.advanceWallClockTime(Duration.ofMillis(250));
  }

  /** The result of the first event arrives {@code leadSeconds} before the second event. */
  @ParameterizedTest
  @ValueSource(ints = {-1, 1})
  void givesALateResultToNoLaterEvent(int leadSeconds) {
    startJoin(1, false);
    sendEvent("a", "p", 1);
    advanceClock(5 * WINDOW_SECONDS);
    if (leadSeconds > 0) {
      sendResult("a", "p", 0.1);
      advanceClock(leadSeconds);
    }
    sendEvent("a", "p", 2);
    sendLabel("p", 1);
    if (leadSeconds < 0) {
      advanceClock(-leadSeconds);
      sendResult("a", "p", 0.1);
    }

    assertThat(readOutput()).containsExactly("a {'parcel':'p','x':2,'late':1}");
    assertThat(readNonzeroCounters()).containsEntry(JoinCounter.AMBIGUOUS_PREDICTIONS, 1L);
    sendResult("a", "p", 0.2);
    advanceClock(2 * WINDOW_SECONDS + 3);
    assertStoresAreEmpty();
  }

  @Test
  void givesTheLateResultOfARepeatedEventToNoLaterEvent() {
    startJoin(1, false);
    sendScoredEvent("a", "p", 1);
    sendEvent("a", "p", 1);
    advanceClock(2 * WINDOW_SECONDS + 3);
    sendEvent("a", "p", 2);
    sendLabel("p", 1);
    sendResult("a", "p", 0.1);

    assertThat(readOutput()).containsExactly("a {'parcel':'p','x':2,'late':1}");
  }

  /** The backlog has both uses of the id, and the unread record is the event of {@code lastUse}. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1})
  void writesNoEventWithTheLabelOfAnotherUseOfItsId(int lastUse) {
    startJoin(1, true);
    int firstUse = 1 - lastUse;
    sendScoredEventOfUse(firstUse);
    sendRecord("labels", null, "{'parcel':'p','late':1}", getTimestampOfUse(lastUse));
    passRequestedBarrier(); // It was requested before these records.
    sendScoredEventOfUse(lastUse);

    assertThat(readOutput()).isEmpty();
    assertThat(readDeadLetters()).hasSize(1);
    assertThat(readNonzeroCounters()).containsEntry(JoinCounter.AMBIGUOUS_EVENTS, 1L);
  }

  /** The label is read at the start, or after the barrier that ends the window. */
  @ParameterizedTest
  @ValueSource(ints = {0, WINDOW_SECONDS + 2})
  void writesAMatchWithDistantTimestampsAfterABarrier(int elapsedSeconds) {
    startJoin(1, false);
    sendScoredEventOfUse(0);
    for (int second = 0; second < elapsedSeconds; second++) {
      driver.advanceWallClockTime(Duration.ofSeconds(1));
    }
    passRequestedBarrier();
    passRequestedBarrier();
    sendRecord("labels", null, "{'parcel':'p','late':1}", getTimestampOfUse(1));
    passRequestedBarrier();
    assertThat(readOutputWithoutBarrier()).isEmpty();

    assertThat(readOutput()).containsExactly(formatOutput("a", "p", 0, 1, 0.5));
    advanceClock(2 * WINDOW_SECONDS + 2);
    assertThat(readOutput()).isEmpty();
    assertStoresAreEmpty();
  }

  private void sendScoredEventOfUse(int use) {
    sendRecord("events", "a", "{'parcel':'p','x':%d}".formatted(use), getTimestampOfUse(use));
    sendRecord(
        "results",
        "a",
        "{'stream':'a','event_id':'p','label':null,'probability':0.5}",
        getTimestampOfUse(use));
  }

  private static long getTimestampOfUse(int use) {
    return use * 3_000L * WINDOW_SECONDS;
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
