package io.ecstream.kafka.join;

import static io.ecstream.kafka.join.JoinCounter.EXPIRED_EVENTS;
import static io.ecstream.kafka.join.JoinCounter.EXPIRED_LABELS;
import static io.ecstream.kafka.join.JoinCounter.KEPT_EVENTS;
import static io.ecstream.kafka.join.JoinCounter.LABELLED_EVENTS;
import static io.ecstream.kafka.join.JoinCounter.UNMATCHED_LABELS;
import static io.ecstream.kafka.join.JoinCounter.UNSCORED_EVENTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.kafka.format.EventFormat;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.apache.kafka.common.serialization.StringSerializer;
import org.junit.jupiter.api.Test;

/** What the join writes, expires and refuses. */
class JoinTopologyTest extends TopologyFixture {
  @Test
  void labelsAnEventInEveryOrderOfArrival() {
    startJoin(1, false);
    for (String order : List.of("ERL", "ELR", "REL", "RLE", "LER", "LRE")) {
      for (int index = 0; index < order.length(); index++) {
        assertThat(readOutput()).isEmpty();
        switch (order.charAt(index)) {
          case 'E' -> sendEvent("a", order, 7);
          case 'R' -> sendResult("a", order, 0.25);
          default -> sendLabel(order, 1);
        }
      }
      assertThat(readOutput()).containsExactly(formatOutput("a", order, 7, 1, 0.25));
    }
    advanceClock(2 * WINDOW_SECONDS + 2);

    assertThat(readNonzeroCounters()).isEqualTo(Map.of(KEPT_EVENTS, 6L, LABELLED_EVENTS, 6L));
    assertStoresAreEmpty();
  }

  @Test
  void keepsEveryOtherFieldOfTheEvent() {
    format = new EventFormat(format.names(), false, true);
    startJoin(1, false);
    sendRecord(
        "events",
        "a",
        "{'parcel':17,'late':null,'x':NaN,'n':{'late':[0.10000000000000000001]},'served_prediction':0.9,'sample_weight':2}");
    sendResult("a", "17", 0.25);
    sendRecord("labels", null, "{'late':false,'parcel':17}");

    assertThat(readOutput())
        .containsExactly(
            "a {'parcel':17,'x':NaN,'n':{'late':[0.10000000000000000001]},'sample_weight':2,'late':0,'served_prediction':0.25}");
  }

  @Test
  void countsWhatExpires() {
    startJoin(1, false);
    for (String id : List.of("punctual", "late")) {
      sendEvent("a", id, 1);
      sendResult("a", id, 0.5);
    }
    sendEvent("a", "unscored", 1);
    sendRecord("events", "a", "{'parcel':'labelled','x':1,'late':1}");
    sendRecord("results", "a", "{'stream':'a','event_id':'labelled','label':1,'probability':0.5}");
    sendLabel("labelled", 1);
    sendLabel("unknown", 1);
    advanceClock(WINDOW_SECONDS - 1);
    sendLabel("punctual", 1);
    advanceClock(2);
    sendLabel("late", 1);
    sendResult("a", "unscored", 0.5);
    advanceClock(WINDOW_SECONDS + 1);

    assertThat(readOutput()).containsExactly(formatOutput("a", "punctual", 1, 1, 0.5));
    assertThat(readNonzeroCounters())
        .isEqualTo(
            Map.of(
                KEPT_EVENTS,
                3L,
                LABELLED_EVENTS,
                1L,
                EXPIRED_EVENTS,
                1L,
                UNSCORED_EVENTS,
                1L,
                EXPIRED_LABELS,
                1L,
                UNMATCHED_LABELS,
                2L));
    assertStoresAreEmpty();
  }

  @Test
  void doesNotCountAPauseAgainstTheWindow() {
    startJoin(1, false);
    sendEvent("a", "p", 1);
    sendResult("a", "p", 0.5);
    driver.advanceWallClockTime(Duration.ofDays(1));
    sendLabel("p", 1);

    assertThat(readOutput()).hasSize(1);
  }

  @Test
  void keepsTheSameShareOfEveryInput() {
    startJoin(0.1, false);
    for (int index = 0; index < 300; index++) {
      sendEvent("a", "p" + index, 1);
      sendResult("a", "p" + index, 0.5);
      sendLabel("p" + index, 1);
    }
    advanceClock(WINDOW_SECONDS + 1);

    long outputCount = readOutput().size();
    assertThat(outputCount).isBetween(20L, 40L);
    assertThat(readNonzeroCounters())
        .isEqualTo(Map.of(KEPT_EVENTS, outputCount, LABELLED_EVENTS, outputCount));
  }

