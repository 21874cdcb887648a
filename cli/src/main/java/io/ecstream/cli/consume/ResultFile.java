package io.ecstream.cli.consume;

import io.ecstream.cli.csv.FormulaEscaping;
import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.files.FileIdentity;
import io.ecstream.files.FileLostException;
import io.ecstream.files.FileSync;
import io.ecstream.protocol.v1.Subscription;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The file of {@code consume --output}, written from the subscription's position.
 *
 * <p>A killed consumer leaves rows beyond that position. Since an offset always has the same bytes,
 * writes are compared with those rows instead of repeating them, which also detects the file of
 * another cluster. Nothing is modified until they have all matched.
 *
 * <p>The file is rotated once its path names another file or none, or another process has changed
 * its size. It then accepts no more rows. {@link RotationRecovery} starts the next file.
 */
final class ResultFile implements ResultOutput, Closeable {
  private final Path file;
  private final String subscriptionName;
  private final FileChannel channel;
  private final FileIdentity identity;
  private final Path realPath;
  private final OutputState state;
  private final ResultFormat format;
  private long completeBytes;
  private long expectedFileBytes;
  private volatile long writtenOffset;

  private ResultFile(
      Path file,
      OutputState state,
      Subscription subscription,
      ResultFormat format,
      FileChannel channel)
      throws IOException {
    this.file = file;
    this.state = state;
    this.format = format;
    this.subscriptionName = subscription.getName();
    this.channel = channel;
    this.identity = new FileIdentity(file);
    this.expectedFileBytes = channel.size();
    this.writtenOffset = subscription.getPosition();
    this.realPath = file.toRealPath();
  }

