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
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Categories on a real cluster, verified by replay. */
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

    Path results = directory.resolve("results.csv");
    runSuccessfully("consume", config, "--output", results, "--until-end");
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
    runSuccessfully("model", "import", config, exported);

    Files.writeString(
        input, Files.readString(input).replace("\n301,0,1,5,rain\n", "\n301,0,1,5,clear\n"));
    assertThat(runForFailure("produce", config, input)).contains("--skip-committed");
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
