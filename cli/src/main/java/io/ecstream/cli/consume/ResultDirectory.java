package io.ecstream.cli.consume;

import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.files.FileSync;
import io.ecstream.protocol.v1.Subscription;
import java.io.Closeable;
import java.io.IOException;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Duration;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The directory of {@code consume --output-directory}. Rows go to a hidden {@link ResultFile},
 * which a rotation renames to {@code results-FIRSTOFFSET.csv}. A renamed file is never read or
 * written again, so other programs may move or delete it.
 *
 * <p>The steps of a rotation, and what the next run does after a kill that follows each:
 *
 * <pre>
 * 1 sync the hidden file           continues the hidden file
 * 2 commit its end                 continues the hidden file
 * 3 record that it is finished     goes on with step 4
 * 4 rename it, sync the directory  goes on with step 5
 * 5 record that there is no file   creates a hidden file for the next row
 * </pre>
 */
final class ResultDirectory implements ResultOutput, Closeable {
  /** A file is finished once it has {@code maxBytes}, or its first row is {@code maxAge} old. */
  record RotationLimits(long maxBytes, Duration maxAge) {}

  private static final int MAX_HEADER_BYTES =
      ResultFormat.WITH_SERVED_PREDICTION.getHeaderLine().length();

  private final OutputState state;
  private final Path hiddenFile;
  private final ResultFormat format;
  private final RotationLimits limits;
  private Subscription subscription = Subscription.getDefaultInstance();

  /** Null between a rotation and the next row. Replaced only while no commit is running. */
  private volatile @Nullable ResultFile file;

  private long firstRowNanos;

  /** Verifies the directory's owner, and completes a rotation that a kill has interrupted. */
  ResultDirectory(OutputState state, ResultFormat format, RotationLimits limits)
      throws IOException {
    this.state = state;
    this.hiddenFile = state.paths.file();
    this.format = format;
    this.limits = limits;
    boolean hasHiddenFile = Files.exists(hiddenFile);
    boolean hasHiddenRows = hasHiddenFile && Files.size(hiddenFile) > MAX_HEADER_BYTES;
    if (state.hasOtherOwner()) {
      String hiddenRowsNote =
          ". %s has rows that no finished file has; if their subscription is gone, take them from there"
              .formatted(hiddenFile);
      throw new IllegalArgumentException(
          "%s has the results of another cluster, subscription or shard, or of a deleted subscription of this name; name another directory with --output-directory%s"
              .formatted(state.paths.getDirectory(), hasHiddenRows ? hiddenRowsNote : ""));
    }
    if (hasHiddenRows && !state.hasRows()) {
      throw new IllegalArgumentException(
          "%s has rows that %s does not record, so they may be of another subscription; move the first away, or put its own state file back"
              .formatted(hiddenFile, state.paths.stateFile()));
    }
    if (state.hasRows()
        && state.isFinished()
        && (!hasHiddenFile || Files.size(hiddenFile) == state.getEndBytes())) {
      state.recordFinish(); // Its sync may have failed in the previous run.
      publishHiddenFile(state.getCommittedOffset());
    }
  }

  /**
   * Publishes the hidden file's rows below {@code offset}, which is committed, and drops the rest.
   */
  void finishFileBelow(long offset) throws IOException {
    finishFileBelow(offset, offset);
  }

  /** Like {@link #finishFileBelow(long)}, but the next file starts at {@code nextOffset}. */
  void finishFileBelow(long offset, long nextOffset) throws IOException {
    if (state.hasRows() && Files.exists(hiddenFile)) {
      try (FileChannel channel = openHiddenFile()) {
        ResultFileLayout layout = scanHiddenFile(channel, offset);
        if (layout.hasRows() && layout.firstOffset() < offset) {
          channel.truncate(layout.committedBytes()).force(false);
        } else {
          Files.delete(hiddenFile);
        }
      }
    }
    publishHiddenFile(nextOffset);
  }

  /** Makes the rows that an earlier run has written durable, so that they may be committed. */
  void syncHiddenFile() throws IOException {
    if (state.hasRows() && Files.exists(hiddenFile)) {
      try (FileChannel channel = openHiddenFile()) {
        ResultFile.syncUncommittedRows(
            channel, scanHiddenFile(channel, state.getCommittedOffset()));
      }
    }
  }

  /**
   * Publishes each row that may be committed, since no run can continue the hidden file.
   *
   * @param maxOffset no commit of this directory's reader has exceeded it
   * @return the end of the published rows
   */
  long finishAbandonedFile(long maxOffset) throws IOException {
    if (state.hasRows()) {
      if (!Files.exists(hiddenFile) || Files.size(hiddenFile) < state.getSyncedBytes()) {
        throw RecoveryFile.saveRecentRows(state);
      }
      long offset;
      try (FileChannel channel = openHiddenFile()) {
        channel.truncate(state.getSyncedBytes());
        ResultFileLayout layout = scanHiddenFile(channel, Long.MAX_VALUE);
        offset = layout.hasRows() ? Math.min(maxOffset, layout.nextOffset()) : 0;
      }
      finishFileBelow(Math.max(state.getCommittedOffset(), offset));
    }
    return state.getCommittedOffset();
  }

