package io.ecstream.cli.consume;

import java.io.IOException;
import java.io.OutputStream;
import java.util.ArrayDeque;
import java.util.Deque;

/** The last rows that were appended to a file, with their byte positions. */
final class RecentRows {
  @SuppressWarnings("ArrayRecordComponent")
  private record Chunk(long startBytes, byte[] rows) {}

  private static final long MAX_MEMORY_BYTES = 64 << 20;
  private static final int CHUNK_OVERHEAD_BYTES = 64;

  private final Deque<Chunk> chunks = new ArrayDeque<>();
  private long memoryBytes;
  private long endBytes;

  /** Adds whole {@code rows}, which end at {@code newEndBytes} and follow the earlier ones. */
  void addRows(byte[] rows, long newEndBytes) {
    chunks.add(new Chunk(newEndBytes - rows.length, rows));
    endBytes = newEndBytes;
    memoryBytes += rows.length + CHUNK_OVERHEAD_BYTES;
    while (memoryBytes > MAX_MEMORY_BYTES && chunks.size() > 1) {
      memoryBytes -= chunks.remove().rows().length + CHUNK_OVERHEAD_BYTES;
    }
  }

  boolean isEmpty() {
    return chunks.isEmpty();
  }

  long getStartBytes() {
    return chunks.element().startBytes();
  }

  long getEndBytes() {
    return endBytes;
  }

  /** Writes the rows that do not end within the first {@code prefixBytes} of the file. */
  void writeRowsAfter(long prefixBytes, OutputStream output) throws IOException {
    for (Chunk chunk : chunks) {
      byte[] rows = chunk.rows();
      int start = findRowStart(rows, Math.clamp(prefixBytes - chunk.startBytes(), 0, rows.length));
      output.write(rows, start, rows.length - start);
    }
  }

  /** Returns the last row boundary at or before {@code endIndex}. */
  private static int findRowStart(byte[] rows, int endIndex) {
    int rowStart = 0;
    boolean isInQuotes = false;
    for (int index = 0; index < endIndex; index++) {
      if (rows[index] == '"') {
        isInQuotes = !isInQuotes;
      } else if (rows[index] == '\n' && !isInQuotes) {
        rowStart = index + 1;
      }
    }
    return rowStart;
  }
}
