package io.ecstream.server.consensus;

import io.ecstream.files.FileSync;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.stream.Stream;

/** File operations that survive power loss. Ratis itself never syncs a directory. */
final class DurableFiles {
  private static final String TEMPORARY_FILE_NAME = "replacement.tmp";

  /** Writes the content of a file. */
  interface ContentWriter {
    void writeContent(OutputStream output) throws IOException;
  }

  private DurableFiles() {}

  /** Creates or replaces {@code file} atomically. One call at a time per directory. */
  static void replaceFile(Path file, ContentWriter writer) throws IOException {
    Path temporaryFile = file.resolveSibling(TEMPORARY_FILE_NAME);
    try {
      try (OutputStream output = Files.newOutputStream(temporaryFile)) {
        writer.writeContent(output);
      }
      FileSync.syncPath(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    FileSync.syncPath(file.resolveSibling(""));
  }

  /** Returns the entries of {@code directory} in name order; none if it does not exist. */
  static List<Path> listDirectory(Path directory) throws IOException {
    if (Files.notExists(directory)) {
      return List.of();
    }
    try (Stream<Path> paths = Files.list(directory)) {
      return paths.sorted().toList();
    }
  }
}
