package io.ecstream.cli.replay;

import java.io.Closeable;
import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.util.function.LongFunction;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/**
 * Maps a key to its rows, in ascending order. It is an open-addressing hash table in a temporary
 * file. A slot has the key's first row and its first untaken row, and each row has the next one
 * with its key. All are stored plus 1, so that zeros stand for {@link #NO_ROW}.
 */
final class RowTable implements Closeable {
  static final long NO_ROW = -1;

  private static final int SLOT_WORDS = 2;

  private final TemporaryFile file = new TemporaryFile();
  private final LongFunction<@Nullable RowKey> keysByRow;
  private final MemorySegment words;

  /** The slots are below this word index, and the next rows start at it. */
  private final long slotsEnd;

  private long untakenCount;

  /** {@code keysByRow} returns null for a row to omit. */
  RowTable(long rowCount, LongFunction<@Nullable RowKey> keysByRow) throws IOException {
    this.keysByRow = keysByRow;
    slotsEnd = (rowCount + rowCount / 2 + 1) * SLOT_WORDS;
    words = file.mapZeros((slotsEnd + rowCount) * Long.BYTES);
    for (long row = rowCount - 1; row >= 0; row--) {
      RowKey key = keysByRow.apply(row);
      if (key != null) {
        long slot = findSlot(key);
        writeRow(slotsEnd + row, readRow(slot));
        writeRow(slot, row);
        writeRow(slot + 1, row);
        untakenCount++;
      }
    }
  }

  long findFirstRow(RowKey key) {
    return readRow(findSlot(key));
  }

  /** Returns the row after {@code row} that has its key, or {@link #NO_ROW}. */
  long findNextRow(long row) {
    return readRow(slotsEnd + row);
  }

  /** Returns the first row with {@code key} that no earlier call returned, or {@link #NO_ROW}. */
  long takeRow(RowKey key) {
    long slot = findSlot(key);
    long row = readRow(slot + 1);
    if (row != NO_ROW) {
      writeRow(slot + 1, findNextRow(row));
      untakenCount--;
    }
    return row;
  }

  long getUntakenCount() {
    return untakenCount;
  }

  long findFirstUntakenRow() {
    return LongStream.range(0, slotsEnd / SLOT_WORDS)
        .map(index -> readRow(index * SLOT_WORDS + 1))
        .filter(row -> row != NO_ROW)
        .min()
        .orElse(NO_ROW);
  }

  /** Returns the word index of the slot that has {@code key}, or else of an empty one. */
  private long findSlot(RowKey key) {
    long hash = key.eventKey().high() + Double.hashCode(key.label());
    long slot = Math.floorMod(hash, slotsEnd / SLOT_WORDS) * SLOT_WORDS;
    while (readRow(slot) != NO_ROW && !key.equals(keysByRow.apply(readRow(slot)))) {
      slot = (slot + SLOT_WORDS) % slotsEnd;
    }
    return slot;
  }

  private long readRow(long wordIndex) {
    return words.getAtIndex(ValueLayout.JAVA_LONG, wordIndex) - 1;
  }

  private void writeRow(long wordIndex, long row) {
    words.setAtIndex(ValueLayout.JAVA_LONG, wordIndex, row + 1);
  }

  @Override
  public void close() throws IOException {
    file.close();
  }
}
