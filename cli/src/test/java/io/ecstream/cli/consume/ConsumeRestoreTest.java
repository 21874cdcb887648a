package io.ecstream.cli.consume;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static io.ecstream.cli.consume.OutputFixture.listFinishedFiles;
import static io.ecstream.cli.consume.OutputFixture.readFinishedRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.awaitility.Awaitility.await;

import com.google.common.collect.ObjectArrays;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.client.Subscriber;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.testing.ExpectedFailure;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Objects;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Readers whose results a restore from a backup discards. */
@Timeout(300)
@Tag("process")
class ConsumeRestoreTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @RegisterExtension final SmallCluster small = new SmallCluster();

  @Test
  void noReaderSkipsOrReplacesResultsAfterARestore(
      @TempDir Path directory, @TempDir Path backupDirectory) throws Exception {
    Path output = Files.createDirectory(directory.resolve("output"));
    Path log = directory.resolve("log");
    String config = small.getConfigOption();
    String outputOption = "--output-directory=" + output;
    runSuccessfully("subscription", "create", config, "grpc");
    sendEvent("kept");
    runSuccessfully("consume", config, outputOption, "--until-end");
    copyData(backupDirectory);
    try (JavaProcess consume =
        JavaProcess.startCommand(log, "consume", config, outputOption, "--rotate-bytes=1")) {
      sendEvent("discarded");
      await().atMost(TIMEOUT).until(() -> listFinishedFiles(output).size() == 2);
      restoreData(backupDirectory);
      sendEvent("new");

      assertThat(consume.process().waitFor()).isOne();
    }
    assertThat(Files.readString(log)).contains("restored from a backup");
    assertThat(runForFailure("consume", config, outputOption, "--until-end"))
        .contains("Discard the rows from offset 1 on", "--first-offset 1");
    assertThat(runForFailure("consume", config, outputOption, "--until-end", "--first-offset=2"))
        .contains("restored from a backup");
    assertThat(small.getPosition("default")).isOne();

    Path discardedFile = output.resolve("results-1.csv");
    assertThat(runForFailure("consume", config, outputOption, "--until-end", "--first-offset=1"))
        .contains(discardedFile + " exists");
    assertThat(Files.readString(discardedFile)).contains("discarded");
    Files.delete(discardedFile);
    runSuccessfully("consume", config, outputOption, "--until-end");
    assertThat(readFinishedRows(output)).containsExactly("0,0,0,kept,1,,0.5", "1,1,0,new,1,,0.5");

    assertOffsetWithoutTokenIsRefused();
    assertOffsetAfterAnotherReadersCommitIsRefused();
  }

  @Test
  @ExpectedFailure("an offset at the position needs no history token")
  void refusesAStoredOffsetOfADiscardedHistoryAtThePosition(@TempDir Path backupDirectory)
      throws Exception {
    String config = small.getConfigOption();
    sendEvent("kept");
    copyData(backupDirectory);
    sendEvent("discarded");
    runSuccessfully("consume", config, "--until-end");
    long storedOffset = small.getPosition("default");
    restoreData(backupDirectory);
    sendEvent("new");
    runSuccessfully("consume", config, "--until-end");

    ClientConfig client = ClientConfigs.create(small.getCluster().getConfig());
    assertThatThrownBy(() -> Subscriber.open(client, "default", storedOffset).close())
        .hasMessageContaining("history_token");
  }

  @Test
  @Timeout(600)
  void aFilteredReaderIsSentToItsLastCommit(@TempDir Path output, @TempDir Path backupDirectory)
      throws Exception {
    String config = small.getConfigOption();
    ClientConfig client = ClientConfigs.create(small.getCluster().getConfig());
    Object[] consume = {
      "consume", config, "--subscription=north", "--output-directory=" + output, "--until-end"
    };
    runSuccessfully("subscription", "create", config, "--stream=north", "north");
    sendEvent("north");
    runSuccessfully(consume);
    String keptToken = readLastToken(client, 1);
    Path backup = backupDirectory.resolve("cluster.backup");
    Path clusterDirectory = Objects.requireNonNull(getDataDirectory().getParent());
    runSuccessfully("cluster", "backup", clusterDirectory, backup);
    sendEvent("north");
    runSuccessfully(consume);
    small.getCluster().stop();
    runSuccessfully("cluster", "restore", backup, backupDirectory.resolve("restored"));
    restoreData(backupDirectory.resolve("restored/data"));
    sendEvent("south");
    sendEvent("south");
    await().atMost(TIMEOUT).until(() -> small.getPosition("north") == 3);

    assertThat(runSuccessfully("subscription", "list", config).output()).contains("last commit: 1");
    assertThat(runForFailure(ObjectArrays.concat(consume, "--first-offset=3")))
        .contains("same history only below offset 1", "--first-offset 1");
    assertThatThrownBy(() -> Subscriber.open(client, "north", 2).close())
        .hasMessageContaining("discard the stored results from offset 1 on");
    // This is the token of a reader that has run since before the backup.
    assertThatThrownBy(() -> Subscriber.open(client, "north", 2, "2" + keptToken.substring(1)))
        .hasMessageContainingAll("diverge at offset 1", "its last commit, offset 1");

    Files.delete(output.resolve("results-1.csv"));
    sendEvent("north");
    runSuccessfully(ObjectArrays.concat(consume, "--first-offset=1"));
    assertThat(readFinishedRows(output))
        .map(row -> row.split(",", -1)[0])
        .containsExactly("0", "3");
  }

  @Test
  @Timeout(900) // It starts the cluster four more times.
  void aFileOfAnotherHistoryBelowThePositionIsRefused(
      @TempDir Path directory, @TempDir Path olderBackup, @TempDir Path newerBackup)
      throws Exception {
    Path file = directory.resolve("results.csv");
    Object[] consume = {"consume", small.getConfigOption(), "--output=" + file, "--until-end"};
    sendEvent("a");
    runSuccessfully(consume);
    String keptRows = Files.readString(file);
    copyData(olderBackup);
    sendEvent("b");
    runSuccessfully(consume);
    copyData(newerBackup);
    restoreData(olderBackup);
    Files.writeString(file, keptRows);
    sendEvent("c");
    runSuccessfully(consume);
    restoreData(newerBackup);
    sendEvent("d");

    assertThat(runForFailure(consume))
        .contains("same history only below offset 1", "cannot deliver", "--first-offset 1");
    Files.move(file, directory.resolve("archive.csv"));
    assertThat(runForFailure(ObjectArrays.concat(consume, "--first-offset=2")))
        .contains("same history only below offset 1");
    runSuccessfully(ObjectArrays.concat(consume, "--first-offset=1"));
    runSuccessfully(consume);
    assertThat(Files.readAllLines(file)).hasSize(2).last().isEqualTo("2,2,0,d,1,,0.5");
  }

  @Test
  void aRestartDoesNotRefuseAnOffsetThatAFiltersPositionHasPassed() throws Exception {
    runSuccessfully("subscription", "create", small.getConfigOption(), "--stream=north", "north");
    sendEvent("south");
    small.getCluster().stop();
    startCluster();
    sendEvent("south");
    sendEvent("south");
    await().atMost(TIMEOUT).until(() -> small.getPosition("north") == 3);

    ClientConfig client = ClientConfigs.create(small.getCluster().getConfig());
    try (Subscriber subscriber = Subscriber.open(client, "north", 2)) {
      sendEvent("north");
      while (subscriber.getNextOffset() < 4) {
        subscriber.poll(TIMEOUT);
      }
    }
  }

  @Test
  @Timeout(600)
  void rowsThatNoTokenVerifiesAreKept(@TempDir Path directory, @TempDir Path backupDirectory)
      throws Exception {
    Path output = Files.createDirectory(directory.resolve("output"));
    String config = small.getConfigOption();
    String outputOption = "--output-directory=" + output;
    sendEvent("kept");
    try (JavaProcess consume =
        JavaProcess.startCommand(directory.resolve("log"), "consume", config, outputOption)) {
      await().atMost(TIMEOUT).until(() -> small.getPosition("default") == 1);
      copyData(backupDirectory);
      sendEvent("discarded");
      await().atMost(TIMEOUT).until(() -> small.getPosition("default") == 2);
      consume.process().destroyForcibly().waitFor();
    }
    // An earlier release stores only the last token, and no OutputHistory at byte 2304.
    Path stateFile = output.resolve(".ecstream-consume.state");
    byte[] state = Files.readAllBytes(stateFile);
    Arrays.fill(state, 2304, RowBuffer.RING_OFFSET, (byte) 0);
    Files.write(stateFile, state);
    restoreData(backupDirectory);
    sendEvent("new");

    assertThat(runForFailure("consume", config, outputOption, "--until-end", "--first-offset=1"))
        .contains("Keep the rows below offset 1", "pass --first-offset 0")
        .doesNotContain("Discard");
    runSuccessfully("consume", config, outputOption, "--until-end", "--first-offset=0");
    assertThat(readFinishedRows(output)).containsExactly("0,0,0,kept,1,,0.5", "1,1,0,new,1,,0.5");
  }

  /** The subscription {@code grpc} is at offset 0, and offset 1 follows the restore. */
  private void assertOffsetWithoutTokenIsRefused() throws InterruptedException {
    ClientConfig config = ClientConfigs.create(small.getCluster().getConfig());
    assertThatThrownBy(() -> Subscriber.open(config, "grpc", 2))
        .hasMessageContaining("no history_token names the results");
    try (Subscriber subscriber = Subscriber.seekToOffset(config, "grpc", 2)) {
      Subscriber.open(config, "grpc", 2, subscriber.getHistoryToken()).close();
    }
    ManagedChannel channel =
        Grpc.newChannelBuilder(
                config.sinkAddresses().getFirst(), InsecureChannelCredentials.create())
            .build();
    try {
      ResultsGrpc.ResultsBlockingStub results = ResultsGrpc.newBlockingStub(channel);
      long creationToken = new SubscriptionClient(config, "grpc", null).getOwner().creationToken();
      CommitPositionRequest commit =
          CommitPositionRequest.newBuilder()
              .setSubscription("grpc")
              .setExpectedCreationToken(creationToken)
              .setNextOffset(2)
              .build();
      assertThatThrownBy(() -> results.commitPosition(commit))
          .hasMessageContaining("no history_token names the results");
      assertThat(small.getPosition("grpc")).isZero();

      results.subscribe(SubscribeRequest.newBuilder().setSubscription("grpc").build()).next();
      assertThat(results.commitPosition(commit).getPosition()).isEqualTo(2);
    } finally {
      channel.shutdownNow();
    }
  }

  /** {@code grpc} has a commit that follows the restore. */
  private void assertOffsetAfterAnotherReadersCommitIsRefused() throws Exception {
    sendEvent("skipped");
    ClientConfig config = ClientConfigs.create(small.getCluster().getConfig());
    assertThatThrownBy(() -> Subscriber.open(config, "grpc", 3).close())
        .hasMessageContaining("no history_token names the results");
  }

  private static String readLastToken(ClientConfig client, long endOffset) throws Exception {
    try (Subscriber subscriber = Subscriber.open(client, "default")) {
      while (subscriber.getNextOffset() < endOffset) {
        subscriber.poll(TIMEOUT);
      }
      return subscriber.getHistoryToken();
    }
  }

  private void copyData(Path backupDirectory) throws Exception {
    small.getCluster().stop();
    PathUtils.copyDirectory(getDataDirectory(), backupDirectory);
    startCluster();
  }

  private void restoreData(Path backupDirectory) throws Exception {
    small.getCluster().stop();
    PathUtils.cleanDirectory(getDataDirectory());
    PathUtils.copyDirectory(backupDirectory, getDataDirectory());
    startCluster();
  }

  private Path getDataDirectory() {
    return small.getCluster().getConfigFile().resolveSibling("data");
  }

  private void sendEvent(String stream) throws Exception {
    try (Producer producer = small.openProducer("producer")) {
      producer.send(Event.createUnlabelled(stream, 1, 1, 2)).get();
    }
  }

  private void startCluster() throws Exception {
    small.getCluster().startStoppedNodes(_ -> {});
    small.getCluster().waitUntilServing(LocalCluster.SERVING_TIMEOUT, _ -> {});
  }
}
