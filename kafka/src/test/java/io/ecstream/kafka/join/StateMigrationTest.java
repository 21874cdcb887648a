package io.ecstream.kafka.join;

import static io.ecstream.kafka.join.LegacyEntry.Kind.DROPPED_EVENT;
import static io.ecstream.kafka.join.LegacyEntry.Kind.EXPIRED_EVENT;
import static io.ecstream.kafka.join.LegacyEntry.Kind.MISSING_RESULTS;
import static io.ecstream.kafka.join.LegacyEntry.Kind.RESULT;
import static io.ecstream.kafka.join.LegacyEntry.Kind.SCORED_EVENT;
import static io.ecstream.kafka.join.LegacyEntry.Kind.SETTLED_LABEL;
import static io.ecstream.kafka.join.LegacyEntry.Kind.UNSCORED_EVENT;
import static io.ecstream.kafka.join.LegacyEntry.Kind.WAITING_LABEL;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.common.io.ByteArrayDataOutput;
import com.google.common.io.ByteStreams;
import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import io.ecstream.kafka.join.LegacyEntry.Kind;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.apache.kafka.streams.state.KeyValueStore;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/** The join continues with the stores and the repartition records of releases 0.3.0 and 0.4.0. */
class StateMigrationTest extends TopologyFixture {
  /** One second after the start, which is the time of the state's clock. */
  private long arrivalNanos = 1_000_000_100;

  private long timestampOffsetMillis;

  @Test
  void completesEachPartOfAMatch() {
    startJoin(1, false);
    storeEvent("a", "scored", 1, 0.1);
    storeEvent("a", "unpaired", 2, Double.NaN);
    storeEntry("unpaired", RESULT, "a", 0.2);
    storeEvent("a", "unscored", 3, Double.NaN);
    storeEntry("unscored", WAITING_LABEL, null, 0);
    storeEntry("result", RESULT, "a", 0.4);
    storeEntry("label", WAITING_LABEL, "a", 1);
    sendLabel("scored", 1);
    sendGroupLabel("unpaired", 0);
    sendResult("a", "unscored", 0.3);
    sendEvent("a", "result", 4);
    sendLabel("result", 1);
    sendScoredEvent("a", "label", 5);
    sendEvent("a", "scored", 1);

    assertThat(readOutput())
        .containsExactly(
            formatOutput("a", "scored", 1, 1, 0.1),
            formatOutput("a", "unpaired", 2, 0, 0.2),
            formatOutput("a", "unscored", 3, 0, 0.3),
            formatOutput("a", "result", 4, 1, 0.4),
            formatOutput("a", "label", 5, 1, 0.5));
    assertThat(readNonzeroCounters()).containsEntry(JoinCounter.DUPLICATE_EVENTS, 1L);
    sendResult("a", "scored", 0.1); // The result of the repeated event.
    assertStateExpires();
  }

  @Test
  void movesSeveralEventsOfAnIdToItsGroup() {
    startJoin(1, false);
    for (String id : List.of("p", "q", "unlabelled")) {
      storeEvent("a", id, 1, 0.1);
      storeEvent("a", id, 2, Double.NaN);
    }
    sendResult("a", "p", 0.2);
    sendLabel("p", 1);
    sendScan("a", "new", "q", 3);
    sendGroupLabel("q", 0);
    sendLabel("q", 0);

    assertThat(readOutput())
        .containsExactly(
            "a {'parcel':'p','x':1,'late':1}",
            "a {'parcel':'p','x':2,'late':1}",
            "a {'parcel':'q','x':1,'late':0}",
            "a {'parcel':'q','x':2,'late':0}",
            formatScanOutput("a", "new", "q", 3, 0));
    assertStateExpires();
    assertThat(readNonzeroCounters())
        .containsEntry(JoinCounter.AMBIGUOUS_PREDICTIONS, 4L)
        .containsEntry(JoinCounter.EXPIRED_EVENTS, 2L);
  }

  @Test
  void givesEachUseOfAReusedIdItsOwnLabel() {
    startJoin(1, false);
    storeEntry("p", SETTLED_LABEL, null, 1);
    storeEntry("p", WAITING_LABEL, null, 1);
    storeEvent("a", "p", 1, 0.1);
    storeEntry("p", WAITING_LABEL, null, 1);
    storeEntry("p", WAITING_LABEL, null, 0);
    storeEntry("p", EXPIRED_EVENT, "a", 0.9);
    storeEntry("p", WAITING_LABEL, null, 0);
    storeEvent("a", "p", 2, 0.2);
    sendLabel("p", 1);

    assertThat(readOutput())
        .containsExactly(formatOutput("a", "p", 1, 0, 0.1), formatOutput("a", "p", 2, 1, 0.2));
    assertStateExpires();
  }

