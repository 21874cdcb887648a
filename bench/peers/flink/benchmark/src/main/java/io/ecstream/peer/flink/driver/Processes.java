package io.ecstream.peer.flink.driver;

import io.ecstream.peer.flink.common.Settings;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.Stream;

/** The processes of the run. run.sh writes each one's id to RUN_DIRECTORY/pids/NAME. */
final class Processes {
  private Processes() {}

  static Map<String, Long> readProcessIds() throws IOException {
    Map<String, Long> processIdByName = new HashMap<>();
    try (Stream<Path> files = Files.list(Path.of(Settings.getString("RUN_DIRECTORY"), "pids"))) {
      for (Path file : files.toList()) {
        processIdByName.put(
            file.getFileName().toString(), Long.parseLong(Files.readString(file).strip()));
      }
    }
    return processIdByName;
  }

  static void sendSignal(String signal, String name) throws IOException, InterruptedException {
    String command = "kill -s " + signal + " " + readProcessIds().get(name);
    int exitCode = new ProcessBuilder("bash", "-c", command).inheritIO().start().waitFor();
    if (exitCode != 0) {
      throw new IOException("'%s' for %s exited with code %d".formatted(command, name, exitCode));
    }
  }
}
