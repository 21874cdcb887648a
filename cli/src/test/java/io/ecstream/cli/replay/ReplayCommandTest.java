package io.ecstream.cli.replay;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.CommandResult;
import io.ecstream.cli.FileRotation;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.config.JobFile;
import io.ecstream.core.model.ConversionRule;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Model;
import io.ecstream.core.model.ReferenceRun;
import io.ecstream.core.numeric.LittleEndian;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Tag("process")
class ReplayCommandTest {
  private static final String JOB =
      """
      features: [{name: x, offset: 1, scale: 2}]
      loss: squared
      optimizer: {learning_rate: 0.25}
      batch: {max_events: 2}
      """;
  private static final String CATEGORY_JOB =
      "features: [{name: c, categories: [%s]}]\nloss: squared\noptimizer: {learning_rate: 0.5}";
  private static final String RESULT_HEADER = ResultFormat.DEFAULT.getHeaderLine();
  private static final String HEADER = "stream,event_id,label,x\n";

  // The first micro-batch has the error -2 at x = 2, which gives w = 1 and b = 0.5.
  private static final String RESULTS =
      """
      0,0,0,b,1,2,0.0
      1,0,0,a,1,,0.0
      2,1,1,a,2,,1.5
      3,3,1,b,2,,0.5
      """;

  @TempDir Path directory;

