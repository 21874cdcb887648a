package io.ecstream.cli.csv;

import java.io.IOException;
import java.io.InputStream;
import java.io.RandomAccessFile;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Reads a regular file that may grow, and fails instead of continuing in content that has replaced
 * it. After each read, the first bytes and those before that read must be unchanged.
 */
final class OverwriteCheckingInputStream extends InputStream {
  private static final int SAMPLE_BYTES = 1 << 16;

  private record Sample(long position, ByteBuffer bytes) {}

  private final String name;

  /** Not a FileChannel, which an interrupt of one stream's thread would close for all streams. */
  private final RandomAccessFile file;

  private final long startPosition;
  private final boolean ownsFile;
  private long position;
  private Sample firstSample = new Sample(0, ByteBuffer.allocate(0));
  private Sample lastSample = firstSample;

  OverwriteCheckingInputStream(String name, RandomAccessFile file, long startPosition) {
    this(name, file, startPosition, true);
  }

  private OverwriteCheckingInputStream(
      String name, RandomAccessFile file, long startPosition, boolean ownsFile) {
    this.name = name;
    this.file = file;
    this.startPosition = startPosition;
    this.ownsFile = ownsFile;
    position = startPosition;
  }

  /**
   * Returns a stream of the same open file from the start position, which also verifies this one's
   * samples. It is valid until this stream is closed.
   */
  synchronized OverwriteCheckingInputStream reopenStream() {
    OverwriteCheckingInputStream stream =
        new OverwriteCheckingInputStream(name, file, startPosition, false);
    stream.firstSample = firstSample;
    stream.lastSample = lastSample;
    return stream;
  }

  /** Reads the first bytes, so that each stream of {@link #reopenStream} verifies them. */
  void sampleFirstBytes() throws IOException {
    var _ = read(new byte[SAMPLE_BYTES], 0, SAMPLE_BYTES);
  }

  synchronized long getPosition() {
    return position;
  }

  @Override
  public int read() throws IOException {
    byte[] value = readNBytes(1);
    return value.length == 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public synchronized int read(byte[] bytes, int offset, int length) throws IOException {
    int byteCount = readBytes(position, bytes, offset, length);
    verifySample(firstSample);
    verifySample(lastSample);
    if (byteCount > 0) {
      int sampleLength = Math.min(byteCount, SAMPLE_BYTES);
      if (!firstSample.bytes().hasRemaining()) {
        firstSample = copySample(position, bytes, offset, sampleLength);
      }
      int skippedLength = byteCount - sampleLength;
      lastSample =
          copySample(position + skippedLength, bytes, offset + skippedLength, sampleLength);
      position += byteCount;
    }
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    if (ownsFile) {
      synchronized (file) {
        file.close();
      }
    }
  }

  private int readBytes(long filePosition, byte[] bytes, int offset, int length)
      throws IOException {
    synchronized (file) {
      file.seek(filePosition);
      return file.read(bytes, offset, length);
    }
  }

  private static Sample copySample(long position, byte[] bytes, int offset, int length) {
    return new Sample(
        position, ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));
  }

  private void verifySample(Sample sample) throws IOException {
    ByteBuffer current = ByteBuffer.allocate(sample.bytes().remaining());
    int byteCount = 0;
    while (current.hasRemaining() && byteCount >= 0) {
      int offset = current.position();
      byteCount =
          readBytes(sample.position() + offset, current.array(), offset, current.remaining());
      current.position(offset + Math.max(0, byteCount));
    }
    if (!current.flip().equals(sample.bytes())) {
      throw new IOException(
          "%s was overwritten or truncated while it was read; replace a file by renaming another to its path"
              .formatted(name));
    }
  }
}
