package io.ecstream.cli.csv;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.time.Duration;
import java.time.Instant;
import java.util.stream.Stream;

/** A regular file that is being read through {@code stream}. {@code fileKey} is its inode. */
record RegularFile(Path path, Object fileKey, OverwriteCheckingInputStream stream) {
  /** Covers writers that reopen the file, and those of other users or hosts, which /proc hides. */
  private static final Duration MIN_UNMODIFIED_DURATION = Duration.ofSeconds(2);

  static Object readFileKey(Path path) throws IOException {
    return Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  /** See {@link OverwriteCheckingInputStream#reopenStream}. */
  RegularFile reopenFile() {
    return new RegularFile(path, fileKey, stream.reopenStream());
  }

  /**
   * After the last byte was read, returns whether the file has changed or is open for writing.
   * Waits until the last modification is {@link #MIN_UNMODIFIED_DURATION} old. Returns true if the
   * file is no longer at {@code path}, by which its writers are found.
   */
  boolean mayGrow() throws IOException, InterruptedException {
    try {
      return mayGrowAtPath() || !fileKey.equals(readFileKey(path));
    } catch (NoSuchFileException _) {
      return true;
    }
  }

  private boolean mayGrowAtPath() throws IOException, InterruptedException {
    Path realPath = path.toRealPath();
    if (isOpenForWriting(realPath)) {
      return true;
    }
    Duration age = Duration.between(Files.getLastModifiedTime(path).toInstant(), Instant.now());
    Thread.sleep(age.isNegative() ? MIN_UNMODIFIED_DURATION : MIN_UNMODIFIED_DURATION.minus(age));
    return isOpenForWriting(realPath) || Files.size(path) != stream.getPosition();
  }

  private static boolean isOpenForWriting(Path realPath) {
    return ProcessHandle.allProcesses()
        .anyMatch(process -> hasWritableDescriptor(process.pid(), realPath));
  }

  private static boolean hasWritableDescriptor(long pid, Path realPath) {
    try (Stream<Path> descriptors = Files.list(Path.of("/proc", Long.toString(pid), "fd"))) {
      return descriptors.anyMatch(descriptor -> isWritableLink(descriptor, realPath));
    } catch (IOException | UncheckedIOException _) {
      return false; // The process has exited, or belongs to another user.
    }
  }

  /** The permissions of a link in /proc/PID/fd are the access mode of its descriptor. */
  private static boolean isWritableLink(Path descriptor, Path realPath) {
    try {
      return Files.readSymbolicLink(descriptor).equals(realPath)
          && Files.getPosixFilePermissions(descriptor, LinkOption.NOFOLLOW_LINKS)
              .contains(PosixFilePermission.OWNER_WRITE);
    } catch (IOException _) {
      return false; // The descriptor was closed.
    }
  }
}
