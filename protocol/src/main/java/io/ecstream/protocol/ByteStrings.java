package io.ecstream.protocol;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * Views of a {@link ByteString} that expose its arrays, which callers must not modify. A read-only
 * buffer hides its array, so {@code CRC32C} and the column decoders would copy it first.
 */
public final class ByteStrings {
  private ByteStrings() {}

  /** Returns a view of {@code bytes}; a concatenation is copied. */
  public static ByteBuffer viewArray(ByteString bytes) {
    List<ByteBuffer> parts = viewArrays(bytes);
    return parts.size() == 1 ? parts.get(0) : ByteBuffer.wrap(bytes.toByteArray());
  }

  /** Returns views of the consecutive parts of {@code bytes}. */
  public static List<ByteBuffer> viewArrays(ByteString bytes) {
    PartCollector collector = new PartCollector();
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, collector);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return collector.parts;
  }

  /** Only the lazy methods of a {@link ByteOutput} may retain their argument. */
  private static final class PartCollector extends ByteOutput {
    final List<ByteBuffer> parts = new ArrayList<>(1);

    @Override
    public void writeLazy(byte[] value, int offset, int length) {
      writeLazy(ByteBuffer.wrap(value, offset, length));
    }

    @Override
    public void writeLazy(ByteBuffer value) {
      parts.add(value.slice());
    }

    @Override
    public void write(byte value) {
      writeLazy(new byte[] {value}, 0, 1);
    }

    @Override
    public void write(byte[] value, int offset, int length) {
      write(ByteBuffer.wrap(value, offset, length));
    }

    @Override
    public void write(ByteBuffer value) {
      writeLazy(ByteBuffer.allocate(value.remaining()).put(value).flip());
    }
  }
}
