package io.ecstream.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.CommandResult;
import io.ecstream.cli.JavaProcess;
import io.ecstream.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs {@code ecstream} as a child process. A command line is split at spaces. */
record CommandRunner(Path workingDirectory) {
  private static final int TIMEOUT_SECONDS = 300;

  /** Returns the standard output of a command that must succeed. */
  String runSuccessfully(String commandLine) throws IOException, InterruptedException {
    CommandResult result = runCommand(commandLine);
    assertThat(result.exitCode()).as("%s: %s", commandLine, result.errors()).isZero();
    return result.output();
  }

  /** Returns the standard error of a command that must fail without a stack trace. */
  String runExpectingFailure(String commandLine) throws IOException, InterruptedException {
    CommandResult result = runCommand(commandLine);
    assertThat(result.exitCode()).as(commandLine).isNotZero();
    assertThat(result.errors()).doesNotContain("\tat ");
    return result.errors();
  }

  ProcessBuilder createProcessBuilder(String commandLine) {
    return JavaProcess.createProcessBuilder(
            List.of("-XX:TieredStopAtLevel=1"),
            Main.class.getName(),
            List.of(commandLine.split(" ")))
        .directory(workingDirectory.toFile());
  }

  private CommandResult runCommand(String commandLine) throws IOException, InterruptedException {
    Path outputFile = Files.createTempFile(workingDirectory, "command", ".out");
    Path errorFile = Files.createTempFile(workingDirectory, "command", ".err");
    Process process =
        createProcessBuilder(commandLine)
            .redirectOutput(outputFile.toFile())
            .redirectError(errorFile.toFile())
            .start();
    try {
      boolean hasExited = process.waitFor(TIMEOUT_SECONDS, TimeUnit.SECONDS);
      String errors = Files.readString(errorFile);
      assertThat(hasExited).as("%s timed out: %s", commandLine, errors).isTrue();
      return new CommandResult(process.exitValue(), Files.readString(outputFile), errors);
    } finally {
      process.destroyForcibly();
    }
  }
}
