package io.ecstream.launcher.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class IdleThreadsTest {
  private static final String PROGRAM =
      "void main() throws Exception { IO.println(\"ready\"); Thread.sleep(60_000); }";

  @Test
  void pinsTheIdleThreadsOfAJvmAndNoOthers(@TempDir Path directory) throws IOException {
    Path source = Files.writeString(directory.resolve("Sleeper.java"), PROGRAM);
    Path logFile = directory.resolve("log");
    List<String> command =
        List.of(
            System.getProperty("java.home") + "/bin/java",
            "-XX:-UseDynamicNumberOfCompilerThreads",
            source.toString());
    DetachedProcess jvm = DetachedProcess.start(command, logFile, directory.resolve("pid"));
    try {
      await()
          .atMost(Duration.ofMinutes(1))
          .until(() -> Files.readString(logFile).contains("ready"));
      String allCores = readCoreLists(jvm).get("VM Thread");

      IdleThreads.pinThreads(jvm);

      Map<String, String> coreListsByThread = readCoreLists(jvm);
      assertThat(coreListsByThread).containsEntry("VM Thread", allCores);
      assertThat(IdleThreads.NAMES)
          .allSatisfy(name -> assertThat(coreListsByThread.get(name)).matches("\\d+"));
    } finally {
      jvm.sendSignal(Signal.KILL);
    }
  }

  private static Map<String, String> readCoreLists(DetachedProcess jvm) throws IOException {
    Map<String, String> coreListsByThread = new HashMap<>();
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + jvm.pid() + "/task"))) {
      for (Path thread : threads) {
        coreListsByThread.put(
            Files.readString(thread.resolve("comm")).strip(),
            Files.readString(thread.resolve("status"))
                .replaceFirst("(?s).*Cpus_allowed_list:\\s*(\\S+).*", "$1"));
      }
    }
    return coreListsByThread;
  }
}
