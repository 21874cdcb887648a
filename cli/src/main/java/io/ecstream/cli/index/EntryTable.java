package io.ecstream.cli.index;

import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/** Entries on the heap, in the order of their addition, with an open-addressing hash table. */
final class EntryTable {
  private static final int INDEX_BITS = Long.SIZE - 1 - SortedRun.BUCKET_BITS;
  private static final int INITIAL_CAPACITY = 1 << 10;

  private ByteBuffer bytes = ByteBuffer.allocate(INITIAL_CAPACITY * KeyEntry.BYTES);

  /** The index of an entry plus 1, or 0. At most half of the slots are used. */
  private int[] slots = new int[2 * INITIAL_CAPACITY];

  int countEntries() {
    return bytes.position() / KeyEntry.BYTES;
  }

  void addEntry(KeyEntry entry) {
    if (!bytes.hasRemaining()) {
      bytes = ByteBuffer.allocate(2 * bytes.capacity()).put(bytes.flip());
      slots = new int[2 * slots.length];
      for (int index = 0; index < countEntries(); index++) {
        assignSlot(index);
      }
    }
    entry.writeEntry(bytes);
    assignSlot(countEntries() - 1);
  }

  /** Adds the entries with {@code key} to {@code matches}. */
  void findEntries(EventKey key, List<KeyEntry> matches) {
    int mask = slots.length - 1;
    for (int slot = (int) key.high() & mask; slots[slot] != 0; slot = (slot + 1) & mask) {
      if (KeyEntry.readKeyHigh(bytes, slots[slot] - 1) == key.high()) {
        KeyEntry entry = KeyEntry.readEntry(bytes, slots[slot] - 1);
        if (entry.key().equals(key)) {
          matches.add(entry);
        }
      }
    }
  }

  /** Returns the stored form of the entries from {@code firstIndex} on. */
  byte[] copyEntries(int firstIndex) {
    return Arrays.copyOfRange(bytes.array(), firstIndex * KeyEntry.BYTES, bytes.position());
  }

  SortedRun sortEntries() {
    long[] order = new long[countEntries()];
    for (int index = 0; index < order.length; index++) {
      order[index] =
          SortedRun.computeBucket(KeyEntry.readKeyHigh(bytes, index)) << INDEX_BITS | index;
    }
    Arrays.sort(order);
    ByteBuffer sorted = ByteBuffer.allocate(bytes.position());
    for (long value : order) {
      int index = (int) value & ((1 << INDEX_BITS) - 1);
      sorted.put(bytes.array(), index * KeyEntry.BYTES, KeyEntry.BYTES);
    }
    return SortedRun.wrapSegment(MemorySegment.ofArray(sorted.array()));
  }

  private void assignSlot(int index) {
    int mask = slots.length - 1;
    int slot = (int) KeyEntry.readKeyHigh(bytes, index) & mask;
    while (slots[slot] != 0) {
      slot = (slot + 1) & mask;
    }
    slots[slot] = index + 1;
  }
}
