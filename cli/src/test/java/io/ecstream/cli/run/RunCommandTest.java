package io.ecstream.cli.run;

import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.CommandResult;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(300)
class RunCommandTest {
  @TempDir Path directory;

  @Test
  void learnsFromRawUnitsAndLeavesNoProcess() throws IOException {
    Path input = writeSeparableEvents(20_000);
    Path results = directory.resolve("results.csv");
    Path model = directory.resolve("model.json");
    long previousProcessCount = ProcessHandle.current().descendants().count();

    CommandResult result =
        runSuccessfully("run", input, "--code=2+1", "--output", results, "--model", model);

    assertThat(result.output())
        .contains("20,000 events, 20,000 labelled")
        .containsPattern("log loss +0\\.[1-5]\\d+ +0\\.693")
        .containsPattern("AUC +0\\.99");
    assertThat(result.errors()).doesNotContain("warning");
    assertThat(Files.readAllLines(results)).hasSize(20_001);
    assertThat(model).content().contains("\"name\" : \"distance\"");
    assertThat(ProcessHandle.current().descendants().count())
        .isLessThanOrEqualTo(previousProcessCount);
  }

  @Test
  void learnsFromAFileShorterThanOneDefaultMicroBatch() throws IOException {
    CommandResult result = runSuccessfully("run", writeSeparableEvents(480), "--code=1+0");

    assertThat(result.output()).containsPattern("log loss +0\\.[23]\\d+ +0\\.69");
    assertThat(result.errors()).doesNotContain("too short");
  }

  @Test
  void explainsThatAFileIsTooShortForTheGivenJob() throws IOException {
    Path job =
        Files.writeString(
            directory.resolve("job.yaml"),
            "features: [{name: distance, offset: 2000, scale: 600}]");

    assertThat(
            runSuccessfully("run", writeSeparableEvents(480), "--code=1+0", "--job", job).errors())
        .contains("too short", "batch.max_events (500)", "optimizer.learning_rate");
  }

  @Test
  void refusesToOverwriteItsInput() throws IOException {
    Path input = Files.writeString(directory.resolve("events.csv"), "stream,event_id,label,x\n");

    assertThat(CommandResult.runCommand("run", input, "--output", input).errors())
        .contains("is the input");
    assertThat(input).isNotEmptyFile();
  }

  private Path writeSeparableEvents(int eventCount) throws IOException {
    Random random = new Random(3);
    StringBuilder content = new StringBuilder("stream,event_id,label,distance\n");
    for (int id = 0; id < eventCount; id++) {
      int distance = 1000 + random.nextInt(2000);
      content.append("a,%s,%s,%s\n".formatted(id, distance >= 2000, distance));
    }
    return Files.writeString(directory.resolve("events.csv"), content);
  }
}
