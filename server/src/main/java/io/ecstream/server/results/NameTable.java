package io.ecstream.server.results;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.StreamShards;
import java.util.Arrays;
import java.util.Map;

/**
 * A map from byte strings to indexes in flat arrays, so that a lookup has few cache misses
 * (journal/many-subscribers.md). Immutable.
 */
final class NameTable {
  static final int[] NO_INDEXES = {};

  /** An open-addressing table that is at most half full. A slot has its entry plus 1, or 0. */
  private final int[] slots;

  private final int[] nameOffsets;
  private final byte[] names;
  private final int[][] indexesByEntry;

  NameTable(Map<ByteString, int[]> indexesByName) {
    int entryCount = indexesByName.size();
    slots = new int[4 * Integer.highestOneBit(entryCount + 1)];
    nameOffsets = new int[entryCount + 1];
    names = new byte[indexesByName.keySet().stream().mapToInt(ByteString::size).sum()];
    indexesByEntry = indexesByName.values().toArray(int[][]::new);
    int entry = 0;
    for (ByteString name : indexesByName.keySet()) {
      name.copyTo(names, nameOffsets[entry]);
      nameOffsets[entry + 1] = nameOffsets[entry] + name.size();
      slots[findSlot(name.toByteArray(), name.size())] = ++entry;
    }
  }

  /** Returns the indexes of the first {@code length} of {@code bytes}. Do not modify them. */
  int[] findIndexes(byte[] bytes, int length) {
    int entry = indexesByEntry.length == 0 ? -1 : slots[findSlot(bytes, length)] - 1;
    return entry < 0 ? NO_INDEXES : indexesByEntry[entry];
  }

  /** Returns the slot that has the name, or else the empty one that would get it. */
  private int findSlot(byte[] bytes, int length) {
    int slot = StreamShards.hashStream(bytes, length) & (slots.length - 1);
    while (slots[slot] != 0
        && !Arrays.equals(
            names, nameOffsets[slots[slot] - 1], nameOffsets[slots[slot]], bytes, 0, length)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }
}
