package io.ecstream.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A processor that listens only on the second address of its host name. */
@Tag("process")
class SecondAddressTest {
  @TempDir Path directory;

  @ParameterizedTest
  @ValueSource(booleans = {true, false})
  void statusAndStopFindTheNode(boolean usesTls) throws Exception {
    Files.writeString(directory.resolve("hosts"), "127.0.37.1 two.test\n127.0.37.2 two.test\n");
    Files.writeString(directory.resolve("job.yaml"), "features: [{name: x}]");
    runCommand(
        "cluster init cluster --job job.yaml --code 1+0 --processors 1 --hosts two.test --listen-host 127.0.37.2"
            + (usesTls ? "" : " --no-tls"));

    try (var _ = new JavaProcess(createBuilder("node --config cluster --id processor-0").start())) {
      await()
          .atMost(Duration.ofMinutes(2))
          .untilAsserted(
              () ->
                  assertThat(runCommand("cluster status cluster"))
                      .contains("processors: 1 running"));
      assertThat(runCommand("cluster stop cluster")).contains("processor-0: a process listens");
    }
  }

  /** Returns the standard output and error, whatever the exit code. */
  private String runCommand(String commandLine) throws IOException, InterruptedException {
    Path outputFile = directory.resolve("output");
    createBuilder(commandLine).redirectOutput(outputFile.toFile()).start().waitFor();
    return Files.readString(outputFile);
  }

  private ProcessBuilder createBuilder(String commandLine) {
    return JavaProcess.createProcessBuilder(
            List.of("-XX:TieredStopAtLevel=1", "-Djdk.net.hosts.file=hosts"),
            Main.class.getName(),
            List.of(commandLine.split(" ")))
        .directory(directory.toFile())
        .redirectErrorStream(true);
  }
}
