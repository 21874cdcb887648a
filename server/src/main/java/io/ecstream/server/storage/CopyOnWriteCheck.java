package io.ecstream.server.storage;

import static java.lang.foreign.ValueLayout.ADDRESS;
import static java.lang.foreign.ValueLayout.JAVA_INT;
import static java.lang.foreign.ValueLayout.JAVA_LONG;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.FunctionDescriptor;
import java.lang.foreign.Linker;
import java.lang.invoke.MethodHandle;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Checks that a node can overwrite its reserved files on a full disk. A file system that copies on
 * write needs a free block for each write. XFS does so only for the blocks that a file shares with
 * a copy, as after {@code cp -a}, so there the files get blocks of their own.
 */
public final class CopyOnWriteCheck {
  private static final Logger LOGGER = LoggerFactory.getLogger(CopyOnWriteCheck.class);
  private static final Set<String> COPYING_TYPES = Set.of("btrfs", "zfs", "bcachefs", "apfs");

  /** A controller's log files, and the history segments of a source or sink. */
  private static final String RESERVED_FILES_GLOB = "{log-[01],history-*.segment}";

  private static final int O_WRONLY = 1;
  private static final int FALLOC_FL_UNSHARE_RANGE = 0x40;

  private CopyOnWriteCheck() {}

  /** Only logs a problem, because the node works as long as its disk has free space. */
  public static void checkDirectory(Path directory) {
    try {
      findProblem(directory, Files.getFileStore(directory).type())
          .ifPresent(
              problem ->
                  LOGGER.warn(
                      "{} may have no reserved space, because {}. If this disk fills up, the node cannot"
                          + " write until you free space (docs/reference/operations.md#full-disk)",
                      directory,
                      problem));
    } catch (IOException e) {
      LOGGER.warn("Cannot check the file system of {}: {}", directory, e.toString());
    }
  }

  static Optional<String> findProblem(Path directory, String fileSystemType) throws IOException {
    if (COPYING_TYPES.contains(fileSystemType)) {
      return Optional.of(fileSystemType + " copies on write, unlike ext4 and XFS");
    }
    if (fileSystemType.equals("xfs")) {
      try (DirectoryStream<Path> files = Files.newDirectoryStream(directory, RESERVED_FILES_GLOB)) {
        for (Path file : files) {
          long byteCount = Files.size(file);
          if (Files.getFileStore(file).getUsableSpace() - byteCount < SparseFiles.MIN_FREE_BYTES) {
            return Optional.of("the disk is too full to unshare the blocks that a copy may share");
          }
          if (byteCount > 0 && !unshareBlocks(file, byteCount)) {
            return Optional.of("XFS could not unshare the blocks of " + file.getFileName());
          }
        }
      }
    }
    return Optional.empty();
  }

  /** The JDK has no call for fallocate(2). */
  private static boolean unshareBlocks(Path file, long byteCount) throws IOException {
    try (Arena arena = Arena.ofConfined()) {
      int descriptor =
          callFunction(
              "open",
              FunctionDescriptor.of(JAVA_INT, ADDRESS, JAVA_INT),
              List.of(arena.allocateFrom(file.toString()), O_WRONLY));
      if (descriptor < 0) {
        return false;
      }
      int result =
          callFunction(
              "fallocate",
              FunctionDescriptor.of(JAVA_INT, JAVA_INT, JAVA_INT, JAVA_LONG, JAVA_LONG),
              List.of(descriptor, FALLOC_FL_UNSHARE_RANGE, 0L, byteCount));
      callFunction("close", FunctionDescriptor.of(JAVA_INT, JAVA_INT), List.of(descriptor));
      return result == 0;
    }
  }

  @SuppressWarnings("restricted")
  private static int callFunction(String name, FunctionDescriptor signature, List<?> arguments)
      throws IOException {
    Linker linker = Linker.nativeLinker();
    MethodHandle function =
        linker.downcallHandle(linker.defaultLookup().findOrThrow(name), signature);
    try {
      return (int) function.invokeWithArguments(arguments);
    } catch (Throwable e) {
      throw new IOException("cannot call " + name, e);
    }
  }
}
