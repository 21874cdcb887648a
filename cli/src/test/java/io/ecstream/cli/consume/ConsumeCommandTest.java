package io.ecstream.cli.consume;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static io.ecstream.cli.consume.OutputFixture.listFinishedFiles;
import static io.ecstream.cli.consume.OutputFixture.readFinishedRows;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import io.ecstream.cli.CommandResult;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.Main;
import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.SmallCluster;
import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.client.Subscriber;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.testing.ExpectedFailure;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Rotates, changes or closes the output of a running consume, against one real cluster. */
@Timeout(300)
@Tag("process")
class ConsumeCommandTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);
  private static final int ROW_COUNT = 100;

  @RegisterExtension static final SmallCluster cluster = new SmallCluster();

  private final String config = cluster.getConfigOption();

  @TempDir Path directory;
  private long firstOffset;

  @BeforeEach
  void discardResults() throws InterruptedException {
    runSuccessfully("consume", config, "--until-end", "--output=/dev/null");
    firstOffset = cluster.countEvents();
  }

  @Test
  void writesEachResultOnceThroughKillsWhileTheFinishedFilesAreMoved() throws Exception {
    Path output = directory.resolve("new/output");
    Path archive = Files.createDirectory(directory.resolve("archive"));
    Object[] arguments = {"consume", config, "--output-directory", output, "--rotate-bytes=1"};
    try (Producer producer = cluster.openProducer("rotation")) {
      for (int killCount = 0; killCount < 5; killCount++) {
        for (int eventId = 0; eventId < ROW_COUNT; eventId++) {
          producer.send(Event.createUnlabelled("a", eventId, 1, 5)).get();
        }
        // Each micro-batch is a file, so the process spends its time in the steps of a rotation.
        try (var _ = JavaProcess.startCommand(directory.resolve("log"), arguments)) {
          await()
              .atMost(TIMEOUT)
              .pollInterval(Duration.ofMillis(1))
              .until(() -> Files.exists(output) && listFinishedFiles(output).size() > 2);
          Thread.sleep(killCount);
        }
        for (Path file : listFinishedFiles(output)) {
          Files.move(file, archive.resolve(file.getFileName()));
        }
      }
    }
    runSuccessfully("consume", config, "--output-directory", output, "--until-end");

    List<String> rows = new ArrayList<>(readFinishedRows(archive));
    rows.addAll(readFinishedRows(output));
    assertOffsets(rows.stream(), firstOffset, firstOffset + 5 * ROW_COUNT);
  }

  @Test
  void finishesAFileAfterTheIntervalAndAtSigterm() throws Exception {
    Path output = Files.createDirectory(directory.resolve("output"));
    try (var _ = startDirectoryConsume(output, "1s")) {
      produceEvents();
      await().atMost(TIMEOUT).until(() -> readFinishedRows(output).size() == ROW_COUNT);
    }
    try (JavaProcess consume = startDirectoryConsume(output, "1h")) {
      produceEvents();
      awaitCommit();
      assertThat(readFinishedRows(output)).hasSize(ROW_COUNT);
      assertThat(runForFailure("consume", config, "--output-directory", output))
          .contains("another process is writing");
      consume.process().destroy();
      consume.process().waitFor();
    }

    assertOffsets(readFinishedRows(output).stream(), firstOffset, firstOffset + 2 * ROW_COUNT);
  }

  @Test
  void writesTheMatchingResultsOfAFilterToADirectory() throws Exception {
    Path output = directory.resolve("output");
    Object[] arguments = {
      "consume", config, "--subscription=b", "--output-directory", output, "--until-end"
    };
    runSuccessfully("subscription", "create", config, "--at-end", "--stream=b", "b");
    try (Producer producer = cluster.openProducer("filter")) {
      for (int runIndex = 0; runIndex < 2; runIndex++) {
        produceEvents();
        await().atMost(TIMEOUT).until(() -> cluster.getPosition("b") == cluster.countEvents());
        runSuccessfully(arguments);
        producer.send(Event.createUnlabelled("b", runIndex, 1, 5)).get();
        runSuccessfully(arguments);
      }
    } finally {
      runSuccessfully("subscription", "delete", config, "b");
    }

    assertThat(readFinishedRows(output)).hasSize(2);
    assertThat(listFinishedFiles(output))
        .containsExactly(
            output.resolve("results-" + (firstOffset + ROW_COUNT) + ".csv"),
            output.resolve("results-" + (firstOffset + 2 * ROW_COUNT + 1) + ".csv"));
  }

  @Test
  void savesTheRowsThatACopyAndATruncationDestroyAndContinuesAtAStatedOffset() throws Exception {
    Path file = directory.resolve("results.csv");
    Path recoveryFile = directory.resolve(".results.csv.recovered");
    long endOffset = firstOffset + ROW_COUNT;
    try (JavaProcess consume = startFileConsume(file)) {
      produceEvents();
      awaitCommit();
      Files.writeString(file, "");
      assertThat(consume.process().waitFor()).isOne();
    }
    assertThat(Files.readString(directory.resolve("log")))
        .contains(recoveryFile.toString(), "--output-directory");
    assertRows(Files.readString(recoveryFile), firstOffset);
    produceEvents();

    String output = "--output=" + file;
    assertThat(runForFailure("consume", config, output, "--until-end")).contains("--first-offset");
    for (long offset : List.of(endOffset - 1, endOffset + 1)) {
      assertThat(runForFailure("consume", config, output, "--until-end", "--first-offset", offset))
          .contains("must be %d to %d".formatted(endOffset, endOffset));
    }
    runSuccessfully("consume", config, output, "--until-end", "--first-offset", endOffset);
    assertRows(Files.readString(file), endOffset);
    assertThat(runForFailure("consume", config, output, "--until-end", "--first-offset", endOffset))
        .contains("starts a new file");
  }

  @Test
  void startsANewFileAfterTheFileOfACleanExitWasMoved() throws Exception {
    Path file = directory.resolve("results.csv");
    for (int runIndex = 0; runIndex < 2; runIndex++) {
      produceEvents();
      runSuccessfully("consume", config, "--output", file, "--until-end");
      Path archive = Files.move(file, directory.resolve("results.csv." + runIndex));
      assertRows(Files.readString(archive), firstOffset + (long) runIndex * ROW_COUNT);
    }
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void skipsTheUncommittedRowsOfAMovedFileOnlyInTheirHistory(boolean isRestored) throws Exception {
    Path file = directory.resolve("results.csv");
    produceEvents();
    ClientConfig clientConfig = ClientConfigs.create(cluster.getCluster().getConfig());
    SubscriptionClient client = new SubscriptionClient(clientConfig, "default", null);
    // Leaves the state of a run that was killed before its commit.
    try (OutputState state = OutputState.open(OutputPaths.forFile(file), client.getOwner());
        SubscriptionClient.Reader reader = client.openReader();
        ResultFile output = ResultFile.open(state, reader.subscription(), ResultFormat.DEFAULT)) {
      assertThat(reader.subscriber().poll(TIMEOUT)).isNotEmpty();
      String token =
          isRestored
              ? (firstOffset + 1) + ":0000000000000000"
              : reader.subscriber().getHistoryToken();
      output.writeRows((firstOffset + ",0,0,a,1,1,0.5\n").getBytes(UTF_8), firstOffset + 1, token);
    }
    Files.move(file, directory.resolve("archive.csv"));
    Object[] arguments = {
      "consume", config, "--output", file, "--until-end", "--first-offset", firstOffset + 1
    };

    if (isRestored) {
      assertThat(runForFailure(arguments)).contains("restored from a backup");
      assertThat(cluster.getPosition("default")).isEqualTo(firstOffset);
    } else {
      runSuccessfully(arguments);
      assertRows(Files.readString(file), firstOffset + 1, firstOffset + ROW_COUNT);
    }
  }

  @ParameterizedTest
  @CsvSource({
    "--output=a --output-directory=b, either --output or --output-directory",
    "--output=a --rotate-bytes=1MiB, need --output-directory",
    "--rotate-interval=5m, need --output-directory",
    "--output-directory=b --rotate-bytes=0, not a positive integer",
    "--output-directory=b --rotate-interval=0s, at least 1s",
    "--output-directory=b --rotate-interval=60, followed by s",
    "--first-offset=1, --first-offset needs"
  })
  void refusesOptionsThatDoNotFit(String options, String expectedMessage) {
    StringWriter errors = new StringWriter();
    CommandLine command = new CommandLine(new ConsumeCommand()).setErr(new PrintWriter(errors));

    assertThat(command.execute((config + " " + options).split(" ", -1))).isEqualTo(2);
    assertThat(errors.toString()).contains(expectedMessage);
  }

  @Test
  void repeatsTheLastCommitUntilAnOutageEnds() throws Exception {
    produceEvents();
    LocalCluster nodes = cluster.getCluster();
    List<String> sinkIds =
        nodes.getConfig().getNodes(NodeRole.SINK).stream().map(node -> node.id()).toList();
    ClientConfig clientConfig =
        ClientConfigs.create(nodes.getConfig()).withTimeout(Duration.ofSeconds(5));
    AtomicInteger attemptCount = new AtomicInteger();
    ResultOutput output =
        new ResultOutput() {
          @Override
          public void writeRows(byte[] rows, long nextOffset, String historyToken)
              throws IOException {
            if (nextOffset == firstOffset + 1) {
              nodes.pauseNodes(sinkIds);
            }
          }

          @Override
          public long confirmDelivery() throws IOException {
            if (attemptCount.incrementAndGet() == 3) {
              nodes.resumeNodes(sinkIds);
            }
            return firstOffset + 1;
          }
        };
    try (Subscriber subscriber = Subscriber.open(clientConfig, "default");
        StopSignal stopSignal = new StopSignal();
        ProgressReporter progress =
            new ProgressReporter(new PrintWriter(Writer.nullWriter()), "")) {
      new ResultCopier(subscriber, output, ResultFormat.DEFAULT, _ -> {})
          .copyResults(firstOffset + 1, stopSignal, progress, new WaitReasons(clientConfig));
    } finally {
      nodes.resumeNodes(sinkIds);
    }
    assertThat(cluster.getPosition("default")).isEqualTo(firstOffset + 1);
  }

  @Test
  void delaysARotationUntilALongOutageEnds() throws Exception {
    Path output = Files.createDirectory(directory.resolve("output"));
    LocalCluster nodes = cluster.getCluster();
    List<String> pausedIds =
        nodes.getConfig().getNodes(NodeRole.CONTROLLER).stream().map(node -> node.id()).toList();
    Duration callTimeout = Duration.ofSeconds(5);
    String count = "--count=" + (firstOffset + 2 * ROW_COUNT);
    FutureTask<Integer> consume =
        new FutureTask<>(
            () ->
                new CommandLine(new ConsumeCommand(callTimeout))
                    .execute(config, "--output-directory=" + output, "--rotate-bytes=1", count));
    try (Producer producer = cluster.openProducer("outage")) {
      for (int eventId = 0; eventId < ROW_COUNT; eventId++) {
        producer.send(Event.createUnlabelled("a", eventId, 1, 5)).get();
      }
    }
    Thread.ofPlatform().daemon().start(consume);
    try {
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(1))
          .until(() -> !listFinishedFiles(output).isEmpty());
      nodes.pauseNodes(pausedIds);
      try {
        Thread.sleep(callTimeout.plusSeconds(2));
      } finally {
        nodes.resumeNodes(pausedIds);
      }
      produceEvents();
      assertThat(consume.get()).isZero();
    } finally {
      consume.cancel(true);
    }

    assertOffsets(readFinishedRows(output).stream(), firstOffset, firstOffset + 2 * ROW_COUNT);
  }

  @Test
  void opensNoSubscriptionThatWasCreatedAgainSinceTheStart() throws Exception {
    runSuccessfully("subscription", "create", config, "replaced");
    SubscriptionClient client =
        new SubscriptionClient(
            ClientConfigs.create(cluster.getCluster().getConfig()), "replaced", null);
    runSuccessfully("subscription", "delete", config, "replaced");
    runSuccessfully("subscription", "create", config, "replaced");
    try {
      assertThatThrownBy(client::openReader).hasMessageContaining("was deleted and created again");
    } finally {
      runSuccessfully("subscription", "delete", config, "replaced");
    }
  }

  @Test
  void commitsTheWrittenRowsAfterSigterm() throws Exception {
    Path file = directory.resolve("results.csv");
    produceEvents();
    try (JavaProcess consume = startFileConsume(file)) {
      await()
          .atMost(TIMEOUT)
          .pollInterval(Duration.ofMillis(1))
          .until(() -> Files.exists(file) && Files.readString(file).lines().count() > ROW_COUNT);
      consume.process().destroy();
      consume.process().waitFor();
    }
    assertThat(cluster.getPosition("default")).isEqualTo(firstOffset + ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void commitsOnlyTheRowsThatThePipeReaderTook(boolean isNamedPipe) throws Exception {
    String output = isNamedPipe ? directory.resolve("pipe").toString() : "-";
    if (isNamedPipe) {
      assertThat(new ProcessBuilder("mkfifo", output).start().waitFor()).isZero();
    }
    produceEvents();

    try (JavaProcess consume = startConsume(output, "--until-end")) {
      try (InputStream pipe = openPipe(consume, output)) {
        await()
            .atMost(TIMEOUT)
            .until(() -> pipe.available() > ResultFormat.DEFAULT.getHeaderLine().length());
      }
      assertThat(consume.process().waitFor()).isOne();
    }
    assertThat(cluster.getPosition("default")).isEqualTo(firstOffset);

    try (JavaProcess consume = startConsume(output, "--until-end");
        InputStream pipe = openPipe(consume, output)) {
      assertRows(new String(pipe.readAllBytes(), UTF_8), firstOffset);
      assertThat(consume.process().waitFor()).isZero();
    }
    assertThat(cluster.getPosition("default")).isEqualTo(firstOffset + ROW_COUNT);
  }

  @Test
  void commitsNothingOnAPipeByDefaultAndNeedsAnEnd() throws Exception {
    produceEvents();
    try (JavaProcess consume = startPipedCommand("consume", config, "--until-end")) {
      assertRows(new String(consume.process().getInputStream().readAllBytes(), UTF_8), firstOffset);
      assertThat(consume.process().waitFor()).isZero();
    }
    assertThat(cluster.getPosition("default")).isEqualTo(firstOffset);
    assertThat(Files.readString(directory.resolve("log"))).contains("nothing is committed");

    try (JavaProcess consume = startPipedCommand("consume", config)) {
      assertThat(consume.process().waitFor()).isEqualTo(2);
    }
    assertThat(Files.readString(directory.resolve("log"))).contains("--commit-on-read");
  }

  @ParameterizedTest
  @CsvSource({"divide, true", "divide, false", "delete, true", "fence, true"})
  void finishesTheHiddenFileThatNoRunCanContinue(String change, boolean isRunning)
      throws Exception {
    Path output = Files.createDirectory(directory.resolve("output"));
    String name = change + "-" + isRunning;
    runSuccessfully("subscription", "create", config, "--at-end", name);
    List<Object> arguments =
        new ArrayList<>(
            List.of("consume", config, "--subscription=" + name, "--rotate-interval=1h"));
    arguments.add("--output-directory=" + output);
    if (change.equals("fence")) {
      runSuccessfully("subscription", "divide", config, "--shards=1", name);
      arguments.add("--shard=0");
    }
    try (JavaProcess consume =
        JavaProcess.startCommand(directory.resolve("log"), arguments.toArray())) {
      produceEvents();
      await().atMost(TIMEOUT).until(() -> cluster.getPosition(name) == firstOffset + ROW_COUNT);
      if (!isRunning) {
        consume.process().destroyForcibly().waitFor();
      }
      switch (change) {
        case "divide" -> runSuccessfully("subscription", "divide", config, "--shards=2", name);
        case "delete" -> runSuccessfully("subscription", "delete", config, name);
        default ->
            Subscriber.openShard(ClientConfigs.create(cluster.getCluster().getConfig()), name, 0)
                .close();
      }
      if (isRunning) {
        assertThat(consume.process().waitFor()).isOne();
      } else {
        assertThat(runForFailure(arguments.toArray())).contains("pass --shard");
      }
    }

    assertOffsets(readFinishedRows(output).stream(), firstOffset, firstOffset + ROW_COUNT);
    assertThat(OutputPaths.forDirectory(output).file()).doesNotExist();
  }

  /** After SIGTERM, the process ends as soon as the stop signal is closed. */
  @Test
  void finishesTheHiddenFileOfAFencedRunBeforeASignalCanEndIt() throws Exception {
    String name = "stopped-fenced";
    runSuccessfully("subscription", "create", config, "--at-end", "--shards=1", name);
    Path output = directory.resolve("output");
    ConsumeCommand command = new ConsumeCommand();
    List<Boolean> closedStates = new CopyOnWriteArrayList<>();
    CommandLine commandLine = new CommandLine(command);
    commandLine.setErr(
        new PrintWriter(Writer.nullWriter()) {
          @Override
          public void println(String line) {
            if (line.startsWith("The finished files")) {
              closedStates.add(command.stopSignal.isClosed());
            }
          }
        });
    commandLine.parseArgs(
        config,
        "--subscription=" + name,
        "--shard=0",
        "--output-directory=" + output,
        "--rotate-interval=1h");
    FutureTask<Integer> run = new FutureTask<>(command);
    Thread.ofPlatform().daemon().start(run);
    produceEvents();
    await().atMost(TIMEOUT).until(() -> cluster.getPosition(name) == firstOffset + ROW_COUNT);

    Subscriber.openShard(createClientConfig(), name, 0).close();

    assertThatThrownBy(run::get).hasCauseInstanceOf(IOException.class);
    assertThat(closedStates).containsExactly(false);
    assertOffsets(readFinishedRows(output).stream(), firstOffset, firstOffset + ROW_COUNT);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void finishesTheHiddenFileOfAKilledRunAfterAnotherReaderHasPassedItsEnd(boolean hasUnwrittenRows)
      throws Exception {
    String name = "killed-passed-" + hasUnwrittenRows;
    runSuccessfully("subscription", "create", config, "--at-end", "--shards=1", name);
    Path output = directory.resolve("output");
    SubscriptionClient client = writeUncommittedRows(output, name, 0);
    if (hasUnwrittenRows) {
      try (OutputState state =
          OutputState.open(OutputPaths.forDirectory(output), client.getOwner())) {
        state.recordRows(
            ResultFormat.DEFAULT.getHeaderLine(),
            UTF_8.encode("unwritten\n"),
            firstOffset + 2 * ROW_COUNT + 1,
            state.getHistoryToken());
      }
    }
    produceEvents();
    consumeShard(name);
    List<Object> arguments =
        new ArrayList<>(
            List.of(
                "consume",
                config,
                "--subscription=" + name,
                "--shard=0",
                "--until-end",
                "--output-directory=" + output));

    assertThat(runForFailure(arguments.toArray())).contains("can have repeated");

    assertOffsets(readFinishedRows(output).stream(), firstOffset, firstOffset + 2 * ROW_COUNT);
    arguments.add("--first-offset=" + (firstOffset + 3 * ROW_COUNT));
    runSuccessfully(arguments.toArray());
  }

  @Test
  void publishesNoUncommittedRowOfAKilledRunAfterADivision() throws Exception {
    String name = "killed-divided";
    runSuccessfully("subscription", "create", config, "--at-end", name);
    Path output = directory.resolve("output");
    writeUncommittedRows(output, name, null);
    runSuccessfully("subscription", "divide", config, "--shards=1", name);
    assertRows(consumeShard(name), firstOffset + ROW_COUNT);

    assertThat(
            runForFailure(
                "consume", config, "--subscription=" + name, "--output-directory=" + output))
        .doesNotContain("can repeat");

    assertOffsets(readFinishedRows(output).stream(), firstOffset, firstOffset + ROW_COUNT);
  }

  @Test
  void publishesNoUncommittedRowOfAFencedRun() throws Exception {
    String name = "paused-fenced";
    runSuccessfully("subscription", "create", config, "--at-end", "--shards=1", name);
    Path output = directory.resolve("output");
    SubscriptionClient client = writeUncommittedRows(output, name, 0);
    assertRows(consumeShard(name), firstOffset + ROW_COUNT);

    // A paused run continues with this once its commit has failed.
    new AbandonedDirectory(OutputPaths.forDirectory(output), createClientConfig(), name, 0)
        .finishHiddenFile(client.getOwner(), OptionalLong.of(client.getReaderToken()));

    assertOffsets(readFinishedRows(output).stream(), firstOffset, firstOffset + ROW_COUNT);
  }

  @Test
  @ExpectedFailure("the state of an output does not record the reader token of its last run")
  void publishesNoUncommittedRowOfAKilledRunAfterAnotherReaderHasReadItsShard() throws Exception {
    String name = "killed-fenced";
    runSuccessfully("subscription", "create", config, "--at-end", "--shards=1", name);
    Path output = directory.resolve("output");
    writeUncommittedRows(output, name, 0);
    consumeShard(name);

    CommandResult.runCommand(
        "consume",
        config,
        "--subscription=" + name,
        "--shard=0",
        "--until-end",
        "--output-directory=" + output);

    assertOffsets(readFinishedRows(output).stream(), firstOffset, firstOffset + ROW_COUNT);
  }

  /**
   * Leaves {@code output} as a run does that stops between a sync and its commit: with {@link
   * #ROW_COUNT} committed rows, and as many uncommitted ones. Returns the client of that run.
   */
  private SubscriptionClient writeUncommittedRows(
      Path output, String name, @Nullable Integer shardIndex) throws Exception {
    produceEvents();
    produceEvents();
    List<String> rows =
        runSuccessfully("consume", config, "--until-end").output().lines().skip(1).toList();
    SubscriptionClient client = new SubscriptionClient(createClientConfig(), name, shardIndex);
    OutputPaths paths = OutputPaths.forDirectory(output);
    paths.createDirectory();
    try (OutputState state = OutputState.open(paths, client.getOwner());
        ResultDirectory files =
            new ResultDirectory(
                state,
                ResultFormat.DEFAULT,
                new ResultDirectory.RotationLimits(Long.MAX_VALUE, Duration.ofHours(1)));
        SubscriptionClient.Reader reader = client.openReader(state)) {
      files.continueSubscription(reader.subscription());
      long endOffset = firstOffset + rows.size();
      while (reader.subscriber().getNextOffset() < endOffset) {
        reader.subscriber().poll(Duration.ofSeconds(1));
      }
      byte[] content = (String.join("\n", rows) + "\n").getBytes(UTF_8);
      files.writeRows(content, endOffset, reader.subscriber().getHistoryToken());
      files.confirmDelivery();
      reader.subscriber().commit(firstOffset + ROW_COUNT);
    }
    return client;
  }

  private String consumeShard(String name) {
    return runSuccessfully("consume", config, "--subscription=" + name, "--shard=0", "--until-end")
        .output();
  }

  private static ClientConfig createClientConfig() {
    return ClientConfigs.create(cluster.getCluster().getConfig());
  }

  @Test
  void namesTheFileThatCannotBeWritten() throws Exception {
    produceEvents();
    ProcessBuilder builder =
        JavaProcess.createProcessBuilder(
            List.of("-XX:TieredStopAtLevel=1", "-XX:-UsePerfData"),
            Main.class.getName(),
            List.of("consume", config, "--until-end", "--output=" + directory.resolve("a.csv")));
    builder.command().addAll(0, List.of("bash", "-c", "ulimit -f 4 && exec \"$@\"", "bash"));

    try (JavaProcess consume = new JavaProcess(builder.redirectErrorStream(true).start())) {
      assertThat(consume.process().getInputStream())
          .asString(UTF_8)
          .containsPattern("cannot write .*a\\.csv.*: File too large");
    }
  }

  @Test
  void namesTheCommittedOffsetWhenThePipeReaderCrashes() throws Exception {
    try (JavaProcess consume = startConsume("-", "--count=" + (firstOffset + 2 * ROW_COUNT))) {
      try (InputStream pipe = openPipe(consume, "-")) {
        produceEvents();
        await()
            .atMost(TIMEOUT)
            .until(
                () -> {
                  var _ = pipe.readNBytes(pipe.available());
                  return cluster.getPosition("default") == firstOffset + ROW_COUNT;
                });
      }
      produceEvents();
      assertThat(consume.process().waitFor()).isOne();
    }

    assertThat(Files.readString(directory.resolve("log")))
        .contains("the results below offset %d are committed".formatted(firstOffset + ROW_COUNT));
    assertRows(runSuccessfully("consume", config, "--until-end").output(), firstOffset + ROW_COUNT);
  }

  private JavaProcess startDirectoryConsume(Path output, String interval) throws IOException {
    return JavaProcess.startCommand(
        directory.resolve("log"),
        "consume",
        config,
        "--output-directory",
        output,
        "--rotate-interval",
        interval);
  }

  private JavaProcess startFileConsume(Path file) throws IOException {
    return JavaProcess.startCommand(directory.resolve("log"), "consume", config, "--output", file);
  }

  private JavaProcess startConsume(String output, String endOption) throws IOException {
    return startPipedCommand("consume", config, endOption, "--output", output, "--commit-on-read");
  }

  private JavaProcess startPipedCommand(String... arguments) throws IOException {
    return new JavaProcess(
        JavaProcess.createProcessBuilder(
                List.of("-XX:TieredStopAtLevel=1"), Main.class.getName(), List.of(arguments))
            .redirectError(directory.resolve("log").toFile())
            .start());
  }

  private static InputStream openPipe(JavaProcess consume, String output) throws IOException {
    return output.equals("-") ? consume.process().getInputStream() : new FileInputStream(output);
  }

  private void produceEvents() throws IOException, InterruptedException {
    long firstId = cluster.countEvents();
    String content =
        LongStream.range(firstId, firstId + ROW_COUNT)
            .mapToObj(id -> "a," + id + ",1,1,5\n")
            .collect(joining("", "stream,event_id,label,x,y\n", ""));
    runSuccessfully(
        "produce", config, Files.writeString(directory.resolve(firstId + ".csv"), content));
  }

  private static void awaitCommit() {
    await().atMost(TIMEOUT).until(() -> cluster.getPosition("default") == cluster.countEvents());
  }

  private static void assertRows(String content, long startOffset) {
    assertRows(content, startOffset, startOffset + ROW_COUNT);
  }

  private static void assertRows(String content, long startOffset, long endOffset) {
    assertThat(content).startsWith(ResultFormat.DEFAULT.getHeaderLine());
    assertOffsets(content.lines().skip(1), startOffset, endOffset);
  }

  private static void assertOffsets(Stream<String> rows, long startOffset, long endOffset) {
    assertThat(rows.map(row -> Long.valueOf(row.split(",", -1)[0])))
        .isEqualTo(LongStream.range(startOffset, endOffset).boxed().toList());
  }
}
