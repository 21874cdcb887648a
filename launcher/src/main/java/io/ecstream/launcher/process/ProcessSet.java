package io.ecstream.launcher.process;

import java.io.IOException;
import java.time.Duration;
import java.util.List;

/** Processes that are signalled together and awaited together. */
public record ProcessSet(List<DetachedProcess> members) {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(10);
  private static final Duration TERMINATION_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration KILL_TIMEOUT = Duration.ofSeconds(60);

  public void sendSignal(Signal signal) throws IOException {
    for (DetachedProcess member : members) {
      member.sendSignal(signal);
    }
  }

  /** Sends SIGTERM, to paused members too, and kills those that do not exit in time. */
  public void terminate() throws IOException, InterruptedException {
    sendSignal(Signal.TERM);
    sendSignal(Signal.CONT);
    if (!waitForExit(TERMINATION_TIMEOUT)) {
      kill();
    }
  }

  /** Sends SIGKILL and waits until every member has exited. */
  public void kill() throws IOException, InterruptedException {
    sendSignal(Signal.KILL);
    if (!waitForExit(KILL_TIMEOUT)) {
      throw new IOException(
          "processes %s still run %d s after SIGKILL; they may be blocked on a disk"
              .formatted(
                  members.stream()
                      .filter(DetachedProcess::isAlive)
                      .map(DetachedProcess::pid)
                      .toList(),
                  KILL_TIMEOUT.toSeconds()));
    }
  }

  /** Returns whether every member exited within {@code timeout}. */
  public boolean waitForExit(Duration timeout) throws InterruptedException {
    long startNanos = System.nanoTime();
    for (DetachedProcess member : members) {
      while (member.isAlive()) {
        if (System.nanoTime() - startNanos > timeout.toNanos()) {
          return false;
        }
        Thread.sleep(POLL_INTERVAL);
      }
    }
    return true;
  }
}
