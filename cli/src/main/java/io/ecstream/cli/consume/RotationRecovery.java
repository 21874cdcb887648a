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
    return state.hasRows() && !(Files.exists(file) && isOutputOrCopy(file));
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
    Archive archive = findLongestArchive();
    if (archive != null && isComplete(archive.layout())) {
      if (state.hasInodeOf(archive.path()) && !isCompressed(archive.path())) {
        dropTornTail(archive);
      }
      FileSync.syncPath(archive.path());
      return isEmpty ? Math.max(position, archive.layout().nextOffset()) : position;
    }
    if ((archive != null && isErased && tryRestoreRows(archive.layout())) || !isEmpty) {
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

  /** {@code file} may have the first of these rows, from a restoration that was killed. */
  private boolean tryRestoreRows(ResultFileLayout archive) throws IOException {
    byte[] rows = state.readTail(archive.completeBytes());
    byte[] content = prependHeader(rows, 0);
    if (archive.completeBytes() + rows.length != state.getEndBytes() || !isIntact(content)) {
      return false;
    }
    if (Files.exists(file)) {
      try (InputStream existing = Files.newInputStream(file)) {
        byte[] start = existing.readNBytes(content.length + 1);
        if (!Arrays.equals(start, Arrays.copyOf(content, start.length))) {
          return false;
        }
      }
    }
    writeFile(file, content);
    return true;
  }

  /** A kill during a write can leave newer rows in place of the oldest ones. */
  private boolean isIntact(byte[] content) throws IOException {
    try {
      return !state.isAfterPowerLoss() && scanRows(new ByteArrayInputStream(content)).hasRows();
    } catch (IllegalArgumentException _) {
      return false;
    }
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
  private @Nullable Archive findLongestArchive() throws IOException {
    Archive longest = null;
    for (boolean isCompressed : List.of(false, true)) {
      try (DirectoryStream<Path> siblings =
          Files.newDirectoryStream(
              file.resolveSibling("."), sibling -> isCompressed(sibling) == isCompressed)) {
        for (Path sibling : siblings) {
          ResultFileLayout layout = scanArchive(sibling);
          if (layout != null
              && (longest == null || layout.nextOffset() > longest.layout().nextOffset())) {
            longest = new Archive(sibling, layout);
          }
        }
      }
    }
    return longest;
  }

  private @Nullable ResultFileLayout scanArchive(Path candidate) {
    try {
      if (!Files.isRegularFile(candidate)
          || !(candidate.getFileName().toString().startsWith(file.getFileName().toString())
              || state.hasInodeOf(candidate))
          || !isOutputOrCopy(candidate)) {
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

  /** Returns whether {@code candidate} has the header, and then agrees with the output's head. */
  private boolean isOutputOrCopy(Path candidate) throws IOException {
    try (InputStream content = openContent(candidate)) {
      byte[] start = content.readNBytes(state.getHead().length);
      return start.length >= getFormat().getHeaderLine().length()
          && Arrays.equals(start, Arrays.copyOf(state.getHead(), start.length));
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
