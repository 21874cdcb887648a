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

/**
 * The file of {@code consume --output}, written from the subscription's position.
 *
 * <p>A killed consumer leaves rows beyond that position. Since an offset always has the same bytes,
 * writes are compared with those rows instead of repeating them, which also detects the file of
 * another cluster. Nothing is modified until they have all matched.
 *
 * <p>The file is rotated once its path names another file or none, or another process has changed
 * its size. It then accepts no more rows. If it was truncated or deleted, {@link #close} restores
 * the rows that its copy lacks.
 */
final class ResultFile implements ResultOutput, Closeable {
  private final Path file;
  private final String subscriptionName;
  private final FileChannel channel;
  private final FileIdentity identity;
  private final Path realPath;
  private final ErasedRowRestorer restorer;
  private long completeBytes;
  private long expectedFileBytes;
  private volatile long writtenOffset;

  private ResultFile(Path file, Subscription subscription, ResultFormat format, FileChannel channel)
      throws IOException {
    this.file = file;
    this.subscriptionName = subscription.getName();
    this.channel = channel;
    this.identity = new FileIdentity(file);
    this.expectedFileBytes = channel.size();
    this.writtenOffset = subscription.getPosition();
    this.realPath = file.toRealPath();
    seekPosition(subscription, format);
    this.restorer = new ErasedRowRestorer(realPath, format, readHead());
  }

  /** Opens or creates {@code file}, and locks it. */
  static ResultFile open(Path file, Subscription subscription, ResultFormat format)
      throws IOException {
    if (file.toString().endsWith(".gz")) {
      throw new IllegalArgumentException(
          "--output %s: results are written uncompressed; choose a name without .gz"
              .formatted(file));
    }
    FileChannel channel =
        FileChannel.open(
            file, StandardOpenOption.CREATE, StandardOpenOption.READ, StandardOpenOption.WRITE);
    try {
      if (channel.tryLock() == null) {
        throw new IOException("another process is writing to %s; stop it first".formatted(file));
      }
      ResultFile resultFile = new ResultFile(file, subscription, format, channel);
      FileSync.syncPath(resultFile.realPath.resolveSibling("."));
      return resultFile;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  private void seekPosition(Subscription subscription, ResultFormat format) throws IOException {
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
    channel.position(layout.committedBytes());
    dropTornTailIfVerified();
    if (completeBytes == 0) {
      appendBytes(StandardCharsets.UTF_8.encode(format.getHeaderLine()));
      // Synced before any row, so that the header identifies the file after a power loss.
      channel.force(false);
    }
  }

  /** Returns the first bytes of the header and the complete rows. */
  private byte[] readHead() throws IOException {
    long headBytes = Math.max(completeBytes, channel.position());
    ByteBuffer head =
        ByteBuffer.allocate(Math.clamp(headBytes, 0, ErasedRowRestorer.MAX_HEAD_BYTES));
    int byteCount = channel.read(head, 0);
    return Arrays.copyOf(head.array(), Math.max(0, byteCount));
  }

  @Override
  public boolean tryWriteRows(byte[] rows, long nextOffset) throws IOException {
    if (isRotated()) {
      return false;
    }
    int matchedBytes = verifyExistingRows(rows);
    appendBytes(ByteBuffer.wrap(rows, matchedBytes, rows.length - matchedBytes));
    if (isHeaderErased()) {
      // A truncation raced with this write, which left at most a hole followed by these rows.
      channel.truncate(0);
      return false;
    }
    if (matchedBytes < rows.length) {
      restorer.recordRows(
          matchedBytes == 0 ? rows : Arrays.copyOfRange(rows, matchedBytes, rows.length),
          expectedFileBytes);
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
  public void close() throws IOException {
    try (channel) {
      if (isErased()) {
        restorer.restoreRows();
      }
    }
  }

  /** Returns whether the file was truncated, or deleted and not replaced by other content. */
  private boolean isErased() throws IOException {
    try {
      return identity.verifyPath().size() == 0;
    } catch (FileLostException _) {
      return isDeleted() && (!Files.exists(realPath) || Files.size(realPath) == 0);
    }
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
