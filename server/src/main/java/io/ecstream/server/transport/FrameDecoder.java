package io.ecstream.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.TooLongFrameException;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Splits the byte stream into frames, verifies each, and passes its body on as a {@code byte[]}.
 * Integers have 4 bytes and are big-endian.
 *
 * <pre>
 * first frame:  | length | Handshake |
 * message:      | length | ~length | NodeMessage | CRC-32C of the NodeMessage |
 * heartbeat:    | 0      | ~0      |
 * </pre>
 *
 * The first frame has the same layout in every release, so that a version mismatch can be reported;
 * its checksum is a field. The length is verified before the body is read, because a damaged one
 * could make the connection wait forever. Netty's LengthFieldBasedFrameDecoder would accumulate a
 * large frame in a growing buffer; this one copies each byte once.
 */
final class FrameDecoder extends ChannelInboundHandlerAdapter {
  /** The bytes of a message frame beyond its body. */
  static final int OVERHEAD_BYTES = 3 * Integer.BYTES;

  private static final byte[] NO_BODY = {};

  private enum Field {
    LENGTH,
    INVERTED_LENGTH,
    BODY,
    CHECKSUM
  }

  private @Nullable PartialFrames partialFrames;
  private boolean isDiscarding;
  private int maxBodyBytes = HandshakeHandler.MAX_HANDSHAKE_BYTES;
  private boolean expectsHandshake = true;
  private Field field = Field.LENGTH;
  private int fieldByteCount;
  private int fieldValue;
  private int length;
  private byte[] body = NO_BODY;

  /** Reads all later frames as messages of at most {@code maxBodyBytes}, or as heartbeats. */
  void expectMessages(int maxBodyBytes) {
    this.maxBodyBytes = maxBodyBytes;
    expectsHandshake = false;
  }

  /** Lets {@code partialFrames} discard later messages while they are being read. */
  void limitPartialFrames(PartialFrames partialFrames) {
    this.partialFrames = partialFrames;
  }

  /** Frees the frame that is being read, and skips the rest of it. */
  void discardFrame() {
    isDiscarding = true;
    body = NO_BODY;
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    releaseBody();
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf input = (ByteBuf) message;
    try {
      while (input.isReadable() && context.channel().isOpen()) {
        if (field == Field.BODY ? readBody(input) : readInteger(input)) {
          fieldByteCount = 0;
          field = completeField(context);
        }
      }
    } finally {
      input.release();
    }
  }

  /** Returns whether {@code fieldValue} is complete. */
  private boolean readInteger(ByteBuf input) {
    fieldValue = fieldValue << Byte.SIZE | input.readUnsignedByte();
    return ++fieldByteCount == Integer.BYTES;
  }

  /** Returns whether {@code body} is complete. */
  private boolean readBody(ByteBuf input) {
    int byteCount = Math.min(input.readableBytes(), length - fieldByteCount);
    if (isDiscarding) {
      input.skipBytes(byteCount);
    } else {
      input.readBytes(body, fieldByteCount, byteCount);
    }
    fieldByteCount += byteCount;
    return fieldByteCount == length;
  }

  /** Handles the field that has been read, and returns the next. */
  private Field completeField(ChannelHandlerContext context) {
    return switch (field) {
      case LENGTH -> {
        length = fieldValue;
        yield expectsHandshake ? startBody() : Field.INVERTED_LENGTH;
      }
      case INVERTED_LENGTH -> {
        verifyField("inverted length", ~length);
        yield startBody();
      }
      case BODY -> expectsHandshake ? deliverBody(context) : Field.CHECKSUM;
      case CHECKSUM -> {
        if (isDiscarding) {
          isDiscarding = false;
          yield Field.LENGTH;
        }
        verifyField("CRC-32C", computeBodyChecksum());
        yield deliverBody(context);
      }
    };
  }

  private int computeBodyChecksum() {
    CRC32C checksum = new CRC32C();
    checksum.update(body);
    return (int) checksum.getValue();
  }

  private void verifyField(String name, int expectedValue) {
    if (fieldValue != expectedValue) {
      throw createCorruptionError(name, fieldValue, expectedValue);
    }
  }

  static CorruptedFrameException createCorruptionError(String name, int actual, int expected) {
    return new CorruptedFrameException(
        "a frame has the %s %08x, expected %08x; check the network and the memory of both hosts"
            .formatted(name, actual, expected));
  }

  private Field startBody() {
    if (Integer.compareUnsigned(length, maxBodyBytes) > 0) {
      throw new TooLongFrameException(
          "a frame of %s bytes exceeds the limit of %d; check that both sides are ecstream nodes with the same tls_directory setting"
              .formatted(Integer.toUnsignedString(length), maxBodyBytes));
    }
    if (length == 0) {
      return Field.LENGTH;
    }
    if (partialFrames != null) {
      partialFrames.addFrame(this, length);
    }
    body = new byte[length];
    return Field.BODY;
  }

  private Field deliverBody(ChannelHandlerContext context) {
    context.fireChannelRead(body);
    releaseBody();
    return Field.LENGTH;
  }

  private void releaseBody() {
    body = NO_BODY;
    if (partialFrames != null) {
      partialFrames.removeFrame(this);
    }
  }
}
