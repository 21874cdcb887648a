package io.ecstream.cli.consume;

import io.ecstream.protocol.v1.Subscription;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.io.OutputStream;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.zip.GZIPInputStream;
import java.util.zip.ZipException;
import org.jspecify.annotations.Nullable;

/**
 * Finds the archives of an output. An archive is a file in the same directory that starts with the
 * same rows, and is either the renamed output or a plain or gzip copy whose name starts with the
 * output's.
 */
record ArchiveFinder(OutputState state, Subscription subscription) {
  record Archive(Path path, ResultFileLayout layout) {}

  private static final Duration COMPRESSION_POLL_INTERVAL = Duration.ofMillis(100);
  private static final Duration COMPRESSION_IDLE_TIMEOUT = Duration.ofSeconds(60);

  static Path getCompressedPath(Path path) {
    return path.resolveSibling(path.getFileName() + ".gz");
  }

  static boolean isCompressed(Path path) {
    return path.toString().endsWith(".gz");
  }

  /** Returns whether a copy of the output exists or is being written. */
  boolean hasCopy() throws IOException {
    return state.hasRows()
        && listFiles().stream()
            .anyMatch(
                sibling ->
                    !sibling.getFileName().equals(state.output.getFileName())
                        && isCandidate(sibling, state.getHead()));
  }

  /** Plain files are read first, since compression deletes one only after its copy is complete. */
  @Nullable Archive findLongestArchive(byte[] head) throws IOException {
    Archive longest = null;
    for (boolean isCompressed : List.of(false, true)) {
      for (Path sibling : listFiles()) {
        Archive archive = isCompressed(sibling) == isCompressed ? scanArchive(sibling, head) : null;
        if (archive != null
            && (longest == null || archive.layout().nextOffset() > longest.layout().nextOffset())) {
          longest = archive;
        }
      }
    }
    return longest;
  }

  /** Returns null unless {@code candidate} is an archive that starts like {@code head}. */
  @Nullable Archive scanArchive(Path candidate, byte[] head) {
    if (!isCandidate(candidate, head)) {
      return null;
    }
    try (InputStream content = openContent(candidate)) {
      ResultFileLayout layout = scanRows(content);
      // The output of another subscription has the same first rows, but can have later ones.
      return layout.hasRows() && state.mayCopyHaveRowsFrom(layout.nextOffset() - 1)
          ? new Archive(candidate, layout)
          : null;
    } catch (IOException | IllegalArgumentException _) {
      return null; // It is unreadable or damaged, or was deleted after its compression.
    }
  }

  /**
   * Waits until the compression of the renamed output has ended, if it has started. gzip creates
   * its file before it reads, so a later compression reads the final content.
   */
  void awaitCompression() throws IOException, InterruptedException {
    for (Path sibling : listFiles()) {
      if (state.hasInodeOf(sibling)) {
        awaitGzipTrailer(getCompressedPath(sibling));
      }
    }
  }

  /** The skipped offsets have no row, so an archive must reach only the offset before them. */
  long getCommittedEnd() {
    return subscription.getPosition() - subscription.getSkippedCount();
  }

  ResultFileLayout scanRows(InputStream content) throws IOException {
    long syncedOffset = state.isAfterPowerLoss() ? getCommittedEnd() : Long.MAX_VALUE;
    return ResultFileLayout.scanFile(
        content, syncedOffset, subscription.hasFilter(), state.getFormat());
  }

  private static void awaitGzipTrailer(Path path) throws IOException, InterruptedException {
    long checkedSize = -1;
    long previousSize = -1;
    long changeNanos = System.nanoTime();
    try {
      while (System.nanoTime() - changeNanos < COMPRESSION_IDLE_TIMEOUT.toNanos()) {
        long size = Files.size(path);
        if (size != previousSize) {
          previousSize = size;
          changeNanos = System.nanoTime();
        } else if (size != checkedSize) {
          checkedSize = size;
          if (hasGzipTrailer(path)) {
            return;
          }
        }
        Thread.sleep(COMPRESSION_POLL_INTERVAL);
      }
    } catch (NoSuchFileException _) {
      return; // No compression has started, or it has failed.
    }
    throw new IOException(
        "%s is incomplete and has not grown for %d s, so the last row of the rotated output is unknown. Let its compression finish, or delete it, and run the command again"
            .formatted(path, COMPRESSION_IDLE_TIMEOUT.toSeconds()));
  }

  private static boolean hasGzipTrailer(Path path) throws IOException {
    try (InputStream content = openContent(path)) {
      content.transferTo(OutputStream.nullOutputStream());
      return true;
    } catch (EOFException | ZipException _) {
      return false;
    }
  }

  /**
   * Returns whether {@code path} has a fitting name, and starts like {@code head} beyond the
   * header.
   */
  private boolean isCandidate(Path path, byte[] head) {
    try {
      if (!Files.isRegularFile(path) || !(hasCopyName(path) || state.hasInodeOf(path))) {
        return false;
      }
      try (InputStream content = openContent(path)) {
        byte[] start = content.readNBytes(head.length);
        return start.length > state.getFormat().getHeaderLine().length()
            && Arrays.equals(start, Arrays.copyOf(head, start.length));
      }
    } catch (IOException _) {
      return false; // It is unreadable or damaged, or was deleted after its compression.
    }
  }

  /**
   * Returns whether the name of {@code path} starts with the output's. Another output, such as
   * out-b beside out, and its archives, such as out-b.1, can have the same rows but are no copies.
   */
  private boolean hasCopyName(Path path) throws IOException {
    String name = path.getFileName().toString();
    String outputName = state.output.getFileName().toString();
    if (!name.startsWith(outputName)) {
      return false;
    }
    for (int length = outputName.length() + 1; length <= name.length(); length++) {
      if ((length == name.length() || ".-_".indexOf(name.charAt(length)) >= 0)
          && OutputState.hasStateFile(path.resolveSibling(name.substring(0, length)))) {
        return false;
      }
    }
    return true;
  }

  private List<Path> listFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    try (DirectoryStream<Path> siblings =
        Files.newDirectoryStream(state.output.resolveSibling("."), Files::isRegularFile)) {
      siblings.forEach(files::add);
    }
    return files;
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
}
