package io.ecstream.cli.consume;

import io.ecstream.files.FileIdentity;
import io.ecstream.files.FileLostException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/** A file that is open for reading and writing, and that another process may rotate at any time. */
record OpenFile(FileChannel channel, FileIdentity identity, Path realPath, long inode)
    implements Closeable {
  /** The link of an open descriptor follows a rename, and has this suffix after an unlink. */
  private static final String DELETED_SUFFIX = " (deleted)";

  /** Opens or creates {@code file}. Returns null if it was renamed or deleted meanwhile. */
  static @Nullable OpenFile tryOpen(Path file) throws IOException {
    if (Files.notExists(file)) {
      FileChannel.open(file, StandardOpenOption.CREATE, StandardOpenOption.WRITE).close();
    }
    FileChannel channel = null;
    try {
      // The path names the same file before and after these calls, so they all refer to that file.
      FileIdentity identity = new FileIdentity(file);
      channel = FileChannel.open(file, StandardOpenOption.READ, StandardOpenOption.WRITE);
      OpenFile opened =
          new OpenFile(channel, identity, file.toRealPath(), OutputState.readInode(file));
      identity.verifyPath();
      channel = null;
      return opened;
    } catch (NoSuchFileException | FileLostException _) {
      return null;
    } finally {
      if (channel != null) {
        channel.close();
      }
    }
  }

  /** Returns the size of the file, or -1 if its path names another file or none. */
  long readSizeAtPath() throws IOException {
    try {
      return identity.verifyPath().size();
    } catch (FileLostException _) {
      return -1;
    }
  }

  /**
   * Cuts the file off at zeros that replace or follow {@code header}. A write that races with a
   * truncation leaves them, followed by its uncommitted rows.
   */
  void dropHole(byte[] header) throws IOException {
    ByteBuffer start = ByteBuffer.allocate(header.length + 1);
    int length = Math.max(0, channel.read(start, 0));
    int mismatch = Arrays.mismatch(start.array(), 0, length, header, 0, header.length);
    if (mismatch >= 0 && mismatch < length && start.get(mismatch) == 0) {
      channel.truncate(mismatch);
    }
  }

  /** Returns whether the file was unlinked without a preceding rename. */
  boolean isDeleted() throws IOException {
    return Path.of(realPath + DELETED_SUFFIX).equals(readDescriptorLink());
  }

  /** Returns whether gzip may have read the renamed file, or the file is unlinked. */
  boolean mayBeCompressed() throws IOException {
    Path link = readDescriptorLink();
    return link == null
        || Files.exists(ArchiveFinder.getCompressedPath(link))
        || !Files.exists(link);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private @Nullable Path readDescriptorLink() throws IOException {
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          if (identity.matchesFile(descriptor)) {
            return Files.readSymbolicLink(descriptor);
          }
        } catch (NoSuchFileException _) {
          // Another thread closed the descriptor.
        }
      }
    }
    return null;
  }
}
