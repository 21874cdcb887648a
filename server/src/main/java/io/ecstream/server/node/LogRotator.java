package io.ecstream.server.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.LoggerFactory;

/**
 * Bounds the file to which the launcher has redirected this process's output. It copies and
 * truncates, because the JVM and native libraries also write to that append-mode descriptor.
 */
public record LogRotator(Path logFile, long maxBytes) {
  /** The system property that names the file. Unset under a service manager, which has a log. */
  public static final String LOG_FILE_PROPERTY = "ecstream.log.file";

  private static final long MAX_BYTES = 8 << 20;
  private static final Duration CHECK_INTERVAL = Duration.ofSeconds(10);

  static void startIfConfigured() {
    String logFile = System.getProperty(LOG_FILE_PROPERTY);
    if (logFile != null) {
      LogRotator rotator = new LogRotator(Path.of(logFile), MAX_BYTES);
      Thread.ofPlatform().name("log-rotator").daemon().start(rotator::rotateRepeatedly);
    }
  }

  /** Moves the content to {@code logFile.1} if it exceeds {@code maxBytes}. */
  void rotateIfOversized() throws IOException {
    if (Files.exists(logFile) && Files.size(logFile) > maxBytes) {
      Files.copy(logFile, Path.of(logFile + ".1"), StandardCopyOption.REPLACE_EXISTING);
      Files.write(logFile, new byte[0]);
    }
  }

  private void rotateRepeatedly() {
    while (true) {
      LockSupport.parkNanos(CHECK_INTERVAL.toNanos());
      try {
        rotateIfOversized();
      } catch (IOException exception) {
        LoggerFactory.getLogger(LogRotator.class)
            .warn("Cannot rotate {}: {}", logFile, exception.toString());
      }
    }
  }
}
