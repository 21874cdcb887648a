package io.ecstream.launcher.process;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
