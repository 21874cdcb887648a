package io.ecstream.cli.consume;

import static io.ecstream.cli.CommandResult.runSuccessfully;
import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.cli.CommandResult;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.Main;
import io.ecstream.cli.ProgressReporter;
import io.ecstream.cli.SmallCluster;
import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.client.AdminClient;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.client.Subscriber;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.testing.ExpectedFailure;
import java.io.FileInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.io.Writer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.FutureTask;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

/** Rotates or closes the output of a running consume, against one real cluster. */
@Timeout(300)
class ConsumeCommandTest {
  enum Rotation {
    COPY_AND_TRUNCATE,
    COPY_AND_REMOVE,
    RENAME,
    RENAME_AND_CREATE
  }

  enum Interruption {
    NONE,
    SIGKILL,
    RESTART
  }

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

  @ParameterizedTest
  @EnumSource
  void continuesInANewFileAfterARotation(Rotation rotation) throws Exception {
    Path file = directory.resolve("results.csv");
    Path archive = directory.resolve("results.csv.1");
    try (var _ = startFileConsume(file)) {
      produceEvents();
      awaitCommit();
      rotateFile(rotation, file, archive);
      produceEvents();
      awaitCommit();
    }
    runSuccessfully("consume", config, "--output", file, "--until-end");

    assertRows(Files.readString(archive), firstOffset);
    assertRows(Files.readString(file), firstOffset + ROW_COUNT);
  }

  @ParameterizedTest
  @EnumSource
  void restoresTheRowsWrittenBetweenACopyAndTheTruncation(Interruption interruption)
      throws Exception {
    Path file = directory.resolve("results.csv");
    Path archive = directory.resolve("results.csv.1");
    try (JavaProcess first = startFileConsume(file)) {
      produceEvents();
      awaitCommit();
      Files.copy(file, archive);
      produceEvents();
      awaitCommit();
      switch (interruption) {
        case NONE -> truncateAndAwaitRows(file, ROW_COUNT);
        case SIGKILL -> {
          first.close();
          Files.writeString(file, "");
        }
        case RESTART -> {
          first.process().destroy();
          first.process().waitFor();
          try (var _ = startFileConsume(file)) {
            produceEvents();
            awaitCommit();
            truncateAndAwaitRows(file, 2 * ROW_COUNT);
          }
        }
      }
    }
    runSuccessfully("consume", config, "--output", file, "--until-end");

    assertRows(Files.readString(archive), firstOffset);
    assertRows(Files.readString(file), firstOffset + ROW_COUNT, cluster.countEvents());
  }

  @Test
  void continuesAfterTheUncommittedRowsOfARenamedFile() throws Exception {
    Path file = directory.resolve("results.csv");
    Path archive = directory.resolve("archive.csv");
    runSuccessfully("subscription", "create", config, "--at-end", "other");
    produceEvents();
    runSuccessfully("consume", config, "--subscription=other", "--until-end", "--output", file);
    runSuccessfully("subscription", "delete", config, "other");
    // Leaves the state of a run that wrote these rows and was killed before its commit.
    Subscription subscription = fetchDefaultSubscription();
    try (OutputState state = OutputState.open(file)) {
      state.selectOwner(cluster.getCluster().getConfig().clusterId(), subscription);
      Objects.requireNonNull(ResultFile.tryOpen(file, state, subscription, ResultFormat.DEFAULT))
          .close();
    }
    Files.move(file, archive);
    produceEvents();
    runSuccessfully("consume", config, "--output", file, "--until-end");

    assertRows(Files.readString(archive), firstOffset);
    assertRows(Files.readString(file), firstOffset + ROW_COUNT);
  }

  @Test
  void savesAndReportsTheRowsOfAFileThatWasDeletedBetweenTwoRuns() throws Exception {
    Path file = directory.resolve("results.csv");
    Path recoveryFile = directory.resolve(".results.csv.recovered");
    for (int runIndex = 0; runIndex < 3; runIndex++) {
      produceEvents();
      String errors = runSuccessfully("consume", config, "--output", file, "--until-end").errors();
      long startOffset = firstOffset + (long) runIndex * ROW_COUNT;
      assertRows(Files.readString(file), startOffset);
      if (runIndex == 0) {
        assertThat(recoveryFile).doesNotExist();
      } else {
        assertThat(errors).contains("moved or deleted", recoveryFile.toString());
        assertRows(Files.readString(recoveryFile), startOffset - ROW_COUNT);
      }
      Files.delete(file);
    }
  }

