package io.ecstream.cli.index;

import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;

/**
 * The first row of one {@link Reservation} that has a key. Stored as three big-endian int64 words:
 *
 * <pre>
 * 64 bits  key.high
 * 32 bits  key.low      32 bits  fieldsHash
 * 24 bits  reservation  40 bits  row
 * </pre>
 */
record KeyEntry(EventKey key, int fieldsHash, int reservation, long row) {
  static final int BYTES = 3 * Long.BYTES;
  static final int MAX_RESERVATION = (1 << 24) - 1;

  private static final int ROW_BITS = 40;
  private static final ValueLayout.OfLong WORD =
      ValueLayout.JAVA_LONG_UNALIGNED.withOrder(ByteOrder.BIG_ENDIAN);

  static long readKeyHigh(MemorySegment entries, long index) {
    return entries.get(WORD, index * BYTES);
  }

  static KeyEntry readEntry(MemorySegment entries, long index) {
    long hashes = entries.get(WORD, index * BYTES + Long.BYTES);
    long location = entries.get(WORD, index * BYTES + 2 * Long.BYTES);
    return new KeyEntry(
        new EventKey(readKeyHigh(entries, index), (int) (hashes >>> Integer.SIZE)),
        (int) hashes,
        (int) (location >>> ROW_BITS),
        location & ((1L << ROW_BITS) - 1));
  }

  void writeEntry(ByteBuffer output) {
    output
        .putLong(key.high())
        .putInt(key.low())
        .putInt(fieldsHash)
        .putLong((long) reservation << ROW_BITS | row);
  }
}
