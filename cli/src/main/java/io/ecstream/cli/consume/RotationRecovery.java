package io.ecstream.cli.consume;

import com.google.common.primitives.Bytes;
import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.files.FileSync;
import io.ecstream.protocol.v1.Subscription;
import java.io.ByteArrayInputStream;
import java.io.IOException;
import java.io.InputStream;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import org.jspecify.annotations.Nullable;

/**
 * Makes a new output file start where the archive of the earlier one ends. An archive is a file in
 * the same directory that starts with the same rows, and is either the renamed output or a plain or
 * gzip copy whose name starts with the output's.
 */
final class RotationRecovery {
  private record Archive(Path path, ResultFileLayout layout) {}

  private final Path file;
  private final OutputState state;
  private final Subscription subscription;

  RotationRecovery(OutputState state, Subscription subscription) {
    this.file = state.output;
    this.state = state;
    this.subscription = subscription;
  }

  /** Returns whether the recorded rows are no longer at the output's path. */
  boolean isNeeded() throws IOException {
    return state.hasRows() && !(Files.exists(file) && agreesWithHead(file, state.getHead()));
  }

  /**
   * Writes the committed rows that the archive lacks to the output. Returns the offset to commit
   * before {@link OutputState#clearRows}.
   *
   * @throws IOException if rows may have been lost, or would be repeated
   */
  long completeRotation() throws IOException {
    long position = subscription.getPosition();
    boolean isEmpty = !Files.exists(file) || Files.size(file) == 0;
    boolean isErased = state.isDeleted() || state.hasInodeOf(file);
    Archive archive = findLongestArchive(state.getHead());
    byte[] missingRows = archive == null ? null : readMissingRows(archive.layout());
    if (missingRows != null) {
      // A run that was killed may have restored them, in a file that was then rotated too.
      Archive restored = findLongestArchive(missingRows);
      archive = restored != null && isComplete(restored.layout()) ? restored : archive;
    }
    if (archive != null && isComplete(archive.layout())) {
      if (state.hasInodeOf(archive.path()) && !isCompressed(archive.path())) {
        dropTornTail(archive);
      }
      FileSync.syncPath(archive.path());
      return isEmpty ? Math.max(position, archive.layout().nextOffset()) : position;
    }
    if ((missingRows != null && isErased && tryRestoreRows(missingRows)) || !isEmpty) {
      return position;
    }
    if (archive != null || isErased) {
      throw saveRecentRows();
    }
    if (state.mayHaveRowsFrom(position)) {
      throw new IOException(
          "%s was moved or deleted, and may have uncommitted rows from offset %d on, which a new file would repeat. Move it back and run the command again, or delete %s to write those rows again"
              .formatted(file, position, state.path));
    }
    return position;
  }

  /** The skipped offsets have no row, so an archive must reach only the offset before them. */
  private long getCommittedEnd() {
    return subscription.getPosition() - subscription.getSkippedCount();
  }

  private boolean isComplete(ResultFileLayout archive) {
    return archive.nextOffset() >= getCommittedEnd()
        || archive.completeBytes() >= state.getEndBytes();
  }

  private static void dropTornTail(Archive archive) throws IOException {
    if (Files.size(archive.path()) > archive.layout().completeBytes()) {
      try (FileChannel channel = FileChannel.open(archive.path(), StandardOpenOption.WRITE)) {
        channel.truncate(archive.layout().completeBytes());
      }
    }
  }

  /**
   * Returns the header and the rows that {@code archive} lacks; null if none or not all are kept.
   */
  private byte @Nullable [] readMissingRows(ResultFileLayout archive) throws IOException {
    if (isComplete(archive) || state.isAfterPowerLoss()) {
      return null;
    }
    byte[] rows = state.readTail(archive.completeBytes());
    byte[] content = prependHeader(rows, 0);
    try {
      boolean isWhole = archive.completeBytes() + rows.length == state.getEndBytes();
      return isWhole && scanRows(new ByteArrayInputStream(content)).hasRows() ? content : null;
    } catch (IllegalArgumentException _) {
      return null; // A kill during a write has left newer rows in place of the oldest ones.
    }
  }

