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
    this(columnBytes.remaining(), rowCount);
    columnBytes.get(columnBytes.position(), bytes, 0, columnBytes.remaining());
  }

  /** Creates an empty dictionary for {@link #appendEntry}. */
  TextDictionary(int maxBytes, int maxSize) {
    bytes = new byte[maxBytes + Long.BYTES];
    slots = new int[Integer.highestOneBit(maxSize | 1) * 4];
    offsets = new int[maxSize];
    lengths = new long[maxSize];
  }

  /** Appends an entry of {@code text}, even if it is here already. */
  void appendEntry(PackedText text, int entry) {
    offsets[size] = size == 0 ? 0 : offsets[size - 1] + (int) lengths[size - 1];
    lengths[size] = text.copyEntry(entry, bytes, offsets[size]);
    size++;
  }

  /** Returns the entry index of the {@code length} bytes at {@code offset} of the column. */
  int addValue(int offset, int length) {
    int slot = computeSlot(offset, length);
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

  /** Writes the entries after their common prefix. */
  void writeEntries(PackedWriter writer) {
    int prefixOffset = size == 0 ? 0 : offsets[0];
    int prefixLength = size == 0 ? 0 : (int) lengths[0];
    for (int entry = 1; entry < size && prefixLength > 0; entry++) {
      int mismatch = findMismatch(entry, prefixOffset, prefixLength);
      prefixLength = mismatch < 0 ? prefixLength : mismatch;
    }
    writer.writeVarint(prefixLength);
    writer.writeBytes(bytes, prefixOffset, prefixLength);
    long[] suffixLengths = Arrays.copyOf(lengths, size);
    for (int index = 0; index < suffixLengths.length; index++) {
      suffixLengths[index] -= prefixLength;
    }
    writer.writeVarint(suffixLengths.length);
    writer.writeBlock(suffixLengths, suffixLengths.length);
    for (int entry = 0; entry < size; entry++) {
      writer.writeBytes(bytes, offsets[entry] + prefixLength, (int) lengths[entry] - prefixLength);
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

  private int computeSlot(int offset, int length) {
    long hash = length;
    for (int index = 0; index < Math.max(length, MIN_SCAN_BYTES); index += Long.BYTES) {
      hash = (hash ^ readWord(offset, length, index)) * HASH_MULTIPLIER;
      hash ^= hash >>> 32;
    }
    return (int) ((hash * HASH_MULTIPLIER) >>> 32) & (slots.length - 1);
  }
}
