package io.ecstream.kafka.join;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.stream.IntStream;
import org.apache.kafka.streams.state.KeyValueStore;
import org.junit.jupiter.api.Test;

/** Repeated scans have their own ids, and a label_id that their label names. */
class LabelGroupTest extends TopologyFixture {
  @Test
  void labelsEachScanWithItsOwnPrediction() {
    startJoin(1, false);
    sendScan("a", "1", "box", 1);
    sendScan("b", "2", "box", 2);
    sendScoredEvent("a", "box", 4);
    sendGroupLabel("box", 1);
    sendScan("a", "3", "box", 3);

    assertThat(readOutput())
        .containsExactly(
            formatScanOutput("a", "1", "box", 1, 1),
            formatScanOutput("b", "2", "box", 2, 1),
            formatScanOutput("a", "3", "box", 3, 1));
  }

  @Test
  void expiresEachScanAndTheLabelAfterItsOwnWindow() {
    startJoin(1, false);
    sendScan("a", "1", "box", 1);
    sendGroupLabel("unknown", 1);
    advanceClock(WINDOW_SECONDS - 2);
    sendScan("a", "2", "box", 2);
    advanceClock(4);
    sendGroupLabel("box", 1);
    advanceClock(WINDOW_SECONDS + 2);
    sendScan("a", "3", "box", 3);
    advanceClock(2 * WINDOW_SECONDS + 3);

    assertThat(readOutput()).containsExactly(formatScanOutput("a", "2", "box", 2, 1));
    assertThat(readNonzeroCounters())
        .containsEntry(JoinCounter.EXPIRED_EVENTS, 2L)
        .containsEntry(JoinCounter.UNMATCHED_LABELS, 1L);
    assertStoresAreEmpty();
  }

  @Test
  void givesTheLabelOfARejectedScanToNoLaterEventOfItsId() {
    startJoin(1, true);
    sendScan("a", "1", "box", 1);
    advanceClock(2 * WINDOW_SECONDS - 1);
    sendScan("a", "1", "bag", 2);
    advanceClock(4);
    sendScan("a", "1", "crate", 3);
    sendGroupLabel("bag", 1);
    assertThat(readOutput()).isEmpty();
    sendGroupLabel("crate", 0);

    assertThat(readOutput()).containsExactly(formatScanOutput("a", "1", "crate", 3, 0));
  }

  @Test
  void keepsTheLabelOfEveryScanInTheShare() {
    startJoin(0.5, false);
    IntStream.range(0, 40).forEach(index -> sendScan("a", "p" + index, "box" + index % 10, 1));
    IntStream.range(0, 10).forEach(index -> sendGroupLabel("box" + index, 1));

    long outputCount = readOutput().size();
    assertThat(outputCount).isBetween(10L, 30L);
    assertThat(readNonzeroCounters()).containsEntry(JoinCounter.KEPT_EVENTS, outputCount);
  }

  @Test
  void refusesALabelThatNamesBothIds() {
    startJoin(1, false);

    assertThatThrownBy(() -> sendRecord("labels", null, "{'parcel':1,'Label-Id':2,'late':1}"))
        .rootCause()
        .hasMessageContaining("has the fields 'parcel' and 'label_id', expected one of them");
  }

  @Test
  void formsNoGroupOfAMissingLabelIdOrOfAColumnOfTheJob() {
    startJoin(1, false);
    for (String labelId : List.of("null", "''")) {
      sendRecord("labels", null, "{'parcel':'p','label_id':%s,'late':1}".formatted(labelId));
    }
    format = createFormat(JOB, JOB.toBuilder().setIdColumn("label_id").build());
    sendRecord("events", "a", "{'label_id':'p','x':1}");
    sendResult("a", "p", 0.1);
    sendRecord("labels", null, "{'label_id':'p','late':1}");

    assertThat(readOutput()).hasSize(1);
    assertThat(readNonzeroCounters()).containsEntry(JoinCounter.DUPLICATE_LABELS, 2L);
  }

  @Test
  void refusesAScanOfAFullGroup() {
    startJoin(1, true);
    LabelGroup group = new LabelGroup(RecordCodec.createGroupKey("box", null));
    group.memberCount = GroupJoin.MAX_MEMBER_COUNT - 1;
    KeyValueStore<byte[], byte[]> entries = driver.getKeyValueStore("entries");
    entries.put(group.key.toByteArray(), group.toBytes());
    sendScan("a", "1", "box", 1);
    sendScan("a", "2", "box", 2);
    sendGroupLabel("box", 1);

    assertThat(readOutput()).containsExactly(formatScanOutput("a", "1", "box", 1, 1));
    assertThat(skippedRecords)
        .singleElement()
        .asString()
        .contains("topic 'events'", "100000 events already wait for the label of label_id 'box'");
    assertThat(readDeadLetters().getFirst().headers().lastHeader("ecstream.omitted")).isNotNull();
  }
}
