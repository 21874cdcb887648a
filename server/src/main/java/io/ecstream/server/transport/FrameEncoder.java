package io.ecstream.server.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;

/**
 * Serializes messages as the frames that {@link FrameDecoder} reads. Each thread has one encoder
 * with one direct buffer: small messages share it, and a large one passes through it in parts,
 * whose checksum is computed while they are cached.
 */
final class FrameEncoder extends OutputStream {
  /** Protobuf stages this many bytes, and passes the rest of a longer field through uncopied. */
  private static final int STAGING_BYTES = 512;

  private static final int HEADER_BYTES = 2 * Integer.BYTES;
  private static final ThreadLocal<FrameEncoder> ENCODERS =
      ThreadLocal.withInitial(FrameEncoder::new);

  private final ByteBuffer buffer = ByteBuffer.allocateDirect(ThreadBuffers.TRANSFER_BYTES);
  private final ByteBuffer checksumView = buffer.duplicate();
  private final CRC32C checksum = new CRC32C();
  private CodedOutputStream serializer = CodedOutputStream.newInstance(this, STAGING_BYTES);
  private ByteSink output = _ -> {};

  /** The position from which the body in {@code buffer} is not in {@code checksum} yet. */
  private int uncheckedPosition;

  /** True after an exception, which may have left bytes in the serializer. */
  private boolean isInsideBody;

  private FrameEncoder() {}

  /** Returns this thread's encoder, which writes to {@code output} until {@link #flush}. */
  static FrameEncoder startEncoding(ByteSink output) {
    FrameEncoder encoder = ENCODERS.get();
    encoder.output = output;
    encoder.buffer.clear();
    if (encoder.isInsideBody) {
      encoder.isInsideBody = false;
      encoder.serializer = CodedOutputStream.newInstance(encoder, STAGING_BYTES);
    }
    return encoder;
  }

  static int getFrameBytes(MessageLite message) {
    return FrameDecoder.OVERHEAD_BYTES + message.getSerializedSize();
  }

  void writeHeartbeat() throws IOException {
    writeHeader(0);
  }

  void writeFrame(MessageLite message) throws IOException {
    writeHeader(message.getSerializedSize());
    checksum.reset();
    uncheckedPosition = buffer.position();
    isInsideBody = true;
    message.writeTo(serializer);
    serializer.flush();
    isInsideBody = false;
    updateChecksum();
    reserveBytes(Integer.BYTES);
    buffer.putInt((int) checksum.getValue());
  }

  @Override
  public void write(int value) throws IOException {
    write(new byte[] {(byte) value}, 0, 1);
  }

  /** Takes bytes of the current body from the serializer. */
  @Override
  public void write(byte[] bytes, int offset, int length) throws IOException {
    int endIndex = offset + length;
    for (int index = offset; index < endIndex; ) {
      if (!buffer.hasRemaining()) {
        updateChecksum();
        flush();
      }
      int byteCount = Math.min(endIndex - index, buffer.remaining());
      buffer.put(bytes, index, byteCount);
      index += byteCount;
    }
  }

  @Override
  public void flush() throws IOException {
    if (buffer.position() > 0) {
      output.consumeBytes(buffer.flip());
      buffer.clear();
    }
    uncheckedPosition = 0;
  }

  private void writeHeader(int bodyBytes) throws IOException {
    reserveBytes(HEADER_BYTES);
    buffer.putInt(bodyBytes).putInt(~bodyBytes);
  }

  private void reserveBytes(int byteCount) throws IOException {
    if (buffer.remaining() < byteCount) {
      flush();
    }
  }

  private void updateChecksum() {
    checksum.update(checksumView.limit(buffer.position()).position(uncheckedPosition));
  }
}
