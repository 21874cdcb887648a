package io.ecstream.cli.consume;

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
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A consume that runs from before a restore until after it. */
class ConsumeRestoreTest {
  private static final Duration TIMEOUT = Duration.ofMinutes(2);

  @RegisterExtension final SmallCluster small = new SmallCluster();

  @Test
  void failsIfARestoreDiscardsRowsOfTheRotatedFile(
      @TempDir Path directory, @TempDir Path backupDirectory) throws Exception {
    Path dataDirectory = small.getCluster().getConfigFile().resolveSibling("data");
    Path file = directory.resolve("results.csv");
    Path log = directory.resolve("log");
    small.getCluster().stop();
    PathUtils.copyDirectory(dataDirectory, backupDirectory);
    startCluster();
    try (JavaProcess consume =
        JavaProcess.startCommand(log, "consume", small.getConfigOption(), "--output", file)) {
      sendEvent();
      await().atMost(TIMEOUT).until(() -> small.getPosition("default") == 1);
      small.getCluster().stop();
      Files.move(file, directory.resolve("results.csv.1"));
      PathUtils.cleanDirectory(dataDirectory);
      PathUtils.copyDirectory(backupDirectory, dataDirectory);
      startCluster();
      sendEvent();
      await()
          .atMost(TIMEOUT)
          .until(() -> !consume.process().isAlive() || small.getPosition("default") == 1);

      assertThat(small.getPosition("default")).isZero();
      assertThat(consume.process().waitFor()).isOne();
    }
    assertThat(Files.readString(log)).contains("restored from a backup");
  }

  private void sendEvent() throws Exception {
    try (Producer producer = small.openProducer("producer")) {
      producer.send(Event.createUnlabelled("s", 1, 1, 2)).get();
    }
  }

  private void startCluster() throws Exception {
    small.getCluster().startStoppedNodes(_ -> {});
    small.getCluster().waitUntilServing(LocalCluster.SERVING_TIMEOUT, _ -> {});
  }
}