  /**
   * Verifies that the position of {@code current} follows the directory's rows. If it is beyond
   * them, no run can continue the hidden file, which is finished first. Call this once.
   */
  void continueSubscription(Subscription current) throws IOException {
    subscription = current;
    long position = ResultFile.getCommittedOffset(current);
    if (state.isNew()) {
      state.clearRows(position);
    }
    state.verifyNotRestored(current.getName(), position);
    long recordedOffset = state.getCommittedOffset();
    if (state.hasRows()) {
      try {
        file = ResultFile.open(state, current, format);
        firstRowNanos = System.nanoTime();
      } catch (AdvancedSubscriptionException e) {
        syncHiddenFile();
        finishFileBelow(e.endOffset);
      }
    }
    long endOffset = state.getCommittedOffset();
    if (position > endOffset && file == null) {
      throw new IllegalArgumentException(
          "%1$s has received the results below offset %2$d, but another reader has advanced subscription '%3$s' to offset %4$d. %5$sTo continue without the results between them, pass --first-offset %4$d"
              .formatted(
                  state.paths.getDirectory(),
                  endOffset,
                  current.getName(),
                  position,
                  endOffset > recordedOffset
                      ? "That reader can have repeated the rows from offset %d on. "
                          .formatted(recordedOffset)
                      : ""));
    }
  }

  @Override
  public void writeRows(byte[] rows, long nextOffset, String historyToken) throws IOException {
    if (!state.hasRows()) {
      firstRowNanos = System.nanoTime();
    }
    if (file == null) {
      state.verifyPath();
      // A kill before the first row of a file leaves at most its header, possibly of another
      // format.
      Files.deleteIfExists(hiddenFile);
      long position = state.getCommittedOffset();
      file =
          ResultFile.open(
              state,
              subscription.toBuilder().setPosition(position).clearSkippedCount().build(),
              format);
    }
    getFile().writeRows(rows, nextOffset, historyToken);
  }

  @Override
  public void verifyOutput() throws IOException {
    if (file != null) {
      file.verifyOutput();
    }
  }

  @Override
  public long countRemainingBytes() throws IOException {
    if (file == null || !state.hasRows()) {
      return Math.max(1, limits.maxBytes() - format.getHeaderLine().length());
    }
    if (file.hasUnverifiedRows()) {
      return Long.MAX_VALUE;
    }
    boolean isOld =
        Duration.ofNanos(System.nanoTime() - firstRowNanos).compareTo(limits.maxAge()) >= 0;
    return isOld ? 0 : Math.max(0, limits.maxBytes() - state.getEndBytes());
  }

  @Override
  public long confirmDelivery() throws IOException {
    return getFile().confirmDelivery();
  }

  @Override
  public void recordCommit(long offset) throws IOException {
    getFile().recordCommit(offset);
  }

  @Override
  public void finishFile() throws IOException {
    if (file == null) {
      return;
    }
    file.finishFile();
    if (state.isFinished()) {
      close();
      publishHiddenFile(state.getCommittedOffset());
    }
  }

  /** Returns whether the hidden file is open, and so has rows that no finished file has. */
  boolean hasUnfinishedFile() {
    return file != null;
  }

  @Override
  public void close() throws IOException {
    if (file != null) {
      file.close();
      file = null;
    }
  }

  private FileChannel openHiddenFile() throws IOException {
    return FileChannel.open(hiddenFile, StandardOpenOption.READ, StandardOpenOption.WRITE);
  }

  private ResultFileLayout scanHiddenFile(FileChannel channel, long position) throws IOException {
    try {
      return ResultFileLayout.scanFile(
          Channels.newInputStream(channel), position, Long.MAX_VALUE, state.getFormat());
    } catch (IllegalArgumentException e) {
      throw new IllegalArgumentException(
          "%s is damaged: %s; move it away, and run the command again"
              .formatted(hiddenFile, e.getMessage()));
    }
  }

  private ResultFile getFile() {
    return Objects.requireNonNull(file);
  }

  /** Renames the hidden file, if it exists and has rows. The next starts at {@code nextOffset}. */
  private void publishHiddenFile(long nextOffset) throws IOException {
    if (!state.hasRows()) {
      Files.deleteIfExists(hiddenFile);
    } else if (Files.exists(hiddenFile)) {
      Path finishedFile = hiddenFile.resolveSibling("results-" + state.getFirstOffset() + ".csv");
      try {
        Files.move(hiddenFile, finishedFile);
      } catch (FileAlreadyExistsException _) {
        throw new IOException(
            "%s exists, as after a restore from a backup, which reuses offsets; move it away, and run the command again to rename %s"
                .formatted(finishedFile, hiddenFile));
      }
    }
    FileSync.syncPath(state.paths.getDirectory());
    state.clearRows(nextOffset);
  }
}
