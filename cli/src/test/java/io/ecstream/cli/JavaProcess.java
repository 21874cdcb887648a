package io.ecstream.cli;

import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/** A JVM with the test's class path. Closing it sends SIGKILL. */
public record JavaProcess(Process process) implements AutoCloseable {
  /** Starts an {@code ecstream} command that appends its output and errors to {@code logFile}. */
  public static JavaProcess startCommand(Path logFile, Object... arguments) throws IOException {
    return startMainClass(logFile, Main.class.getName(), arguments);
  }

  public static JavaProcess startMainClass(Path logFile, String mainClass, Object... arguments)
      throws IOException {
    List<String> command =
        new ArrayList<>(
            List.of(
                Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                "-Xmx1g",
                "-XX:TieredStopAtLevel=1",
                "--enable-native-access=ALL-UNNAMED",
                "--sun-misc-unsafe-memory-access=allow",
                "-cp",
                System.getProperty("java.class.path"),
                mainClass));
    Arrays.stream(arguments).map(String::valueOf).forEach(command::add);
    return new JavaProcess(
        new ProcessBuilder(command)
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start());
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
