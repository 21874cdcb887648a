package io.ecstream.kafka.join;

import static io.ecstream.kafka.join.JoinCounter.AMBIGUOUS_EVENTS;
import static io.ecstream.kafka.join.JoinCounter.CONFLICTING_EVENTS;
import static io.ecstream.kafka.join.JoinCounter.CONFLICTING_LABELS;
import static io.ecstream.kafka.join.JoinCounter.DUPLICATE_EVENTS;
import static io.ecstream.kafka.join.JoinCounter.DUPLICATE_LABELS;
import static io.ecstream.kafka.join.JoinCounter.DUPLICATE_RESULTS;
import static io.ecstream.kafka.join.JoinCounter.KEPT_EVENTS;
import static io.ecstream.kafka.join.JoinCounter.LABELLED_EVENTS;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.testing.ExpectedFailure;
import java.util.Map;
import org.apache.kafka.common.header.internals.RecordHeaders;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.test.TestRecord;
import org.junit.jupiter.api.Test;

/** Within two windows, an id names one event, one result and one label. */
class IdConflictTest extends TopologyFixture {
  @Test
  void ignoresAndCountsIdenticalRepeats() {
    startJoin(1, false);
    for (int count = 0; count < 2; count++) {
      sendEvent("a", "p", 1);
      sendResult("a", "p", 0.1 + count);
      sendLabel("p", 1);
      advanceClock(WINDOW_SECONDS + 2);
    }

    assertThat(readOutput()).containsExactly(formatOutput("a", "p", 1, 1, 0.1));
    assertThat(readNonzeroCounters())
        .containsOnlyKeys(
            KEPT_EVENTS, LABELLED_EVENTS, DUPLICATE_EVENTS, DUPLICATE_RESULTS, DUPLICATE_LABELS)
        .allSatisfy((_, count) -> assertThat(count).isOne());
  }

  @Test
  void stopsAtAnotherEventUntilTheEndOfTheSecondWindow() {
    startJoin(1, false);
    sendScoredEvent("a", "p", 1);
    sendLabel("p", 1);
    advanceClock(2 * WINDOW_SECONDS - 1);

    assertThatThrownBy(() -> sendEvent("a", "p", 2))
        .rootCause()
        .hasMessageContainingAll(
            "topic 'events', partition 0, offset ",
            "the id 'p' already names a different event",
            "label_id",
            "--dead-letter-topic");
  }

  @Test
  void acceptsTheIdAgainAfterTwoWindows() {
    startJoin(1, false);
    sendScoredEvent("a", "p", 1);
    advanceClock(2 * WINDOW_SECONDS + 3);
    sendScoredEvent("b", "p", 2);
    sendLabel("p", 1);

    assertThat(readOutput()).containsExactly(formatOutput("b", "p", 2, 1, 0.2));
  }

  @Test
  void stopsAtAnotherLabel() {
    startJoin(1, false);
    sendLabel("p", 1);

    assertThatThrownBy(() -> sendLabel("p", 0))
        .rootCause()
        .hasMessageContainingAll("topic 'labels'", "the id 'p' already has a different label");
  }

  @Test
  void writesADeadLetterAndDropsTheWaitingEvent() {
    startJoin(1, true);
    sendScoredEvent("a", "p", 1);
    String event = "{\"parcel\":\"p\",\"x\":2}";
    byte[] trace = "17".getBytes(UTF_8);
    driver
        .createInputTopic("events", new StringSerializer(), new StringSerializer())
        .pipeInput(new TestRecord<>("a", event, new RecordHeaders().add("trace", trace)));
    sendLabel("p", 1);
    sendLabel("p", 0);

    assertThat(readOutput()).isEmpty();
    assertThat(readDeadLetters())
        .satisfiesExactly(
            letter -> {
              assertThat(letter.key() + letter.value()).isEqualTo("a" + event);
              assertThat(letter.headers().lastHeader("trace").value()).isEqualTo(trace);
              assertThat(letter.headers().lastHeader("ecstream.topic").value())
                  .asString()
                  .isEqualTo("events");
            },
            letter -> assertThat(letter.value()).isEqualTo("{\"parcel\":\"p\",\"late\":0}"));
    assertThat(readNonzeroCounters())
        .isEqualTo(
            Map.of(
                KEPT_EVENTS,
                1L,
                AMBIGUOUS_EVENTS,
                1L,
                CONFLICTING_EVENTS,
                1L,
                CONFLICTING_LABELS,
                1L));
  }

