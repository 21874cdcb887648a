package io.ecstream.cli.job;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import io.ecstream.cli.SmallCluster;
import io.ecstream.cli.csv.CsvOptions;
import io.ecstream.cli.csv.EventCsvReader;
import io.ecstream.client.AdminClient;
import io.ecstream.client.Producer;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.JobFile;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.v1.Coefficients;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.JobDescription;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Job updates and the model history on a real cluster, verified by replay. */
@Tag("process")
class JobUpdateTest {
  private static final String SECOND_JOB =
      "{features: [{name: y, offset: 1, scale: 3}, {name: z}], optimizer: {type: ftrl, l1: 0.01}}";

  @RegisterExtension final SmallCluster cluster = new SmallCluster();
  @TempDir Path directory;

  private final List<Object> replayArguments = new ArrayList<>(List.of("replay"));
  private String config;
  private Path firstJob;

  @BeforeEach
  void writeFirstJob() throws IOException {
    config = cluster.getConfigOption();
    firstJob = Files.writeString(directory.resolve("first.yaml"), JobFile.format(SmallCluster.JOB));
  }

  @Test
  void producersContinueAcrossAJobUpdateAndARestart() throws Exception {
    Path resumed = produceEvents("resumed", "x,y,z");
    Path oldColumns = produceEvents("old-columns", "x,y");
    Path running = writeEvents("running", "x,y,z", 600);
    ClusterConfig clusterConfig = cluster.getCluster().getConfig();
    Path laterModel;
    try (Producer producer = Producer.open(ClientConfigs.create(clusterConfig), "running")) {
      assertThat(updateJob(SECOND_JOB).get("first_offset").asLong()).isEqualTo(1200);
      laterModel = writeFile(exportModel("--with-state"));
      sendFile(producer, running);
    }
    assertThat(
            runForFailure(
                "job", "update", config, writeFile("{features: [{name: x}], loss: squared}")))
        .contains("cannot change the loss");
    Path surrogateJob = writeFile("features: [{name: \"x\\ud83d\"}, {name: \"x\\ud83e\"}]");
    assertThat(runForFailure("job", "update", config, surrogateJob)).contains("unpaired surrogate");

    Path clusterDirectory = cluster.getCluster().getConfigFile().resolveSibling("");
    runSuccessfully("cluster", "stop", clusterDirectory);
    runSuccessfully("cluster", "start", clusterDirectory);
    assertThat(JobFile.parseText(runSuccessfully("job", "show", config).output()))
        .isEqualTo(JobFile.parseText(SECOND_JOB));
    runSuccessfully("produce", config, writeEvents("resumed", "x,y,z", 700));
    assertThat(runSuccessfully("produce", config, writeEvents("old-columns", "x,y", 700)).errors())
        .contains("missing in every event: z");
    assertThat(cluster.countEvents()).as("%s and %s resume", resumed, oldColumns).isEqualTo(2000);
    produceEvents("new-columns", "z,y");

    // A program that knows no job epochs keeps the columns of the first job, which are as many.
    Path unaware = writeEvents("unaware", "x,y", 600);
    try (Producer producer = Producer.open(ClientConfigs.create(clusterConfig), "unaware");
        AdminClient admin = new AdminClient(ClientConfigs.createAdmin(clusterConfig))) {
      assertThat(producer.getJob().getAllFields().keySet())
          .as(
              "the fields of the first job, which the produce command of 0.2.0 compares with its own")
          .allMatch(field -> field.getNumber() <= JobDescription.MAX_REQUEST_EVENTS_FIELD_NUMBER);
      sendFile(producer, unaware);
      assertThatThrownBy(admin::exportModel).hasMessageContaining("other features");
      assertThatThrownBy(
              () ->
                  admin.importModel(Coefficients.newBuilder().addWeights(1).addWeights(2).build()))
          .hasMessageContaining("other features");
    }

    consumeResults();
    assertThat(
            runSuccessfully(createReplay("--job", firstJob, "--input-epoch", running + "=0"))
                .output())
        .contains("3,200 results");
    assertThat(runForFailure(createReplay("--job", firstJob))).contains("mismatch");
    Object[] audit =
        createReplay(
            "--job", writeFile(SECOND_JOB), "--model", laterModel, "--input-epoch", running + "=0");
    assertThat(runSuccessfully(audit).output()).contains("2,000 results");

    Path configFile = cluster.getCluster().getConfigFile();
    Files.writeString(configFile, Files.readString(configFile).replace("type: sgd", "type: ftrl"));
    assertThat(runForFailure("cluster", "start", clusterDirectory)).contains("ecstream job update");
    runSuccessfully("cluster", "stop", clusterDirectory);
    assertThat(runForFailure("cluster", "start", clusterDirectory)).contains("ecstream job update");
  }

