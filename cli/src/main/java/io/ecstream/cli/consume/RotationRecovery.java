package io.ecstream.cli.consume;

import io.ecstream.cli.consume.ArchiveFinder.Archive;
import io.ecstream.files.FileLostException;
import io.ecstream.files.FileSync;
import io.ecstream.protocol.v1.Subscription;
import java.io.BufferedInputStream;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.io.SequenceInputStream;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.PosixFilePermissions;
import java.time.Instant;
import java.util.Arrays;
import java.util.Optional;
import org.apache.commons.io.IOUtils;
import org.apache.commons.io.input.BoundedInputStream;
import org.jspecify.annotations.Nullable;

/** Makes a new output file start where the archive of the earlier one ends. */
final class RotationRecovery {
  /** Bytes of the earlier output that the state has kept. */
  private record Range(long startBytes, long endBytes) {}

  /** Bounds the repetitions of a recovery whose files another process renames or deletes. */
  private static final int MAX_ATTEMPT_COUNT = 10;

  private final Path file;
  private final OutputState state;
  private final Subscription subscription;
  private final ArchiveFinder archives;
  private final byte[] header;
  private @Nullable Range restoredRows;
  private @Nullable Path hiddenRecoveryFile;

  RotationRecovery(OutputState state, Subscription subscription) {
    this.file = state.output;
    this.state = state;
    this.subscription = subscription;
    this.archives = new ArchiveFinder(state, subscription);
    this.header = state.getFormat().getHeaderLine().getBytes(StandardCharsets.UTF_8);
  }

  /** Returns whether the recorded rows are no longer at the output's path. */
  boolean isNeeded() throws IOException {
    byte[] head = state.getHead();
    byte[] start = readStart(head.length);
    int mismatch = Arrays.mismatch(start, head);
    if (mismatch < 0) {
      return false;
    }
    // A kill leaves a prefix of the head, and a power loss can leave zeros after that prefix.
    boolean isPrefix = mismatch == start.length || start[mismatch] == 0;
    return !(isPrefix && archives.scanRows(new ByteArrayInputStream(head, 0, mismatch)).hasRows());
  }

  /**
   * Writes the committed rows that the archive lacks to the output. Returns the offset to commit
   * before {@link #recordCompletion}.
   *
   * @throws IOException if rows may have been lost, or would be repeated
   */
  long completeRotation() throws IOException, InterruptedException {
    for (int attemptCount = 1; ; attemptCount++) {
      try {
        return attemptRecovery();
      } catch (NoSuchFileException | FileLostException e) {
        if (attemptCount == MAX_ATTEMPT_COUNT) {
          throw e;
        }
      }
    }
  }

  /** Replaces the state's rows by the restored ones, which the next rotation can already affect. */
  void recordCompletion() throws IOException {
    if (restoredRows == null) {
      state.clearRows();
      return;
    }
    long removedBytes = restoredRows.startBytes() - header.length;
    state.recordRestoration(
        openRows(restoredRows).readNBytes(OutputState.MAX_HEAD_BYTES),
        removedBytes,
        restoredRows.endBytes() - removedBytes);
  }

  /** Returns the file with the recent rows of an output that was either moved or deleted. */
  Optional<Path> getHiddenRecoveryFile() {
    return Optional.ofNullable(hiddenRecoveryFile);
  }

  private long attemptRecovery() throws IOException, InterruptedException {
    long position = subscription.getPosition();
    boolean hasDiscardedRows = state.hasDiscardedRowsFrom(position);
    if (state.mayCopyHaveRowsFrom(position)) {
      archives.awaitCompression();
    }
    dropHole();
    byte[] start = readStart(header.length + 1);
    boolean isEmpty =
        start.length <= header.length && Arrays.equals(start, Arrays.copyOf(header, start.length));
    boolean isErased = state.isDeleted() || state.hasInodeOf(file);
    Archive archive = archives.findLongestArchive(state.getHead());
    Range missingRows = archive == null ? null : findMissingRows(archive.layout());
    if (archive != null && missingRows != null) {
      FileSync.syncPath(archive.path());
      // A run that was killed may have restored them, in a file that was then rotated too.
      Archive restored =
          archives.findLongestArchive(openRows(missingRows).readNBytes(OutputState.MAX_HEAD_BYTES));
      archive = restored != null && isComplete(restored.layout()) ? restored : archive;
    }
    if (archive != null && isComplete(archive.layout())) {
      long archiveEnd = finishArchive(archive);
      return isEmpty && !hasDiscardedRows ? Math.max(position, archiveEnd) : position;
    }
    if (missingRows != null && isErased && tryRestoreRows(missingRows)) {
      restoredRows = missingRows;
      return position;
    }
    // The header is synced first, so a kill or a power loss can remove only uncommitted rows.
    boolean mayBeIntact = start.length >= header.length && !state.hasRowsBelow(position);
    if (archive != null || (isErased && !mayBeIntact)) {
      throw saveRecentRows();
    }
    if (isEmpty && !isErased && !hasDiscardedRows && state.mayHaveRowsFrom(position)) {
      throw new IOException(
          "%s was moved or deleted, and may have uncommitted rows from offset %d on, which a new file would repeat. Move it back and run the command again, or delete %s to write those rows again"
              .formatted(file, position, state.path));
    }
    if (!isErased && state.hasRowsBelow(position)) {
      hiddenRecoveryFile = saveHiddenRecoveryFile();
    }
    return position;
  }

  /**
   * After a deletion, the state may have the only copy of the recent rows. A move looks the same,
   * so the name matches no pattern such as *.csv, and each call replaces the file.
   */
  private Path saveHiddenRecoveryFile() throws IOException {
    Path path = file.resolveSibling("." + file.getFileName() + ".recovered");
    Files.deleteIfExists(path);
    Files.createFile(
        path, PosixFilePermissions.asFileAttribute(Files.getPosixFilePermissions(state.path)));
    writeRecentRows(path);
    return path;
  }

