package io.ecstream.server.transport;

import io.netty.handler.codec.CorruptedFrameException;
import io.netty.handler.codec.TooLongFrameException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * Splits the bytes that follow the handshake into frames, verifies each, and passes its body on as
 * a {@code byte[]}. Integers have 4 bytes and are big-endian.
 *
 * <pre>
 * message:      | length | ~length | NodeMessage | CRC-32C of the NodeMessage |
 * heartbeat:    | 0      | ~0      |
 * </pre>
 *
 * The length is verified before the body is read, because a damaged one could make the connection
 * wait forever. Each byte is copied once.
 */
final class FrameDecoder implements ByteSink {
  /** The bytes of a message frame beyond its body. */
  static final int OVERHEAD_BYTES = 3 * Integer.BYTES;

  private static final byte[] NO_BODY = {};

  /** Takes the verified body of a message. */
  interface BodyHandler {
    void handleBody(byte[] body) throws IOException;
  }

  private enum Field {
    LENGTH,
    INVERTED_LENGTH,
    BODY,
    CHECKSUM
  }

  private final int maxBodyBytes;
  private final @Nullable PartialFrames partialFrames;
  private final BodyHandler bodyHandler;
  private final CRC32C checksum = new CRC32C();
  private boolean isDiscarding;
  private Field field = Field.LENGTH;
  private int fieldByteCount;
  private int fieldValue;
  private int length;
  private byte[] body = NO_BODY;

  /** {@code partialFrames} may discard a message that arrives in several reads. */
  FrameDecoder(int maxBodyBytes, @Nullable PartialFrames partialFrames, BodyHandler bodyHandler) {
    this.maxBodyBytes = maxBodyBytes;
    this.partialFrames = partialFrames;
    this.bodyHandler = bodyHandler;
  }

  /** Frees the frame that is being read, and skips the rest of it. */
  void discardFrame() {
    isDiscarding = true;
    releaseBody();
  }

  /** Throws a {@code DecoderException} at a damaged or oversized frame. */
  @Override
  public void consumeBytes(ByteBuffer input) throws IOException {
    while (input.hasRemaining()) {
      if (field == Field.BODY ? readBody(input) : readInteger(input)) {
        fieldByteCount = 0;
        field = completeField(input);
      }
    }
  }

  /** Returns whether {@code fieldValue} is complete. */
  private boolean readInteger(ByteBuffer input) {
    if (fieldByteCount == 0 && input.remaining() >= Integer.BYTES) {
      fieldValue = input.getInt();
      return true;
    }
    fieldValue = fieldValue << Byte.SIZE | Byte.toUnsignedInt(input.get());
    return ++fieldByteCount == Integer.BYTES;
  }

  /** Returns whether {@code body} is complete. */
  private boolean readBody(ByteBuffer input) {
    int byteCount = Math.min(input.remaining(), length - fieldByteCount);
    if (isDiscarding) {
      input.position(input.position() + byteCount);
    } else {
      input.get(body, fieldByteCount, byteCount);
      checksum.update(body, fieldByteCount, byteCount);
    }
    fieldByteCount += byteCount;
    return fieldByteCount == length;
  }

  /** Handles the field that has been read, and returns the next. */
  private Field completeField(ByteBuffer input) throws IOException {
    return switch (field) {
      case LENGTH -> {
        length = fieldValue;
        yield Field.INVERTED_LENGTH;
      }
      case INVERTED_LENGTH -> {
        verifyField("inverted length", ~length);
        yield startBody(input);
      }
      case BODY -> Field.CHECKSUM;
      case CHECKSUM -> {
        if (!isDiscarding) {
          verifyField("CRC-32C", (int) checksum.getValue());
          bodyHandler.handleBody(releaseBody());
        }
        isDiscarding = false;
        yield Field.LENGTH;
      }
    };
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

  static void requireLength(int length, int maxLength) {
    if (Integer.compareUnsigned(length, maxLength) > 0) {
      throw new TooLongFrameException(
          "a frame of %s bytes exceeds the limit of %d; check that both sides are ecstream nodes with the same tls_directory setting"
              .formatted(Integer.toUnsignedString(length), maxLength));
    }
  }

  private Field startBody(ByteBuffer input) {
    requireLength(length, maxBodyBytes);
    if (length == 0) {
      return Field.LENGTH;
    }
    if (partialFrames != null && input.remaining() < length + Integer.BYTES) {
      partialFrames.addFrame(this, length);
    }
    body = new byte[length];
    checksum.reset();
    return Field.BODY;
  }

  private byte[] releaseBody() {
    byte[] releasedBody = body;
    body = NO_BODY;
    if (partialFrames != null) {
      partialFrames.removeFrame(this);
    }
    return releasedBody;
  }
}
