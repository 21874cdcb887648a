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
    return startJvm(logFile, "-Xmx1g", mainClass, arguments);
  }

  /** Like {@link #startCommand}, with {@code jvmOption} instead of the limit of the heap. */
  public static JavaProcess startCommandWithOption(
      Path logFile, String jvmOption, Object... arguments) throws IOException {
    return startJvm(logFile, jvmOption, Main.class.getName(), arguments);
  }

  private static JavaProcess startJvm(
      Path logFile, String jvmOption, String mainClass, Object... arguments) throws IOException {
    return new JavaProcess(
        createProcessBuilder(
                List.of(jvmOption, "-XX:TieredStopAtLevel=1"), mainClass, Arrays.asList(arguments))
            .redirectErrorStream(true)
            .redirectOutput(ProcessBuilder.Redirect.appendTo(logFile.toFile()))
            .start());
  }

  public static ProcessBuilder createProcessBuilder(
      List<String> jvmOptions, String mainClass, List<?> arguments) {
    List<String> command = new ArrayList<>();
    command.add(Path.of(System.getProperty("java.home"), "bin", "java").toString());
    command.addAll(jvmOptions);
    command.add("--enable-native-access=ALL-UNNAMED");
    command.add("--sun-misc-unsafe-memory-access=allow");
    command.addAll(List.of("-cp", System.getProperty("java.class.path"), mainClass));
    arguments.stream().map(String::valueOf).forEach(command::add);
    return new ProcessBuilder(command);
  }

  @Override
  public void close() {
    process.destroyForcibly().onExit().join();
  }
}
