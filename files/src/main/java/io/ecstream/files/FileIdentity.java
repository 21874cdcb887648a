package io.ecstream.files;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;

/**
 * The device and inode at a path. Writes and syncs of an open file succeed after it is unlinked, so
 * data is durable only if {@link #verifyPath} succeeds after the sync. Keep the file open, because
 * the file system can reuse the inode of a closed one. Thread-safe.
 */
public final class FileIdentity {
  private final Path path;
  private final Object fileKey;

  /** Records the file or directory that is at {@code path} now. */
  public FileIdentity(Path path) throws IOException {
    this.path = path;
    fileKey = Files.readAttributes(path, BasicFileAttributes.class).fileKey();
  }

  /** Returns whether {@code other} names this file, after symbolic links. */
  public boolean matchesFile(Path other) throws IOException {
    return fileKey.equals(Files.readAttributes(other, BasicFileAttributes.class).fileKey());
  }

  /**
   * Returns the attributes of the file, from one {@code stat} call.
   *
   * @throws FileLostException if the file or an ancestor was deleted, moved or replaced
   */
  public BasicFileAttributes verifyPath() throws IOException {
    BasicFileAttributes attributes;
    try {
      attributes = Files.readAttributes(path, BasicFileAttributes.class);
    } catch (NoSuchFileException e) {
      throw new FileLostException(path + " was deleted or moved while it was in use");
    }
    if (!fileKey.equals(attributes.fileKey())) {
      throw new FileLostException(path + " was replaced while it was in use");
    }
    return attributes;
  }
}
