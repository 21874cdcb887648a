package io.ecstream.cli.model;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.cli.SmallCluster;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A command that discards learned state, or changes nothing, says so or refuses. */
@Tag("process")
class ChangeNotesTest {
  private static final String JOB =
      "{features: [{name: x}, {name: y}], optimizer: {type: adagrad}}";

  @RegisterExtension static final SmallCluster CLUSTER = new SmallCluster();
  @TempDir Path directory;

  @BeforeEach
  void trainModel() throws IOException {
    updateJob(JOB, "--replace-features");
    produceRows("label,x,y\n1,2,3\n");
  }

  @Test
  void refusesAMistypedFeatureName() throws IOException {
    JsonNode model = exportModel();
    String mistyped = JOB.replace("name: y", "name: yy");

    assertThat(runForFailure("job", "update", CLUSTER.getConfigOption(), writeFile(mistyped)))
        .contains("removes [y]", "adds [yy]", "--replace-features");
    assertThat(exportModel()).isEqualTo(model);
    assertThat(updateJob(mistyped, "--replace-features")).contains("removed features [y]");
  }

  @Test
  void refusesARollbackToAFutureTime() throws IOException {
    JsonNode model = exportModel();

    assertThat(
            runForFailure("model", "rollback", CLUSTER.getConfigOption(), "--at=2999-01-01T00:00Z"))
        .contains("in the future");
    assertThat(exportModel()).isEqualTo(model);
  }

  @Test
  void namesARemovedWeightAndHowToRestoreIt() throws IOException {
    JsonNode model = exportModel();

    assertThat(updateJob(JOB.replace(", {name: y}", "")))
        .contains("removed features [y]", "job show --epoch");
    long versionWithoutY = exportModel().get("version").asLong();
    updateJob(JOB);
    runModelCommand("rollback", "--version=" + model.get("version"));
    assertThat(exportModel().get("weights")).isEqualTo(model.get("weights"));
    assertThat(runModelCommand("rollback", "--version=" + versionWithoutY))
        .contains("lacks the features [y]");
  }

  @Test
  void namesWhatAJobUpdateIgnoresOrDiscards() throws IOException {
    assertThat(updateJob(JOB)).contains("equals the current one");
    assertThat(updateJob(JOB.replace("adagrad", "ftrl"))).isEmpty();
    assertThat(updateJob("{features: [{name: x}, {name: y}], initial_model: {weights: [0, 3]}}"))
        .contains("discarded the optimizer state", "initial_model has no effect");
  }

  @Test
  void saysThatARepeatedFreezeOrUnfreezeChangesNothing() {
    assertThat(runModelCommand("unfreeze")).contains("was not frozen");
    assertThat(runModelCommand("freeze")).isEmpty();
    assertThat(runModelCommand("freeze")).contains("already frozen");
    assertThat(runModelCommand("rollback", "--version=0")).contains("still frozen");
    assertThat(runModelCommand("unfreeze")).isEmpty();
  }

  @Test
  void saysWhatARollbackDiscards() throws IOException {
    String version = "--version=" + exportModel().get("version");
    assertThat(runModelCommand("rollback", version)).contains("already the current one");

    produceRows("label,x,y\n0,1,1\n1,1,2\n");
    assertThat(runModelCommand("rollback", version))
        .contains("training on the 2 events", "'before rollback'");
  }

  @Test
  void saysWhatAnImportDiscards() throws IOException {
    Path withState = writeFile(exportModel("--with-state").toString());
    assertThat(runModelCommand("import", withState))
        .contains("'before import'")
        .doesNotContain("optimizer state");
    assertThat(runModelCommand("import", writeFile(exportModel().toString())))
        .contains("reset the optimizer state");
  }

  @Test
  void convertsTheLabelValuesOfEachJobAndRefusesToSwapThem() throws IOException {
    String job =
        "{features: [{name: x}, {name: y}], columns: {label: %s, negative_label: %s, positive_label: %s}}";
    updateJob(job.formatted("grade", 1, 2));
    assertThat(
            runForFailure(
                "job",
                "update",
                CLUSTER.getConfigOption(),
                writeFile(job.formatted("grade", 2, 1))))
        .contains("other class");
    updateJob(job.formatted("outcome", "ok", "late"));
    assertThat(
            runForFailure(
                "job",
                "update",
                CLUSTER.getConfigOption(),
                writeFile(job.formatted("grade", 2, 1))))
        .contains("other class");

    produceRows("outcome,x,y\nLate,4,4\nok,5,5\n");
    produceRows("grade,x,y\n1,6,6\n2,7,7\n");
    produceRows("label,x,y\n1,8,8\n");

    String results = runSuccessfully("consume", CLUSTER.getConfigOption(), "--until-end").output();
    assertThat(results.lines().map(line -> line.split(",", -1)[5]).toList())
        .endsWith("1", "0", "0", "1", "1");
  }

  private void produceRows(String content) throws IOException {
    Path file = writeFile(content);
    runSuccessfully(
        "produce", CLUSTER.getConfigOption(), "--producer-id=" + file.getFileName(), file);
  }

  private String updateJob(String job, String... options) throws IOException {
    Stream<Object> command = Stream.of("job", "update", CLUSTER.getConfigOption(), writeFile(job));
    return runSuccessfully(Stream.concat(command, Stream.of(options)).toArray()).errors();
  }

  private static JsonNode exportModel(Object... options) throws IOException {
    return new ObjectMapper().readTree(runSuccessfully(createCommand("export", options)).output());
  }

  private static String runModelCommand(String name, Object... options) {
    return runSuccessfully(createCommand(name, options)).errors();
  }

  private static Object[] createCommand(String name, Object... options) {
    return Stream.concat(Stream.of("model", name, CLUSTER.getConfigOption()), Stream.of(options))
        .toArray();
  }

  private Path writeFile(String content) throws IOException {
    return Files.writeString(Files.createTempFile(directory, "file", ""), content);
  }
}
