package io.ecstream.kafka.join;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.ImmutableList;
import com.google.common.collect.Maps;
import io.ecstream.config.fields.FieldNames;
import io.ecstream.kafka.DeadLetters;
import io.ecstream.kafka.format.EventFormat;
import io.ecstream.protocol.v1.JobDescription;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Properties;
import java.util.Queue;
import java.util.function.Consumer;
import org.apache.kafka.common.serialization.ByteArraySerializer;
import org.apache.kafka.common.serialization.StringDeserializer;
import org.apache.kafka.common.serialization.StringSerializer;
import org.apache.kafka.streams.KeyValue;
import org.apache.kafka.streams.StreamsConfig;
import org.apache.kafka.streams.Topology;
import org.apache.kafka.streams.TopologyTestDriver;
import org.apache.kafka.streams.test.TestRecord;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.io.TempDir;

/** A join on real stores with a simulated clock. */
@SuppressWarnings("NullAway.Init") // Each test calls startJoin.
abstract class TopologyFixture {
  static final int WINDOW_SECONDS = 10;
  static final int MAX_RECORD_BYTES = 100_000;
  static final JobDescription JOB =
      JobDescription.newBuilder()
          .addFeatures(JobDescription.Feature.newBuilder().setName("x").setScale(1))
          .setStreamColumn("depot")
          .setIdColumn("parcel")
          .setLabelColumn("late")
          .build();

  private final JoinCounters counters = new JoinCounters();
  final Queue<InputBarrier> requestedBarriers = new ArrayDeque<>();
  final List<String> skippedRecords = new ArrayList<>();
  @TempDir private Path directory;
  TopologyTestDriver driver;
  int windowSeconds = WINDOW_SECONDS;
  int partitionCount = 1;
  boolean idsSpanStreams;
  boolean matchesStreams;
  EventFormat format = createFormat(JOB);
  Consumer<Topology> extendTopology = _ -> {};

  /** The simulated duration of each step of a tick. */
  long stepNanos = 1;

  private long nowNanos;
  private long timestampMillis;

  @AfterEach
  void closeDriver() {
    driver.close();
  }

  void startJoin(double keptShare, boolean skipsInvalidRecords) {
    openDriver(keptShare, skipsInvalidRecords);
    advanceClock(1);
  }

  private void openDriver(double keptShare, boolean skipsInvalidRecords) {
    JoinOptions options =
        new JoinOptions(
            new JoinOptions.Topics("events", "results", "labels", "output"),
            Duration.ofSeconds(windowSeconds),
            keptShare,
            partitionCount,
            matchesStreams,
            idsSpanStreams,
            skipsInvalidRecords,
            false,
            false);
    Properties settings = new Properties();
    settings.setProperty(StreamsConfig.STATE_DIR_CONFIG, directory.toString());
    settings.setProperty(StreamsConfig.APPLICATION_ID_CONFIG, "join");
    JoinServices services =
        new JoinServices(
            () -> format,
            MAX_RECORD_BYTES,
            requestedBarriers::add,
            counters,
            skippedRecords::add,
            skippedRecords::add,
            new DeadLetters("invalid", MAX_RECORD_BYTES),
            () -> nowNanos += stepNanos);
    Topology topology = JoinTopology.createTopology("join", options, services);
    extendTopology.accept(topology);
    driver = new TopologyTestDriver(topology, settings);
  }

  static EventFormat createFormat(JobDescription... jobs) {
    return new EventFormat(new FieldNames(List.of(jobs)), false, false);
  }

  /** Continues with the stores' content, and the current options. */
  void restartJoin() {
    Map<String, List<KeyValue<Object, Object>>> contents =
        Maps.toMap(List.of("entries", "arrivals", "pending", "counters"), this::readStore);
    driver.close();
    requestedBarriers.clear();
    openDriver(1, false);
    advanceClock(WINDOW_SECONDS / 2); // The new clock starts at 0, and must pass the stored times.
    contents.forEach((name, pairs) -> driver.getKeyValueStore(name).putAll(pairs));
  }

  void sendEvent(String stream, String id, int x) {
    sendRecord("events", stream, "{'parcel':'%s','x':%d}".formatted(id, x));
  }

