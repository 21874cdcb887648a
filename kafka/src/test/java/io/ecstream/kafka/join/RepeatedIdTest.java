package io.ecstream.kafka.join;

import static io.ecstream.kafka.join.JoinCounter.AMBIGUOUS_EVENTS;
import static io.ecstream.kafka.join.JoinCounter.AMBIGUOUS_PREDICTIONS;
import static io.ecstream.kafka.join.JoinCounter.CONFLICTING_LABELS;
import static io.ecstream.kafka.join.JoinCounter.CORRECTED_LABELS;
import static io.ecstream.kafka.join.JoinCounter.EXPIRED_LABELS;
import static io.ecstream.kafka.join.JoinCounter.KEPT_EVENTS;
import static io.ecstream.kafka.join.JoinCounter.UNMATCHED_LABELS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.kafka.join.JoinEntry.Kind;
import io.ecstream.kafka.join.JoinEntry.Origin;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

/** No event gets the label or the prediction of another event with its id. */
class RepeatedIdTest extends TopologyFixture {
  @Test
  void givesAReusedIdOnlyItsOwnLabel() {
    startJoin(1, false);
    sendScoredEvent("a", "p", 1);
    sendLabel("p", 1);
    assertThat(readOutput()).containsExactly(formatOutput("a", "p", 1, 1, 0.1));
    sendLabel("p", 1);
    sendScoredEvent("a", "p", 2);
    assertThat(readOutput()).isEmpty();

    sendLabel("p", 0);
    assertThat(readOutput()).containsExactly(formatOutput("a", "p", 2, 0, 0.2));
  }

  @Test
  void ordersABacklogByItsTimestamps() {
    startJoin(1, false);
    sendRecord("events", "a", "{'parcel':'p','x':1}", 100);
    sendResult("a", "p", 0.1);
    sendRecord("labels", null, "{'parcel':'p','late':0}", 400);
    driver.advanceWallClockTime(Duration.ofSeconds(1));
    assertThat(readOutputWithoutBarrier()).isEmpty();
    sendRecord("events", "a", "{'parcel':'p','x':2}", 300);
    sendResult("a", "p", 0.2);
    sendRecord("labels", null, "{'parcel':'p','late':1}", 200);

    assertThat(readOutput())
        .containsExactly(formatOutput("a", "p", 1, 1, 0.1), formatOutput("a", "p", 2, 0, 0.2));
  }

  @Test
  void passesNoLabelOfAnUnkeptEventToTheNext() {
    startJoin(1, true);
    sendScoredEvent("a", "expired", 1);
    advanceClock(WINDOW_SECONDS + 1);
    sendRecord("events", "a", "{'parcel':'invalid','x':'text'}");
    sendRecord("events", "a", "{'parcel':'labelled','x':1,'late':1}");
    for (String id : List.of("expired", "invalid", "labelled")) {
      sendLabel(id, 1);
      sendScoredEvent("a", id, 2);
    }

    assertThat(readOutput()).isEmpty();
    assertThat(readNonzeroCounters())
        .containsEntry(EXPIRED_LABELS, 1L)
        .containsEntry(UNMATCHED_LABELS, 2L);
  }

  @Test
  void takesTheStreamOfALabelFromItsKey() {
    startJoin(1, false);
    sendScoredEvent("kiel", "21", 1);
    sendRecord("labels", "ulm", "{'parcel':21,'late':1}");
    assertThat(readOutput()).isEmpty();
    sendScoredEvent("ulm", "21", 2);
    sendRecord("labels", "{\"schema\":null,\"payload\":\"kiel\"}", "{'parcel':21,'late':0}");

    assertThat(readOutput())
        .containsExactly(
            formatOutput("ulm", "21", 2, 1, 0.2), formatOutput("kiel", "21", 1, 0, 0.1));
  }

  @Test
  void matchesALabelThatIsKeyedByItsId() {
    startJoin(1, false);
    Map<String, String> keysById = Map.of("1", "1", "2", "\"2\"", "3", "\0\0\0\3", "4", "");
    keysById.forEach(
        (id, key) -> {
          sendScoredEvent("a", id, 1);
          sendRecord("labels", key, "{'parcel':%s,'late':1}".formatted(id));
        });

    assertThat(readOutput()).hasSameSizeAs(keysById.keySet());
  }

