package io.ecstream.cli.consume;

import io.ecstream.cli.csv.ResultCsvWriter;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.files.FileSync;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.nio.channels.Channels;
import java.nio.channels.FileChannel;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;

/**
 * The file of {@code consume --output}, as a stream that starts at the subscription's position.
 *
 * <p>A killed consumer leaves rows beyond that position. Since an offset always has the same bytes,
 * writes are compared with those rows instead of repeating them, which also detects the file of
 * another cluster. Nothing is modified until they have all matched.
 */
final class ResultFile extends OutputStream {
  private final Path file;
  private final String subscriptionName;
  private final FileChannel channel;
  private long completeBytes;

  private ResultFile(Path file, String subscriptionName, FileChannel channel) {
    this.file = file;
    this.subscriptionName = subscriptionName;
    this.channel = channel;
  }

  /** Opens or creates {@code file}, and locks it. */
  static ResultFile open(Path file, Subscription subscription) throws IOException {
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
      ResultFile resultFile = new ResultFile(file, subscription.getName(), channel);
      resultFile.seekPosition(subscription.getPosition(), subscription.getLag());
      FileSync.syncPath(file.toRealPath().resolveSibling("."));
      return resultFile;
    } catch (IOException | RuntimeException e) {
      channel.close();
      throw e;
    }
  }

  private void seekPosition(long position, long lag) throws IOException {
    ResultFileLayout layout;
    try {
      layout = ResultFileLayout.scanFile(Channels.newInputStream(channel), position);
    } catch (IllegalArgumentException e) {
      throw createMismatchException(String.valueOf(e.getMessage()));
    }
    if (position < layout.firstOffset() || position > layout.nextOffset()) {
      throw createMismatchException(
          "it holds offsets %d to %d, but the subscription continues at offset %d"
              .formatted(layout.firstOffset(), layout.nextOffset() - 1, position));
    }
    if (layout.nextOffset() > position + lag) {
      throw createMismatchException(
          "it ends with offset %d, but the cluster has only %d results"
              .formatted(layout.nextOffset() - 1, position + lag));
    }
    completeBytes = layout.completeBytes();
    channel.position(layout.committedBytes());
    dropTornTailIfVerified();
    if (completeBytes == 0) {
      write(ResultCsvWriter.HEADER_LINE.getBytes(StandardCharsets.UTF_8));
    }
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value});
  }

  @Override
  public void write(byte[] bytes, int start, int length) throws IOException {
    int overlap = Math.clamp(completeBytes - channel.position(), 0, length);
    if (overlap > 0) {
      byte[] existing = Channels.newInputStream(channel).readNBytes(overlap);
      int mismatch = Arrays.mismatch(existing, 0, existing.length, bytes, start, start + overlap);
      if (mismatch >= 0) {
        throw createMismatchException(
            "it differs from the cluster's results at byte %d"
                .formatted(channel.position() - existing.length + mismatch));
      }
      dropTornTailIfVerified();
    }
    ByteBuffer remainder = ByteBuffer.wrap(bytes, start + overlap, length - overlap);
    while (remainder.hasRemaining()) {
      channel.write(remainder);
    }
  }

  /** Makes every completed write durable. Another thread may be writing. */
  void syncFile() throws IOException {
    channel.force(false);
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private void dropTornTailIfVerified() throws IOException {
    if (channel.position() == completeBytes) {
      channel.truncate(completeBytes);
    }
  }

  private IllegalArgumentException createMismatchException(String reason) {
    return new IllegalArgumentException(
        "%s does not fit subscription '%s': %s. Name a new file with --output, or the subscription that wrote this one with --subscription"
            .formatted(file, subscriptionName, reason));
  }
}