  @Test
  void keepsRestoresAndReplaysModelVersions() throws Exception {
    produceEvents("a", "x,y");
    String firstExport = exportModel();
    long firstVersion = parseJson(firstExport).get("version").asLong();
    Instant firstTime = Instant.now();
    produceEvents("b", "x,y");
    updateJob(SECOND_JOB);
    produceEvents("c", "y,z");
    String stateExport = exportModel("--with-state");
    long stateVersion = parseJson(stateExport).get("version").asLong();

    applyChange("--freeze=%s", "model", "freeze", config);
    Path frozenExport = writeFile(exportModel("--with-state"));
    produceEvents("d", "y,z");
    assertThat(parseJson(exportModel()).get("version").asLong()).isEqualTo(stateVersion);
    applyChange("--unfreeze=%s", "model", "unfreeze", config);
    produceEvents("e", "y,z");
    applyChange(
        "--rollback=%s=" + stateVersion, "model", "rollback", config, "--version", stateVersion);
    assertSameTrainingState(exportModel("--with-state"), stateExport);
    produceEvents("f", "x,y");
    Path stateFile = writeFile(stateExport);
    applyChange("--import=%s=" + stateFile, "model", "import", config, stateFile);
    assertSameTrainingState(exportModel("--with-state"), stateExport);
    produceEvents("g", "y,z");
    consumeResults();
    assertThat(
            runSuccessfully(createReplay("--job", writeFile(SECOND_JOB), "--model", frozenExport))
                .output())
        .contains("2,400 results");

    applyChange("--rollback=%s=" + firstVersion, "model", "rollback", config, "--at", firstTime);
    produceEvents("h", "y,z");
    consumeResults();
    assertThat(runSuccessfully(createReplay("--job", firstJob)).output()).contains("4,800 results");
    assertThat(exportModel("--version=" + firstVersion)).isEqualTo(firstExport);
    assertThat(runForFailure("model", "export", config, "--version=999")).contains("model list");
    assertThat(runSuccessfully("model", "list", config).output())
        .contains(
            "initial", "export", "before job update", "job update at batch", "import at batch");
  }

  @Test
  void filesKeepTheirLabelsAndResumeWhenAJobUpdateChangesTheColumnNames() throws Exception {
    String job = "{features: [{name: x}, {name: y}], columns: {event_id: %s, label: %s}}";
    String started = "shipment,parcel,late,x,y\n1,11,1,0,0\n2,12,0,0,0\n";
    updateJob(job.formatted("shipment", "late"));
    runSuccessfully("produce", config, writeFile(started));

    updateJob(job.formatted("parcel", "delayed"));
    runSuccessfully("produce", config, writeFile(started + "3,13,1,0,0\n"));
    assertThat(cluster.countEvents()).isEqualTo(3);
    runSuccessfully("produce", config, writeFile("shipment,late,x,y\n4,1,0,0\n"));
    Path bothNames = writeFile("shipment,parcel,late,delayed,x,y\n5,15,0,1,0,0\n");
    runSuccessfully("produce", config, bothNames);
    runSuccessfully("produce", config, bothNames);

    consumeResults();
    assertThat(Files.readString(directory.resolve("results.csv")).lines().skip(1))
        .map(row -> String.join(",", List.of(row.split(",", -1)).subList(4, 6)))
        .as("event_id and label")
        .containsExactly("1,1", "2,0", "13,1", "4,1", "15,1");
  }

  private static void assertSameTrainingState(String actual, String expected) throws IOException {
    for (String pointer : List.of("/weights", "/state/optimizer_state")) {
      assertThat(parseJson(actual).at(pointer))
          .isNotEmpty()
          .isEqualTo(parseJson(expected).at(pointer));
    }
  }

  private String exportModel(String... options) {
    return runSuccessfully(
            Stream.concat(Stream.of("model", "export", config), Stream.of(options)).toArray())
        .output();
  }

  private JsonNode updateJob(String job) throws IOException {
    Path file = writeFile(job);
    return applyChange(
        "--job-update=%s=" + file, "job", "update", config, "--replace-features", file);
  }

  /** {@code replayOption} has a placeholder for the batch number that the command prints. */
  private JsonNode applyChange(String replayOption, Object... command) throws IOException {
    JsonNode response = parseJson(runSuccessfully(command).output());
    replayArguments.add(replayOption.replace("%s", response.get("batch").asText()));
    return response;
  }

  private Object[] createReplay(Object... options) {
    return Stream.of(
            replayArguments,
            List.of("--results", directory.resolve("results.csv")),
            List.of(options))
        .flatMap(List::stream)
        .toArray();
  }

  private void consumeResults() {
    runSuccessfully("consume", config, "--output", directory.resolve("results.csv"), "--until-end");
  }

  private Path produceEvents(String stream, String featureNames) throws IOException {
    Path file = writeEvents(stream, featureNames, 600);
    runSuccessfully("produce", config, file);
    replayArguments.add("--input=" + file);
    return file;
  }

  private void sendFile(Producer producer, Path file) throws Exception {
    try (EventCsvReader reader = EventCsvReader.open(file, new CsvOptions(), producer.getJob())) {
      for (EventColumns events = reader.readEvents();
          events != null;
          events = reader.readEvents()) {
        producer.send(events, ByteString.EMPTY).get();
      }
    }
    replayArguments.add("--input=" + file);
  }

  private Path writeEvents(String stream, String featureNames, int eventCount) throws IOException {
    SplittableRandom random = new SplittableRandom(stream.hashCode());
    StringBuilder text = new StringBuilder("stream,event_id,label," + featureNames + "\n");
    for (int eventId = 0; eventId < eventCount; eventId++) {
      text.append(stream + "," + eventId + "," + random.nextInt(2));
      random.doubles(featureNames.split(",", -1).length).forEach(value -> text.append("," + value));
      text.append('\n');
    }
    return Files.writeString(directory.resolve(stream + ".csv"), text);
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "file", ""), content);
  }

  private static JsonNode parseJson(String text) throws IOException {
    return new ObjectMapper().readTree(text);
  }
}
