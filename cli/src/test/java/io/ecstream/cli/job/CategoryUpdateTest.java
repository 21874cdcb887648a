package io.ecstream.cli.job;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.cli.SmallCluster;
import io.ecstream.config.JobFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Categories on a real cluster, verified by replay. */
@Tag("process")
class CategoryUpdateTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();

  @RegisterExtension final SmallCluster cluster = new SmallCluster();
  @TempDir Path directory;

  @Test
  void resumesAFileAfterAnUpdateAddsACategory() throws Exception {
    String config = cluster.getConfigOption();
    String firstUpdate =
        updateJob(
            "first.yaml",
            "features: [{name: x}, {name: y}, {name: weather, categories: [clear, rain]}]");
    Path input = writeEvents(600);
    runSuccessfully("produce", config, input);
    JsonNode before = MAPPER.readTree(runSuccessfully("model", "export", config).output());

    String shownJob = runSuccessfully("job", "show", config).output();
    assertThat(shownJob).contains("categories: [clear, rain]");
    String secondUpdate =
        updateJob("second.yaml", shownJob.replace("[clear, rain]", "[snow, clear, rain]"));
    Path exported =
        Files.writeString(
            directory.resolve("model.json"), runSuccessfully("model", "export", config).output());
    JsonNode after = MAPPER.readTree(exported.toFile());
    assertThat(after.at("/features/2").toString())
        .contains("\"name\":\"weather=snow\"", "\"column\":\"weather\",\"category\":\"snow\"");
    assertThat(after.at("/weights/2").asDouble()).isZero();
    assertThat(after.at("/weights/3").asDouble())
        .isNegative()
        .isEqualTo(before.at("/weights/2").asDouble());

    runSuccessfully("produce", config, writeEvents(1500));
    runSuccessfully("produce", config, input);
    assertThat(cluster.countEvents()).isEqualTo(1500);
    assertThat(
            MAPPER
                .readTree(runSuccessfully("model", "export", config).output())
                .at("/weights/2")
                .asDouble())
        .isPositive();

    verifyByReplay(input, firstUpdate, secondUpdate);
    runSuccessfully("model", "import", config, exported);

    Files.writeString(
        input, Files.readString(input).replace("\n301,0,1,5,rain\n", "\n301,0,1,5,clear\n"));
    assertThat(runForFailure("produce", config, input)).contains("--skip-committed", "(line 303,");
  }

  @Test
  void separatesTwoSpellingsAfterAnUpdateToExactMatching() throws Exception {
    String config = cluster.getConfigOption();
    String firstUpdate =
        updateJob("loose.yaml", "features: [{name: x}, {name: y}, {name: code, categories: [ab]}]");
    List<String> codes = List.of("ab", "AB");
    Path input = writeCodes(600, codes);
    runSuccessfully("produce", config, input);

    String secondUpdate =
        updateJob(
            "exact.yaml",
            "features: [{name: x}, {name: y}, {name: code, match: exact, categories: [ab, AB]}]");
    runSuccessfully("produce", config, writeCodes(3000, codes));

    assertThat(cluster.countEvents()).isEqualTo(3000);
    JsonNode model = MAPPER.readTree(runSuccessfully("model", "export", config).output());
    assertThat(model.at("/weights/2").asDouble()).isNegative();
    assertThat(model.at("/weights/3").asDouble()).isPositive();
    verifyByReplay(input, firstUpdate, secondUpdate);

    Files.writeString(
        input, Files.readString(input).replace("\n700,0,0,5,ab\n", "\n700,0,0,5,AB\n"));
    assertThat(runForFailure("produce", config, input)).contains("(line 702,");
  }

  @Test
  void sendsASpreadsheetExportWhoseNamedStreamIsAFeature() throws Exception {
    updateJob(
        "depot.yaml",
        """
        columns: {stream: depot, event_id: shipment}
        features: [{name: x}, {name: y}, {name: depot, match: exact, categories: [kiel]}]
        """);
    Path input =
        Files.writeString(
            directory.resolve("export.csv"),
            "Shipments\nshipment;depot;label;x;y\nS-1;kiel;1;0,5;5\nS-2;ulm;0;1,5;5\n");

    assertThat(runSuccessfully("produce", cluster.getConfigOption(), input).errors())
        .contains("50% of the last 2 values of 'depot' are none of the job's categories");
    assertThat(cluster.countEvents()).isEqualTo(2);
  }

  private void verifyByReplay(Path input, String firstUpdate, String secondUpdate)
      throws IOException {
    Path results = directory.resolve("results.csv");
    runSuccessfully("consume", cluster.getConfigOption(), "--output", results, "--until-end");
    Path initialJob =
        Files.writeString(directory.resolve("initial.yaml"), JobFile.format(SmallCluster.JOB));
    runSuccessfully(
        "replay",
        "--job",
        initialJob,
        firstUpdate,
        secondUpdate,
        "--input",
        input,
        "--results",
        results);
  }

  /** The label of a row is the index of its code. */
  private Path writeCodes(int rowCount, List<String> codes) throws IOException {
    Stream<String> rows =
        IntStream.range(0, rowCount)
            .mapToObj(row -> "%d,%d,0,5,%s".formatted(row, row % 2, codes.get(row % 2)));
    return Files.write(
        directory.resolve("events.csv"),
        Stream.concat(Stream.of("event_id,label,x,y,code"), rows).toList());
  }

  /** Returns the option with which replay repeats the update. */
  private String updateJob(String fileName, String job) throws IOException {
    Path file = Files.writeString(directory.resolve(fileName), job);
    String change = runSuccessfully("job", "update", cluster.getConfigOption(), file).output();
    return "--job-update=%s=%s".formatted(MAPPER.readTree(change).get("batch"), file);
  }

  private Path writeEvents(int rowCount) throws IOException {
    List<String> values = List.of("clear", "rain", "snow");
    Stream<String> rows =
        IntStream.range(0, rowCount)
            .mapToObj(
                row -> "%d,%d,%d,5,%s".formatted(row, row % 3 / 2, row % 2, values.get(row % 3)));
    return Files.write(
        directory.resolve("events.csv"),
        Stream.concat(Stream.of("event_id,label,x,y,weather"), rows).toList());
  }
}
