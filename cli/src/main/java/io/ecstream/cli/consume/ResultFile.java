package io.ecstream.cli.consume;

import io.ecstream.cli.csv.FormulaEscaping;
import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.files.FileIdentity;
import io.ecstream.files.FileLostException;
import io.ecstream.files.FileSync;
import io.ecstream.files.FileWrites;
import io.ecstream.protocol.v1.Subscription;
import java.io.Closeable;
import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A file of results that is only appended to, from the subscription's position on.
 *
 * <p>A killed consumer leaves rows beyond that position. Since an offset always has the same bytes,
 * writes are compared with those rows instead of repeating them, which also detects the file of
 * another cluster. No byte changes until they have all matched.
 *
 * <p>This class is the file's only writer. Around each write and before each commit, it verifies
 * that the path names this file and that the file has the expected size. Otherwise it saves a
 * {@link RecoveryFile} and fails, and so does each later opening until the file is back. Only a
 * finished file may be moved.
 */
final class ResultFile implements ResultOutput, Closeable {
  private final OutputState state;
  private final Subscription subscription;
  private final ResultFormat format;
  private final FileIdentity identity;
  private final FileChannel channel;

  /** The length of the header and the complete rows that the file had when it was opened. */
  private long completeBytes;

  private long expectedFileBytes;
  private @Nullable IOException failure;
  private volatile long writtenOffset;

