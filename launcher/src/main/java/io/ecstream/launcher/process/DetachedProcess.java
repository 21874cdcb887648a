package io.ecstream.launcher.process;

import java.io.BufferedReader;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.lang.ProcessBuilder.Redirect;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/**
 * A process that outlives its parent and terminal. Its pid file holds {@code PID START_TICKS
 * BOOT_ID FILE_ID}, so a process that reuses the pid, even after a reboot, is never taken for it,
 * and a copy of the file names no process. Earlier releases wrote no {@code FILE_ID}.
 */
public record DetachedProcess(long pid, long startTicks) {
  private static final Pattern PID_FILE_SYNTAX =
      Pattern.compile("([0-9]{1,9}) ([0-9]{1,18}) (\\S+)(?: (\\S+))?\n");
  private static final String BOOT_ID = readBootId();

  /**
   * The shell and its child each wait for a line, which follows the pid file. So a launcher that is
   * killed leaves no process without one.
   */
  private static final String START_SCRIPT =
      """
      log=$1; shift; exec 3<&0
      { read -r -u 3 && exec "$@" 3<&-; } </dev/null >>"$log" 2>&1 &
      echo $!; read -r
      """;

  /**
   * Starts {@code command} with its output appended to {@code logFile}, in its own process group,
   * which terminal signals do not reach. It is not a new session: Linux's autogroup scheduling
   * divides CPU time equally between sessions, so all threads of a source together would have the
   * weight of one processor.
   */
  public static DetachedProcess start(List<String> command, Path logFile, Path pidFile)
      throws IOException {
    return runStartScript("set -m; " + START_SCRIPT, command, logFile, pidFile);
  }

  /** Like {@link #start}, but the process stays in the process group of this JVM. */
  public static DetachedProcess startInCurrentGroup(
      List<String> command, Path logFile, Path pidFile) throws IOException {
    return runStartScript(START_SCRIPT, command, logFile, pidFile);
  }

  private static DetachedProcess runStartScript(
      String script, List<String> command, Path logFile, Path pidFile) throws IOException {
    Files.createDirectories(logFile.getParent());
    Files.createDirectories(pidFile.getParent());
    List<String> shellCommand =
        new ArrayList<>(List.of("bash", "-c", script, "bash", logFile.toString()));
    shellCommand.addAll(command);
    Process shell =
        new ProcessBuilder(shellCommand).redirectError(Redirect.appendTo(logFile.toFile())).start();
    long pid;
    try (BufferedReader output = shell.inputReader()) {
      pid = Long.parseLong(output.readLine());
    } catch (NumberFormatException e) {
      throw new IOException("bash did not start " + command.getFirst() + "; see " + logFile, e);
    }
    DetachedProcess process =
        new DetachedProcess(pid, ProcessStat.read(pid).map(ProcessStat::startTicks).orElse(0L));
    try (OutputStream shellInput = shell.getOutputStream()) {
      Files.writeString(pidFile, "");
      Files.writeString(
          pidFile,
          pid + " " + process.startTicks() + " " + BOOT_ID + " " + readFileId(pidFile) + "\n");
      shellInput.write(new byte[] {'\n', '\n'});
    }
    // The shell's exit terminates a job that is stopped, so no signal may precede it.
    shell.onExit().join();
    return process;
  }

  /** Returns the process of {@code pidFile} if it is alive. */
  public static Optional<DetachedProcess> find(Path pidFile) {
    Matcher matcher;
    String fileId;
    try {
      fileId = readFileId(pidFile);
      matcher = PID_FILE_SYNTAX.matcher(Files.readString(pidFile));
    } catch (NoSuchFileException e) {
      return Optional.empty();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!matcher.matches()
        || !matcher.group(3).equals(BOOT_ID)
        || (matcher.group(4) != null && !matcher.group(4).equals(fileId))) {
      return Optional.empty();
    }
    return Optional.of(
            new DetachedProcess(Long.parseLong(matcher.group(1)), Long.parseLong(matcher.group(2))))
        .filter(DetachedProcess::isAlive);
  }

  public boolean isAlive() {
    return readStat().isPresent();
  }

  public boolean isPaused() {
    return readStat().filter(ProcessStat::isPaused).isPresent();
  }

  /** Sends {@code signal} unless the process has exited. */
  public void sendSignal(Signal signal) throws IOException {
    if (isAlive()) {
      SystemCalls.sendSignal(pid, signal);
    }
  }

  private Optional<ProcessStat> readStat() {
    return ProcessStat.read(pid)
        .filter(stat -> stat.startTicks() == startTicks && !stat.hasExited());
  }

  /** Returns the device and inode, which a rename keeps and a copy does not. */
  private static String readFileId(Path file) throws IOException {
    return Files.getAttribute(file, "unix:dev") + ":" + Files.getAttribute(file, "unix:ino");
  }

  private static String readBootId() {
    try {
      return Files.readString(Path.of("/proc/sys/kernel/random/boot_id")).strip();
    } catch (IOException e) {
      throw new UncheckedIOException("a local cluster requires Linux with /proc mounted", e);
    }
  }
}
