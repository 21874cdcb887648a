package io.ecstream.launcher.process;

import java.io.IOException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Set;

/**
 * Makes JVMs that are killed together release their memory in turn, on one core.
 *
 * <p>Linux frees the memory of a process in the last thread that exits. If dozens do so at once,
 * they spin on the page allocator's lock on every core (journal/processor-priority.md). Threads
 * that queue for one core exit last, and those named here have no work before then.
 */
public final class IdleThreads {
  /** Linux truncates the names to 15 bytes. "java" is the launcher and the finished main thread. */
  static final Set<String> NAMES =
      Set.of(
          "java",
          "Finalizer",
          "Reference Handl",
          "Common-Cleaner",
          "Notification Th",
          "Monitor Deflati");

  private IdleThreads() {}

  /**
   * Pins the idle threads of {@code jvm} to the last core that this process may use. Its main
   * thread must start no further thread, which would inherit the affinity.
   */
  public static void pinThreads(DetachedProcess jvm) throws IOException {
    int coreIndex = readLastCoreIndex();
    try (DirectoryStream<Path> threads =
        Files.newDirectoryStream(Path.of("/proc/" + jvm.pid() + "/task"))) {
      for (Path thread : threads) {
        if (isIdleThread(thread)) {
          SystemCalls.pinThread(Integer.parseInt(thread.getFileName().toString()), coreIndex);
        }
      }
    }
  }

  private static boolean isIdleThread(Path thread) {
    try {
      return NAMES.contains(Files.readString(thread.resolve("comm")).strip());
    } catch (IOException threadExit) {
      return false;
    }
  }

  private static int readLastCoreIndex() throws IOException {
    String line =
        Files.readAllLines(Path.of("/proc/self/status")).stream()
            .filter(text -> text.startsWith("Cpus_allowed_list:"))
            .findFirst()
            .orElseThrow();
    return Integer.parseInt(line.replaceFirst(".*\\D", ""));
  }
}
