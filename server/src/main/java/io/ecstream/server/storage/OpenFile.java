package io.ecstream.server.storage;

import io.ecstream.files.FileIdentity;
import io.ecstream.files.FileLostException;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Set;

/**
 * A file of a {@link FileDisk}, and the checks that a restart would find what was written to it.
 */
final class OpenFile {
  private final Path path;
  private final FileIdentity identity;
  private final FileChannel channel;
  private volatile long expectedBytes;

  OpenFile(Path path, Set<OpenOption> options) throws IOException {
    this.path = path;
    // In this order, a replacement between the two calls fails the first verification.
    identity = new FileIdentity(path);
    channel = FileChannel.open(path, options);
    expectedBytes = channel.size();
  }

  FileChannel getChannel() {
    return channel;
  }

  /** Call before a write, which would conceal a truncation by extending the file. */
  void verifySize() throws IOException {
    requireSize(expectedBytes, channel.size());
  }

  void recordWriteEnd(long endPosition) {
    if (endPosition > expectedBytes) {
      expectedBytes = endPosition;
    }
  }

  /** Throws {@link FileLostException} if the file was deleted, replaced or truncated. */
  void verifyPath() throws IOException {
    // expectedBytes is read first, because a concurrent write increases both values.
    requireSize(expectedBytes, identity.verifyPath().size());
  }

  private void requireSize(long minBytes, long fileBytes) throws FileLostException {
    if (fileBytes < minBytes) {
      throw new FileLostException(
          "%s was truncated from %d to %d bytes while it was in use"
              .formatted(path, minBytes, fileBytes));
    }
  }
}