  /** {@code file} may have the start of {@code content}, from a restoration that was killed. */
  private boolean tryRestoreRows(byte[] content) throws IOException {
    if (!Files.exists(file)) {
      Files.createFile(file);
    }
    try (InputStream existing = Files.newInputStream(file)) {
      byte[] start = existing.readNBytes(content.length + 1);
      if (!Arrays.equals(start, Arrays.copyOf(content, start.length))) {
        return false;
      }
    }
    state.recordInode();
    writeFile(file, content);
    return true;
  }

  private IOException saveRecentRows() throws IOException {
    byte[] tail = state.readTail(0);
    int rowStart = Bytes.indexOf(tail, (byte) '\n') + 1;
    Path recoveryFile =
        file.resolveSibling(
            "recovered-%d-%s".formatted(Instant.now().getEpochSecond(), file.getFileName()));
    writeFile(recoveryFile, prependHeader(tail, rowStart));
    state.clearRows();
    return new IOException(
        "%s was truncated or deleted, and no file named %s* holds its rows up to the recent ones, so a copy may lack some. The recent rows are saved in %s. Run the command again to continue after them, and rotate the file by renaming it"
            .formatted(file, file.getFileName(), recoveryFile));
  }

  /** Plain files are read first, since compression deletes one only after its copy is complete. */
  private @Nullable Archive findLongestArchive(byte[] head) throws IOException {
    Archive longest = null;
    for (boolean isCompressed : List.of(false, true)) {
      try (DirectoryStream<Path> siblings =
          Files.newDirectoryStream(
              file.resolveSibling("."), sibling -> isCompressed(sibling) == isCompressed)) {
        for (Path sibling : siblings) {
          ResultFileLayout layout = scanArchive(sibling, head);
          if (layout != null
              && (longest == null || layout.nextOffset() > longest.layout().nextOffset())) {
            longest = new Archive(sibling, layout);
          }
        }
      }
    }
    return longest;
  }

  private @Nullable ResultFileLayout scanArchive(Path candidate, byte[] head) {
    try {
      if (!Files.isRegularFile(candidate)
          || !(candidate.getFileName().toString().startsWith(file.getFileName().toString())
              || state.hasInodeOf(candidate))
          || !agreesWithHead(candidate, head)) {
        return null;
      }
      try (InputStream content = openContent(candidate)) {
        ResultFileLayout layout = scanRows(content);
        // The output of another subscription has the same first rows, but can have later ones.
        return layout.hasRows() && state.mayHaveRowsFrom(layout.nextOffset() - 1) ? layout : null;
      }
    } catch (IOException | IllegalArgumentException _) {
      return null; // It is unreadable or damaged, or was deleted after its compression.
    }
  }

  /**
   * Returns whether {@code candidate} has the header, and then no other bytes than {@code head}.
   */
  private boolean agreesWithHead(Path candidate, byte[] head) throws IOException {
    try (InputStream content = openContent(candidate)) {
      byte[] start = content.readNBytes(head.length);
      return start.length >= getFormat().getHeaderLine().length()
          && Arrays.equals(start, Arrays.copyOf(head, start.length));
    }
  }

  private ResultFileLayout scanRows(InputStream content) throws IOException {
    long syncedOffset = state.isAfterPowerLoss() ? getCommittedEnd() : Long.MAX_VALUE;
    return ResultFileLayout.scanFile(content, syncedOffset, subscription.hasFilter(), getFormat());
  }

  private ResultFormat getFormat() {
    String head = new String(state.getHead(), StandardCharsets.UTF_8);
    return head.startsWith(ResultFormat.DEFAULT.getHeaderLine())
        ? ResultFormat.DEFAULT
        : ResultFormat.WITH_SERVED_PREDICTION;
  }

  private byte[] prependHeader(byte[] rows, int startIndex) {
    return Bytes.concat(
        getFormat().getHeaderLine().getBytes(StandardCharsets.UTF_8),
        Arrays.copyOfRange(rows, startIndex, rows.length));
  }

  private static InputStream openContent(Path path) throws IOException {
    InputStream bytes = Files.newInputStream(path);
    try {
      return isCompressed(path) ? new GZIPInputStream(bytes) : bytes;
    } catch (IOException e) {
      bytes.close();
      throw e;
    }
  }

  private static boolean isCompressed(Path path) {
    return path.toString().endsWith(".gz");
  }

  private static void writeFile(Path target, byte[] content) throws IOException {
    Files.write(target, content);
    FileSync.syncPath(target);
    FileSync.syncPath(target.resolveSibling("."));
  }
}
