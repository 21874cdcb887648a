package io.ecstream.protocol;

import com.google.protobuf.ByteString;

/** The limit on the cursor that a producer commits with a request. */
public final class Cursors {
  public static final int MAX_BYTES = 4096;

  private Cursors() {}

  /** Throws IllegalArgumentException if {@code cursor} has more than {@link #MAX_BYTES}. */
  public static void validateCursor(ByteString cursor) {
    if (cursor.size() > MAX_BYTES) {
      throw new IllegalArgumentException(
          "cursor has %d bytes; the limit is %d".formatted(cursor.size(), MAX_BYTES));
    }
  }
}
