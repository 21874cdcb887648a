package io.ecstream.packing;

import static io.ecstream.packing.PackedText.HEAD_BYTES;

import java.util.Arrays;

/**
 * Numbers the distinct values of a sequence of text columns. Not thread-safe.
 *
 * <p>The table is cold whenever a column arrives, so {@link #findEntries} looks up all of its
 * entries in loops without unpredictable branches, whose cache misses overlap
 * (journal/stream-index.md).
 */
final class TextIndex {
  static final int NOT_FOUND = -1;

  private static final long HASH_MULTIPLIER = 0x9E3779B97F4A7C15L;

  /** Bounds the time for colliding values. One that is not found in time is numbered again. */
  private static final int MAX_PROBE_COUNT = 16;

  private static final int SLOT_BITS = 16;

  /** A record's header and head. Records start at multiples of this many words. */
  private static final int UNIT_WORDS = 4;

  /** An open-addressing table of the first unit of each record. 0 marks an empty slot. */
  private final char[] slots = new char[1 << SLOT_BITS];

  /**
   * One record per value: a header with its index in the high half and its length in the low half,
   * and then its bytes, padded with zeros. The first unit matches no value.
   */
  private long[] records = {-1, 0, 0, 0};

  private int wordCount = UNIT_WORDS;
  private int size;
  private long byteCount;

  long getHeapBytes() {
    return (long) slots.length * Character.BYTES + (long) records.length * Long.BYTES;
  }

  int getSize() {
    return size;
  }

  /** Returns the total length of the values. */
  long getByteCount() {
    return byteCount;
  }

  /**
   * Returns the index of each entry of {@code text} that is short and in its first slot, and {@link
   * #NOT_FOUND} for the others.
   */
  int[] findEntries(PackedText text) {
    int count = text.getEntryCount();
    long[] heads = text.readHeads();
    int[] results = new int[count];
    for (int entry = 0; entry < count; entry++) {
      results[entry] =
          heads[entry * UNIT_WORDS] > HEAD_BYTES
              ? computeSlot(readRecord(text, entry))
              : toSlot(hashUnit(heads, entry * UNIT_WORDS));
    }
    for (int entry = 0; entry < count; entry++) {
      results[entry] = slots[results[entry]] * UNIT_WORDS;
    }
    long[] stored = records;
    for (int entry = 0; entry < count; entry++) {
      int start = results[entry];
      int head = entry * UNIT_WORDS;
      long difference =
          ((int) stored[start] ^ heads[head])
              | (stored[start + 1] ^ heads[head + 1])
              | (stored[start + 2] ^ heads[head + 2])
              | (stored[start + 3] ^ heads[head + 3]);
      long missMask = (difference | -difference | (HEAD_BYTES - heads[head])) >> 63;
      results[entry] = (int) ((stored[start] >> 32) | missMask);
    }
    return results;
  }

  /**
   * Returns the index of an entry of {@code text}, which is {@link #getSize} if the value is new.
   * The values must stay within the limits of {@link IndexedTextEncoder}.
   */
  int findOrAddEntry(PackedText text, int entry) {
    long[] record = readRecord(text, entry);
    int slot = computeSlot(record);
    for (int probe = 0; probe < MAX_PROBE_COUNT && slots[slot] != 0; probe++) {
      int start = slots[slot] * UNIT_WORDS;
      if ((int) records[start] == record[0]
          && Arrays.equals(records, start + 1, start + record.length, record, 1, record.length)) {
        return (int) (records[start] >> 32);
      }
      slot = (slot + 1) & (slots.length - 1);
    }
    if (wordCount + record.length > records.length) {
      records = Arrays.copyOf(records, Integer.highestOneBit(wordCount + record.length - 1) * 2);
    }
    System.arraycopy(record, 0, records, wordCount, record.length);
    records[wordCount] |= (long) size << 32;
    slots[slot] = (char) (wordCount / UNIT_WORDS);
    wordCount += record.length;
    byteCount += record[0];
    return size++;
  }

  /** Returns the record of an entry, with the index 0. */
  private static long[] readRecord(PackedText text, int entry) {
    int length = text.getEntryLength(entry);
    int valueWordCount = (length + Long.BYTES - 1) / Long.BYTES;
    long[] record = new long[(valueWordCount / UNIT_WORDS + 1) * UNIT_WORDS];
    byte[] bytes = new byte[valueWordCount * Long.BYTES];
    record[0] = text.copyEntry(entry, bytes, 0);
    Arrays.fill(bytes, length, bytes.length, (byte) 0);
    for (int word = 0; word < valueWordCount; word++) {
      record[1 + word] = (long) PackedWriter.LONGS.get(bytes, word * Long.BYTES);
    }
    return record;
  }

  private static int computeSlot(long[] record) {
    long hash = 0;
    for (int start = 0; start < record.length; start += UNIT_WORDS) {
      hash = mixBits(hash) + hashUnit(record, start);
    }
    return toSlot(hash);
  }

  private static long hashUnit(long[] words, int start) {
    return mixBits(mixBits(mixBits(words[start + 1]) ^ words[start + 2]) ^ words[start + 3])
        ^ words[start];
  }

  private static long mixBits(long bits) {
    long product = bits * HASH_MULTIPLIER;
    return product ^ (product >>> 32);
  }

  private static int toSlot(long hash) {
    return (int) ((hash * HASH_MULTIPLIER) >>> (Long.SIZE - SLOT_BITS));
  }
}
