package io.ecstream.server.consensus;

import com.google.common.io.Closer;
import com.google.common.io.MoreFiles;
import com.google.common.io.RecursiveDeleteOption;
import io.ecstream.server.storage.Disk;
import io.ecstream.server.storage.FileDisk;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.locks.LockSupport;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Formats and opens the directory of a controller's log, and migrates that of release 0.2.0 or
 * 0.3.0.
 */
public final class ControllerDirectory {
  static final String MIGRATED_DIRECTORY_NAME = "migrated";

  /**
   * Those releases refuse to start beside a directory with an unknown name. Without one, they would
   * create an empty log, which the next migration would write over the current one.
   */
  private static final String MARKER_DIRECTORY_NAME = "format-2";

  private static final Logger LOGGER = LoggerFactory.getLogger(ControllerDirectory.class);

  /** Where those releases kept a damaged log. */
  private static final String DAMAGED_DIRECTORY_NAME = "damaged";

  private static final String LOG_DIRECTORY_NAME = "raft";
  private static final long REQUIRED_FREE_BYTES = 8 << 20;
  private static final Duration FREE_SPACE_POLL_INTERVAL = Duration.ofMillis(200);

  private ControllerDirectory() {}

  /**
   * Returns the locked directory. Blocks, also while the disk has no space for the log files.
   *
   * @throws UncheckedIOException if {@code dataDirectory} is inaccessible or in use
   */
  public static FileDisk openDisk(Path dataDirectory, String clusterId) {
    Path directory = getLogDirectory(dataDirectory);
    try {
      waitForFreeSpace(dataDirectory);
      FileDisk disk = new FileDisk(directory);
      try {
        migrateRatisLog(directory, disk, clusterId);
        Files.createDirectories(directory.resolve(MARKER_DIRECTORY_NAME));
      } catch (IOException | RuntimeException e) {
        disk.close();
        throw e;
      }
      return disk;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot use data_directory " + directory + ": " + e, e);
    }
  }

  /**
   * Allows the controllers of {@code dataDirectories} to form a new cluster, once. A repeated call
   * is harmless.
   *
   * @throws IOException before it formats any, if one has data
   * @throws UncheckedIOException if one is inaccessible or in use
   */
  public static void formatDirectories(List<Path> dataDirectories, String clusterId)
      throws IOException {
    try (Closer closer = Closer.create()) {
      List<Disk> disks = new ArrayList<>();
      for (Path dataDirectory : dataDirectories) {
        FileDisk disk = closer.register(new FileDisk(getLogDirectory(dataDirectory)));
        if (hasEarlierReleaseLog(disk.getDirectory())
            || new LogFiles(disk, clusterId).recoverLog().getLastIndex() > 0) {
          throw new IOException(
              "%s has the log of an existing cluster, so no directory was formatted; a controller with an empty data_directory joins that cluster without 'cluster format'"
                  .formatted(dataDirectory));
        }
        disks.add(disk);
      }
      for (Disk disk : disks) {
        new LogFiles(disk, clusterId).formatLog(ThreadLocalRandom.current().nextLong());
      }
    }
  }

  /** Returns the directory of the log files below {@code dataDirectory}. */
  public static Path getLogDirectory(Path dataDirectory) {
    return dataDirectory.resolve(LOG_DIRECTORY_NAME);
  }

  /** Allocates both log files, so that the controller can commit after its disk has filled up. */
  public static void reserveSpace(FileDisk disk) {
    try {
      LogFiles.reserveSpace(disk);
    } catch (IOException e) {
      // As after any failed write, the controller runs, and votes once a write succeeds.
      LOGGER.warn("Cannot allocate the log files in {}: {}", disk, e.toString());
    }
  }

  /** Such a controller must not wait: on a shared disk, only its commits can release results. */
  static boolean hasReservedSpace(Path directory) {
    return LogFiles.FILE_NAMES.stream()
        .allMatch(name -> directory.resolve(name).toFile().length() >= LogFiles.MIN_FILE_BYTES);
  }

  /** Releases 0.2.0 and 0.3.0 kept their logs in subdirectories. */
  private static boolean hasEarlierReleaseLog(Path directory) throws IOException {
    return MoreFiles.listFiles(directory).stream()
        .anyMatch(path -> Files.isDirectory(path) && !path.endsWith(MARKER_DIRECTORY_NAME));
  }

  /** Ratis's directory is authoritative until its rename, so a crash repeats the migration. */
  private static void migrateRatisLog(Path directory, FileDisk disk, String clusterId)
      throws IOException {
    Path groupDirectory =
        directory.resolve(
            UUID.nameUUIDFromBytes(clusterId.getBytes(StandardCharsets.UTF_8)).toString());
    Path migratedDirectory = directory.resolve(MIGRATED_DIRECTORY_NAME);
    for (Path path : MoreFiles.listFiles(directory)) {
      if (Files.isDirectory(path)
          && !path.equals(groupDirectory)
          && !path.equals(migratedDirectory)
          && !path.endsWith(MARKER_DIRECTORY_NAME)
          && !path.endsWith(DAMAGED_DIRECTORY_NAME)) {
        throw LogFiles.createForeignLogFailure(path.toString());
      }
    }
    if (Files.notExists(groupDirectory)) {
      return;
    }
    RaftLog log = RatisLogReader.readLog(groupDirectory);
    LogFiles files = new LogFiles(disk, clusterId);
    files.recoverLog();
    files.writeRecord(log.startWrite().orElseThrow(), ThreadLocalRandom.current().nextLong());
    if (Files.exists(migratedDirectory)) {
      MoreFiles.deleteRecursively(migratedDirectory, RecursiveDeleteOption.ALLOW_INSECURE);
    }
    Files.move(groupDirectory, migratedDirectory, StandardCopyOption.ATOMIC_MOVE);
    disk.syncDirectory();
    LOGGER.info(
        "Migrated the Raft log up to {}; its old files are in {}",
        log.getLastPosition(),
        migratedDirectory);
  }

  /** Returns whether {@link #openDisk} would wait for free space. */
  public static boolean lacksSpace(Path dataDirectory) throws IOException {
    Path path = getLogDirectory(dataDirectory).toAbsolutePath();
    if (hasReservedSpace(path)) {
      return false;
    }
    // A full disk may have no room for the directory itself.
    while (!Files.exists(path)) {
      path = path.resolve("..").normalize();
    }
    return Files.getFileStore(path).getUsableSpace() < REQUIRED_FREE_BYTES;
  }

  private static void waitForFreeSpace(Path dataDirectory) throws IOException {
    if (lacksSpace(dataDirectory)) {
      LOGGER.error(
          "The disk of {} is full; waiting for {} free bytes", dataDirectory, REQUIRED_FREE_BYTES);
    }
    while (lacksSpace(dataDirectory)) {
      LockSupport.parkNanos(FREE_SPACE_POLL_INTERVAL.toNanos());
    }
  }
}
