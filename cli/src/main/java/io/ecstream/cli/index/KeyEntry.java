package io.ecstream.cli.index;

import java.nio.ByteBuffer;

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

  static int truncateHash(long fieldsHash) {
    return (int) (fieldsHash >>> Integer.SIZE);
  }

  static long readKeyHigh(ByteBuffer entries, int index) {
    return entries.getLong(index * BYTES);
  }

  static KeyEntry readEntry(ByteBuffer entries, int index) {
    long hashes = entries.getLong(index * BYTES + Long.BYTES);
    long location = entries.getLong(index * BYTES + 2 * Long.BYTES);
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
