package io.ecstream.testing;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class ProcessLogsTest {
  @Test
  void describesTheEndOfALogAndWhetherItsProcessRuns(@TempDir Path directory) throws Exception {
    Path logFile = Files.createDirectory(directory.resolve("logs")).resolve("node.log");
    Files.writeString(logFile, "first line\n" + "x".repeat(10_000) + "\nlast line\n");
    Files.writeString(directory.resolve("0".repeat(20) + ".log"), "a broker's segment");
    Process process =
        new ProcessBuilder("cat")
            .redirectError(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start();

    assertThat(ProcessLogs.describeLogs(directory))
        .singleElement()
        .asString()
        .contains("node.log", "process " + process.pid() + " is running", "last line")
        .doesNotContain("first line");

    process.destroyForcibly().waitFor();
    assertThat(ProcessLogs.describeLogs(directory)).singleElement().asString().contains("exited");
  }
}