  /** The earlier release read both uses of each id from a backlog, so it has expired neither. */
  @Test
  void separatesTwoUsesOfAnIdThatAreOverTwoWindowsApart() {
    startJoin(1, false);
    for (String id : List.of("labelled", "waiting", "scans")) {
      storeEvent("a", id, 1, 0.1);
    }
    storeEntry("label", WAITING_LABEL, null, 0);
    timestampOffsetMillis = WINDOW_SECONDS * 1_000L;
    storeEvent("a", "scans", 3, 0.3);
    timestampOffsetMillis = 2 * WINDOW_SECONDS * 1_000L;
    for (String id : List.of("labelled", "waiting", "scans", "label")) {
      storeEvent("a", id, 2, 0.2);
    }
    storeEntry("labelled", WAITING_LABEL, null, 1);
    for (String id : List.of("labelled", "waiting", "scans", "label")) {
      sendLabel(id, 1);
    }

    assertThat(readOutput())
        .containsExactly(
            "a {'parcel':'scans','x':3,'late':1}",
            "a {'parcel':'scans','x':2,'late':1}",
            formatOutput("a", "labelled", 2, 1, 0.2),
            formatOutput("a", "waiting", 2, 1, 0.2),
            formatOutput("a", "label", 2, 1, 0.2));
    assertStateExpires();
    assertThat(readNonzeroCounters())
        .containsEntry(JoinCounter.EXPIRED_EVENTS, 3L)
        .containsEntry(JoinCounter.UNMATCHED_LABELS, 1L);
  }

  @Test
  void givesAnEventNoPredictionOfAnotherStream() {
    idsSpanStreams = true;
    startJoin(1, false);
    storeEvent("a", "p", 1, Double.NaN);
    storeEntry("p", RESULT, "b", 0.9);
    sendResult("a", "p", 0.1);
    sendLabel("p", 1);

    assertThat(readOutput()).containsExactly("a {'parcel':'p','x':1,'late':1}");
  }

  @Test
  void dropsSeveralEventsWithDifferentLabels() {
    startJoin(1, false);
    storeEvent("a", "p", 1, 0.1);
    storeEvent("a", "p", 2, 0.2);
    storeEntry("p", WAITING_LABEL, null, 0);
    storeEntry("p", WAITING_LABEL, null, 1);

    assertStateExpires();
    assertThat(readNonzeroCounters()).isEqualTo(Map.of(JoinCounter.AMBIGUOUS_EVENTS, 2L));
  }

  @Test
  void omitsAPredictionThatMayBeThatOfAnEarlierEvent() {
    startJoin(1, false);
    for (Kind kind : List.of(DROPPED_EVENT, MISSING_RESULTS)) {
      storeEntry(kind.name(), kind, "a", 1);
      storeEvent("a", kind.name(), 1, Double.NaN);
      sendResult("a", kind.name(), 0.9);
      sendLabel(kind.name(), 1);
    }

    assertThat(readOutput()).hasSize(2).noneMatch(event -> event.contains("served_prediction"));
  }

  @Test
  void keepsTheWindowOfAnEventAndTheUseOfAnId() {
    startJoin(1, true);
    storeEvent("a", "waiting", 1, 0.1);
    storeEntry("written", SETTLED_LABEL, null, 1);
    advanceClock(WINDOW_SECONDS - 2);
    sendResult("a", "waiting", 0.1);
    sendLabel("written", 1);
    sendScoredEvent("a", "written", 2);
    advanceClock(4);

    assertThat(readNonzeroCounters())
        .containsOnlyKeys(
            JoinCounter.EXPIRED_EVENTS,
            JoinCounter.DUPLICATE_RESULTS,
            JoinCounter.DUPLICATE_LABELS,
            JoinCounter.CONFLICTING_EVENTS);
    assertStateExpires();
  }

  @Test
  void needsAnOptionForAnIdOfSeveralStreams() {
    startJoin(1, true);
    storeEventsOfTwoStreams();

    assertThatThrownBy(() -> sendLabel("p", 1))
        .rootCause()
        .hasMessageContainingAll("'a' and 'b'", "--match-streams", "--ids-span-streams");
  }