  /** A run may have been killed before it could cut off a hole. */
  private void dropHole() throws IOException {
    if (state.hasInodeOf(file)) {
      try (OpenFile output = openOutput()) {
        if (state.hasInode(output.inode()) && output.channel().size() <= state.getEndBytes()) {
          output.dropHole(header);
        }
      }
    }
  }

  private boolean isComplete(ResultFileLayout archive) {
    return archive.nextOffset() >= archives.getCommittedEnd()
        || archive.completeBytes() >= state.getEndBytes();
  }

  /** Syncs {@code archive}, and returns the offset after the last row that it will keep. */
  private long finishArchive(Archive archive) throws IOException {
    Path path = archive.path();
    ResultFileLayout layout = archive.layout();
    if (state.hasInodeOf(path) && !ArchiveFinder.isCompressed(path)) {
      // gzip deletes the renamed file next, with the rows that were appended after its last read.
      Archive compressed =
          archives.scanArchive(ArchiveFinder.getCompressedPath(path), state.getHead());
      if (compressed != null && isComplete(compressed.layout())) {
        layout = compressed.layout();
      }
      if (Files.size(path) > layout.completeBytes()) {
        try (FileChannel channel = FileChannel.open(path, StandardOpenOption.WRITE)) {
          channel.truncate(layout.completeBytes());
        }
      }
    }
    FileSync.syncPath(path);
    return layout.nextOffset();
  }

  /** Returns the rows that {@code archive} lacks; null if there are none or not all are kept. */
  private @Nullable Range findMissingRows(ResultFileLayout archive) throws IOException {
    if (isComplete(archive) || archive.completeBytes() < state.getStartBytes()) {
      return null;
    }
    Range range = new Range(archive.completeBytes(), state.getValidEndBytes());
    try {
      if (state.hasDiscardedRowsFrom(subscription.getPosition())) {
        range = limitToCommittedRows(range);
      }
      ResultFileLayout rows = archives.scanRows(openRows(range));
      boolean isWhole =
          !state.isAfterPowerLoss() || rows.nextOffset() >= archives.getCommittedEnd();
      return rows.hasRows() && isWhole ? range : null;
    } catch (IllegalArgumentException _) {
      return null; // A kill during a write has left newer rows in place of the oldest ones.
    }
  }

  private Range limitToCommittedRows(Range rows) throws IOException {
    ResultFileLayout layout =
        ResultFileLayout.scanFile(
            openRows(rows),
            subscription.getPosition(),
            subscription.hasFilter(),
            state.getFormat());
    return new Range(
        rows.startBytes(), rows.startBytes() + layout.committedBytes() - header.length);
  }

  /** The output may have the start of {@code rows}, from a restoration that was killed. */
  private boolean tryRestoreRows(Range rows) throws IOException {
    try (OpenFile output = openOutput()) {
      FileChannel channel = output.channel();
      InputStream content = openRows(rows);
      InputStream expectedStart =
          BoundedInputStream.builder().setInputStream(content).setMaxCount(channel.size()).get();
      if (!IOUtils.contentEquals(Channels.newInputStream(channel), expectedStart)) {
        return false;
      }
      state.recordInode(output.inode());
      content.transferTo(Channels.newOutputStream(channel));
      channel.force(false);
      FileSync.syncPath(file.resolveSibling("."));
      if (output.readSizeAtPath() != channel.position()
          || !Arrays.equals(readStart(header.length), header)) {
        throw new FileLostException(file + " was rotated again while its rows were restored");
      }
      return true;
    }
  }

  private void writeRecentRows(Path path) throws IOException {
    InputStream rows =
        new BufferedInputStream(state.openRange(state.getStartBytes(), state.getEndBytes()));
    int value = rows.read();
    while (value >= 0 && value != '\n') {
      value = rows.read();
    }
    try (OutputStream output = Files.newOutputStream(path)) {
      prependHeader(rows).transferTo(output);
    }
    FileSync.syncPath(path);
    FileSync.syncPath(file.resolveSibling("."));
  }

  private IOException saveRecentRows() throws IOException {
    Path recoveryFile;
    long epochSecond = Instant.now().getEpochSecond();
    do {
      recoveryFile =
          file.resolveSibling("recovered-%d-%s".formatted(epochSecond++, file.getFileName()));
    } while (Files.exists(recoveryFile));
    writeRecentRows(recoveryFile);
    state.clearRows();
    return new IOException(
        "%s was truncated or deleted, and no file named %s* holds its rows up to the recent ones, so a copy may lack some. The recent rows are saved in %s. Run the command again to continue after them, and rotate the file by renaming it"
            .formatted(file, file.getFileName(), recoveryFile));
  }

  private OpenFile openOutput() throws IOException {
    OpenFile output = OpenFile.tryOpen(file);
    if (output == null) {
      throw new FileLostException(file + " was rotated again while it was opened");
    }
    return output;
  }

  /** Returns up to {@code length} bytes of the output; none if it does not exist. */
  private byte[] readStart(int length) throws IOException {
    try (InputStream content = Files.newInputStream(file)) {
      return content.readNBytes(length);
    } catch (NoSuchFileException _) {
      return new byte[0];
    }
  }

  private InputStream openRows(Range rows) {
    return prependHeader(state.openRange(rows.startBytes(), rows.endBytes()));
  }

  private InputStream prependHeader(InputStream rows) {
    return new SequenceInputStream(new ByteArrayInputStream(header), rows);
  }
}
