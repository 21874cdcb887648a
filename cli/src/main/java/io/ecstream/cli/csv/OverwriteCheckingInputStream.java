package io.ecstream.cli.csv;

import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.util.Arrays;

/**
 * Reads a regular file that may grow, and fails instead of continuing in content that has replaced
 * it. After each read, the first bytes and those before that read must be unchanged.
 */
final class OverwriteCheckingInputStream extends InputStream {
  private static final int SAMPLE_BYTES = 1 << 16;

  private record Sample(long position, ByteBuffer bytes) {}

  private final String name;
  private final FileChannel channel;
  private Sample firstSample = new Sample(0, ByteBuffer.allocate(0));
  private Sample lastSample = firstSample;

  OverwriteCheckingInputStream(String name, FileChannel channel) {
    this.name = name;
    this.channel = channel;
  }

  @Override
  public int read() throws IOException {
    byte[] value = readNBytes(1);
    return value.length == 0 ? -1 : Byte.toUnsignedInt(value[0]);
  }

  @Override
  public int read(byte[] bytes, int offset, int length) throws IOException {
    long position = channel.position();
    int byteCount = channel.read(ByteBuffer.wrap(bytes, offset, length));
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
    }
    return byteCount;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private static Sample copySample(long position, byte[] bytes, int offset, int length) {
    return new Sample(
        position, ByteBuffer.wrap(Arrays.copyOfRange(bytes, offset, offset + length)));
  }

  private void verifySample(Sample sample) throws IOException {
    ByteBuffer current = ByteBuffer.allocate(sample.bytes().remaining());
    int byteCount = 0;
    while (current.hasRemaining() && byteCount >= 0) {
      byteCount = channel.read(current, sample.position() + current.position());
    }
    if (!current.flip().equals(sample.bytes())) {
      throw new IOException(
          "%s was overwritten or truncated while it was read; replace a file by renaming another to its path"
              .formatted(name));
    }
  }
}