  @Test
  void separatesTheStreamsOfAnId() {
    matchesStreams = true;
    startJoin(1, false);
    storeEventsOfTwoStreams();
    storeEvent("c", "p", 3, 0.3);
    storeEvent("c", "p", 4, 0.4);
    sendRecord("labels", null, "{'parcel':'p','depot':'b','late':0}");
    sendRecord("labels", null, "{'parcel':'p','depot':'a','late':1}");
    sendRecord("labels", null, "{'parcel':'p','depot':'c','late':0}");

    assertThat(readOutput())
        .containsExactly(
            "c {'parcel':'p','x':3,'late':0}",
            "c {'parcel':'p','x':4,'late':0}",
            formatOutput("b", "p", 2, 0, 0.2),
            formatOutput("a", "p", 1, 1, 0.1));
    assertStateExpires();
  }

  @Test
  void givesOneLabelToAnIdThatSpansStreams() {
    idsSpanStreams = true;
    startJoin(1, false);
    storeEventsOfTwoStreams();
    sendLabel("p", 1);

    assertThat(readOutput())
        .containsExactly("a {'parcel':'p','x':1,'late':1}", "b {'parcel':'p','x':2,'late':1}");
  }

  @Test
  void readsRepartitionRecordsOfFormat1() {
    startJoin(1, false);
    // An unscored event of the stream "a" with its JSON, its result 0.5, and the label 1.
    for (String record :
        List.of(
            "0100 0000000000000000 7ff8000000000000 00000001 61"
                + HexFormat.of().formatHex(formatEvent("p", 1).toByteArray()),
            "0101 0000000000000000 3fe0000000000000 00000001 61",
            "0104 0000000000000000 3ff0000000000000 ffffffff")) {
      sendToRepartitionTopic("p", HexFormat.of().parseHex(record.replace(" ", "")));
    }
    sendToRepartitionTopic(null, HexFormat.of().parseHex("020000000000000001"));

    assertThat(readOutput()).containsExactly(formatOutput("a", "p", 1, 1, 0.5));
    assertThatThrownBy(() -> sendToRepartitionTopic("p", new byte[] {6}))
        .rootCause()
        .hasMessageContaining("has format 6");
  }

  @Test
  void readsSeveralPagesOfAnId() {
    startJoin(1, false);
    List<String> expected = new ArrayList<>();
    for (int x = 0; x <= LegacyPages.PAGE_ENTRY_COUNT / 2; x++) {
      byte[] event = encodeEntry(UNSCORED_EVENT, "a", Double.NaN);
      sendToRepartitionTopic("p", Bytes.concat(event, formatEvent("p", x).toByteArray()));
      sendToRepartitionTopic("p", encodeEntry(WAITING_LABEL, null, x % 2));
      expected.add("a {'parcel':'p','x':%d,'late':%d}".formatted(x, x % 2));
    }

    assertThat(readOutput()).isEqualTo(expected);
    assertStateExpires();
  }

  private void assertStateExpires() {
    advanceClock(3 * WINDOW_SECONDS + 4);
    assertThat(readOutput()).isEmpty();
    assertStoresAreEmpty();
  }

  private void storeEventsOfTwoStreams() {
    storeEvent("a", "p", 1, 0.1);
    storeEvent("b", "p", 2, 0.2);
  }

  private void storeEvent(String stream, String id, int x, double prediction) {
    storeEntry(id, Double.isNaN(prediction) ? UNSCORED_EVENT : SCORED_EVENT, stream, prediction);
    storeArrival(id, formatEvent(id, x));
  }

  private void storeEntry(String id, Kind kind, @Nullable String stream, double value) {
    KeyValueStore<byte[], byte[]> entries = driver.getKeyValueStore("entries");
    byte[] key = id.getBytes(UTF_8);
    byte[] earlier = Objects.requireNonNullElse(entries.get(key), new byte[0]);
    entries.put(key, Bytes.concat(earlier, encodeEntry(kind, stream, value)));
    storeArrival(id, ByteString.EMPTY);
  }

  private void storeArrival(String id, ByteString json) {
    new ArrivalQueue(driver.getKeyValueStore("arrivals"))
        .putArrival(arrivalNanos, ByteString.copyFromUtf8(id), json);
  }

  private static ByteString formatEvent(String id, int x) {
    return ByteString.copyFromUtf8("{\"parcel\":\"%s\",\"x\":%d}".formatted(id, x));
  }

  /** Each entry has the next arrival time, from which its timestamp is derived. */
  @SuppressWarnings("EnumOrdinal")
  private byte[] encodeEntry(Kind kind, @Nullable String stream, double value) {
    ByteArrayDataOutput output = ByteStreams.newDataOutput();
    output.writeByte(kind == MISSING_RESULTS ? 3 : 2);
    output.writeByte(kind.ordinal());
    output.writeLong(++arrivalNanos);
    output.writeDouble(value);
    RecordCodec.writeText(output, stream);
    output.writeLong(arrivalNanos + timestampOffsetMillis);
    output.writeInt(0);
    return output.toByteArray();
  }
}
