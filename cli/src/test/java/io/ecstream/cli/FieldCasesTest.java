package io.ecstream.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.cli.csv.InputFeatures;
import io.ecstream.cli.csv.InputSource;
import io.ecstream.cli.csv.JobSelection;
import io.ecstream.client.Event;
import io.ecstream.config.JobDescriptions;
import io.ecstream.config.JobFile;
import io.ecstream.config.fields.FieldNames;
import io.ecstream.core.model.FeatureMapping;
import io.ecstream.core.model.Job;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.kafka.format.EventDecoder;
import io.ecstream.kafka.format.EventFormat;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import org.junit.jupiter.api.Named;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Runs the cases that the Python tests run on frames. */
class FieldCasesTest {
  record FieldCase(JsonNode settings, JsonNode defaults) {
    JsonNode getFields() {
      return settings.get("fields");
    }

    boolean allowsLabelsWithoutFeatures() {
      return settings.path("allows_labels_without_features").asBoolean();
    }

    List<JobDescription> listJobs() {
      return (settings.has("jobs") ? settings : defaults)
          .get("jobs")
          .valueStream()
          .map(FieldCasesTest::createJob)
          .toList();
    }

    void checkOutcome(Callable<Event> readEvent) throws Exception {
      if (settings.has("error")) {
        assertThatThrownBy(readEvent::call).hasMessageContaining(settings.get("error").asText());
        return;
      }
      ObjectNode expected = defaults.get("expected").deepCopy();
      expected.setAll((ObjectNode) settings.get("expected"));
      assertThat(readEvent.call())
          .usingRecursiveComparison()
          .withComparatorForType(Double::compare, Double.class)
          .isEqualTo(createEvent(expected));
    }
  }

  static List<Named<FieldCase>> listCases() throws IOException {
    try (InputStream input = FieldCasesTest.class.getResourceAsStream("/field-cases.json")) {
      JsonNode document = new ObjectMapper().readTree(input);
      return document
          .get("cases")
          .valueStream()
          .map(
              node ->
                  Named.of(
                      node.get("name").asText(), new FieldCase(node, document.get("defaults"))))
          .toList();
    }
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void decodesAKafkaRecord(FieldCase fieldCase) throws Exception {
    EventFormat format =
        new EventFormat(
            new FieldNames(fieldCase.listJobs()), false, fieldCase.allowsLabelsWithoutFeatures());
    byte[] value = fieldCase.getFields().toString().getBytes(UTF_8);

    fieldCase.checkOutcome(() -> new EventDecoder(format, _ -> {}).decodeEvent(null, value));
  }

  @ParameterizedTest
  @MethodSource("listCases")
  void readsACsvRow(FieldCase fieldCase, @TempDir Path directory) throws Exception {
    JsonNode fields = fieldCase.getFields();
    String header = fields.propertyStream().map(Map.Entry::getKey).collect(Collectors.joining(","));
    String row =
        fields.valueStream().map(value -> value.asText("")).collect(Collectors.joining(","));
    // A spreadsheet writes the sign of an exponent.
    Path file =
        Files.write(
            directory.resolve("events.csv"),
            List.of(header, row.replaceAll("(?<=\\d)E(?=\\d)", "E+")));
    CsvOptions options = new CsvOptions();
    if (fieldCase.allowsLabelsWithoutFeatures()) {
      options.allowLabelsWithoutFeatures();
    }

    fieldCase.checkOutcome(() -> readEvent(file, options, fieldCase.listJobs()));
  }

  /** Returns the first event of {@code file}, with the features of the last of {@code jobs}. */
  private static Event readEvent(Path file, CsvOptions options, List<JobDescription> jobs)
      throws Exception {
    try (InputSource source = InputSource.open(file);
        EventCsvReader reader =
            EventCsvReader.open(
                source,
                options,
                header -> {
                  List<JobDescription> matches = InputFeatures.findMatchingJobs(header, jobs);
                  return new JobSelection(InputFeatures.mergeFeatures(matches), matches.getLast());
                })) {
      EventColumns events = Objects.requireNonNull(reader.readEvents());
      EventView view = new EventView(events);
      ByteBuffer features =
          new FeatureMapping(
                  InputFeatures.listNames(reader.getJob()), InputFeatures.listNames(jobs.getLast()))
              .mapRows(events.getFeatures().asReadOnlyByteBuffer());
      return new Event(
          view.getStream(0),
          view.hasTextId(0) ? 0 : view.getEventId(0),
          decodeNumber(events.getLabels(), Double.NaN),
          decodeNumber(events.getSampleWeights(), 1),
          LittleEndian.decodeDoubles(Columns.viewColumn(ByteString.copyFrom(features))),
          view.hasTextId(0) ? view.formatId(0) : null,
          decodeNumber(events.getServedPredictions(), Double.NaN));
    }
  }

  private static double decodeNumber(ByteString column, double defaultValue) {
    return column.isEmpty() ? defaultValue : Columns.viewColumn(column).getDouble();
  }

  private static JobDescription createJob(JsonNode settings) {
    JobDescription.Builder job =
        JobDescription.newBuilder()
            .setMaxRequestEvents(500)
            .setStreamColumn(settings.path("stream").asText())
            .setIdColumn(settings.path("event_id").asText())
            .setLabelColumn(settings.path("label").asText())
            .setNegativeLabel(settings.path("negative_label").asText())
            .setPositiveLabel(settings.path("positive_label").asText());
    for (JsonNode entry : settings.get("features")) {
      if (entry.isTextual()) {
        job.addFeaturesBuilder().setName(entry.asText()).setScale(1);
      } else {
        Job parsed = JobFile.parseText("features: [" + entry + "]");
        job.addAllFeatures(JobDescriptions.describeJob(parsed).getFeaturesList());
      }
    }
    return job.build();
  }

  private static Event createEvent(JsonNode values) {
    return new Event(
        values.get("stream").asText(),
        values.get("event_id").longValue(),
        values.get("label").asDouble(Double.NaN),
        values.get("sample_weight").asDouble(),
        values
            .get("features")
            .valueStream()
            .mapToDouble(value -> value.asDouble(Double.NaN))
            .toArray(),
        values.get("event_id").textValue(),
        values.get("served_prediction").asDouble(Double.NaN));
  }
}
