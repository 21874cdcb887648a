package io.ecstream.kafka.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import io.ecstream.client.Event;
import io.ecstream.client.Result;
import io.ecstream.config.JobDescriptions;
import io.ecstream.config.JobFile;
import io.ecstream.config.fields.FieldNames;
import io.ecstream.protocol.InvalidEventException;
import io.ecstream.protocol.v1.JobDescription;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.util.HexFormat;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class RecordFormatTest {
  private static final JobDescription JOB = createJob("x", "y");
  private static final String VALUE =
      """
      {"y": null, "other": {"x": [7]}, "x": 0.1, "event_id": 9007199254740993, "stream": "Köln",
       "label": true, "sample_weight": 2}
      """;

  @Test
  void hashesTheFeaturesButNotTheJobEpoch() {
    List<Long> hashes =
        Stream.of(JOB, JOB.toBuilder().setJobEpoch(1).build(), createJob("x", "z"))
            .map(job -> new EventFormat(new FieldNames(List.of(job)), false, false).computeHash())
            .toList();

    assertThat(hashes.get(0)).isEqualTo(hashes.get(1)).isNotEqualTo(hashes.get(2));
  }

  @ParameterizedTest
  @ValueSource(strings = {"", ", \"nested\": {}"})
  void matchesANumberWithTheOnlyExactCategoryOfItsValue(String suffix) {
    EventDecoder decoder =
        createTextDecoder("features: [{name: zip, match: exact, categories: [01067, 0123, 123]}]");
    String value = "{\"event_id\": 1, \"zip\": %s" + suffix + "}";

    assertThat(decoder.decodeEvent(null, value.formatted(1067).getBytes(UTF_8)).features())
        .containsExactly(1, 0, 0);
    assertThatThrownBy(() -> decoder.decodeEvent(null, value.formatted(123).getBytes(UTF_8)))
        .hasMessageContainingAll("'zip'", "[0123, 123]", "as a string");
  }

  @Test
  void writesANumberOrABooleanAsTheCategoryOfTheNewestJobThatHasItsValue() {
    List<JobDescription> jobs =
        Stream.of("01067, 0123, 123", "'True', 00123")
            .map("features: [{name: zip, match: exact, categories: [%s]}]"::formatted)
            .map(jobFile -> JobDescriptions.describeJob(JobFile.parseText(jobFile)))
            .toList();
    EventRows rows = new EventRows(new EventFormat(new FieldNames(jobs), false, false), jobs);

    assertThat(Stream.of("true", "123", "1067", "\"1067\"", "5", "null"))
        .map(zip -> "{\"event_id\": 1, \"zip\": %s}".formatted(zip).getBytes(UTF_8))
        .map(value -> rows.convertRecord(null, value).getLast())
        .containsExactly("True", "00123", "01067", "1067", "5", "");
  }

  @Test
  void takesTheCategoryOfTheStreamFromTheKey() {
    EventDecoder decoder = createTextDecoder("features: [{name: stream, categories: [ulm, kiel]}]");

    assertThat(
            decoder
                .decodeEvent("kiel".getBytes(UTF_8), "{\"event_id\": 1}".getBytes(UTF_8))
                .features())
        .containsExactly(0, 1);
  }

  @Test
  void acceptsTheFeaturesOfAnEarlierJobThatTakesACategoryFromTheKey() {
    List<JobDescription> jobs =
        Stream.of("{name: x}", "{name: x}, {name: y}")
            .map("features: [{name: stream, categories: [kiel]}, %s]"::formatted)
            .map(jobFile -> JobDescriptions.describeJob(JobFile.parseText(jobFile)))
            .toList();
    EventDecoder decoder =
        new EventDecoder(new EventFormat(new FieldNames(jobs), false, false), _ -> {});
    byte[] value = "{\"event_id\": 1, \"x\": 2}".getBytes(UTF_8);

    assertThat(decoder.decodeEvent("kiel".getBytes(UTF_8), value).features())
        .startsWith(1, 2)
        .hasSize(3);
  }

  private static EventDecoder createTextDecoder(String jobFile) {
    JobDescription job = JobDescriptions.describeJob(JobFile.parseText(jobFile));
    return new EventDecoder(new EventFormat(new FieldNames(List.of(job)), false, false), _ -> {});
  }

  @Test
  void decodesFieldsByName() {
    assertThat(createDecoder(false).decodeEvent(null, VALUE.getBytes(UTF_8)))
        .usingRecursiveComparison()
        .withComparatorForType(Double::compare, Double.class)
        .isEqualTo(new Event("Köln", 9007199254740993L, 1, 2, new double[] {0.1, Double.NaN}));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          "late": 1 | 1
          "late": 1, "label": 0 | 1
          "late": 1, "delayed": 0 | 0
          "late": 1, "delayed": null | NaN
          "other": 1 | NaN
          """)
  void readsTheLabelFieldOfAnEarlierJobIfTheCurrentOneIsAbsent(
      String fields, double expectedLabel) {
    JobDescription[] jobs =
        Stream.of("label", "late", "delayed")
            .map(name -> JOB.toBuilder().setLabelColumn(name).build())
            .toArray(JobDescription[]::new);
    byte[] value = ("{\"event_id\": 1, \"x\": 1, \"y\": 2, " + fields + "}").getBytes(UTF_8);

    Event event = createDecoder(false, jobs).decodeEvent("key".getBytes(UTF_8), value);

    assertThat(Double.valueOf(event.label())).isEqualTo(Double.valueOf(expectedLabel));
    assertThat(event.features()).containsExactly(1, 2);
  }

  @Test
  void appliesTheDefaultsOfAbsentFields() {
    Event event =
        createDecoder(true)
            .decodeEvent("key".getBytes(UTF_8), "{\"event_id\": 1, \"y\": NaN}".getBytes(UTF_8));

    assertThat(event)
        .usingRecursiveComparison()
        .withComparatorForType(Double::compare, Double.class)
        .isEqualTo(Event.createUnlabelled("key", 1, Double.NaN, Double.NaN));
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          0.1 | "0,1" | is "0,1", expected a number
          0.1 | [1] | is [, expected a number
          0.1 | 1e999 | is Infinity
          "y" | "z" | --allow-absent-features
          "y" | "x" | fields 1 and 3 are both named
          "Köln" | null | expected a string
          "event_id" | "id" | is absent
          9007199254740993 | 1.5 | expected a 64-bit integer
          9007199254740993 | 99999999999999999999 | expected a 64-bit integer
          true | 0.5 | label is 0.5
          2} | -2} | sample_weight is -2.0
          2} | 2 | invalid JSON
          2} | 2}{} | one event per record
          """)
  void namesTheFaultOfAnInvalidRecord(String original, String replacement, String expectedMessage) {
    byte[] value = VALUE.replace(original, replacement).getBytes(UTF_8);

    assertThatThrownBy(() -> createDecoder(false).decodeEvent(null, value))
        .isInstanceOf(InvalidEventException.class)
        .hasMessageContaining(expectedMessage);
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          kiel | {"schema":{"type":"struct"},"payload":EVENT}
          kiel | { "payload" : EVENT , "schema": null }
          {"schema":{"type":"string"},"payload":"kiel"} | {"schema":{},"payload":EVENT}
          kiel | {"schema":2,"payload":{"event_id":5},"event_id":4,"x":1,"y":2}
          """)
  void readsThePayloadOfAKafkaConnectEnvelope(String key, String value) {
    byte[] bytes = value.replace("EVENT", "{\"event_id\":4,\"x\":1,\"y\":2}").getBytes(UTF_8);

    assertThat(createDecoder(false).decodeEvent(key.getBytes(UTF_8), bytes))
        .usingRecursiveComparison()
        .withComparatorForType(Double::compare, Double.class)
        .isEqualTo(Event.createUnlabelled("kiel", 4, 1, 2));
  }

  @Test
  void joinsALabelInTheSpellingOfTheJob() {
    JobDescription job = JOB.toBuilder().setNegativeLabel("1").setPositiveLabel("2").build();
    JoinJson json = new JoinJson(job, new EventFormat(new FieldNames(List.of(job)), false, false));
    byte[] event = "{\"event_id\":4,\"Label\":null,\"x\":1,\"y\":2}".getBytes(UTF_8);

    double label = json.decodeLabel("{\"event_id\":4,\"label\":2}".getBytes(UTF_8), null).label();

    assertThat(label).isEqualTo(1);
    assertThat(
            createDecoder(false, job).decodeEvent(null, json.addLabel(event, label, 0.5)).label())
        .isEqualTo(1);
  }

  @Test
  void refusesABinaryKeyAsTheStream() {
    byte[] value = VALUE.replace("stream", "name").getBytes(UTF_8);

    assertThatThrownBy(() -> createDecoder(false).decodeEvent(new byte[] {-1}, value))
        .hasMessageContaining("the key is not UTF-8 text");
  }

  @Test
  void encodesAResult() throws IOException {
    byte[] value = ResultJson.encodeResult(new Result(7, 3, 2, "a\"b", -1, Double.NaN, 1e-260));

    assertThat(new String(value, UTF_8))
        .isEqualTo(
            """
            {"offset":7,"batch":3,"model_version":2,"stream":"a\\"b","event_id":-1,"label":null,\
            "probability":1.0E-260}\
            """);
    assertThat(ResultJson.decodeOffset(value)).isEqualTo(7);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void rejectsALabelWithoutFeatures(boolean allowsAbsentFeatures) {
    byte[] value = "{\"stream\": \"a\", \"event_id\": 1, \"label\": 1}".getBytes(UTF_8);

    assertThatThrownBy(() -> createDecoder(allowsAbsentFeatures).decodeEvent(null, value))
        .hasMessageContaining("repeat the event's features")
        .hasMessageNotContaining("--allow-absent-features");
  }

  @Test
  void decodesATextIdAServedPredictionAndTheJobsFieldNames() {
    byte[] value =
        """
        {"depot": "a", "parcel": "007", "late": 1, "label": "x", "served_prediction": 0.25, "x": 1, "y": 2}
        """
            .getBytes(UTF_8);

    JobDescription job =
        JOB.toBuilder()
            .setStreamColumn("depot")
            .setIdColumn("parcel")
            .setLabelColumn("late")
            .build();

    assertThat(createDecoder(false, job).decodeEvent(null, value))
        .usingRecursiveComparison()
        .isEqualTo(
            Event.createLabelled("a", "007", 1, new double[] {1, 2}).withServedPrediction(0.25));
  }

  @Test
  void encodesATextIdAndAServedPrediction() {
    assertThat(ResultJson.encodeResult(new Result(7, 3, 2, "a", 0, 1, 0.5, "007", 0.25)))
        .asString(UTF_8)
        .endsWith(
            "\"event_id\":\"007\",\"label\":1,\"probability\":0.5,\"served_prediction\":0.25}");
  }

  @ParameterizedTest
  @CsvSource({
    "000000002a0e68616d62757267, schema id 42",
    "4f626a010416, Avro container",
    "c3010102030405060708, Avro single object",
    "0e68616d6275726722, binary data"
  })
  void reportsAvroWithoutAdviceToSkipIt(String hex, String expectedMessage) {
    assertThat(reportRecord(HexFormat.of().parseHex(hex)))
        .contains("Avro", expectedMessage, "Convert the records to JSON")
        .doesNotContain("UTF-32", "--skip-invalid");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "text", "{\"stream\": \"K\u00f6ln\"}"})
  void doesNotReportMalformedTextAsAvro(String text) {
    assertThat(reportRecord(text.getBytes(StandardCharsets.ISO_8859_1)))
        .contains("--skip-invalid")
        .doesNotContain("Avro");
  }

  private static @Nullable String reportRecord(byte[] value) {
    InvalidEventException fault =
        catchThrowableOfType(
            InvalidEventException.class, () -> createDecoder(false).decodeEvent(null, value));
    return new InvalidRecord("events", 0, 0, value, fault).createException().getMessage();
  }

  static JobDescription createJob(String... featureNames) {
    JobDescription.Builder job = JobDescription.newBuilder();
    for (String name : featureNames) {
      job.addFeaturesBuilder().setName(name).setScale(1);
    }
    return job.build();
  }

  static EventDecoder createDecoder(boolean allowsAbsentFeatures, JobDescription... jobs) {
    FieldNames names = new FieldNames(jobs.length == 0 ? List.of(JOB) : List.of(jobs));
    return new EventDecoder(new EventFormat(names, allowsAbsentFeatures, false), _ -> {});
  }
}