  /** Opens or creates {@code file}, and locks it. Returns null if it was rotated meanwhile. */
  static @Nullable ResultFile tryOpen(
      Path file, OutputState state, Subscription subscription, ResultFormat format)
      throws IOException {
    FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new IOException("another process is writing to %s; stop it first".formatted(file));
      }
      ResultFile resultFile = new ResultFile(file, state, subscription, format, channel);
      if (resultFile.trySeekPosition(subscription)) {
        return resultFile;
      }
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
    channel.close();
    return null;
  }

  private boolean trySeekPosition(Subscription subscription) throws IOException {
    // The skipped offsets have no row, so a file must reach only the offset before them.
    long position = subscription.getPosition() - subscription.getSkippedCount();
    long resultCount = subscription.getPosition() + subscription.getLag();
    ResultFileLayout layout;
    try {
      layout =
          ResultFileLayout.scanFile(
              Channels.newInputStream(channel), position, subscription.hasFilter(), format);
    } catch (IllegalArgumentException e) {
      throw createMismatchException(String.valueOf(e.getMessage()));
    }
    if ((position < layout.firstOffset() && !subscription.hasFilter())
        || position > layout.nextOffset()) {
      throw createMismatchException(
          "it holds offsets %d to %d, but the subscription continues at offset %d"
              .formatted(layout.firstOffset(), layout.nextOffset() - 1, position));
    }
    if (layout.nextOffset() > resultCount) {
      throw createMismatchException(
          "it ends with offset %d, but the cluster has only %d results"
              .formatted(layout.nextOffset() - 1, resultCount));
    }
    completeBytes = layout.completeBytes();
    if (completeBytes == 0 && state.hasRows()) {
      return false;
    }
    channel.position(layout.committedBytes());
    dropTornTailIfVerified();
    if (completeBytes == 0) {
      appendBytes(StandardCharsets.UTF_8.encode(format.getHeaderLine()));
      // Synced before any row, so that the header identifies the file after a power loss.
      channel.force(false);
      long offset = layout.firstOffset();
      layout = new ResultFileLayout(offset, offset, expectedFileBytes, expectedFileBytes);
    }
    FileSync.syncPath(realPath.resolveSibling("."));
    return state.tryLoadOutput(channel, layout, subscription.getPosition());
  }

  @Override
  public boolean tryWriteRows(byte[] rows, long nextOffset) throws IOException {
    if (isRotated()) {
      return false;
    }
    int matchedBytes = verifyExistingRows(rows);
    ByteBuffer newRows = ByteBuffer.wrap(rows, matchedBytes, rows.length - matchedBytes);
    if (newRows.hasRemaining()) {
      state.recordRows(format.getHeaderLine(), newRows, nextOffset);
      appendBytes(newRows);
    }
    if (isHeaderErased()) {
      // A truncation raced with this write, which left at most a hole followed by these rows.
      channel.truncate(0);
      return false;
    }
    writtenOffset = nextOffset;
    return true;
  }

  @Override
  public long confirmDelivery() throws IOException {
    long offset = writtenOffset;
    channel.force(false);
    return offset;
  }

  @Override
  public void recordCommit(long offset) throws IOException {
    state.recordCommit(offset);
  }

  /**
   * Call this once the written rows are committed. Returns whether the file was truncated or
   * deleted, so that rows may have to be restored.
   */
  boolean finishWrites() throws IOException {
    try {
      state.recordEnd(false);
      return identity.verifyPath().size() == 0;
    } catch (FileLostException _) {
      if (isDeleted()) {
        state.recordEnd(true);
        return true;
      }
      // The renamed file can still have uncommitted rows of a killed run.
      if (!state.mayHaveRowsFrom(writtenOffset)) {
        state.clearRows();
      }
      return false;
    }
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  /** The link of an open descriptor follows a rename, and has this suffix after an unlink. */
  private boolean isDeleted() throws IOException {
    Path deletedPath = Path.of(realPath + " (deleted)");
    try (DirectoryStream<Path> descriptors = Files.newDirectoryStream(Path.of("/proc/self/fd"))) {
      for (Path descriptor : descriptors) {
        try {
          if (Files.readSymbolicLink(descriptor).equals(deletedPath)) {
            return true;
          }
        } catch (NoSuchFileException _) {
          // Another thread closed the descriptor.
        }
      }
    }
    return false;
  }

  @Override
  public boolean isRotated() throws IOException {
    try {
      return identity.verifyPath().size() != expectedFileBytes;
    } catch (FileLostException _) {
      return true;
    }
  }

  private boolean isHeaderErased() throws IOException {
    ByteBuffer firstByte = ByteBuffer.allocate(1);
    return channel.read(firstByte, 0) < 1 || firstByte.get(0) == 0;
  }

  /** Returns the length of the prefix of {@code rows} that the file already holds. */
  private int verifyExistingRows(byte[] rows) throws IOException {
    int index = 0;
    while (index < rows.length && channel.position() < completeBytes) {
      long startBytes = channel.position();
      int overlap = Math.clamp(completeBytes - startBytes, 0, rows.length - index);
      byte[] existing = Channels.newInputStream(channel).readNBytes(overlap);
      int mismatch = Arrays.mismatch(existing, 0, existing.length, rows, index, index + overlap);
      if (mismatch < 0) {
        index += overlap;
        dropTornTailIfVerified();
      } else if (rows[index + mismatch] == FormulaEscaping.ESCAPE_CHARACTER) {
        // Release 0.2.0 wrote the same row without the escape character.
        index += mismatch + 1;
        channel.position(startBytes + mismatch);
      } else {
        throw createMismatchException(
            "it differs from the cluster's results at byte %d".formatted(startBytes + mismatch));
      }
    }
    return index;
  }

  private void appendBytes(ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      expectedFileBytes += channel.write(bytes);
    }
  }

  private void dropTornTailIfVerified() throws IOException {
    if (channel.position() == completeBytes) {
      channel.truncate(completeBytes);
      expectedFileBytes = completeBytes;
    }
  }

  private IllegalArgumentException createMismatchException(String reason) {
    return new IllegalArgumentException(
        "%s does not fit subscription '%s': %s. Name a new file with --output, or the subscription that wrote this one with --subscription"
            .formatted(file, subscriptionName, reason));
  }
}
