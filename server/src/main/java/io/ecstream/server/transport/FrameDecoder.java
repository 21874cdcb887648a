package io.ecstream.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.TooLongFrameException;
import org.jspecify.annotations.Nullable;

/**
 * Splits the byte stream into frames and passes each on as a {@code byte[]}.
 *
 * <pre>
 * | length: 4 bytes, big-endian | length bytes: a Handshake first, then NodeMessages |
 * </pre>
 *
 * A frame of length 0 is a heartbeat and is not passed on. Netty's LengthFieldBasedFrameDecoder
 * would accumulate a large frame in a growing buffer; this one copies each byte once.
 */
final class FrameDecoder extends ChannelInboundHandlerAdapter {
  static final int HEADER_BYTES = Integer.BYTES;

  private int maxFrameBytes;
  private int header;
  private int headerByteCount;
  private byte @Nullable [] frame;
  private int frameByteCount;

  FrameDecoder(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  void setMaxFrameBytes(int maxFrameBytes) {
    this.maxFrameBytes = maxFrameBytes;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      while (input.isReadable() && context.channel().isOpen()) {
        if (frame == null) {
          readHeaderByte(input);
        } else {
          readBody(context, input, frame);
        }
      }
    } finally {
      input.release();
    }
  }

  private void readHeaderByte(ByteBuf input) {
    header = header << Byte.SIZE | input.readUnsignedByte();
    if (++headerByteCount < HEADER_BYTES) {
      return;
    }
    headerByteCount = 0;
    if (Integer.compareUnsigned(header, maxFrameBytes) > 0) {
      throw new TooLongFrameException(
          "a frame of %s bytes exceeds the limit of %d; check that both sides are ecstream nodes with the same tls_directory setting"
              .formatted(Integer.toUnsignedString(header), maxFrameBytes));
    }
    frame = header == 0 ? null : new byte[header];
    frameByteCount = 0;
  }

  private void readBody(ChannelHandlerContext context, ByteBuf input, byte[] body) {
    int byteCount = Math.min(input.readableBytes(), body.length - frameByteCount);
    input.readBytes(body, frameByteCount, byteCount);
    frameByteCount += byteCount;
    if (frameByteCount == body.length) {
      frame = null;
      context.fireChannelRead(body);
    }
  }
}
