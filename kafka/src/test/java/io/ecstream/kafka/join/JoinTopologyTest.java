package io.ecstream.kafka.join;

import static io.ecstream.kafka.join.JoinCounter.CONFLICTING_LABELS;
import static io.ecstream.kafka.join.JoinCounter.DUPLICATE_LABELS;
import static io.ecstream.kafka.join.JoinCounter.EVICTED_RECORDS;
import static io.ecstream.kafka.join.JoinCounter.EXPIRED_EVENTS;
import static io.ecstream.kafka.join.JoinCounter.EXPIRED_LABELS;
import static io.ecstream.kafka.join.JoinCounter.KEPT_EVENTS;
import static io.ecstream.kafka.join.JoinCounter.LABELLED_EVENTS;
import static io.ecstream.kafka.join.JoinCounter.UNMATCHED_LABELS;
import static io.ecstream.kafka.join.JoinCounter.UNSCORED_EVENTS;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.config.fields.FieldNames;
import io.ecstream.kafka.format.EventFormat;
import io.ecstream.protocol.v1.JobDescription;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.TopologyTestDriver;
import org.apache.kafka.streams.processor.TaskId;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** The rules of the join, on real stores with a simulated clock. */
@SuppressWarnings("NullAway.Init") // Each test calls startJoin.
class JoinTopologyTest {
  private static final int WINDOW_SECONDS = 10;
  private static final JobDescription JOB =
      JobDescription.newBuilder()
          .addFeatures(JobDescription.Feature.newBuilder().setName("x").setScale(1))
          .build();

  private final Map<TaskId, Map<JoinCounter, Long>> counters = new HashMap<>();
  private final List<String> skippedRecords = new ArrayList<>();
  @TempDir private Path directory;
  private TopologyTestDriver driver;

  @AfterEach
  void closeDriver() {
    driver.close();
  }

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
    advanceClock(WINDOW_SECONDS + 1);

    assertThat(readNonzeroCounters()).isEqualTo(Map.of(KEPT_EVENTS, 6L, LABELLED_EVENTS, 6L));
    assertStoresAreEmpty();
  }

  @Test
  void keepsEveryOtherFieldOfTheEvent() {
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
  void labelsEachEventOfAnIdOnceWithItsOwnPrediction() {
    startJoin(1, false);
    sendEvent("a", "p", 1);
    sendEvent("b", "p", 2);
    sendEvent("a", "p", 3);
    sendResult("b", "p", 0.2);
    sendResult("a", "p", 0.1);
    sendResult("a", "p", 0.3);

    sendRecord("labels", null, "{'parcel':'p','depot':'b','late':0}");
    assertThat(readOutput()).containsExactly(formatOutput("b", "p", 2, 0, 0.2));
    sendLabel("p", 1);
    sendLabel("p", 1);
    sendLabel("p", 0);
    assertThat(readOutput())
        .containsExactly(formatOutput("a", "p", 1, 1, 0.1), formatOutput("a", "p", 3, 1, 0.3));
    assertThat(readNonzeroCounters())
        .isEqualTo(
            Map.of(
                KEPT_EVENTS,
                3L,
                LABELLED_EVENTS,
                3L,
                DUPLICATE_LABELS,
                1L,
                CONFLICTING_LABELS,
                1L));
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
  void evictsTheOldestEntryOfAFullId() {
    startJoin(1, false);
    for (int index = 0; index <= IdJoin.MAX_ENTRY_COUNT; index++) {
      sendEvent("a", "p", index);
    }
    advanceClock(WINDOW_SECONDS + 1);

    assertThat(readNonzeroCounters()).containsEntry(EVICTED_RECORDS, 1L);
    assertStoresAreEmpty();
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
    assertStoresAreEmpty();
  }

  private void startJoin(double keptShare, boolean skipsInvalidRecords) {
    JoinOptions options =
        new JoinOptions(
            new JoinOptions.Topics("events", "results", "labels", "output"),
            Duration.ofSeconds(WINDOW_SECONDS),
            keptShare,
            1,
            new EventFormat(
                new FieldNames(
                    List.of(
                        JOB.toBuilder()
                            .setStreamColumn("depot")
                            .setIdColumn("parcel")
                            .setLabelColumn("late")
                            .build())),
                false,
                false),
            skipsInvalidRecords,
            false);
    Properties settings = new Properties();
    settings.setProperty(StreamsConfig.STATE_DIR_CONFIG, directory.toString());
    driver =
        new TopologyTestDriver(
            JoinTopology.createTopology(JOB, options, skippedRecords::add, counters), settings);
  }

  private void sendEvent(String stream, String id, int x) {
    sendRecord("events", stream, "{'parcel':'%s','x':%d}".formatted(id, x));
  }

  private void sendResult(String stream, String id, double prediction) {
    sendRecord(
        "results",
        stream,
        "{'stream':'%s','event_id':'%s','label':null,'probability':%s}"
            .formatted(stream, id, prediction));
  }

  private void sendLabel(String id, int label) {
    sendRecord("labels", null, "{'parcel':'%s','late':%d}".formatted(id, label));
  }

  private void sendRecord(String topic, @Nullable String key, String value) {
    driver
        .createInputTopic(topic, new StringSerializer(), new StringSerializer())
        .pipeInput(key, value.replace('\'', '"'));
  }

  private static String formatOutput(
      String stream, String id, int x, int label, double prediction) {
    return "%s {'parcel':'%s','x':%d,'late':%d,'served_prediction':%s}"
        .formatted(stream, id, x, label, prediction);
  }

  private List<String> readOutput() {
    return driver
        .createOutputTopic("output", new StringDeserializer(), new StringDeserializer())
        .readKeyValuesToList()
        .stream()
        .map(record -> record.key + " " + record.value.replace('"', '\''))
        .toList();
  }

  private void advanceClock(int seconds) {
    for (int second = 0; second < seconds; second++) {
      driver.advanceWallClockTime(Duration.ofSeconds(1));
    }
  }

  private Map<JoinCounter, Long> readNonzeroCounters() {
    advanceClock(1);
    Map<JoinCounter, Long> values = new HashMap<>(counters.values().iterator().next());
    values.values().removeIf(count -> count == 0);
    return values;
  }

  private void assertStoresAreEmpty() {
    for (String name : List.of("entries", "arrivals")) {
      try (var records = driver.getKeyValueStore(name).all()) {
        assertThat(records.hasNext()).as(name).isFalse();
      }
    }
  }
}
