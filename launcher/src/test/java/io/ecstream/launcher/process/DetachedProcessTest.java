package io.ecstream.launcher.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.io.RandomAccessFile;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

@Tag("process")
class DetachedProcessTest {
  @TempDir Path directory;
  private Path pidFile;
  private Path logFile;
  private DetachedProcess process;

  @BeforeEach
  void startProcess() throws IOException {
    pidFile = directory.resolve("run/a.pid");
    logFile = directory.resolve("log files/a.log");
    List<String> command = List.of("sh", "-c", "echo \"$0\" >&2; exec sleep 60", "a $b 'c'");
    process = DetachedProcess.start(command, logFile, pidFile);
  }

  @AfterEach
  void killProcess() throws IOException {
    process.sendSignal(Signal.KILL);
  }

  @Test
  void passesArgumentsUnchangedAndLogsOutput() {
    await().untilAsserted(() -> assertThat(logFile).hasContent("a $b 'c'"));
  }

  @Test
  void runsTheCommandOnlyOnceItsPidFileIsWritten() throws Exception {
    // A write to a FIFO blocks until it has a reader.
    Path fifo = directory.resolve("b.pid");
    assertThat(new ProcessBuilder("mkfifo", fifo.toString()).start().waitFor()).isZero();
    Path outputFile = directory.resolve("output");
    FutureTask<DetachedProcess> start =
        new FutureTask<>(
            () -> DetachedProcess.start(List.of("touch", outputFile.toString()), logFile, fifo));
    Thread.ofPlatform().daemon().start(start);

    await().during(Duration.ofSeconds(1)).until(() -> Files.notExists(outputFile));
    try (var _ = new RandomAccessFile(fifo.toFile(), "rw")) {
      assertThat(start).succeedsWithin(Duration.ofMinutes(1));
    }
    await().until(() -> Files.exists(outputFile));
  }

  @Test
  void reportsPauseResumptionAndExit() throws IOException {
    assertThat(DetachedProcess.find(pidFile)).contains(process);

    process.sendSignal(Signal.STOP);
    await().until(process::isPaused);
    process.sendSignal(Signal.CONT);
    await().until(() -> !process.isPaused());
    process.sendSignal(Signal.KILL);
    await().until(() -> DetachedProcess.find(pidFile).isEmpty());
  }

  @Test
  void ignoresAnotherProcessWithTheSamePid() throws IOException {
    String[] fields = Files.readString(pidFile).strip().split(" ", -1);

    Files.writeString(
        pidFile, fields[0] + " " + (process.startTicks() - 1) + " " + fields[2] + "\n");
    assertThat(DetachedProcess.find(pidFile)).isEmpty();
    Files.writeString(pidFile, fields[0] + " " + fields[1] + " earlier-boot\n");
    assertThat(DetachedProcess.find(pidFile)).isEmpty();
    Files.writeString(pidFile, "");
    assertThat(DetachedProcess.find(pidFile)).isEmpty();
  }

  @Test
  void followsARenamedPidFileButNoCopy() throws IOException {
    assertThat(DetachedProcess.find(Files.copy(pidFile, directory.resolve("copy.pid")))).isEmpty();
    assertThat(DetachedProcess.find(Files.move(pidFile, directory.resolve("renamed.pid"))))
        .contains(process);
  }

  @Test
  void readsThePidFileOfAnEarlierRelease() throws IOException {
    String text = Files.readString(pidFile);
    Files.writeString(pidFile, text.substring(0, text.lastIndexOf(' ')) + "\n");

    assertThat(DetachedProcess.find(pidFile)).contains(process);
  }
}
