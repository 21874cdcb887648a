package io.ecstream.cli.replay;

import com.google.common.hash.Hashing;
import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;

/**
 * The results before the start of a replay, each of which accounts for one input event. Their keys
 * are counted in a hash table with linear probing. It is in a temporary file, since the heap does
 * not bound their number.
 */
final class EarlierResults implements Closeable {
  /** A slot has the hash of a key, or 0 if it is free, and then the count. */
  private static final int SLOT_LONGS = 2;

  /** Set beside the count if a replayed result has the slot's key. */
  private static final long REPLAYED_FLAG = Long.MIN_VALUE;

  private final Arena arena = Arena.ofConfined();
  private final long endOffset;
  private MemorySegment slots = MemorySegment.NULL;
  private long slotCount;
  private long nextOffset;
  private long absentCount;

  /** The sum of the counts with {@link #REPLAYED_FLAG}. */
  private long flaggedCount;

  /** The results have the offsets below {@code endOffset}. */
  EarlierResults(long endOffset) {
    this.endOffset = endOffset;
    absentCount = endOffset;
  }

  /**
   * Takes a result below the end offset, and ignores it unless its offset is the highest so far.
   */
  void addResult(long offset, EventFinder.Key key) throws IOException {
    if (offset < nextOffset) {
      return;
    }
    if (slotCount == 0) {
      mapSlots(endOffset - offset);
    }
    long hash = hashKey(key);
    long index = findSlot(hash);
    slots.setAtIndex(ValueLayout.JAVA_LONG, index, hash);
    slots.setAtIndex(ValueLayout.JAVA_LONG, index + 1, getValue(index + 1) + 1);
    nextOffset = offset + 1;
    absentCount--;
  }

  /** Removes one added result with {@code key}, and returns whether there was one. */
  boolean removeResult(EventFinder.Key key) {
    if (slotCount == 0) {
      return false;
    }
    long index = findSlot(hashKey(key));
    long value = getValue(index + 1);
    if ((value & ~REPLAYED_FLAG) == 0) {
      return false;
    }
    slots.setAtIndex(ValueLayout.JAVA_LONG, index + 1, value - 1);
    if ((value & REPLAYED_FLAG) != 0) {
      flaggedCount--;
    }
    return true;
  }

  /** Records that a replayed result has {@code key}. Call this after the last added result. */
  void markReplayedKey(EventFinder.Key key) {
    if (slotCount == 0) {
      return;
    }
    long index = findSlot(hashKey(key));
    long value = getValue(index + 1);
    if (value != 0 && (value & REPLAYED_FLAG) == 0) {
      slots.setAtIndex(ValueLayout.JAVA_LONG, index + 1, value | REPLAYED_FLAG);
      flaggedCount += value;
    }
  }

  /** Returns whether a result that has not been removed has the key of a replayed one. */
  boolean hasResultWithReplayedKey() {
    return flaggedCount > 0;
  }

  /** Removes one of the results that were not added, and returns whether there was one. */
  boolean removeAbsentResult() {
    return absentCount-- > 0;
  }

  @Override
  public void close() {
    arena.close();
  }

  private void mapSlots(long maxKeyCount) throws IOException {
    slotCount = maxKeyCount + maxKeyCount / 2 + 1;
    try (FileChannel file =
        FileChannel.open(
            Files.createTempFile("ecstream-replay", ".keys"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE)) {
      slots =
          file.map(FileChannel.MapMode.READ_WRITE, 0, slotCount * SLOT_LONGS * Long.BYTES, arena);
    }
  }

  /** Returns the index of the first value of the slot with {@code hash}, or else of a free one. */
  private long findSlot(long hash) {
    long slot = Math.floorMod(hash, slotCount);
    while (getValue(slot * SLOT_LONGS) != 0 && getValue(slot * SLOT_LONGS) != hash) {
      slot = (slot + 1) % slotCount;
    }
    return slot * SLOT_LONGS;
  }

  private long getValue(long index) {
    return slots.getAtIndex(ValueLayout.JAVA_LONG, index);
  }

  /** Never returns 0. */
  private static long hashKey(EventFinder.Key key) {
    return Long.MIN_VALUE
        | Hashing.murmur3_128()
            .newHasher()
            .putInt(key.stream().length())
            .putUnencodedChars(key.stream())
            .putUnencodedChars(key.eventId())
            .putLong(Double.doubleToLongBits(key.label()))
            .hash()
            .asLong();
  }
}
