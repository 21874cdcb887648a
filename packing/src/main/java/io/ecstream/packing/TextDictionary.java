package io.ecstream.packing;

import java.nio.ByteBuffer;
import java.util.Arrays;

/** The distinct values of a text column that is being encoded, in order of first occurrence. */
final class TextDictionary {
  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Bounds the time for colliding values. One that is not found in time is stored again. */
  private static final int MAX_PROBE_COUNT = 16;

  /** Values of up to this length take the same number of loads, so their loops are predictable. */
  private static final int MIN_SCAN_BYTES = 3 * Long.BYTES;

  /** The column's bytes, followed by 8 more for the last 64-bit load of a hash. */
  private final byte[] bytes;

  /** An open-addressing table of entry index + 1. */
  private final int[] slots;

  private final int[] offsets;
  private final long[] lengths;
  private int size;

  TextDictionary(ByteBuffer columnBytes, int rowCount) {
    bytes = new byte[columnBytes.remaining() + Long.BYTES];
    columnBytes.get(columnBytes.position(), bytes, 0, columnBytes.remaining());
    slots = new int[Integer.highestOneBit(rowCount | 1) * 4];
    offsets = new int[rowCount];
    lengths = new long[rowCount];
  }

  /** Returns the entry index of the {@code length} bytes at {@code offset} of the column. */
  int addValue(int offset, int length) {
    int slot = computeHash(offset, length) & (slots.length - 1);
    for (int probe = 0; probe < MAX_PROBE_COUNT && slots[slot] != 0; probe++) {
      int entry = slots[slot] - 1;
      if (matchesEntry(entry, offset, length)) {
        return entry;
      }
      slot = (slot + 1) & (slots.length - 1);
    }
    offsets[size] = offset;
    lengths[size] = length;
    slots[slot] = ++size;
    return size - 1;
  }

  /** Writes the common prefix and the entries, after which the dictionary is unusable. */
  void writeEntries(PackedWriter writer) {
    int prefixLength = size == 0 ? 0 : (int) lengths[0];
    for (int entry = 1; entry < size && prefixLength > 0; entry++) {
      int mismatch = findMismatch(entry, 0, prefixLength);
      prefixLength = mismatch < 0 ? prefixLength : mismatch;
    }
    writer.writeVarint(prefixLength);
    writer.writeBytes(bytes, 0, prefixLength);
    for (int entry = 0; entry < size; entry++) {
      lengths[entry] -= prefixLength;
    }
    writer.writeVarint(size);
    writer.writeBlock(lengths, size);
    for (int entry = 0; entry < size; entry++) {
      writer.writeBytes(bytes, offsets[entry] + prefixLength, (int) lengths[entry]);
    }
  }

  private int findMismatch(int entry, int offset, int length) {
    int entryEnd = offsets[entry] + (int) lengths[entry];
    return Arrays.mismatch(bytes, offsets[entry], entryEnd, bytes, offset, offset + length);
  }

  private boolean matchesEntry(int entry, int offset, int length) {
    if (lengths[entry] != length) {
      return false;
    }
    long difference = 0;
    for (int index = 0; index < Math.max(length, MIN_SCAN_BYTES); index += Long.BYTES) {
      difference |= readWord(offsets[entry], length, index) ^ readWord(offset, length, index);
    }
    return difference == 0;
  }

  /** Returns the 8 bytes of a value from {@code index}, or its last bytes if fewer remain. */
  private long readWord(int offset, int length, int index) {
    long mask = length >= Long.BYTES ? -1 : (1L << (length * Byte.SIZE)) - 1;
    int start = Math.min(index, Math.max(0, length - Long.BYTES));
    return (long) PackedWriter.LONGS.get(bytes, offset + start) & mask;
  }

  private int computeHash(int offset, int length) {
    long hash = length;
    for (int index = 0; index < Math.max(length, MIN_SCAN_BYTES); index += Long.BYTES) {
      hash = (hash ^ readWord(offset, length, index)) * HASH_MULTIPLIER;
      hash ^= hash >>> 32;
    }
    return (int) ((hash * HASH_MULTIPLIER) >>> 32);
  }
}
