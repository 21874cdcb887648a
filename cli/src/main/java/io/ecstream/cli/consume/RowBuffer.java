package io.ecstream.cli.consume;

import io.ecstream.files.FileWrites;
import java.io.EOFException;
import java.io.IOException;
import java.io.InputStream;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Path;

/**
 * The part of an {@link OutputState} file that holds the recent bytes of the output. A ring buffer
 * of {@link #RING_BYTES} starts at {@link #RING_OFFSET}. Positions are those of the output.
 *
 * @param overflowPosition the position from which bytes are appended after the ring buffer, so that
 *     none is overwritten. Only release 0.4.0 has stored a value other than {@link #NO_OVERFLOW}.
 * @param ringOrigin the index in the ring buffer of position 0
 */
record RowBuffer(FileChannel channel, long overflowPosition, long ringOrigin) {
  static final int RING_OFFSET = 4096;
  static final int RING_BYTES = 64 << 20;
  static final long NO_OVERFLOW = Long.MAX_VALUE;

  /** A kill or a power loss can leave unrecorded rows in place of this many of the oldest bytes. */
  private static final int OVERWRITE_MARGIN_BYTES = 8 << 20;

  static final int COPY_BUFFER_BYTES = 1 << 20;

  /** Returns the first position that is kept of an output of {@code endBytes}. */
  long getStartBytes(long endBytes) {
    return Math.max(0, Math.min(endBytes + OVERWRITE_MARGIN_BYTES, overflowPosition) - RING_BYTES);
  }

  /** Copies the recent bytes of {@code output} and syncs them. Returns the buffer that has them. */
  RowBuffer loadOutput(FileChannel output, long endBytes, Path stateFile) throws IOException {
    RowBuffer buffer = new RowBuffer(channel, NO_OVERFLOW, ringOrigin);
    for (long start = buffer.getStartBytes(endBytes);
        start < endBytes;
        start += COPY_BUFFER_BYTES) {
      long position = start;
      ByteBuffer bytes = readBytes(output, start, Math.min(endBytes - start, COPY_BUFFER_BYTES));
      FileWrites.runWrite(stateFile, () -> buffer.writeBytes(bytes, position));
    }
    FileWrites.runWrite(stateFile, () -> channel.force(false));
    return buffer;
  }

  /** Throws {@link EOFException} if {@code output} ends within the range. */
  static ByteBuffer readBytes(FileChannel output, long startBytes, long length) throws IOException {
    ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(length));
    while (bytes.hasRemaining()) {
      if (output.read(bytes, startBytes + bytes.position()) < 0) {
        throw new EOFException();
      }
    }
    return bytes.flip();
  }

  void writeBytes(ByteBuffer bytes, long startBytes) throws IOException {
    for (long position = startBytes; bytes.hasRemaining(); ) {
      ByteBuffer part = bytes.slice(bytes.position(), limitLength(position, bytes.remaining()));
      int byteCount = channel.write(part, getFileOffset(position));
      bytes.position(bytes.position() + byteCount);
      position += byteCount;
    }
  }

  /** The stream ends before {@code endBytes} if a power loss has shortened the file. */
  InputStream openRange(long startBytes, long endBytes) {
    return new InputStream() {
      private long position = startBytes;

      @Override
      public int read() throws IOException {
        byte[] value = readNBytes(1);
        return value.length == 0 ? -1 : Byte.toUnsignedInt(value[0]);
      }

      @Override
      public int read(byte[] bytes, int offset, int length) throws IOException {
        if (position >= endBytes) {
          return -1;
        }
        int partLength = limitLength(position, (int) Math.min(length, endBytes - position));
        int byteCount =
            channel.read(ByteBuffer.wrap(bytes, offset, partLength), getFileOffset(position));
        position += Math.max(0, byteCount);
        return byteCount;
      }
    };
  }

  /** Frees the space after the ring buffer. */
  void truncateOverflow() throws IOException {
    channel.truncate(RING_OFFSET + RING_BYTES);
  }

  private long getRingIndex(long position) {
    return (ringOrigin + position) % RING_BYTES;
  }

  private long getFileOffset(long position) {
    return RING_OFFSET
        + (position < overflowPosition
            ? getRingIndex(position)
            : RING_BYTES + position - overflowPosition);
  }

  /** Returns how many of {@code length} bytes from {@code position} on are contiguous. */
  private int limitLength(long position, int length) {
    return position < overflowPosition
        ? (int)
            Math.min(
                length, Math.min(RING_BYTES - getRingIndex(position), overflowPosition - position))
        : length;
  }
}
