package io.ecstream.core.model;

import static io.ecstream.core.model.HashedWeights.CHUNK_SIZE;

import java.nio.ByteBuffer;

/**
 * Serializes the difference of a table from a base table of the same size. Little-endian:
 *
 * <pre>
 * int32     number of weights
 * int32     region count r
 * float64[] r latest values, then r + 2 values of the history
 * for each chunk that differs, to the end of the buffer:
 *   uint16    its index
 *   uint8     bit i is set if entry i differs
 *   float64[] the weight and the sum of squares of each such entry
 * </pre>
 */
final class HashedWeightsCodec {
  private static final int CHUNK_HEADER_BYTES = 3;
  private static final int ENTRY_BYTES = 2 * Double.BYTES;

  private final HashedWeights table;
  private final byte[] masks;
  private final int byteCount;

  /** A {@code base} of {@link HashedWeights#NONE} stands for a table of zeros. */
  @SuppressWarnings("ReferenceEquality") // Versions share chunks.
  HashedWeightsCodec(HashedWeights table, HashedWeights base) {
    this.table = table;
    masks = new byte[table.chunks.length - 1];
    int count =
        2 * Integer.BYTES + (table.latestValues.length + table.history.length) * Double.BYTES;
    for (int index = 0; index < masks.length; index++) {
      double[] baseChunk = base.chunks[Math.min(index, base.chunks.length - 1)];
      int mask =
          table.chunks[index] == baseChunk ? 0 : compareChunks(table.chunks[index], baseChunk);
      if (mask != 0) {
        masks[index] = (byte) mask;
        count += CHUNK_HEADER_BYTES + Integer.bitCount(mask) * ENTRY_BYTES;
      }
    }
    byteCount = count;
  }

  int getByteCount() {
    return byteCount;
  }

  void writeTable(ByteBuffer target) {
    target.putInt(table.getSize()).putInt(table.latestValues.length);
    for (double value : table.latestValues) {
      target.putDouble(value);
    }
    for (double value : table.history) {
      target.putDouble(value);
    }
    for (int index = 0; index < masks.length; index++) {
      if (masks[index] != 0) {
        target.putChar((char) index).put(masks[index]);
        for (int mask = masks[index] & 0xFF; mask != 0; mask &= mask - 1) {
          int entry = Integer.numberOfTrailingZeros(mask);
          target.putDouble(table.chunks[index][entry]);
          target.putDouble(table.chunks[index][CHUNK_SIZE + entry]);
        }
      }
    }
  }

  /**
   * Reads to the end of {@code source}.
   *
   * @throws IllegalArgumentException if a size or an index is invalid
   * @throws java.nio.BufferUnderflowException if {@code source} is truncated
   */
  static HashedWeights readTable(ByteBuffer source, HashedWeights base) {
    int size = source.getInt();
    int regionCount = source.getInt();
    Ranges.requireRange("the number of hashed weights", size, 1, 1 << HashSettings.MAX_BITS);
    Ranges.requireRange("the number of latest values", regionCount, 0, size);
    HashedWeights table =
        new HashedWeights(
            base.getSize() == 0 ? HashedWeights.createEmpty(size, 0).chunks : base.chunks.clone(),
            readDoubles(source, regionCount),
            readDoubles(source, HashedWeights.FIRST_LABEL_NUMBER + regionCount));
    while (source.hasRemaining()) {
      int index = source.getChar();
      Ranges.requireRange("a chunk index of the model", index, 0, table.chunks.length - 2);
      double[] chunk = table.chunks[index].clone();
      for (int mask = source.get() & 0xFF; mask != 0; mask &= mask - 1) {
        int entry = Integer.numberOfTrailingZeros(mask);
        chunk[entry] = source.getDouble();
        chunk[CHUNK_SIZE + entry] = source.getDouble();
      }
      table.chunks[index] = chunk;
    }
    return table;
  }

  private static double[] readDoubles(ByteBuffer source, int count) {
    double[] values = new double[count];
    for (int index = 0; index < count; index++) {
      values[index] = source.getDouble();
    }
    return values;
  }

  private static int compareChunks(double[] chunk, double[] base) {
    int mask = 0;
    for (int index = 0; index < chunk.length; index++) {
      mask |= (chunk[index] == base[index] ? 0 : 1) << (index % CHUNK_SIZE);
    }
    return mask;
  }
}