  @Test
  void failsOnAnInvalidLabel() {
    startJoin(1, false);

    assertThatThrownBy(() -> sendLabel("p", 2))
        .rootCause()
        .hasMessageContainingAll(
            "topic 'labels', partition 0, offset 0: label is 2.0", "--skip-invalid");
  }

  @Test
  void skipsTombstonesAsTheImportDoes() {
    startJoin(1, false);
    for (String topic : List.of("events", "labels")) {
      driver
          .createInputTopic(topic, new StringSerializer(), new StringSerializer())
          .pipeInput("a", null, 0);
    }

    assertThat(skippedRecords).singleElement().asString().contains("tombstone");
  }

  @Test
  void skipsInvalidRecordsOnRequest() {
    startJoin(1, true);
    sendRecord("labels", null, "{'parcel':'p'}");
    sendRecord("results", "a", "{'event_id':'p','x':1}");
    sendRecord("events", "a", "{'parcel':'p','x':'text'}");

    assertThat(skippedRecords)
        .satisfiesExactly(
            problem -> assertThat(problem).contains("field 'late' is absent"),
            problem -> assertThat(problem).contains("expected a result"),
            problem -> assertThat(problem).contains("field 'x'"));
    advanceClock(WINDOW_SECONDS + 1);
    assertStoresAreEmpty();
  }

  /** The transaction of the input offsets covers only the records that the topology writes. */
  @Test
  void writesDeadLettersAsAnOutputOfTheTopology() {
    startJoin(1, true);
    sendRecord("labels", null, "late");
    sendRecord("events", "a", "x".repeat(MAX_RECORD_BYTES));
    sendEvent("a", "p", 1);

    assertThat(readDeadLetters())
        .extracting(
            letter ->
                "%s %s %b"
                    .formatted(
                        letter.key(),
                        letter.value(),
                        letter.headers().lastHeader("ecstream.omitted") != null))
        .containsExactly("null late false", "  true");
  }

  @Test
  void skipsAnEventThatExceedsTheRecordSizeBeforeOrAfterItsLabel() {
    startJoin(1, true);
    String event = "{'parcel':'%s','x':1,'note':'%s'}";
    sendRecord("events", "a", event.formatted("long", "a".repeat(MAX_RECORD_BYTES)));
    sendRecord(
        "events",
        "a",
        event.formatted("escaped", Character.toString(0x1f69a).repeat(MAX_RECORD_BYTES / 10)));
    sendRecord("events", "a", event.formatted("valid", "a".repeat(MAX_RECORD_BYTES * 9 / 10)));

    assertThat(skippedRecords).hasSize(2).allMatch(problem -> problem.contains("max.request.size"));
    assertThat(readNonzeroCounters()).isEqualTo(Map.of(KEPT_EVENTS, 1L));
  }

  /** Kafka Streams commits between two ticks. */
  @Test
  void spreadsTheExpiryOfManyEventsOverTicks() {
    startJoin(1, false);
    for (int index = 0; index < 2_500; index++) {
      sendEvent("a", "p" + index, 1);
    }
    stepNanos = Duration.ofMillis(1).toNanos();
    for (int count = 0; count < 3; count++) {
      driver.advanceWallClockTime(Duration.ofSeconds(WINDOW_SECONDS / 2));
    }

    assertThat(readNonzeroCounters()).containsEntry(UNSCORED_EVENTS, 200L);
    stepNanos = 1;
    assertThat(readNonzeroCounters()).containsEntry(UNSCORED_EVENTS, 2_500L);
  }

  /** The other partitions belong to other processes. */
  @Test
  void sharesATickOnlyAmongThePartitionsOfItsProcess() {
    partitionCount = 100;
    startJoin(1, false);
    for (int index = 0; index < 300; index++) {
      sendScoredEvent("a", "p" + index, 1);
      sendLabel("p" + index, 1);
    }
    stepNanos = Duration.ofMillis(1).toNanos();

    assertThat(readOutput()).hasSize(200);
  }

  @Test
  void expiresNothingBeforeTheBacklogIsRead() {
    startJoin(1, false);
    sendScoredEvent("a", "p", 1);
    for (int second = 0; second < 2 * WINDOW_SECONDS; second++) {
      driver.advanceWallClockTime(Duration.ofSeconds(1));
    }
    sendLabel("p", 1);

    assertThat(readOutput()).containsExactly(formatOutput("a", "p", 1, 1, 0.1));
  }
}