  /** The limit of the rule: these are also the records of a label that overtook its event. */
  @Test
  void cannotDetectTheReuseOfAnIdWhoseEarlierEventItNeverRead() {
    startJoin(1, false);
    sendLabel("p", 1);
    sendScoredEvent("a", "p", 2);

    assertThat(readOutput()).containsExactly(formatOutput("a", "p", 2, 1, 0.2));
  }

  @Test
  @ExpectedFailure("the join writes a match before the window of its label has ended")
  void givesALabelThatPrecedesItsEventToNoEarlierEvent() {
    startJoin(1, true);
    sendScoredEvent("a", "p", 1);
    sendLabel("p", 1);
    advanceClock(WINDOW_SECONDS / 2);
    sendScoredEvent("a", "p", 2);

    assertThat(readOutput()).doesNotContain(formatOutput("a", "p", 1, 1, 0.1));
  }

  @Test
  void takesNoLabelOrResultOfAnotherStream() {
    startJoin(1, true);
    sendScoredEvent("a", "p", 1);
    sendRecord("labels", null, "{'parcel':'p','depot':'b','late':1}");
    sendEvent("a", "q", 1);
    sendResult("b", "q", 0.5);
    sendLabel("q", 1);

    assertThat(readOutput()).isEmpty();
    assertThat(skippedRecords).hasSize(2).allMatch(problem -> problem.contains("--match-streams"));
  }

  @Test
  void requiresTheStreamFieldOfALabelToMatchStreams() {
    matchesStreams = true;
    startJoin(1, false);

    assertThatThrownBy(() -> sendRecord("labels", "a", "{'parcel':'p','late':1}"))
        .rootCause()
        .hasMessageContaining("field 'depot' is absent, which --match-streams requires");
  }

  @Test
  void detectsAConflictWithAGroupLabelFromBeforeItMatchedStreams() {
    startJoin(1, false);
    sendRecord("labels", null, "{'label_id':'bag','depot':'a','late':1}");
    matchesStreams = true;
    restartJoin();
    sendRecord("labels", null, "{'label_id':'bag','depot':'a','late':1}");
    sendRecord("labels", null, "{'label_id':'bag','depot':'b','late':0}");

    assertThat(readNonzeroCounters()).isEqualTo(Map.of(DUPLICATE_LABELS, 1L));
    assertThatThrownBy(() -> sendRecord("labels", null, "{'label_id':'bag','depot':'a','late':0}"))
        .rootCause()
        .hasMessageContaining("the label_id 'bag' already has a different label");
  }

  @Test
  void keepsItsStateWhenItStartsToMatchStreams() {
    startJoin(1, false);
    sendScoredEvent("a", "p", 1);
    sendScan("a", "q", "box", 3);
    sendScan("b", "r", "box", 4);
    sendRecord("labels", null, "{'label_id':'bag','depot':'a','late':1}");
    matchesStreams = true;
    restartJoin();
    sendScoredEvent("b", "p", 2);
    sendRecord("labels", null, "{'parcel':'p','depot':'b','late':0}");
    sendRecord("labels", null, "{'parcel':'p','depot':'a','late':1}");
    sendRecord("labels", null, "{'label_id':'box','depot':'b','late':0}");
    sendScan("a", "s", "bag", 5);
    sendScan("b", "s", "bag", 6);

    assertThat(readOutput())
        .containsExactly(
            formatOutput("b", "p", 2, 0, 0.2),
            formatOutput("a", "p", 1, 1, 0.1),
            formatScanOutput("b", "r", "box", 4, 0),
            formatScanOutput("a", "s", "bag", 5, 1));
    matchesStreams = false;
    assertThatThrownBy(
            () -> {
              restartJoin();
              passBarrier();
            })
        .rootCause()
        .hasMessageContaining("was written with --match-streams");
  }
}