  @Test
  void acceptsResultsThatInterleaveTheInputs() throws IOException {
    CommandResult result = runReplay(RESULTS);

    assertThat(result.exitCode()).as(result.errors()).isZero();
    assertThat(result.output()).contains("4 results in 3 micro-batches agree");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          1.5 | 1.5000000000000002 | offset 2: probability is 1.5000000000000002, expected 1.5
          3,3,1,b,2 | 3,3,2,b,2 | offset 3: model_version is 2, expected 1
          3,3,1,b,2 | 4,3,1,b,2 | expected offset 3
          3,3,1,b,2 | 3,0,1,b,2 | the batch number decreases
          3,3,1,b,2 | 3,3,1,a,2 | is a duplicate or has no input event
          2,1,1,a,2, | 2,1,1,a,2,7 | is a duplicate or has no input event
          2,1,1,a | 2,0,0,a | has more than 2 events
          """)
  void namesTheFirstDisagreement(String original, String replacement, String expectedMessage)
      throws IOException {
    CommandResult result = runReplay(RESULTS.replace(original, replacement));

    assertThat(result.exitCode()).isOne();
    assertThat(result.errors()).contains(expectedMessage);
  }

  @Test
  void acceptsTheUnescapedStreamAndTheIntegerIdThatRelease020Wrote() throws IOException {
    Path job = Files.writeString(directory.resolve("job.yaml"), JOB);
    Path input = Files.writeString(directory.resolve("events.csv"), HEADER + "'=x,007,,1\n");
    Path results =
        Files.writeString(
            directory.resolve("results.csv"),
            "offset,batch,model_version,stream,event_id,label,probability\n0,0,0,'=x,7,,0.0\n");

    assertThat(
            CommandResult.runSuccessfully(
                    "replay",
                    "--job",
                    job,
                    "--input",
                    input,
                    "--results",
                    results,
                    "--results-of-0.2.0")
                .output())
        .contains("agree");
  }

  @Test
  void refusesMissingResultsUnlessPartial() throws IOException {
    String prefix = RESULTS.replace("3,3,1,b,2,,0.5\n", "");

    assertThat(runReplay(prefix).errors()).contains("has no result (stream 'b', event_id 2");
    assertThat(runReplay(prefix, "--partial").exitCode()).isZero();
  }

  /** The cluster reaches version 6 between two of the changes, or before or after all of them. */
  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2, 3})
  void acceptsTheConversionRuleOfEitherClusterVersion(int earlierChangeCount) throws IOException {
    String job = "features: [{name: x}]\noptimizer: {type: adaptive, learning_rate: %s}";
    Job firstJob = JobFile.parseText(job.formatted(0.1));
    ReferenceRun run = new ReferenceRun(firstJob);
    StringBuilder input = new StringBuilder("event_id,label,x\n");
    StringBuilder results = new StringBuilder(RESULT_HEADER);
    Model rollbackTarget = run.getModel();
    int offset = 0;
    for (int batch = 0; batch < 200; batch++) {
      ConversionRule rule =
          batch / 50 > earlierChangeCount
              ? ConversionRule.WHOLE_STATE
              : ConversionRule.SQUARED_SUMS;
      rollbackTarget = batch == 40 ? run.getModel() : rollbackTarget;
      if (batch == 50 || batch == 100) {
        run.updateJob(JobFile.parseText(job.formatted(batch / 100.0)), rule);
      } else if (batch == 150) {
        run.restoreModel(rollbackTarget, firstJob, rule);
      } else {
        double[] predictions =
            run.processBatch(
                LittleEndian.encodeDoubles(0.001),
                LittleEndian.encodeDoubles(batch % 2),
                LittleEndian.encodeDoubles());
        input.append("%d,%d,0.001\n".formatted(offset, batch % 2));
        results.append(
            "%1$d,%2$d,%2$d,default,%1$d,%3$d,%4$s\n"
                .formatted(offset++, batch, batch % 2, predictions[0]));
      }
    }
    String[] arguments = {
      "--input=" + writeFile("a.csv", input.toString()),
      "--job-update=50=" + writeFile("second.yaml", job.formatted(0.5)),
      "--job-update=100=" + writeFile("third.yaml", job.formatted(1.0)),
      "--rollback=150=40"
    };

    CommandResult result = runJob(job.formatted(0.1), results.toString(), arguments);
    assertThat(result.exitCode()).as(result.errors()).isZero();
    String altered = results.toString().replaceFirst(",0\\.\\d+\n$", ",0.25\n");
    assertThat(runJob(job.formatted(0.1), altered, arguments).errors())
        .contains("offset 196: probability is 0.25");
  }

  @Test
  void appliesAnImportAtItsBatch() throws IOException {
    Path model =
        writeFile(
            "model.json",
            """
            {"features": [{"name": "x", "offset": 1, "scale": 2}], "weights": [0], "intercept": 9}
            """);
    String results = RESULTS.replace("3,3,1,b,2,,0.5", "3,3,2,b,2,,9.0");

    assertThat(runReplay(results, "--import=2=" + model).exitCode()).isZero();
    assertThat(runReplay(results).errors()).contains("--import");
  }

  @ParameterizedTest
  @CsvSource({"7, 0.25, has no input event", "007, 0.75, served_prediction is 0.75"})
  void comparesTheIdAndTheServedPredictionExactly(String id, String served, String expectedMessage)
      throws IOException {
    String header =
        "offset,batch,model_version,stream,event_id,label,probability,served_prediction\n";
    String input =
        "--input=" + writeFile("a.csv", "event_id,label,x,served_prediction\n007,1,1,0.25\n");
    String row = header + "0,0,0,default,%s,1,0.0,%s\n";

    assertThat(runJob(JOB, row.formatted(id, served), input).errors()).contains(expectedMessage);
    assertThat(runJob(JOB, row.formatted("007", "0.25"), input).exitCode()).isZero();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void assignsAKeyThatTwoInputsShareInTheirListedOrder(boolean isListedInOrder) throws IOException {
    String first = "--input=" + writeFile("a.csv", "event_id,x\n1,1\n2,2\n3,3\n");
    String second = "--input=" + writeFile("b.csv", "event_id,x\n3,4\n1,5\n");
    String results =
        RESULT_HEADER
            + """
            0,0,0,default,1,,1.0
            1,0,0,default,2,,2.0
            2,1,0,default,3,,3.0
            3,1,0,default,3,,4.0
            4,2,0,default,1,,5.0
            """;
    String job =
        "features: [{name: x}]\nloss: squared\ninitial_model: {weights: [1]}\nbatch: {max_events: 2}";

    CommandResult result =
        isListedInOrder ? runJob(job, results, first, second) : runJob(job, results, second, first);

    assertThat(result.exitCode()).as(result.errors()).isEqualTo(isListedInOrder ? 0 : 1);
    if (!isListedInOrder) {
      assertThat(result.errors()).contains("offset 0", "is ambiguous", "b.csv and ", "a.csv share");
    }
  }

  @Test
  void followsAProducerThatRestartsUnderALaterJob() throws IOException {
    Path input = writeFile("a.csv", "event_id,label,c\n1,1,B\n2,1,B\n3,,B\n");
    String update = "--job-update=0=" + writeFile("second.yaml", CATEGORY_JOB.formatted("A, B"));
    // Only the second event has the category B. It sets that weight to 0.25 and the intercept to
    // 0.75.
    String results =
        RESULT_HEADER + "0,1,1,default,1,1,0.0\n1,2,2,default,2,1,0.5\n2,3,3,default,3,,1.0\n";
    String job = CATEGORY_JOB.formatted("A");

    CommandResult result =
        runJob(job, results, "--input=" + input, update, "--input-epoch=" + input + "=0,1@1");

    assertThat(result.exitCode()).as(result.errors()).isZero();
    assertThat(
            runJob(job, results, "--input=" + input, update, "--input-epoch=" + input + "=0,1@2")
                .errors())
        .contains("mismatch at offset 2");
  }

  @Test
  void readsEachRangeOfAnInputWithTheColumnsOfItsEpoch() throws IOException {
    Path input = writeFile("a.csv", "order,parcel,x\n1,,1\n2,,1\n3,13,1\n4,14,1\n5,15,1\n");
    String job = JOB + "columns: {event_id: order}";
    String update = "--job-update=2=" + writeFile("second.yaml", job.replace("order", "parcel"));
    String results =
        RESULT_HEADER
            + """
            0,0,0,default,1,,0.0
            1,0,0,default,2,,0.0
            2,1,0,default,3,,0.0
            3,3,1,default,14,,0.0
            4,3,1,default,15,,0.0
            """;

    CommandResult result =
        runJob(job, results, "--input=" + input, update, "--input-epoch=" + input + "=0,1@3");

    assertThat(result.exitCode()).as(result.errors()).isZero();
    Files.writeString(input, Files.readString(input).replace(",,", ",10,"));
    assertThat(runJob(job, results, "--input=" + input, update).errors())
        .contains("mismatch at offset 0", "--input-epoch");
  }

  @ParameterizedTest
  @CsvSource({"A, a, 1", "1, '\"1.0\"', 1", "A, B, offline", "A, B, 1e308"})
  void laterJobsDoNotChangeWhatAnOlderProducerSent(
      String category, String laterCategory, String unsentValue) throws IOException {
    Path input = writeFile("a.csv", "event_id,c,z\n1,%s,%s\n".formatted(category, unsentValue));
    String job = CATEGORY_JOB.formatted(category) + "\ninitial_model: {weights: [3]}";
    String laterJob =
        CATEGORY_JOB.formatted(laterCategory).replace("]}]", "]}, {name: z, scale: 0.1}]");
    String update = "--job-update=1=" + writeFile("second.yaml", laterJob);

    CommandResult result =
        runJob(
            job,
            RESULT_HEADER + "0,0,0,default,1,,3.0\n",
            "--input=" + input,
            update,
            "--input-epoch=" + input + "=0");

    assertThat(result.exitCode()).as(result.errors()).isZero();
  }

  @Test
  void ignoresTextInTheColumnOfARemovedFeature() throws IOException {
    CommandResult result =
        runJob(
            "features: [{name: x}, {name: y}]",
            RESULT_HEADER + "0,1,1,default,1,,0.5\n",
            "--input=" + writeFile("a.csv", "event_id,x,y\n1,2,offline\n"),
            "--job-update=0=" + writeFile("second.yaml", "features: [{name: x}]"));

    assertThat(result.exitCode()).as(result.errors()).isZero();
  }

  @Test
  void takesTheJobOfAProducerFromBeforeTheModel() throws IOException {
    Path input = writeFile("a.csv", "event_id,c\n1,B\n");
    Path model =
        writeFile(
            "model.json",
            """
            {"version": 1, "next_batch": 1, "features": [{"name": "c=A"}, {"name": "c=B"}],
             "weights": [1, 2], "intercept": 0,
             "state": {"next_offset": 0, "job_epoch": 1, "frozen": false,
                       "optimizer": {"learning_rate": 0.5}, "optimizer_state": []}}
            """);

    CommandResult result =
        runJob(
            CATEGORY_JOB.formatted("A, B"),
            RESULT_HEADER + "0,1,1,default,1,,0.0\n",
            "--input=" + input,
            "--model=" + model,
            "--input-epoch=" + input + "=0",
            "--earlier-job=0=" + writeFile("first.yaml", CATEGORY_JOB.formatted("A")));

    assertThat(result.exitCode()).as(result.errors()).isZero();
  }

  @ParameterizedTest
  @CsvSource({
    "0, 1234, 0",
    "1, 234, 1",
    "0, 3124, 0",
    "0, 124, 1",
    "0, 134, 1",
    "0, 123, 1",
    "1, 24, 1",
    "1, 23, 1"
  })
  void requiresAResultForEachEventAfterTheModel(int firstOffset, String ids, int expectedExitCode)
      throws IOException {
    CommandResult result = runAudit(firstOffset, ids);

    assertThat(result.exitCode()).as(result.errors()).isEqualTo(expectedExitCode);
    assertThat(runAudit(firstOffset, ids, "--partial").output()).contains("Only their bits");
  }

  @Test
  void requiresAResultForTheFirstEventAfterTheEventsOfAnotherInput() throws IOException {
    assertThat(runAudit("234", 1, 1, IntStream.of(3, 4)).errors())
        .contains("start at offset 1", "--partial");
  }

  @Test
  void countsAnEarlierResultForOnlyOneEventWithItsKey() throws IOException {
    assertThat(runAudit("1231", 1, 0, IntStream.of(1, 2, 3, 1)).exitCode()).isZero();
    assertThat(runAudit("1231", 1, 0, IntStream.of(1, 2, 3)).errors()).contains("has no result");
  }

  @Test
  void requiresAResultForTheFirstEventAfterAnOmittedInputWithTheSameIds() throws IOException {
    assertThat(runAudit("12", 2, 0, IntStream.of(1, 2, 2)).errors()).contains("pass every input");
  }

  @Test
  void acceptsAnEarlierResultWithoutARowOnlyIfPartial() throws IOException {
    assertThat(runAudit("12", 1, 0, IntStream.of(9, 1, 2)).errors()).contains("pass every input");
    assertThat(runAudit("12", 1, 0, IntStream.of(9, 1, 2), "--partial").exitCode()).isZero();
  }

  @Test
  void refusesARepeatedKeyUnlessTheResultsStartAtOffsetZero() throws IOException {
    assertThat(runAudit("1231", 2, 1, IntStream.of(2, 3, 1), "--partial").errors())
        .contains("several input rows have the key of offset 3");
    assertThat(runAudit("1123", 2, 2, IntStream.of(2, 3), "--partial").exitCode()).isZero();
  }

  @Test
  void omitsTheRowsThatProduceSkipped() throws IOException {
    String first = "--input=" + writeFile("a.csv", "event_id,label,x\n1,,1\n2,0,1\n");
    Path second = writeFile("b.csv", "event_id,label,x\n2,5,1\n3,,1\n1,,9\n3,,1\n1,0,1\n");
    String results =
        RESULT_HEADER
            + """
            0,0,0,default,1,,0.0
            1,0,0,default,2,0,0.0
            2,1,1,default,3,,0.0
            3,1,1,default,3,,0.0
            4,2,1,default,1,0,0.0
            """;

    assertThat(runJob(JOB, results, first, "--input=" + second).errors())
        .contains("has no result", "--skip-committed");
    assertThat(
            runJob(JOB, results, first, "--input=" + second, "--skip-committed=" + second).output())
        .contains("5 results");
  }

  @Test
  void expectsNoResultsAtSkippedOffsets() throws IOException {
    String results = RESULTS.replace("2,1,1,a,2,,1.5\n", "");

    assertThat(runReplay(results).errors()).contains("expected offset 2", "--skipped-offsets");
    assertThat(runReplay(results, "--skipped-offsets=2-2").output())
        .contains("3 results", "1 events have no result");
    assertThat(runReplay(RESULTS, "--skipped-offsets=2-2").errors()).contains("expected offset 3");
    assertThat(runReplay(RESULTS, "--skipped-offsets=4-4").errors())
        .contains("only 0 input events");
    assertThat(runReplay(RESULTS, "--skipped-offsets=2-1").errors()).contains("FIRST-LAST");
    String prefix = results.replace("3,3,1,b,2,,0.5\n", "");
    assertThat(runReplay(prefix, "--skipped-offsets=2-2").errors()).contains("2 lack one");
    assertThat(runReplay(prefix, "--skipped-offsets=2-2", "--skipped-offsets=3-3").exitCode())
        .isZero();
  }

  @Test
  void namesARepeatedKeyThatMayBeAtASkippedOffset() throws IOException {
    String input = "--input=" + writeFile("a.csv", "event_id,c\n1,B\n1,A\n");
    String job = CATEGORY_JOB.formatted("A") + "\ninitial_model: {weights: [3]}";

    assertThat(
            runJob(job, RESULT_HEADER + "1,1,0,default,1,,3.0\n", input, "--skipped-offsets=0-0")
                .errors())
        .contains("is ambiguous", "skipped offsets");
  }

  @Test
  void checksTheResultsBeforeAnInvalidRowOnlyIfPartial() throws IOException {
    String input = "--input=" + writeFile("a.csv", "event_id,x\n1,1\n2,text\n3,1\n");
    String results = RESULT_HEADER + "0,0,0,default,1,,0.0\n";

    assertThat(runJob(JOB, results, input).errors()).contains("line 3");
    assertThat(runJob(JOB, results, input, "--partial").exitCode()).isZero();
    assertThat(runJob(JOB, results + "1,0,0,default,3,,0.0\n", input, "--partial").errors())
        .contains("has no input event", "line 3");
  }

  @Test
  void needsNoHeapForTheRowsThatLaterResultsOvertake() throws Exception {
    Path input = writeFile("a.csv", "x\n" + "1\n".repeat(2_000_000));
    Path results = writeFile("results.csv", RESULT_HEADER + "0,0,0,default,1999999,,0.0\n");

    assertThat(runWithHeap("-Xmx48m", input, results)).contains("1 results");
  }

  @Test
  void namesTheHeapLimitInsteadOfAnOutOfMemoryError() throws Exception {
    Path input = writeFile("a.csv", "note,x\n" + ("n".repeat(900_000) + ",1\n").repeat(60));

    assertThat(runWithHeap("-Xmx10m", input, writeFile("results.csv", RESULT_HEADER)))
        .contains("ECSTREAM_JAVA_OPTIONS=-Xmx")
        .hasLineCount(1);
  }

  /** Returns the output and the errors of a partial replay in a JVM with {@code heapOption}. */
  private String runWithHeap(String heapOption, Path input, Path results) throws Exception {
    Path log = directory.resolve("log");
    try (JavaProcess replay =
        JavaProcess.startCommandWithOption(
            log,
            heapOption,
            "replay",
            "--job=" + writeFile("job.yaml", JOB),
            "--input=" + input,
            "--results=" + results,
            "--partial")) {
      replay.process().waitFor();
    }
    return Files.readString(log);
  }

  @Test
  void readsEachSegmentFromTheOpenFileAfterARotation() throws Exception {
    Path input = writeFile("a.csv", FileRotation.SLOW_TITLE + "x\n1\n1\n");
    Path next = writeFile("next.csv", "x\n");
    String update = "--job-update=1=" + writeFile("second.yaml", JOB);
    String results = RESULT_HEADER + "0,0,0,default,0,,0.0\n1,2,1,default,1,,0.0\n";

    CommandResult result =
        FileRotation.rotateAfterOpen(
            input,
            next,
            () ->
                runJob(
                    JOB, results, "--input=" + input, update, "--input-epoch=" + input + "=0,1@1"));

    assertThat(result.exitCode()).as(result.errors()).isZero();
  }

  @Test
  void acceptsAnEpochFromBeforeAModelWhoseNamesNeverChanged() throws IOException {
    String option = "--input-epoch=" + directory.resolve("a.csv");

    assertThat(runAudit(0, "1234", option + "=0").output()).contains("3 results");
    assertThat(runAudit(0, "1234", option + "=2").errors()).contains("--input-epoch 2 is after");
  }

  /** Replays the events 1 to 4 from a model at offset 1. Each digit of {@code ids} is a result. */
  private CommandResult runAudit(int firstOffset, String ids, String... options)
      throws IOException {
    return runAudit("1234", 1, firstOffset, ids.chars().map(Character::getNumericValue), options);
  }

  /** Each digit of {@code inputIds} is an event, and the model is at {@code modelOffset}. */
  private CommandResult runAudit(
      String inputIds, int modelOffset, int firstOffset, IntStream resultIds, String... options)
      throws IOException {
    Path input = writeFile("a.csv", "event_id,c\n" + inputIds.replaceAll("[0-9]", "$0,A\n"));
    List<String> arguments = new ArrayList<>(List.of("--input=" + input));
    arguments.addAll(List.of(options));
    return runFromModel(modelOffset, firstOffset, resultIds, arguments);
  }

  private CommandResult runFromModel(
      int modelOffset, int firstOffset, IntStream resultIds, List<String> options)
      throws IOException {
    Path model =
        writeFile(
            "model.json",
            """
            {"version": 1, "next_batch": 1, "features": [{"name": "c=A"}],
             "weights": [1], "intercept": 0,
             "state": {"next_offset": %d, "job_epoch": 1, "frozen": false,
                       "optimizer": {"learning_rate": 0.5}, "optimizer_state": []}}
            """
                .formatted(modelOffset));
    StringBuilder results = new StringBuilder(RESULT_HEADER);
    int offset = firstOffset;
    for (int id : resultIds.toArray()) {
      results.append("%1$d,%1$d,1,default,%2$d,,1.0\n".formatted(offset++, id));
    }
    List<String> arguments = new ArrayList<>(List.of("--model=" + model));
    arguments.addAll(options);
    return runJob(
        CATEGORY_JOB.formatted("A"), results.toString(), arguments.toArray(String[]::new));
  }

  @Test
  void readsTheEmptyRowsOfAnInputAsEachReleaseDid() throws IOException {
    Path input = writeFile("a.csv", "stream,x\na,1\n,\nb,1\n,\nc,1\n");
    String earlierResults = RESULT_HEADER + "0,0,0,a,0,,0.0\n1,0,0,b,1,,0.0\n";
    String allEarlierResults = earlierResults + "2,1,0,c,2,,0.0\n";
    String resumedResults = earlierResults + "2,1,0,,3,,0.0\n3,1,0,c,4,,0.0\n";
    String option = "--earlier-release-events=" + input;

    assertThat(runJob(JOB, allEarlierResults, "--input=" + input, option + "=3").output())
        .contains("3 results");
    assertThat(runJob(JOB, resumedResults, "--input=" + input, option + "=2").output())
        .contains("4 results");
    assertThat(runJob(JOB, resumedResults, "--input=" + input, option + "=3").errors())
        .contains("mismatch at offset 2");
    assertThat(runJob(JOB, allEarlierResults, "--input=" + input).errors())
        .contains("mismatch at offset 1", "--earlier-release-events");
    assertThat(runJob(JOB, resumedResults, "--input=" + input, option + "x=2").errors())
        .contains("must be spelled as in its --input");
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
          depot,x;a,1;b,2;Total,3 | 2
          depot,x;Total,3;a,1;b,2 | 2
          event_id,x;0,1;1,2;Total,3 | Total
          event_id,x;,1;,2;77,3 | 77
          """)
  void acceptsRowsThatHaveResultsAlthoughProduceWouldNotSendThem(String lines, String lastId)
      throws IOException {
    Path input = writeFile("a.csv", lines.replace(';', '\n') + "\n");
    String results = RESULT_HEADER + "0,0,0,default,0,,0.0\n1,0,0,default,1,,0.0\n";

    assertThat(
            runJob(JOB, results + "2,1,0,default," + lastId + ",,0.0\n", "--input=" + input)
                .output())
        .contains("3 results");
    assertThat(runJob(JOB, results, "--input=" + input).errors()).contains("has no result");
  }

  private CommandResult runJob(String job, String results, String... options) throws IOException {
    Stream<String> command =
        Stream.of(
            "replay",
            "--job=" + writeFile("job.yaml", job),
            "--results=" + writeFile("results.csv", results));
    return CommandResult.runCommand(Stream.concat(command, Stream.of(options)).toArray());
  }

  private CommandResult runReplay(String results, String... extraArguments) throws IOException {
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "replay",
                "--job=" + writeFile("job.yaml", JOB),
                "--input=" + writeFile("a.csv", HEADER + "a,1,,7\na,2,,3\n"),
                "--input=" + writeFile("b.csv", HEADER + "b,1,2,5\nb,2,,\n"),
                "--results="
                    + writeFile("results.csv", ResultFormat.DEFAULT.getHeaderLine() + results)));
    arguments.addAll(List.of(extraArguments));
    return CommandResult.runCommand(arguments.toArray());
  }

  private Path writeFile(String name, String content) throws IOException {
    return Files.writeString(directory.resolve(name), content);
  }
}
