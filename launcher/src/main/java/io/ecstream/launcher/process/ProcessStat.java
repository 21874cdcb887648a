package io.ecstream.launcher.process;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;

/**
 * Fields of {@code /proc/PID/stat}. {@link ProcessHandle} does not suffice: it takes a zombie for
 * alive, cannot see a stopped process, and its start time moves with the wall clock.
 *
 * @param startTicks the start time in clock ticks since boot
 */
record ProcessStat(char state, int threadCount, long startTicks) {
  // Indexes among the fields that follow the parenthesized command name.
  private static final int STATE_INDEX = 0;
  private static final int THREAD_COUNT_INDEX = 17;
  private static final int START_TICKS_INDEX = 19;

  /** Returns empty if there is no process with {@code pid}. */
  static Optional<ProcessStat> read(long pid) {
    String text;
    try {
      text =
          Files.readString(
              Path.of("/proc", Long.toString(pid), "stat"), StandardCharsets.ISO_8859_1);
    } catch (IOException exited) {
      // ENOENT from open, or ESRCH from read.
      return Optional.empty();
    }
    String[] fields = text.substring(text.lastIndexOf(')') + 2).split(" ", -1);
    return Optional.of(
        new ProcessStat(
            fields[STATE_INDEX].charAt(0),
            Integer.parseInt(fields[THREAD_COUNT_INDEX]),
            Long.parseLong(fields[START_TICKS_INDEX])));
  }

  /** A zombie keeps its ports and file locks until its last other thread has exited. */
  boolean hasExited() {
    return (state == 'Z' || state == 'X') && threadCount <= 1;
  }

  boolean isPaused() {
    return state == 'T';
  }
}
