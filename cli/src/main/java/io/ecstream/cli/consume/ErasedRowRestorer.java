package io.ecstream.cli.consume;

import io.ecstream.cli.csv.ResultFormat;
import io.ecstream.files.FileSync;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import java.util.zip.GZIPInputStream;

/**
 * Restores the rows that were appended to a file after another process had copied it, and before
 * that process truncated or deleted it. The cluster may have released them.
 */
final class ErasedRowRestorer {
  /** Identifies a copy, since it includes the first row's offset. */
  static final int MAX_HEAD_BYTES = 4096;

  private final Path file;
  private final byte[] header;
  private final RecentRows recentRows = new RecentRows();
  private byte[] head;

  /** {@code head} is the content of {@code file}, up to {@link #MAX_HEAD_BYTES}. */
  ErasedRowRestorer(Path file, ResultFormat format, byte[] head) {
    this.file = file;
    this.header = format.getHeaderLine().getBytes(StandardCharsets.UTF_8);
    this.head = head;
  }

  /** Records whole {@code rows}, after which the file has {@code endBytes}. */
  void recordRows(byte[] rows, long endBytes) {
    int addedCount = Math.min(rows.length, MAX_HEAD_BYTES - head.length);
    if (addedCount > 0) {
      head = Arrays.copyOf(head, head.length + addedCount);
      System.arraycopy(rows, 0, head, head.length - addedCount, addedCount);
    }
    recentRows.addRows(rows, endBytes);
  }

  /**
   * Starts the erased file again with the rows that its copy lacks.
   *
   * @throws IOException if they are unknown; the recent rows are then saved in another file
   */
  void restoreRows() throws IOException {
    if (recentRows.isEmpty()) {
      return;
    }
    long copyBytes = measureLongestCopy(false);
    if (copyBytes == 0) {
      copyBytes = measureLongestCopy(true);
    }
    if (copyBytes >= recentRows.getStartBytes() && copyBytes <= recentRows.getEndBytes()) {
      writeRows(file, copyBytes);
      return;
    }
    Path recoveryFile =
        file.resolveSibling(
            "recovered-%d-%s".formatted(Instant.now().getEpochSecond(), file.getFileName()));
    writeRows(recoveryFile, 0);
    throw new IOException(
        "%s was truncated or deleted, and no file named %s* holds its rows up to the recent ones, so a copy may lack some. The recent rows are saved in %s. Run the command again to continue after them, and rotate the file by renaming it"
            .formatted(file, file.getFileName(), recoveryFile));
  }

  /** Returns the uncompressed size of the longest copy in the file's directory, or 0. */
  private long measureLongestCopy(boolean isCompressed) throws IOException {
    List<Path> siblings;
    try (Stream<Path> entries = Files.list(file.resolveSibling("."))) {
      siblings = entries.toList();
    }
    long maxBytes = 0;
    for (Path sibling : siblings) {
      String name = sibling.getFileName().toString();
      if (name.startsWith(file.getFileName().toString())
          && name.endsWith(".gz") == isCompressed
          && Files.isRegularFile(sibling)) {
        maxBytes = Math.max(maxBytes, measureCopy(sibling, isCompressed));
      }
    }
    return maxBytes;
  }

  /** Returns 0 unless {@code candidate} starts with the rows of the file. */
  private long measureCopy(Path candidate, boolean isCompressed) {
    try (InputStream bytes = Files.newInputStream(candidate);
        InputStream content = isCompressed ? new GZIPInputStream(bytes) : bytes) {
      byte[] start = content.readNBytes(head.length);
      if (start.length <= header.length
          || !Arrays.equals(start, 0, start.length, head, 0, start.length)) {
        return 0;
      }
      return isCompressed
          ? start.length + content.transferTo(OutputStream.nullOutputStream())
          : Files.size(candidate);
    } catch (IOException _) {
      return 0; // It is unreadable, or was deleted after its compression.
    }
  }

  private void writeRows(Path target, long prefixBytes) throws IOException {
    try (OutputStream output = new BufferedOutputStream(Files.newOutputStream(target))) {
      output.write(header);
      recentRows.writeRowsAfter(prefixBytes, output);
    }
    FileSync.syncPath(target);
    FileSync.syncPath(target.resolveSibling("."));
  }
}
