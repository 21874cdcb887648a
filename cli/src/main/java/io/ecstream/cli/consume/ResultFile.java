package io.ecstream.cli.consume;

import io.ecstream.cli.csv.FormulaEscaping;
import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.files.FileSync;
import io.ecstream.protocol.v1.Subscription;
import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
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
 *
 * <p>A write counts only if the file is unrotated after it, since a process that has renamed the
 * file may read it once and delete it.
 */
final class ResultFile implements ResultOutput, Closeable {
  /** A new copy is found before the ring buffer overwrites the first row that the copy lacks. */
  private static final int COPY_CHECK_INTERVAL_BYTES = RowBuffer.RING_BYTES / 4;

  private final Path file;
  private final String subscriptionName;
  private final OpenFile openFile;
  private final FileChannel channel;
  private final OutputState state;
  private final ArchiveFinder archives;
  private final ResultFormat format;
  private long completeBytes;
  private long expectedFileBytes;

  /** Follows the last row in the file, which may be an unverified row of a killed run. */
  private long fileEndOffset;

  private String historyToken = "";
  private boolean isTruncated;
  private boolean mayCopyHaveRetractedRows;
  private volatile long writtenOffset;

  private ResultFile(
      Path file,
      OutputState state,
      Subscription subscription,
      ResultFormat format,
      OpenFile openFile)
      throws IOException {
    this.file = file;
    this.state = state;
    this.archives = new ArchiveFinder(state, subscription);
    this.format = format;
    this.subscriptionName = subscription.getName();
    this.openFile = openFile;
    this.channel = openFile.channel();
    this.expectedFileBytes = channel.size();
    this.writtenOffset = subscription.getPosition();
  }

  /** Opens or creates {@code file}, and locks it. Returns null if it was rotated meanwhile. */
  static @Nullable ResultFile tryOpen(
      Path file, OutputState state, Subscription subscription, ResultFormat format)
      throws IOException {
    OpenFile openFile = OpenFile.tryOpen(file);
    if (openFile == null) {
      return null;
    }
    try {
      if (openFile.channel().tryLock() == null) {
        throw new IOException("another process is writing to %s; stop it first".formatted(file));
      }
      ResultFile resultFile = new ResultFile(file, state, subscription, format, openFile);
      if (resultFile.trySeekPosition(subscription)) {
        return resultFile;
      }
    } catch (IOException | RuntimeException e) {
      openFile.close();
      throw e;
    }
    openFile.close();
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
    if ((state.hasRows() && expectedFileBytes <= format.getHeaderLine().length())
        || (state.hasRowsBelow(position) && !layout.hasRows())) {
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
    fileEndOffset = layout.nextOffset();
    FileSync.syncPath(openFile.realPath().resolveSibling("."));
    return state.tryLoadOutput(openFile, layout, subscription.getPosition(), archives.hasCopy());
  }

  @Override
  public void setHistoryToken(String token) {
    historyToken = token;
  }

  @Override
  public boolean tryWriteRows(byte[] rows, long nextOffset) throws IOException {
    return !isRotated() && tryAppendRows(rows, nextOffset);
  }

  /** The part of {@link #tryWriteRows} that follows its check, and so can race with a rotation. */
  boolean tryAppendRows(byte[] rows, long nextOffset) throws IOException {
    int matchedBytes = verifyExistingRows(rows);
    ByteBuffer newRows = ByteBuffer.wrap(rows, matchedBytes, rows.length - matchedBytes);
    if (newRows.hasRemaining()) {
      long startBytes = expectedFileBytes;
      if (startBytes % COPY_CHECK_INTERVAL_BYTES + newRows.remaining() >= COPY_CHECK_INTERVAL_BYTES
          && archives.hasCopy()) {
        state.retainRows();
      }
      // Every earlier row has been compared with the results that this token names.
      state.setHistoryToken(historyToken);
      state.recordRows(format.getHeaderLine(), newRows, nextOffset);
      appendBytes(newRows);
      if (!confirmAppend(startBytes)) {
        return false;
      }
      fileEndOffset = nextOffset;
    }
    writtenOffset = nextOffset;
    return true;
  }

  @Override
  public long confirmDelivery() throws IOException {
    long offset = writtenOffset;
    channel.force(false);
    state.syncRows();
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
    state.recordEnd(false);
    long size = openFile.readSizeAtPath();
    if (size >= 0) {
      return isTruncated || size < expectedFileBytes;
    }
    if (openFile.isDeleted()) {
      state.recordEnd(true);
      return true;
    }
    // The renamed file can still have uncommitted rows of a killed run, or have been truncated.
    if (!state.mayHaveRowsFrom(writtenOffset)
        && !mayCopyHaveRetractedRows
        && !isTruncated
        && channel.size() >= expectedFileBytes) {
      state.clearRows();
    }
    return false;
  }

  @Override
  public void close() throws IOException {
    openFile.close();
  }

  @Override
  public boolean isRotated() throws IOException {
    return isTruncated || openFile.readSizeAtPath() != expectedFileBytes;
  }

  /** Returns whether the bytes from {@code startBytes} on were appended before any rotation. */
  private boolean confirmAppend(long startBytes) throws IOException {
    // A write after a truncation leaves a hole in place of the preceding line break.
    ByteBuffer precedingByte = ByteBuffer.allocate(1);
    isTruncated = channel.read(precedingByte, startBytes - 1) < 1 || precedingByte.get(0) == 0;
    if (isTruncated) {
      openFile.dropHole(format.getHeaderLine().getBytes(StandardCharsets.UTF_8));
    }
    long size = openFile.readSizeAtPath();
    if (size < 0) {
      channel.truncate(startBytes);
      expectedFileBytes = startBytes;
      mayCopyHaveRetractedRows = openFile.mayBeCompressed();
      channel.force(false);
      state.recordRetraction(startBytes, fileEndOffset);
      return false;
    }
    return !isTruncated && size == expectedFileBytes;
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
