package io.ecstream.cli.job;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.ecstream.cli.CommandResult;
import io.ecstream.cli.SmallCluster;
import io.ecstream.config.JobFile;
import java.io.IOException;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import java.util.concurrent.FutureTask;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class HashedClusterTest {
  private static final ObjectMapper MAPPER = new ObjectMapper();
  private static final String JOB =
      """
      features: [{name: x}, {name: stream, hashed: true}, {name: y, offset: 5, scale: 2},
        {name: customer, hashed: true}, {name: date, hashed: true, keep_latest: 2}]
      crosses: [[stream, date], [customer, stream]]
      optimizer: {type: adaptive}
      hash_bits: 18
      """;

  @RegisterExtension final SmallCluster cluster = new SmallCluster();
  @TempDir Path directory;
  private final List<Object> replayArguments = new ArrayList<>();
  private int nextId;

  @Test
  void givesTheBitsOfReplayThroughEveryChangeAndTheKillOfASink() throws Exception {
    String config = cluster.getConfigOption();
    updateJob(JOB);
    runSuccessfully("produce", config, writeEvents(3000));
    Path exported =
        writeFile(
            "model.json", runSuccessfully("model", "export", config, "--with-state").output());
    JsonNode model = MAPPER.readTree(exported.toFile());
    assertThat(model.get("hashed_weights"))
        .hasSize(1 << 18)
        .anyMatch(weight -> weight.asDouble() != 0);

    FutureTask<Integer> producer =
        CommandResult.startCommand(
            new StringWriter(), "produce", config, "--rate=3000", writeEvents(9000).toString());
    while (cluster.countEvents() < 5000 && !producer.isDone()) {
      Thread.sleep(10);
    }
    cluster.getCluster().killNodes(List.of("sink-0", "processor-0"));
    assertThat(producer.get()).isZero();

    recordChange(
        "--rollback",
        model.get("version"),
        "model",
        "rollback",
        config,
        "--version=" + model.get("version"));
    runSuccessfully("produce", config, writeEvents(1000));
    recordChange("--import", exported, "model", "import", config, exported);
    runSuccessfully("produce", config, writeEvents(1000));
    Path resizedJob = writeFile("resized.yaml", JOB.replace("hash_bits: 18", "hash_bits: 10"));
    assertThat(runForFailure("job", "update", config, resizedJob))
        .contains("discard all hashed weights");
    recordChange(
        "--job-update", resizedJob, "job", "update", config, "--replace-features", resizedJob);
    runSuccessfully("produce", config, writeEvents(1000));
    assertThat(runForFailure("model", "import", config, exported))
        .contains("262144 hashed_weights", "1024");

    Path results = directory.resolve("results.csv");
    runSuccessfully("consume", config, "--output", results, "--count", nextId);
    replayArguments.addAll(0, List.of("replay", "--results", results));
    runSuccessfully(
        Stream.concat(
                replayArguments.stream(),
                Stream.of("--job", writeFile("first.yaml", JobFile.format(SmallCluster.JOB))))
            .toArray());
    runSuccessfully(
        Stream.concat(
                replayArguments.stream(),
                Stream.of("--job", directory.resolve("job.yaml"), "--model", exported))
            .toArray());
  }

  private void updateJob(String text) throws IOException {
    Path file = writeFile("job.yaml", text);
    recordChange("--job-update", file, "job", "update", cluster.getConfigOption(), file);
  }

  private void recordChange(String option, Object value, Object... command) throws IOException {
    JsonNode change = MAPPER.readTree(runSuccessfully(command).output());
    replayArguments.add("%s=%s=%s".formatted(option, change.get("batch"), value));
  }

  private Path writeFile(String name, String text) throws IOException {
    return Files.writeString(directory.resolve(name), text);
  }

  private Path writeEvents(int rowCount) throws IOException {
    Random random = new Random(nextId);
    Stream<String> rows =
        IntStream.range(nextId, nextId + rowCount)
            .mapToObj(
                id ->
                    "s%d,%d,%s,%s,%d,%s,d%d"
                        .formatted(
                            id % 3,
                            id,
                            random.nextInt(4) == 0 ? "" : id % 3 / 2,
                            random.nextGaussian(),
                            random.nextInt(10),
                            id % 11 == 0 ? "" : "c" + random.nextInt(2000),
                            id / 700));
    Path file = directory.resolve("events-" + nextId + ".csv");
    Files.write(
        file, Stream.concat(Stream.of("stream,event_id,label,x,y,customer,date"), rows).toList());
    nextId += rowCount;
    replayArguments.add("--input=" + file);
    return file;
  }
}