  void sendResult(String stream, String id, double prediction) {
    sendRecord(
        "results",
        stream,
        "{'stream':'%s','event_id':'%s','label':null,'probability':%s}"
            .formatted(stream, id, prediction));
  }

  void sendLabel(String id, int label) {
    sendRecord("labels", null, "{'parcel':'%s','late':%d}".formatted(id, label));
  }

  /** Sends an event that has {@code labelId}, and its result with the prediction {@code x / 10}. */
  void sendScan(String stream, String id, String labelId, int x) {
    sendRecord(
        "events", stream, "{'parcel':'%s','label_id':'%s','x':%d}".formatted(id, labelId, x));
    sendResult(stream, id, x / 10.0);
  }

  void sendGroupLabel(String labelId, int label) {
    sendRecord("labels", null, "{'label_id':'%s','late':%d}".formatted(labelId, label));
  }

  static String formatScanOutput(String stream, String id, String labelId, int x, int label) {
    return formatOutput(stream, id, x, label, x / 10.0)
        .replace(",'x'", ",'label_id':'%s','x'".formatted(labelId));
  }

  void sendRecord(String topic, @Nullable String key, String value) {
    sendRecord(topic, key, value, ++timestampMillis);
  }

  void sendRecord(String topic, @Nullable String key, String value, long timestamp) {
    driver
        .createInputTopic(topic, new StringSerializer(), new StringSerializer())
        .pipeInput(key, value.replace('\'', '"'), timestamp);
  }

  static String formatOutput(String stream, String id, int x, int label, double prediction) {
    return "%s {'parcel':'%s','x':%d,'late':%d,'served_prediction':%s}"
        .formatted(stream, id, x, label, prediction);
  }

  void sendToRepartitionTopic(@Nullable String id, byte[] value) {
    driver
        .createInputTopic(
            JoinTopology.getRepartitionTopic("join"),
            new StringSerializer(),
            new ByteArraySerializer())
        .pipeInput(id, value);
  }

  /** Sends the event with {@code x}, and its result with the prediction {@code x / 10}. */
  void sendScoredEvent(String stream, String id, int x) {
    sendEvent(stream, id, x);
    sendResult(stream, id, x / 10.0);
  }

  /** Delivers a barrier that follows all records so far, and runs a tick. */
  void passBarrier() {
    // The processor can have requested all before these records. An expiry needs two later ones.
    for (int count = requestedBarriers.size() + 1; count > 0; count--) {
      sendToRepartitionTopic(null, requestedBarriers.remove().toBytes());
    }
    passRequestedBarrier();
  }

  /** Delivers the earliest of the requested barriers, and runs a tick. */
  void passRequestedBarrier() {
    sendToRepartitionTopic(null, requestedBarriers.remove().toBytes());
    driver.advanceWallClockTime(Duration.ofMillis(250));
  }

  List<String> readOutput() {
    passBarrier();
    return readOutputWithoutBarrier();
  }

  List<String> readOutputWithoutBarrier() {
    return driver
        .createOutputTopic("output", new StringDeserializer(), new StringDeserializer())
        .readKeyValuesToList()
        .stream()
        .map(record -> record.key + " " + record.value.replace('"', '\''))
        .toList();
  }

  List<TestRecord<String, String>> readDeadLetters() {
    return driver
        .createOutputTopic("invalid", new StringDeserializer(), new StringDeserializer())
        .readRecordsToList();
  }

  void advanceClock(int seconds) {
    for (int second = 0; second < seconds; second++) {
      driver.advanceWallClockTime(Duration.ofMillis(750));
      passBarrier();
    }
  }

  Map<JoinCounter, Long> readNonzeroCounters() {
    passBarrier();
    Map<JoinCounter, Long> values = new HashMap<>(counters.getTotals().counts());
    values.values().removeIf(count -> count == 0);
    return values;
  }

  void assertStoresAreEmpty() {
    passBarrier();
    assertThat(readStore("entries")).as("the sentinel").hasSize(1);
    assertThat(readStore("arrivals")).as("the sentinel").hasSize(1);
    assertThat(readStore("pending")).isEmpty();
  }

  private List<KeyValue<Object, Object>> readStore(String name) {
    try (var records = driver.getKeyValueStore(name).all()) {
      return ImmutableList.copyOf(records);
    }
  }
}
