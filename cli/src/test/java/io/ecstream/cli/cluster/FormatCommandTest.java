package io.ecstream.cli.cluster;

import static io.ecstream.cli.CommandResult.runForFailure;
import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.SmallCluster;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Objects;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;
import org.junit.jupiter.api.io.TempDir;

/** A start that finds no data is refused, unless {@code cluster format} has preceded it. */
@Timeout(300)
@Tag("process")
class FormatCommandTest {
  @RegisterExtension final SmallCluster small = new SmallCluster();

  @Test
  void refusesAStartThroughALinkThatFindsNoDataUntilItIsFormatted(@TempDir Path directory)
      throws Exception {
    Path configFile = small.getCluster().getConfigFile();
    Path clusterDirectory = Objects.requireNonNull(configFile.getParent());
    assertThat(runForFailure("cluster", "format", clusterDirectory)).contains("another node holds");
    runSuccessfully("cluster", "stop", clusterDirectory);
    assertThat(runForFailure("cluster", "format", clusterDirectory))
        .contains("has the log of an existing cluster");
    // The relative data directories are resolved beside the link, where they do not exist.
    Files.createSymbolicLink(directory.resolve("cluster.yaml"), configFile);

    try {
      assertThat(runForFailure("cluster", "start", directory))
          .contains("no controller has a log", "mount their volumes", "ecstream cluster format");
      runSuccessfully("cluster", "stop", directory);

      runSuccessfully("cluster", "format", directory);
      runSuccessfully("cluster", "format", directory);
      runSuccessfully("cluster", "start", directory);
    } finally {
      runSuccessfully("cluster", "stop", directory);
    }
  }
}
