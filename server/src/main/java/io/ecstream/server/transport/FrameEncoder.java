package io.ecstream.server.transport;

import com.google.protobuf.CodedOutputStream;
import com.google.protobuf.MessageLite;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;

/**
 * Serializes messages as the frames that {@link FrameDecoder} reads, into pooled direct buffers of
 * bounded size: small messages share a buffer, and a large one needs no allocation of its own size.
 */
final class FrameEncoder extends OutputStream {
  private static final int MAX_BUFFER_BYTES = 256 << 10;

  /** Protobuf stages this many bytes, and passes the rest of a longer field through uncopied. */
  private static final int STAGING_BYTES = 256;

  private final Channel channel;
  private long remainingBytes;
  private ByteBuf buffer;

  private FrameEncoder(Channel channel, long totalBytes) {
    this.channel = channel;
    this.remainingBytes = totalBytes;
    this.buffer = allocateBuffer();
  }

  static int getFrameBytes(MessageLite message) {
    return FrameDecoder.HEADER_BYTES + message.getSerializedSize();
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
        output.writeFixed32NoTag(Integer.reverseBytes(message.getSerializedSize()));
        message.writeTo(output);
      }
      output.flush();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return channel.writeAndFlush(encoder.buffer);
  }

  @Override
  public void write(int value) {
    write(new byte[] {(byte) value}, 0, 1);
  }

  @Override
  @SuppressWarnings("FutureReturnValueIgnored") // A void promise reports to the pipeline.
  public void write(byte[] bytes, int offset, int length) {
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
