package io.ecstream.core.coding;

import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.packing.PackedWriter;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * Writes the {@link ParityPiece}s of a micro-batch, a column at a time. One thread's scratch space:
 * not thread-safe.
 */
final class ParityEncoder {
  private final ErasureCode code;
  private final PackedWriter[] writers;
  private final ColumnDictionary dictionary = new ColumnDictionary();
  private final int[] firstRows;
  private int rowCount;
  private int stripeCount;
  private double[] values = {};
  private long[] highs = {};
  private long[] lows = {};
  private long[] highSums = {};
  private long[] lowSums = {};

  ParityEncoder(ErasureCode code) {
    this.code = code;
    firstRows = new int[code.getDataPieceCount() + 1];
    writers = new PackedWriter[code.getParityPieceCount()];
    Arrays.setAll(writers, _ -> new PackedWriter(0));
  }

  List<ByteBuffer> encodePieces(ByteBuffer rows, int rowCount, int featureCount) {
    resetScratch(rowCount);
    Arrays.fill(highs, 0, rowCount, 1);
    for (int parity = 0; parity < writers.length; parity++) {
      writers[parity].clearBytes();
      writers[parity].writeVarint(stripeCount);
      combineRows(parity, highs, highSums);
      writers[parity].writeBlock(highSums, stripeCount);
    }
    ByteBuffer source = LittleEndian.viewBytes(rows);
    for (int column = 0; column < featureCount; column++) {
      ColumnGrid grid = loadColumn(source, column, featureCount);
      int entryCount = dictionary.encodeIndicators(values, rowCount, highs);
      if (entryCount > 0 && entryCount < stripeCount) {
        writeDictionaryColumn(grid, entryCount);
      } else {
        writeGridColumn(grid);
      }
    }
    return Arrays.stream(writers).map(PackedWriter::toBuffer).toList();
  }

  private void resetScratch(int rowCount) {
    this.rowCount = rowCount;
    stripeCount = code.countPieceRows(code.getDataPieceCount(), rowCount);
    Arrays.setAll(firstRows, piece -> code.getFirstRow(piece, rowCount));
    if (values.length < rowCount) {
      values = new double[rowCount];
      highs = new long[rowCount];
      lows = new long[rowCount];
      highSums = new long[stripeCount];
      lowSums = new long[stripeCount];
    }
  }

  /** Fills {@link #values} and writes the column's exceptions, which become zeros there. */
  private ColumnGrid loadColumn(ByteBuffer rows, int column, int featureCount) {
    long maxBits = 0;
    long minBitsMinusOne = Long.MAX_VALUE;
    for (int row = 0; row < rowCount; row++) {
      long bits = rows.getLong((row * featureCount + column) * Double.BYTES);
      values[row] = Double.longBitsToDouble(bits);
      maxBits = Math.max(maxBits, bits & Long.MAX_VALUE);
      // The subtraction turns a zero into the largest value, so the minimum is of nonzero values.
      minBitsMinusOne = Math.min(minBitsMinusOne, (bits - 1) & Long.MAX_VALUE);
    }
    double maxMagnitude = Double.longBitsToDouble(maxBits);
    if (!Double.isFinite(maxMagnitude)) {
      throw new IllegalArgumentException(
          "rows holds %s in column %d; only finite values can be encoded"
              .formatted(maxMagnitude, column));
    }
    ColumnGrid grid = ColumnGrid.createGrid(maxMagnitude);
    if (!grid.containsValue(maxMagnitude)
        || !grid.containsValue(Double.longBitsToDouble(minBitsMinusOne + 1))) {
      grid = ColumnGrid.selectGrid(values, rowCount);
      writeExceptions(grid);
    }
    for (PackedWriter writer : writers) {
      writer.writeByte(ParityPiece.END_OF_EXCEPTIONS);
      writer.writeSignedVarint(grid.topExponent());
    }
    return grid;
  }

  private void writeExceptions(ColumnGrid grid) {
    for (int piece = 0; piece < code.getDataPieceCount(); piece++) {
      for (int row = firstRows[piece]; row < firstRows[piece + 1]; row++) {
        if (!grid.containsValue(values[row])) {
          for (int parity = 0; parity < writers.length; parity++) {
            writers[parity].writeByte(ParityMatrix.getCoefficient(parity, piece));
            writers[parity].writeVarint(row - firstRows[piece]);
            writers[parity].writeLong(Double.doubleToRawLongBits(values[row]));
          }
          values[row] = 0;
        }
      }
    }
  }

  private void writeGridColumn(ColumnGrid grid) {
    grid.splitValues(values, rowCount, highs, lows);
    for (int parity = 0; parity < writers.length; parity++) {
      combineRows(parity, highs, highSums);
      combineRows(parity, lows, lowSums);
      DigitPlanes.propagateCarries(highSums, lowSums, stripeCount, ColumnGrid.LIMB_BITS);
      writers[parity].writeByte(0);
      DigitPlanes.writePlane(highSums, stripeCount, writers[parity]);
      DigitPlanes.writePlane(lowSums, stripeCount, writers[parity]);
    }
  }

  /** Expects the rows' indicators in {@link #highs}. */
  private void writeDictionaryColumn(ColumnGrid grid, int entryCount) {
    for (int parity = 0; parity < writers.length; parity++) {
      PackedWriter writer = writers[parity];
      writer.writeByte(entryCount);
      grid.splitValues(dictionary.entries, entryCount, highSums, lowSums);
      DigitPlanes.writePlane(highSums, entryCount, writer);
      DigitPlanes.writePlane(lowSums, entryCount, writer);
      combineRows(parity, highs, highSums);
      for (int entry = 0; entry < entryCount - 1; entry++) {
        for (int stripe = 0; stripe < stripeCount; stripe++) {
          lowSums[stripe] = (byte) highSums[stripe];
          highSums[stripe] = (highSums[stripe] - lowSums[stripe]) >> Byte.SIZE;
        }
        writer.writeBlock(lowSums, stripeCount);
      }
    }
  }

  /** Sets each stripe's sum to the parity's combination of the {@code integers} of its rows. */
  private void combineRows(int parity, long[] integers, long[] sums) {
    Arrays.fill(sums, 0, stripeCount, 0);
    for (int piece = 0; piece < code.getDataPieceCount(); piece++) {
      long coefficient = ParityMatrix.getCoefficient(parity, piece);
      int firstRow = firstRows[piece];
      int pieceRowCount = firstRows[piece + 1] - firstRow;
      for (int stripe = 0; stripe < pieceRowCount; stripe++) {
        sums[stripe] += coefficient * integers[firstRow + stripe];
      }
    }
  }
}
