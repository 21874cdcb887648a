package io.ecstream.cli.run;

import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.CommandResult;
import io.ecstream.cli.FileRotation;
import io.ecstream.cli.Main;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(300)
@Tag("process")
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
        .containsPattern("AUC +(0\\.99|1\\.00)");
    assertThat(result.errors()).doesNotContain("warning");
    assertThat(Files.readAllLines(results)).hasSize(20_001);
    assertThat(model).content().contains("\"name\" : \"distance\"");
    assertThat(ProcessHandle.current().descendants().count())
        .isLessThanOrEqualTo(previousProcessCount);
  }

  @Test
  void learnsFromAFileShorterThanOneDefaultMicroBatch() throws IOException {
    CommandResult result = runSuccessfully("run", writeSeparableEvents(480));

    assertThat(result.output()).containsPattern("log loss +0\\.1\\d+ +0\\.69");
    assertThat(result.errors()).doesNotContain("too short");
  }

  @Test
  void printsTheLossOfEachChallengerAndWritesTheServedResults() throws IOException {
    String text = "features: [{name: distance, offset: 2000, scale: 600}]\n";
    Path plainJob = Files.writeString(directory.resolve("plain.yaml"), text);
    Path job =
        Files.writeString(
            directory.resolve("job.yaml"),
            text + "challengers: [{name: fast, optimizer: {learning_rate: 0.01}}]");
    Path input = writeSeparableEvents(5000);
    Path expected = directory.resolve("expected.csv");
    Path results = directory.resolve("results.csv");
    runSuccessfully("run", input, "--job", plainJob, "--output", expected);

    assertThat(runSuccessfully("run", input, "--job", job, "--output", results).output())
        .containsPattern("sgd +0.0002 +0\\.6\\d+ +\\S+\n")
        .containsPattern("sgd +0.01 +0\\.[12]\\d+ +\\S+  challenger fast  best");
    assertThat(results).hasSameTextualContentAs(expected);
  }

  @Test
  void explainsThatAFileIsTooShortForTheGivenJob() throws IOException {
    Path job =
        Files.writeString(
            directory.resolve("job.yaml"),
            "features: [{name: distance, offset: 2000, scale: 600}]");

    assertThat(runSuccessfully("run", writeSeparableEvents(480), "--job", job).errors())
        .contains("too short", "batch.max_events (500)", "optimizer.learning_rate");
  }

  @Test
  void doesNotSuggestALowerBatchSizeThanOneEvent() throws IOException {
    Path input = Files.writeString(directory.resolve("short.csv"), "label,distance\n0,815\n,93\n");

    assertThat(runSuccessfully("run", input).errors())
        .contains("too short")
        .doesNotContain("batch.max_events");
  }

  @Test
  void writesResultsInOneProcessThatReplayAccepts() throws IOException {
    Path input = writeSeparableEvents(100_003);
    Path job =
        Files.writeString(
            directory.resolve("job.yaml"), runSuccessfully("job", "init", input).output());
    Path results = directory.resolve("results.csv");
    Path model = directory.resolve("model.json");
    runSuccessfully("run", input, "--job", job, "--output", results, "--model", model);
    assertThat(
            runSuccessfully("replay", "--job", job, "--input", input, "--results", results)
                .output())
        .contains("100,003 results in 201 micro-batches");
    assertThat(model).content().contains("\"version\" : 201");
  }

  @Test
  void comparesOptimizersWithTheFiguresOfSeparateRuns() throws IOException {
    Path input = writeSeparableEvents(2000);
    String table =
        runSuccessfully(
                "run",
                input,
                "--optimizer=sgd,ftrl",
                "--learning-rate=0.0001,0.5",
                "--label-delay=50")
            .output();
    assertThat(table).hasLineCount(7).containsOnlyOnce("best");
    for (String optimizer : List.of("sgd", "ftrl")) {
      double logLoss =
          measureLogLoss(
              "run", input, "--optimizer", optimizer, "--learning-rate=0.5", "--label-delay=50");
      assertThat(table).containsPattern(optimizer + " +0.5 +" + logLoss);
    }
  }

  @ParameterizedTest
  @CsvSource({"2,", "150s,iso", "2.5m,ms"})
  void trainsOnALabelOnlyAfterItsDelay(String delay, @Nullable String timeColumn)
      throws IOException {
    StringBuilder content = new StringBuilder("label,x,iso,ms\n");
    for (int minute = 0; minute < 6; minute++) {
      content.append(
          "1,1,2024-05-31 14:0%d:00,%d\n".formatted(minute, 1_717_164_000_000L + 60_000L * minute));
    }
    Path results = directory.resolve("results.csv");
    List<Object> arguments =
        new ArrayList<>(
            List.of("run", writeInput(content), "--label-delay", delay, "--output", results));
    if (timeColumn != null) {
      arguments.add("--time-column=" + timeColumn);
    }
    runSuccessfully(arguments.toArray());
    assertThat(Files.readAllLines(results).stream().skip(1).map(line -> line.split(",", -1)[2]))
        .containsExactly("0", "0", "0", "1", "2", "3");
  }

  @Test
  void countsADelayInEventsFromEachLabelsOwnEvent() throws IOException {
    Path job =
        Files.writeString(
            directory.resolve("job.yaml"), "features: [{name: x}]\nbatch: {max_events: 4}");
    Path input = writeInput("label,x\n" + ",1\n".repeat(3) + "1,1\n" + ",1\n".repeat(5));
    Path results = directory.resolve("results.csv");

    runSuccessfully("run", input, "--job", job, "--label-delay=3", "--output", results);

    assertThat(Files.readAllLines(results).stream().skip(1).map(line -> line.split(",", -1)[2]))
        .containsExactly("0", "0", "0", "0", "0", "0", "0", "0", "1");
  }

  @Test
  void keepsTheOwnerAndTheSiblingsOfTheModelFile() throws IOException {
    Path model = Files.writeString(directory.resolve("model.json"), "earlier");
    Path sibling = Files.writeString(directory.resolve("model.json.tmp"), "sibling");
    // Only root can assign another owner.
    if (Files.getAttribute(model, "unix:uid").equals(0)) {
      Files.setAttribute(model, "unix:uid", 65534);
      Files.setAttribute(model, "unix:gid", 65534);
    }
    Map<String, Object> expectedAttributes = Files.readAttributes(model, "unix:uid,gid,mode");

    CommandResult.runSuccessfully("run", writeInput("label,x\n0,1\n1,2\n"), "--model", model);

    assertThat(model).content().contains("weights");
    assertThat(Files.readAttributes(model, "unix:uid,gid,mode")).isEqualTo(expectedAttributes);
    assertThat(sibling).hasContent("sibling");
  }

  @Test
  void keepsTheEarlierModelIfTheNewOneCannotBeWritten() throws IOException, InterruptedException {
    String names =
        IntStream.range(0, 100).mapToObj(index -> "x" + index).collect(Collectors.joining(","));
    Path input =
        writeInput("label," + names + "\n0" + ",1".repeat(100) + "\n1" + ",2".repeat(100) + "\n");
    Path model = Files.writeString(directory.resolve("model.json"), "earlier");

    Process process =
        new ProcessBuilder(
                "bash",
                "-c",
                "ulimit -f 4 && exec \"$@\"",
                "bash",
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-XX:-UsePerfData",
                "-cp",
                System.getProperty("java.class.path"),
                Main.class.getName(),
                "run",
                input.toString(),
                "--model",
                model.toString())
            .redirectErrorStream(true)
            .start();

    assertThat(process.getInputStream())
        .asString(StandardCharsets.UTF_8)
        .contains("File too large");
    assertThat(process.waitFor()).isOne();
    assertThat(model).hasContent("earlier");
  }

  @Test
  void scoresARowOfEmptyValuesAtTheTimeOfTheRowAbove() throws IOException {
    Path input =
        writeInput("label,x,day\n,,\n1,1,2024-05-01\n,,\n0,2,2024-05-02\n,,\n1,3,2024-05-03\n");
    Path results = directory.resolve("results.csv");
    runSuccessfully("run", input, "--label-delay=1h", "--time-column=day", "--output", results);
    assertThat(Files.readAllLines(results).stream().skip(1).map(line -> line.split(",", -1)[2]))
        .containsExactly("0", "0", "0", "1", "1", "2");
  }

  @Test
  void refusesDateSerialsAsTheTimesOfADelay() throws IOException {
    Path input = writeInput("label,x,day\n1,1,45443.25\n0,2,45444.5\n");
    assertThat(CommandResult.runForFailure("run", input, "--label-delay=1h", "--time-column=day"))
        .contains("date serials");
  }

  @Test
  void warnsOfValuesThatAreNoCategories() throws IOException {
    Path job =
        Files.writeString(directory.resolve("job.yaml"), "features: [{name: c, categories: [a]}]");
    assertThat(runSuccessfully("run", writeInput("label,c\n1,a\n0,b\n"), "--job", job).errors())
        .contains("50% of the last 2 values of 'c' are none of the job's categories");
  }

  @Test
  void refusesRowsThatAreNotInTimeOrder() throws IOException {
    Path input = writeInput("label,x,day\n1,1,2024-05-31\n0,2,2024-05-30T02:00:00+02:00\n");
    assertThat(CommandResult.runForFailure("run", input, "--label-delay=1h", "--time-column=day"))
        .contains("event number 2 is 86400 s older");
  }

  @ParameterizedTest
  @ValueSource(strings = {"--loss=logistic", "--code=1+0"})
  void evaluatesALateLabelByThePredictionForItsUnlabelledEvent(String option) throws IOException {
    String labelled = Files.readString(writeSeparableEvents(500));
    Path input = writeInput(labelled.replaceAll("true|false", "") + labelled);
    assertThat(runSuccessfully("run", input, option).output())
        .as("the loss of the initial model, which predicts the base rate")
        .containsPattern("log loss +0.6930 +0.6930");
  }

  @Test
  void evaluatesByServedPredictionsUnlessAnotherOptimizerIsGiven() throws IOException {
    Path input = writeInput("label,served_prediction,x\n" + "1,0.1,1\n0,0.9,2\n".repeat(100));
    assertThat(measureLogLoss("run", input)).isEqualTo(2.3026);
    assertThat(measureLogLoss("run", input, "--learning-rate=0.1")).isLessThan(0.5);
  }

  private static double measureLogLoss(Object... arguments) {
    return Double.parseDouble(
        runSuccessfully(arguments).output().replaceFirst("(?s).*log loss +(\\S+).*", "$1"));
  }

  private Path writeInput(CharSequence content) throws IOException {
    return Files.writeString(directory.resolve("events.csv"), content);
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
    return writeInput(content);
  }

  @Test
  void scoresTheFileOfItsJobAfterARotation() throws Exception {
    Path input =
        Files.writeString(
            directory.resolve("a.csv"), FileRotation.SLOW_TITLE + "label,x\n0,1\n1,2\n0,3\n");
    Path next = Files.writeString(directory.resolve("next.csv"), "label,x\n0,1000\n");
    Path output = directory.resolve("output.csv");

    FileRotation.rotateAfterOpen(
        input, next, () -> runSuccessfully("run", input, "--output", output));

    assertThat(Files.readAllLines(output)).hasSize(4);
  }
}
