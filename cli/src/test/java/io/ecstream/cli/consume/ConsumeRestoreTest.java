package io.ecstream.cli.consume;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static io.ecstream.cli.consume.OutputFixture.listFinishedFiles;
import static io.ecstream.cli.consume.OutputFixture.readFinishedRows;
import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.SmallCluster;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.launcher.LocalCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import org.apache.commons.io.file.PathUtils;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** Readers whose results a restore from a backup discards. */
@Timeout(300)
class ConsumeRestoreTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @RegisterExtension final SmallCluster small = new SmallCluster();

  @Test
  void noReaderSkipsOrReplacesResultsAfterARestore(
      @TempDir Path directory, @TempDir Path backupDirectory) throws Exception {
    Path dataDirectory = small.getCluster().getConfigFile().resolveSibling("data");
    Path output = Files.createDirectory(directory.resolve("output"));
    Path log = directory.resolve("log");
    String config = small.getConfigOption();
    String outputOption = "--output-directory=" + output;
    sendEvent("kept");
    runSuccessfully("consume", config, outputOption, "--until-end");
    small.getCluster().stop();
    PathUtils.copyDirectory(dataDirectory, backupDirectory);
    startCluster();
    try (JavaProcess consume =
        JavaProcess.startCommand(log, "consume", config, outputOption, "--rotate-bytes=1")) {
      sendEvent("discarded");
      await().atMost(TIMEOUT).until(() -> listFinishedFiles(output).size() == 2);
      small.getCluster().stop();
      PathUtils.cleanDirectory(dataDirectory);
      PathUtils.copyDirectory(backupDirectory, dataDirectory);
      startCluster();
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