  private ResultFile(OutputState state, Subscription subscription, ResultFormat format)
      throws IOException {
    this.state = state;
    this.subscription = subscription;
    this.format = format;
    this.writtenOffset = subscription.getPosition();
    // The identity is read first, so verifyOutput detects a replacement before the opening too.
    this.identity = new FileIdentity(state.paths.file());
    this.channel =
        FileChannel.open(state.paths.file(), StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  /** Opens or creates the output of {@code state}, and locks it. */
  static ResultFile open(OutputState state, Subscription subscription, ResultFormat format)
      throws IOException {
    Path path = state.paths.file();
    if (state.hasRows() && state.isFinished() && !state.isOutputAtPath()) {
      state.clearRows(state.getCommittedOffset());
    }
    if (!state.hasRows() && !mayHaveRows(path, format)) {
      state.verifyNotRestored(subscription.getName(), getCommittedOffset(subscription));
    }
    if (!Files.exists(path)) {
      if (state.hasRows()) {
        throw RecoveryFile.saveRecentRows(state);
      }
      FileChannel.open(path, StandardOpenOption.CREATE, StandardOpenOption.WRITE).close();
    }
    ResultFile file = new ResultFile(state, subscription, format);
    try {
      OutputState.lockOutput(file.channel, state.paths);
      file.seekToPosition();
      return file;
    } catch (IOException | RuntimeException e) {
      file.close();
      throw e;
    }
  }

  /** Returns whether {@code path} exists and is longer than the header of {@code format}. */
  static boolean mayHaveRows(Path path, ResultFormat format) throws IOException {
    return Files.exists(path) && Files.size(path) > format.getHeaderLine().length();
  }

  /** Returns the offset that a file must reach. The skipped offsets after it have no row. */
  static long getCommittedOffset(Subscription subscription) {
    return subscription.getPosition() - subscription.getSkippedCount();
  }

  /**
   * Writes the bytes after the committed rows again, and syncs them. After a failed sync, Linux
   * keeps serving them from its page cache, but no later sync writes them to the disk.
   *
   * @throws EOFException if another program shortens the file meanwhile
   */
  static void syncUncommittedRows(FileChannel channel, ResultFileLayout layout) throws IOException {
    long endBytes = channel.size();
    for (long position = layout.committedBytes(); position < endBytes; ) {
      long length = Math.min(endBytes - position, RowBuffer.COPY_BUFFER_BYTES);
      position += channel.write(RowBuffer.readBytes(channel, position, length), position);
    }
    channel.force(false);
  }

  @Override
  public synchronized void writeRows(byte[] rows, long nextOffset, String historyToken)
      throws IOException {
    verifyOutput();
    appendRows(rows, nextOffset, historyToken);
  }

  /** The part of {@link #writeRows} that follows its check, and can race with another program. */
  void appendRows(byte[] rows, long nextOffset, String historyToken) throws IOException {
    int matchedBytes = verifyExistingRows(rows);
    ByteBuffer newRows = ByteBuffer.wrap(rows, matchedBytes, rows.length - matchedBytes);
    if (newRows.hasRemaining()) {
      long startBytes = expectedFileBytes;
      state.recordRows(format.getHeaderLine(), newRows, nextOffset, historyToken);
      appendBytes(newRows);
      // A write after a truncation restores the size, and leaves zeros in place of the lost rows.
      ByteBuffer precedingByte = ByteBuffer.allocate(1);
      if (channel.read(precedingByte, startBytes - 1) < 1 || precedingByte.get(0) != '\n') {
        throw saveRecentRows();
      }
      verifyOutput();
    } else {
      state.recordToken(historyToken);
    }
    writtenOffset = nextOffset;
  }

  @Override
  public synchronized void verifyOutput() throws IOException {
    try {
      if (failure != null || identity.verifyPath().size() != expectedFileBytes) {
        throw saveRecentRows();
      }
    } catch (FileLostException _) {
      throw saveRecentRows();
    }
  }

  @Override
  public long confirmDelivery() throws IOException {
    long offset = writtenOffset;
    syncChannel();
    state.syncRows();
    verifyOutput();
    return offset;
  }

  @Override
  public void recordCommit(long offset) throws IOException {
    state.recordCommit(offset);
  }

  /** Leaves the file unfinished if it {@link #hasUnverifiedRows}. */
  @Override
  public void finishFile() throws IOException {
    verifyOutput();
    if (!hasUnverifiedRows()) {
      state.recordFinish();
    }
  }

  /** Returns whether uncommitted rows of an earlier run follow the written ones. */
  boolean hasUnverifiedRows() throws IOException {
    return channel.position() < completeBytes;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void seekToPosition() throws IOException {
    long position = getCommittedOffset(subscription);
    expectedFileBytes = channel.size();
    if (state.hasRows() && !hasRecordedStart(position)) {
      throw saveRecentRows();
    }
    ResultFileLayout layout = scanRows(position);
    completeBytes = layout.completeBytes();
    channel.position(layout.committedBytes());
    dropTornTailIfVerified();
    if (completeBytes == 0) {
      appendBytes(StandardCharsets.UTF_8.encode(format.getHeaderLine()));
      // Synced before any row, so that the header identifies the file after a power loss.
      syncChannel();
      layout = new ResultFileLayout(position, position, expectedFileBytes, expectedFileBytes);
    }
    FileSync.syncPath(state.paths.getDirectory());
    try {
      ResultFileLayout scannedLayout = layout;
      FileWrites.runWrite(state.paths.file(), () -> syncUncommittedRows(channel, scannedLayout));
      state.recordOpening(channel, layout, position);
    } catch (EOFException | NoSuchFileException _) {
      throw saveRecentRows();
    }
  }

  /**
   * Returns whether the file starts with the recorded header and, if that row is committed, with
   * the recorded first offset. Neither a kill nor a power loss can remove those.
   */
  private boolean hasRecordedStart(long position) throws IOException {
    long firstOffset = state.getFirstOffset();
    byte[] expected =
        (state.getFormat().getHeaderLine() + (firstOffset < position ? firstOffset + "," : ""))
            .getBytes(StandardCharsets.UTF_8);
    return Arrays.equals(Channels.newInputStream(channel).readNBytes(expected.length), expected);
  }

  /** Scans the file, and verifies that it can be continued at {@code position}. */
  private ResultFileLayout scanRows(long position) throws IOException {
    long gapEndOffset =
        subscription.hasFilter() || subscription.getShardsCount() > 0
            ? Long.MAX_VALUE
            : subscription.getLostEndOffset();
    ResultFileLayout layout;
    try {
      layout =
          ResultFileLayout.scanFile(
              Channels.newInputStream(channel.position(0)), position, gapEndOffset, format);
    } catch (IllegalArgumentException e) {
      if (state.hasRows() && state.getFormat() == format) {
        throw saveRecentRows();
      }
      throw createMismatchException(String.valueOf(e.getMessage()));
    }
    boolean lacksCommittedRows =
        layout.hasRows()
            ? layout.nextOffset() < position
            : state.hasRows() && state.getFirstOffset() < position;
    // A kill or a full disk can leave recorded rows unwritten, which no commit then includes.
    if (lacksCommittedRows
        && state.hasRows()
        && expectedFileBytes
            < (state.paths.isInDirectory() ? state.getSyncedBytes() : state.getEndBytes())) {
      throw saveRecentRows();
    }
    if (lacksCommittedRows || layout.firstOffset() > Math.max(position, gapEndOffset)) {
      String message =
          describeMismatch(
              "it holds offsets %d to %d, but the subscription continues at offset %d"
                  .formatted(layout.firstOffset(), layout.nextOffset() - 1, position));
      throw lacksCommittedRows && layout.hasRows()
          ? new AdvancedSubscriptionException(message, layout.nextOffset())
          : new IllegalArgumentException(message);
    }
    long resultCount = subscription.getPosition() + subscription.getLag();
    if (layout.nextOffset() > resultCount) {
      throw createMismatchException(
          "it ends with offset %d, but the cluster has only %d results"
              .formatted(layout.nextOffset() - 1, resultCount));
    }
    return layout;
  }

  /** Returns the length of the prefix of {@code rows} that the file already holds. */
  private int verifyExistingRows(byte[] rows) throws IOException {
    int index = 0;
    while (index < rows.length && hasUnverifiedRows()) {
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
        verifyOutput();
        throw createMismatchException(
            "it differs from the cluster's results at byte %d".formatted(startBytes + mismatch));
      }
    }
    return index;
  }

  private void appendBytes(ByteBuffer bytes) throws IOException {
    while (bytes.hasRemaining()) {
      FileWrites.runWrite(state.paths.file(), () -> expectedFileBytes += channel.write(bytes));
    }
  }

  private void syncChannel() throws IOException {
    FileWrites.runWrite(state.paths.file(), () -> channel.force(false));
  }

  private void dropTornTailIfVerified() throws IOException {
    if (!hasUnverifiedRows()) {
      channel.truncate(completeBytes);
      expectedFileBytes = completeBytes;
    }
  }

  /** Saves the rows once, whichever of the writing and the committing thread finds the change. */
  private synchronized IOException saveRecentRows() {
    if (failure == null) {
      failure = RecoveryFile.saveRecentRows(state);
    }
    return failure;
  }

  private IllegalArgumentException createMismatchException(String reason) {
    return new IllegalArgumentException(describeMismatch(reason));
  }

  private String describeMismatch(String reason) {
    String remedy =
        state.paths.isInDirectory()
            ? "To finish it with its rows below offset %1$d, and continue there, pass --first-offset %1$d"
            : "Name a new file with --output, or the subscription that wrote this one with --subscription. After a restore from a backup, remove its rows from offset %d on instead";
    return "%s does not fit subscription '%s': %s. %s"
        .formatted(
            state.paths.file(),
            subscription.getName(),
            reason,
            remedy.formatted(getCommittedOffset(subscription)));
  }
}
