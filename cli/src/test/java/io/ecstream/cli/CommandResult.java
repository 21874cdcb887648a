package io.ecstream.cli;

import java.io.ByteArrayOutputStream;
import java.io.PrintStream;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.concurrent.FutureTask;
import picocli.CommandLine.Model.OptionSpec;

/** The outcome of an {@code ecstream} command that ran in the test's JVM. */
public record CommandResult(int exitCode, String output, String errors) {
  /** Runs the command with the string form of each argument. */
  public static CommandResult runCommand(Object... arguments) {
    PrintStream originalOutput = System.out;
    ByteArrayOutputStream output = new ByteArrayOutputStream();
    StringWriter errors = new StringWriter();
    System.setOut(new PrintStream(output, true, StandardCharsets.UTF_8));
    try {
      int exitCode =
          Main.createCommandLine()
              // The rows go to the buffer, but consume sees the pipe of the test's JVM.
              .setDefaultValueProvider(
                  argument ->
                      argument instanceof OptionSpec option
                              && option.longestName().equals("--commit-on-read")
                          ? "true"
                          : null)
              .setErr(new PrintWriter(errors, true))
              .execute(Arrays.stream(arguments).map(String::valueOf).toArray(String[]::new));
      return new CommandResult(
          exitCode, output.toString(StandardCharsets.UTF_8), errors.toString());
    } finally {
      System.setOut(originalOutput);
    }
  }

  /** Starts the command on a daemon thread, and returns its future exit code. */
  public static FutureTask<Integer> startCommand(StringWriter errors, String... arguments) {
    FutureTask<Integer> command =
        new FutureTask<>(
            () ->
                Main.createCommandLine().setErr(new PrintWriter(errors, true)).execute(arguments));
    Thread.ofPlatform().daemon().start(command);
    return command;
  }

  /** Runs the command, and fails with its error output unless it exits 0. */
  public static CommandResult runSuccessfully(Object... arguments) {
    CommandResult result = runCommand(arguments);
    if (result.exitCode() != 0) {
      throw new AssertionError("exit code " + result.exitCode() + ": " + result.errors());
    }
    return result;
  }

  /** Runs the command, requires exit code 1, and returns its error output. */
  public static String runForFailure(Object... arguments) {
    CommandResult result = runCommand(arguments);
    if (result.exitCode() != 1) {
      throw new AssertionError("expected exit code 1: " + result);
    }
    return result.errors();
  }
}
