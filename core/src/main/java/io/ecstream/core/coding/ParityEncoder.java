package io.ecstream.core.coding;

import io.ecstream.core.numeric.Kernels;
import io.ecstream.core.numeric.ValueRange;
import io.ecstream.packing.ColumnReader;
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
  private final double[][] coefficients;

  /** Like {@link #coefficients}, but 0 for a data piece without a row in the last stripe. */
  private final double[][] lastStripeCoefficients;

  private final int[] lastStripeRows;
  private final ColumnDictionary dictionary = new ColumnDictionary();
  private int[] firstRows = {};
  private int rowCount;
  private int stripeCount;
  private int lastStripe;
  private double[] values = {};
  private long[] highSums = {};
  private long[] lowSums = {};

  ParityEncoder(ErasureCode code) {
    this.code = code;

    writers = new PackedWriter[code.getParityPieceCount()];
    Arrays.setAll(writers, _ -> new PackedWriter(0));
    coefficients = new double[writers.length][];
    Arrays.setAll(coefficients, parity -> ParityMatrix.copyRow(parity, code.getDataPieceCount()));
    lastStripeCoefficients = new double[writers.length][code.getDataPieceCount()];
    lastStripeRows = new int[code.getDataPieceCount()];
  }

  List<ByteBuffer> encodePieces(ColumnReader columns) {
    resetScratch(columns.getRowCount());
    // Also clears the padding, which the last stripe multiplies by 0.
    Arrays.fill(values, 0);
    for (int parity = 0; parity < writers.length; parity++) {
      writers[parity].clearBytes();
      writers[parity].writeVarint(stripeCount);
      writeCoefficientSums(parity, 0);
    }
    for (int column = 0; column < columns.getColumnCount(); column++) {
      columns.readColumn(values);
      ColumnGrid grid = writeGrid(column);
      int entryCount = dictionary.findEntries(values, rowCount);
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
    lastStripe = Math.max(0, stripeCount - 1);
    firstRows = code.computeFirstRows(rowCount);
    for (int piece = 0; piece < lastStripeRows.length; piece++) {
      lastStripeRows[piece] = firstRows[piece] + lastStripe;
      for (int parity = 0; parity < writers.length; parity++) {
        lastStripeCoefficients[parity][piece] =
            lastStripeRows[piece] < firstRows[piece + 1] ? coefficients[parity][piece] : 0;
      }
    }
    if (values.length < rowCount + ColumnReader.PADDING) {
      values = new double[rowCount + ColumnReader.PADDING];
      highSums = new long[stripeCount + ColumnReader.PADDING];
      lowSums = new long[stripeCount + ColumnReader.PADDING];
    }
  }

  /** Writes the column's exceptions, which become zeros in {@link #values}, and its grid. */
  private ColumnGrid writeGrid(int column) {
    ValueRange range = ValueRange.measureValues(values, rowCount);
    double maxMagnitude = range.maxMagnitude();
    if (!Double.isFinite(maxMagnitude)) {
      throw new IllegalArgumentException(
          "rows holds %s in column %d; only finite values can be encoded"
              .formatted(maxMagnitude, column));
    }
    ColumnGrid grid = ColumnGrid.createGrid(maxMagnitude);
    if (!grid.containsRange(range)) {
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
    for (int parity = 0; parity < writers.length; parity++) {
      grid.combineLimbs(
          values, lastStripeRows, lastStripeCoefficients[parity], 1, highSums, lowSums);
      long lastHighSum = highSums[0];
      long lastLowSum = lowSums[0];
      grid.combineLimbs(values, firstRows, coefficients[parity], lastStripe, highSums, lowSums);
      highSums[lastStripe] = lastHighSum;
      lowSums[lastStripe] = lastLowSum;

      writers[parity].writeByte(0);
      DigitPlanes.writePlane(highSums, stripeCount, writers[parity]);
      DigitPlanes.writePlane(lowSums, stripeCount, writers[parity]);
    }
  }

  private void writeDictionaryColumn(ColumnGrid grid, int entryCount) {
    for (int parity = 0; parity < writers.length; parity++) {
      PackedWriter writer = writers[parity];
      writer.writeByte(entryCount);
      grid.splitValues(dictionary.entries, entryCount, highSums, lowSums);
      DigitPlanes.writePlane(highSums, entryCount, writer);
      DigitPlanes.writePlane(lowSums, entryCount, writer);
      for (int entry = 0; entry < entryCount - 1; entry++) {
        writeCoefficientSums(parity, dictionary.entries[entry]);
      }
    }
  }

  /** Writes each stripe's sum of the coefficients of its rows that have {@code value}. */
  private void writeCoefficientSums(int parity, double value) {
    Kernels kernels = Kernels.getPreferred();
    kernels.sumMatchingFactors(
        values, value, lastStripeRows, lastStripeCoefficients[parity], lowSums, Kernels.ALIGNMENT);
    long lastSum = lowSums[0];
    kernels.sumMatchingFactors(
        values, value, firstRows, coefficients[parity], lowSums, Kernels.alignLength(lastStripe));
    lowSums[lastStripe] = lastSum;
    writers[parity].writeBlock(lowSums, stripeCount);
  }
}
