package io.ecstream.server.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.ecstream.server.wire.Handshake;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.zip.CRC32C;

/**
 * Serializes messages as the frames that {@link FrameDecoder} reads, into pooled direct buffers of
 * bounded size: small messages share a buffer, and a large one needs no allocation of its own size.
 */
final class FrameEncoder extends OutputStream {
  private static final int MAX_BUFFER_BYTES = 256 << 10;

  /** Protobuf stages this many bytes, and passes the rest of a longer field through uncopied. */
  private static final int STAGING_BYTES = 256;

  private final Channel channel;
  private final CRC32C checksum = new CRC32C();
  private long remainingBytes;
  private ByteBuf buffer;

  private FrameEncoder(Channel channel, long totalBytes) {
    this.channel = channel;
    this.remainingBytes = totalBytes;
    this.buffer = allocateBuffer();
  }

  static int getFrameBytes(MessageLite message) {
    return FrameDecoder.OVERHEAD_BYTES + message.getSerializedSize();
  }

  static ChannelFuture writeHandshake(Channel channel, Handshake handshake) {
    byte[] body = handshake.toByteArray();
    return channel.writeAndFlush(
        channel.alloc().directBuffer().writeInt(body.length).writeBytes(body));
  }

  static ChannelFuture writeHeartbeat(Channel channel) {
    return channel.writeAndFlush(
        channel.alloc().directBuffer(2 * Integer.BYTES).writeInt(0).writeInt(~0));
  }

  /** Writes and flushes {@code messages}. The future completes when the socket has taken all. */
  static ChannelFuture writeFrames(Channel channel, List<? extends MessageLite> messages) {
    long totalBytes = 0;
    for (MessageLite message : messages) {
      totalBytes += getFrameBytes(message);
    }
    FrameEncoder encoder = new FrameEncoder(channel, totalBytes);
    CodedOutputStream output = CodedOutputStream.newInstance(encoder, STAGING_BYTES);
    try {
      for (MessageLite message : messages) {
        encoder.writeFrame(message, output);
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return channel.writeAndFlush(encoder.buffer);
  }

  private void writeFrame(MessageLite message, CodedOutputStream output) throws IOException {
    writeInteger(message.getSerializedSize());
    writeInteger(~message.getSerializedSize());
    checksum.reset();
    message.writeTo(output);
    output.flush();
    writeInteger((int) checksum.getValue());
  }

  private void writeInteger(int value) {
    write(ByteBuffer.allocate(Integer.BYTES).putInt(value).array(), 0, Integer.BYTES);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports to the pipeline.
  public void write(byte[] bytes, int offset, int length) {
    checksum.update(bytes, offset, length);
    int endIndex = offset + length;
    for (int index = offset; index < endIndex; ) {
      if (!buffer.isWritable()) {
        channel.write(buffer, channel.voidPromise());
        buffer = allocateBuffer();
      }
      int byteCount = Math.min(endIndex - index, buffer.writableBytes());
      buffer.writeBytes(bytes, index, byteCount);
      index += byteCount;
    }
  }

  private ByteBuf allocateBuffer() {
    int capacity = (int) Math.min(remainingBytes, MAX_BUFFER_BYTES);
    remainingBytes -= capacity;
    return channel.alloc().directBuffer(capacity, capacity);
  }
}
