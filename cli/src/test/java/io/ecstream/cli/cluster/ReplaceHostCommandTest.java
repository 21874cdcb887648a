package io.ecstream.cli.cluster;

import static io.ecstream.cli.CommandResult.runSuccessfully;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.SmallCluster;
import io.ecstream.config.JobFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** No node is started. */
class ReplaceHostCommandTest {
  @Test
  void movesTheClientsBeforeItRestartsTheirOnlyKnownSink(@TempDir Path directory)
      throws IOException {
    Path jobFile =
        Files.writeString(directory.resolve("job.yaml"), JobFile.format(SmallCluster.JOB));
    Path clusterDirectory = directory.resolve("cluster");
    runSuccessfully(
        "cluster",
        "init",
        clusterDirectory,
        "--job=" + jobFile,
        "--hosts=a,b,c",
        "--sink-hosts=a,d");

    assertThat(runSuccessfully("cluster", "replace-host", clusterDirectory, "d", "e").errors())
        .containsSubsequence("Start them there", "Give the clients", "Restart one at a time");
  }
}