  @Test
  void skipsNoResultForTheRowsOfAnotherHistory() throws Exception {
    Path file = directory.resolve("results.csv");
    produceEvents();
    String token;
    try (Subscriber subscriber =
        Subscriber.open(ClientConfigs.create(cluster.getCluster().getConfig()), "default")) {
      while (subscriber.getNextOffset() < firstOffset + ROW_COUNT) {
        subscriber.poll(TIMEOUT);
      }
      token = subscriber.getHistoryToken();
    }
    // Leaves the state of a run that was killed before its commit, and before a restore.
    Subscription subscription = fetchDefaultSubscription();
    try (OutputState state = OutputState.open(file)) {
      state.selectOwner(cluster.getCluster().getConfig().clusterId(), subscription);
      try (ResultFile output =
          Objects.requireNonNull(
              ResultFile.tryOpen(file, state, subscription, ResultFormat.DEFAULT))) {
        output.setHistoryToken(
            token.substring(0, token.length() - 1) + (token.endsWith("0") ? "1" : "0"));
        output.tryWriteRows((firstOffset + ",0,0,a,1,1,0.5\n").getBytes(UTF_8), firstOffset + 1);
      }
    }
    Files.move(file, directory.resolve("archive.csv"));

    assertThat(CommandResult.runForFailure("consume", config, "--output", file, "--until-end"))
        .contains("restored from a backup");
    assertThat(cluster.getPosition("default")).isEqualTo(firstOffset);
  }

  @Test
  void repeatsTheLastCommitOfARotatedFileUntilAnOutageEnds() throws Exception {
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
          public boolean tryWriteRows(byte[] rows, long nextOffset) throws IOException {
            if (nextOffset == firstOffset + 1) {
              nodes.pauseNodes(sinkIds);
            }
            return true;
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
      new ResultCopier(subscriber, output, ResultFormat.DEFAULT)
          .copyResults(firstOffset + 1, stopSignal, progress, new WaitReasons(clientConfig));
    } finally {
      nodes.resumeNodes(sinkIds);
    }
    assertThat(cluster.getPosition("default")).isEqualTo(firstOffset + 1);
  }

  @ParameterizedTest
  @EnumSource(names = {"SINK", "PROCESSOR"})
  void continuesAfterARotationDuringALongOutage(NodeRole pausedRole) throws Exception {
    Path file = directory.resolve("results.csv");
    Path archive = directory.resolve("results.csv.1");
    LocalCluster nodes = cluster.getCluster();
    List<String> pausedIds =
        nodes.getConfig().getNodes(pausedRole).stream().map(node -> node.id()).toList();
    Duration callTimeout = Duration.ofSeconds(5);
    String count = "--count=" + (firstOffset + ROW_COUNT + 1);
    FutureTask<Integer> consume =
        new FutureTask<>(
            () ->
                new CommandLine(new ConsumeCommand(callTimeout))
                    .execute(config, "--output=" + file, count));
    Thread.ofPlatform().daemon().start(consume);
    try (Producer producer = cluster.openProducer("outage")) {
      produceEvents();
      awaitCommit();
      nodes.pauseNodes(pausedIds);
      try {
        var _ = producer.send(Event.createUnlabelled("a", 0, 1, 5));
        // The sinks must first report that scoring has stopped.
        Thread.sleep(Duration.ofSeconds(3));
        Files.move(file, archive);
        Thread.sleep(callTimeout.plusSeconds(2));
      } finally {
        nodes.resumeNodes(pausedIds);
      }
      assertThat(consume.get()).isZero();
    } finally {
      consume.cancel(true);
    }

    assertRows(Files.readString(archive), firstOffset);
    assertRows(Files.readString(file), firstOffset + ROW_COUNT, firstOffset + ROW_COUNT + 1);
  }

