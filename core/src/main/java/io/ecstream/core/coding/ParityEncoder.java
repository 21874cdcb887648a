package io.ecstream.core.coding;

import io.ecstream.core.numeric.DigitPlanes;
import io.ecstream.core.numeric.Kernels;
import io.ecstream.core.numeric.StandardizedColumns;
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
  private final int[] firstRows;
  private final ColumnDictionary dictionary = new ColumnDictionary();
  private int rowCount;
  private int stripeCount;

  /** A column, with room for a row of each data piece in each stripe. */
  private double[] values = {};

  private long[] highSums = {};
  private long[] lowSums = {};

  ParityEncoder(ErasureCode code) {
    this.code = code;
    firstRows = new int[code.getDataPieceCount()];
    writers = new PackedWriter[code.getParityPieceCount()];
    Arrays.setAll(writers, _ -> new PackedWriter(0));
    coefficients = new double[writers.length][];
    Arrays.setAll(coefficients, parity -> ParityMatrix.copyRow(parity, code.getDataPieceCount()));
  }

  List<ByteBuffer> encodePieces(StandardizedColumns columns) {
    resetScratch(columns.getRowCount());
    Arrays.fill(values, 0, rowCount, 0);
    fillMissingRows(Double.NaN);
    for (int parity = 0; parity < writers.length; parity++) {
      writers[parity].clearBytes();
      writers[parity].writeVarint(stripeCount);
      writeCoefficientSums(parity, 0);
    }
    for (int column = 0; column < columns.getColumnCount(); column++) {
      ColumnGrid grid = writeGrid(column, columns.readBoundedColumn(values));
      int entryCount = findEntries(columns, grid);
      if (entryCount > 0 && entryCount < stripeCount) {
        writeDictionaryColumn(entryCount);
      } else {
        writeGridColumn(grid);
      }
    }
    return Arrays.stream(writers).map(PackedWriter::toBuffer).toList();
  }

  /** Does {@link ColumnDictionary#findEntries}, without a scan for a flag that has no exception. */
  private int findEntries(StandardizedColumns columns, ColumnGrid grid) {
    double[] entries = dictionary.entries;
    return columns.tryReadFlagValues(entries)
            && grid.containsValue(entries[0])
            && grid.containsValue(entries[1])
        ? 2
        : dictionary.findEntries(values, rowCount);
  }

  private void resetScratch(int rowCount) {
    this.rowCount = rowCount;
    stripeCount = code.countStripes(rowCount);
    Arrays.setAll(firstRows, piece -> piece * stripeCount);
    if (highSums.length < stripeCount + ColumnReader.PADDING) {
      values = new double[firstRows.length * stripeCount + ColumnReader.PADDING];
      highSums = new long[stripeCount + ColumnReader.PADDING];
      lowSums = new long[stripeCount + ColumnReader.PADDING];
    }
  }

  /** Sets the rows that the last data pieces lack. */
  private void fillMissingRows(double value) {
    Arrays.fill(values, rowCount, firstRows.length * stripeCount, value);
  }

  /** Writes the column's exceptions, which become zeros in {@link #values}, and its grid. */
  private ColumnGrid writeGrid(int column, ValueRange bounds) {
    ColumnGrid grid = ColumnGrid.createGrid(bounds.maxMagnitude());
    if (!grid.containsRange(bounds)) {
      grid = measureGrid(column);
    }
    for (PackedWriter writer : writers) {
      writer.writeByte(ParityPiece.END_OF_EXCEPTIONS);
      writer.writeSignedVarint(grid.topExponent());
    }
    return grid;
  }

  /** Returns the grid that fits the values best, and writes its exceptions. */
  private ColumnGrid measureGrid(int column) {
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
    return grid;
  }

  private void writeExceptions(ColumnGrid grid) {
    for (int row = 0; row < rowCount; row++) {
      if (!grid.containsValue(values[row])) {
        for (int parity = 0; parity < writers.length; parity++) {
          writers[parity].writeByte(ParityMatrix.getCoefficient(parity, row / stripeCount));
          writers[parity].writeVarint(row % stripeCount);
          writers[parity].writeLong(Double.doubleToRawLongBits(values[row]));
        }
        values[row] = 0;
      }
    }
  }

  private void writeGridColumn(ColumnGrid grid) {
    fillMissingRows(0);
    for (int parity = 0; parity < writers.length; parity++) {
      grid.combineLimbs(values, firstRows, coefficients[parity], stripeCount, highSums, lowSums);
      writers[parity].writeByte(0);
      DigitPlanes.writePlane(highSums, stripeCount, writers[parity]);
      DigitPlanes.writePlane(lowSums, stripeCount, writers[parity]);
    }
  }

  private void writeDictionaryColumn(int entryCount) {
    fillMissingRows(Double.NaN);
    for (int parity = 0; parity < writers.length; parity++) {
      writers[parity].writeByte(entryCount);
      for (int entry = 0; entry < entryCount; entry++) {
        writers[parity].writeLong(Double.doubleToRawLongBits(dictionary.entries[entry]));
        if (entry > 0) {
          writeCoefficientSums(parity, dictionary.entries[entry]);
        }
      }
    }
  }

  /** Writes each stripe's sum of the coefficients of its rows that have {@code value}. */
  private void writeCoefficientSums(int parity, double value) {
    int length = Kernels.alignLength(stripeCount);
    Kernels.getPreferred()
        .sumMatchingFactors(values, value, firstRows, coefficients[parity], lowSums, length);
    DigitPlanes.writePlane(lowSums, stripeCount, writers[parity]);
  }
}
