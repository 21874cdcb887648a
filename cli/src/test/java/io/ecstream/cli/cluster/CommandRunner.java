package io.ecstream.cli.cluster;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.cli.Main;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Runs {@code ecstream} as a child process. A command line is split at spaces. */
record CommandRunner(Path workingDirectory) {
  private static final int TIMEOUT_SECONDS = 300;

  record Result(int exitCode, String output, String errors) {}

  /** Returns the standard output of a command that must succeed. */
  String runSuccessfully(String commandLine) throws IOException, InterruptedException {
    Result result = runCommand(commandLine);
    assertThat(result.exitCode()).as("%s: %s", commandLine, result.errors()).isZero();
    return result.output();
  }

  /** Returns the standard error of a command that must fail without a stack trace. */
  String runExpectingFailure(String commandLine) throws IOException, InterruptedException {
    Result result = runCommand(commandLine);
    assertThat(result.exitCode()).as(commandLine).isNotZero();
    assertThat(result.errors()).doesNotContain("\tat ");
    return result.errors();
  }

  ProcessBuilder createProcessBuilder(String commandLine) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), Main.class.getName()));
    command.addAll(List.of(commandLine.split(" ")));
    return new ProcessBuilder(command).directory(workingDirectory.toFile());
  }

  private Result runCommand(String commandLine) throws IOException, InterruptedException {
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
      return new Result(process.exitValue(), Files.readString(outputFile), errors);
    } finally {
      process.destroyForcibly();
    }
  }
}