  /** The message of a rotation is printed while the command has no subscriber. */
  @Test
  void failsIfTheSubscriptionIsCreatedAgainDuringARotation() throws Exception {
    Path file = directory.resolve("results.csv");
    CompletableFuture<Void> rotation = new CompletableFuture<>();
    CompletableFuture<Void> creation = new CompletableFuture<>();
    StringWriter errors =
        new StringWriter() {
          @Override
          public void write(String text, int offset, int length) {
            super.write(text, offset, length);
            if (text.contains("reopening")) {
              rotation.complete(null);
              creation.join();
            }
          }
        };
    CommandLine command = new CommandLine(new ConsumeCommand()).setErr(new PrintWriter(errors));
    String count = "--count=" + (firstOffset + 2 * ROW_COUNT);
    FutureTask<Integer> consume =
        new FutureTask<>(
            () -> command.execute(config, "--subscription=replaced", "--output=" + file, count));
    runSuccessfully("subscription", "create", config, "--at-end", "replaced");
    Thread.ofPlatform().daemon().start(consume);
    try {
      produceEvents();
      await().atMost(TIMEOUT).until(() -> cluster.getPosition("replaced") > firstOffset);
      Files.move(file, directory.resolve("results.csv.1"));
      rotation.get();
      runSuccessfully("subscription", "delete", config, "replaced");
      runSuccessfully("subscription", "create", config, "replaced");
      creation.complete(null);
      produceEvents();

      assertThat(consume.get()).isOne();
      assertThat(errors.toString()).contains("was deleted and created again");
    } finally {
      creation.complete(null);
      consume.cancel(true);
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

    try (JavaProcess consume = startConsume(output)) {
      try (InputStream pipe = openPipe(consume, output)) {
        await()
            .atMost(TIMEOUT)
            .until(() -> pipe.available() > ResultFormat.DEFAULT.getHeaderLine().length());
      }
      assertThat(consume.process().waitFor()).isOne();
    }
    assertThat(cluster.getPosition("default")).isEqualTo(firstOffset);

    try (JavaProcess consume = startConsume(output);
        InputStream pipe = openPipe(consume, output)) {
      assertRows(new String(pipe.readAllBytes(), UTF_8), firstOffset);
      assertThat(consume.process().waitFor()).isZero();
    }
    assertThat(cluster.getPosition("default")).isEqualTo(firstOffset + ROW_COUNT);
  }

  @Test
  @ExpectedFailure("a pipe does not report whether its reader has stored the rows that it has read")
  void repeatsTheRowsOfAPipeReaderThatCrashes() throws Exception {
    produceEvents();
    try (JavaProcess consume = startConsume("-");
        InputStream pipe = openPipe(consume, "-")) {
      pipe.transferTo(OutputStream.nullOutputStream());
    }
    assertRows(runSuccessfully("consume", config, "--until-end").output(), firstOffset);
  }

  private static void rotateFile(Rotation rotation, Path file, Path archive) throws IOException {
    switch (rotation) {
      case COPY_AND_TRUNCATE, COPY_AND_REMOVE -> Files.copy(file, archive);
      case RENAME, RENAME_AND_CREATE -> Files.move(file, archive);
    }
    switch (rotation) {
      case COPY_AND_TRUNCATE, RENAME_AND_CREATE -> Files.writeString(file, "");
      case COPY_AND_REMOVE, RENAME -> Files.deleteIfExists(file);
    }
  }

  private static void truncateAndAwaitRows(Path file, int rowCount) throws IOException {
    Files.writeString(file, "");
    await().atMost(TIMEOUT).until(() -> Files.readString(file).lines().count() > rowCount);
  }

  private static Subscription fetchDefaultSubscription() throws InterruptedException {
    try (AdminClient admin =
        new AdminClient(ClientConfigs.create(cluster.getCluster().getConfig()))) {
      return admin.listSubscriptions().getSubscriptions(0);
    }
  }

  private JavaProcess startFileConsume(Path file) throws IOException {
    return JavaProcess.startCommand(directory.resolve("log"), "consume", config, "--output", file);
  }

  private JavaProcess startConsume(String output) throws IOException {
    List<String> arguments = List.of("consume", config, "--until-end", "--output", output);
    return new JavaProcess(
        JavaProcess.createProcessBuilder(
                List.of("-XX:TieredStopAtLevel=1"), Main.class.getName(), arguments)
            .redirectError(ProcessBuilder.Redirect.DISCARD)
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
    assertThat(content.lines().skip(1).map(line -> Long.valueOf(line.split(",", -1)[0])))
        .isEqualTo(LongStream.range(startOffset, endOffset).boxed().toList());
  }
}
