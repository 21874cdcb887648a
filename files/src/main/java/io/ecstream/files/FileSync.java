package io.ecstream.files;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;

/** Syncs a file or directory that is not open. */
public final class FileSync {
  private FileSync() {}

  /** Makes the content of a file, or the entries of a directory, survive power loss. */
  public static void syncPath(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      FileWrites.runWrite(path, () -> channel.force(/* metaData= */ true));
    }
  }

  /** Creates {@code directory} and its missing parents, so that they survive power loss. */
  public static void createDirectories(Path directory) throws IOException {
    Path parent = directory.getParent();
    if (parent != null && !Files.isDirectory(directory)) {
      createDirectories(parent);
      Files.createDirectories(directory);
      syncPath(parent);
    }
  }
}