  @Test
  void dropsTheEventsOfSeveralStreamsIfTheLabelNamesNone() {
    startJoin(1, false);
    for (String order : List.of("ABL", "LAB")) {
      for (String step : order.chars().mapToObj(Character::toString).toList()) {
        if (step.equals("L")) {
          sendLabel(order, 1);
        } else {
          sendScoredEvent(step, order, 1);
        }
      }
    }

    assertThat(readOutput()).isEmpty();
    assertThat(readNonzeroCounters()).isEqualTo(Map.of(KEPT_EVENTS, 4L, AMBIGUOUS_EVENTS, 4L));
  }

  @Test
  void labelsEveryStreamIfIdsSpanStreams() {
    idsSpanStreams = true;
    startJoin(1, false);
    sendScoredEvent("a", "p", 1);
    sendScoredEvent("b", "p", 2);
    sendRecord("labels", "customer-7", "{'parcel':'p','late':1}");

    assertThat(readOutput())
        .containsExactly(formatOutput("a", "p", 1, 1, 0.1), formatOutput("b", "p", 2, 1, 0.2));
  }

  @Test
  void dropsSeveralEventsWithDifferentLabels() {
    startJoin(1, false);
    sendScoredEvent("a", "p", 1);
    sendScoredEvent("a", "p", 2);
    sendLabel("p", 0);
    sendLabel("p", 1);

    assertThat(readOutput()).isEmpty();
    assertThat(readNonzeroCounters()).containsEntry(AMBIGUOUS_EVENTS, 2L);
  }

  @Test
  void usesTheLastLabelUntilTheEventIsWritten() {
    startJoin(1, false);
    for (String order : List.of("01ER", "0E1R", "E01R", "R01E")) {
      for (int index = 0; index < order.length(); index++) {
        assertThat(readOutput()).isEmpty();
        switch (order.charAt(index)) {
          case 'E' -> sendEvent("a", order, 1);
          case 'R' -> sendResult("a", order, 0.1);
          default -> sendLabel(order, order.charAt(index) - '0');
        }
      }
      assertThat(readOutput()).containsExactly(formatOutput("a", order, 1, 1, 0.1));
      sendLabel(order, 0);
    }

    assertThat(readNonzeroCounters())
        .containsEntry(CORRECTED_LABELS, 4L)
        .containsEntry(CONFLICTING_LABELS, 4L);
  }

  @Test
  void omitsThePredictionsOfConcurrentEventsInSeveralPartitions() {
    startJoin(1, false);
    for (String id : List.of("concurrent", "sequential")) {
      sendScoredEvent("a", id, 1);
      if (id.equals("sequential")) {
        passBarrier();
      }
      JoinEntry event = new JoinEntry(Kind.UNSCORED_EVENT, 0, "a", Double.NaN, new Origin(0, 1));
      String json = "{\"parcel\":\"%s\",\"x\":2}".formatted(id);
      sendToRepartitionTopic(id, new JoinInput(event, ByteString.copyFromUtf8(json)).toBytes());
      sendResult("a", id, 0.2);
      sendLabel(id, 1);
    }

    assertThat(readOutput())
        .containsExactlyInAnyOrder(
            "a {'parcel':'concurrent','x':1,'late':1}",
            "a {'parcel':'concurrent','x':2,'late':1}",
            formatOutput("a", "sequential", 1, 1, 0.1),
            formatOutput("a", "sequential", 2, 1, 0.2));
    assertThat(readNonzeroCounters()).containsEntry(AMBIGUOUS_PREDICTIONS, 2L);
  }

  @Test
  void omitsThePredictionIfAResultLacksItsEvent() {
    startJoin(1, false);
    sendEvent("a", "expired", 1);
    advanceClock(WINDOW_SECONDS + 1);
    sendEvent("a", "expired", 2);
    sendResult("a", "expired", 0.1);
    sendLabel("expired", 1);
    sendResult("a", "unread", 0.1);
    sendScoredEvent("a", "unread", 2);
    sendLabel("unread", 1);

    assertThat(readOutput())
        .containsExactly(
            "a {'parcel':'expired','x':2,'late':1}", "a {'parcel':'unread','x':2,'late':1}");
  }
}
