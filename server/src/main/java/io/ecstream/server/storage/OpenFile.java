package io.ecstream.server.storage;

import io.ecstream.files.FileIdentity;
import io.ecstream.files.FileLostException;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.ClosedChannelException;
import java.nio.channels.FileChannel;
import java.nio.file.OpenOption;
import java.nio.file.Path;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * A file of a {@link FileDisk}, and the checks that a restart would find what was written to it.
 * Its descriptor can be closed while it is idle, and is opened again for the next operation.
 */
final class OpenFile implements Closeable {
  interface Operation<T> {
    T runOperation(FileChannel channel) throws IOException;
  }

  interface OpenListener {
    void handleOpening(OpenFile file) throws IOException;
  }

  private final Path path;
  private final Set<OpenOption> options;
  private final OpenListener openListener;
  private final FileIdentity identity;
  private volatile long expectedBytes;

  // Guarded by this.
  private @Nullable FileChannel channel;
  private int operationCount;
  private boolean hasUnsyncedWrite;
  private boolean wasOpened;
  private boolean isClosed;

  /** {@code openListener} runs after each opening of a descriptor. */
  OpenFile(Path path, Set<OpenOption> options, OpenListener openListener) throws IOException {
    this.path = path;
    this.options = options;
    this.openListener = openListener;
    identity = new FileIdentity(path);
    expectedBytes = identity.verifyPath().size();
  }

  <T> T useChannel(Operation<T> operation) throws IOException {
    boolean isOpening;
    FileChannel current;
    synchronized (this) {
      if (isClosed) {
        throw new ClosedChannelException();
      }
      isOpening = channel == null;
      if (channel == null) {
        // A replacement after this check fails the verification that follows each sync.
        verifyPath();
        channel = openChannel();
      }
      current = channel;
      operationCount++;
    }
    try {
      if (isOpening) {
        openListener.handleOpening(this);
      }
      return operation.runOperation(current);
    } finally {
      synchronized (this) {
        operationCount--;
      }
    }
  }

  /**
   * A failed read counts as damage, but a failed opening says nothing about the records. So it
   * stops the node, whose next start has all its descriptors.
   */
  private FileChannel openChannel() throws IOException {
    try {
      FileChannel opened = FileChannel.open(path, options);
      wasOpened = true;
      return opened;
    } catch (IOException e) {
      if (wasOpened) {
        throw new FileLostException(
            "%s cannot be opened again (%s); check this node's limit of file descriptors"
                .formatted(path, e));
      }
      throw e;
    }
  }

  /** Only the descriptor of a write is certain to report its failure, so that one stays open. */
  synchronized void recordWriteStart() {
    hasUnsyncedWrite = true;
  }

  /** No write to this file may overlap. */
  void syncData() throws IOException {
    var _ =
        useChannel(
            current -> {
              current.force(/* metaData= */ false);
              return true;
            });
    synchronized (this) {
      hasUnsyncedWrite = false;
    }
  }

  /** Closes the descriptor, or returns false if it is still needed. */
  synchronized boolean tryCloseChannel() throws IOException {
    if (!isClosed && (operationCount > 0 || hasUnsyncedWrite)) {
      return false;
    }
    FileChannel closed = channel;
    channel = null;
    if (closed != null) {
      closed.close();
    }
    return true;
  }

  /** Fails every running and later operation. */
  @Override
  public synchronized void close() throws IOException {
    isClosed = true;
    var _ = tryCloseChannel();
  }

  /** Call before a write, which would conceal a truncation by extending the file. */
  void verifySize(long fileBytes) throws FileLostException {
    requireSize(expectedBytes, fileBytes);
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
