package io.ecstream.server.consensus;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** The disk space that a {@link RaftMember} needs; with less, it could win an election and fail. */
record FreeSpace(Path directory, long requiredBytes) {
  private static final Logger LOGGER = LoggerFactory.getLogger(FreeSpace.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(200);

  /** Requires room for a segment and a copy of one. */
  FreeSpace(RaftSettings settings) {
    this(settings.getStorageDirectory(), 2L * settings.segmentBytes());
  }

  void verifyAvailable() throws IOException {
    if (!isAvailable()) {
      throw new IOException("the disk is full; free at least " + requiredBytes + " bytes");
    }
  }

  void waitUntilAvailable() throws IOException {
    if (isAvailable()) {
      return;
    }
    LOGGER.error("The disk of {} is full; waiting for {} free bytes", directory, requiredBytes);
    while (!isAvailable()) {
      LockSupport.parkNanos(POLL_INTERVAL.toNanos());
    }
  }

  private boolean isAvailable() throws IOException {
    // A full disk may have no room for the directory itself.
    Path path = directory.toAbsolutePath();
    while (!Files.exists(path)) {
      path = path.resolve("..").normalize();
    }
    return Files.getFileStore(path).getUsableSpace() >= requiredBytes;
  }
}
