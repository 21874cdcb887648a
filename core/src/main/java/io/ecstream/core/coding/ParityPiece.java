package io.ecstream.core.coding;

import io.ecstream.core.numeric.TermMatrix;
import io.ecstream.packing.PackedReader;
import java.nio.ByteBuffer;

/**
 * Expands a parity piece of s stripes to float64 terms. Its wire format is:
 *
 * <pre>
 * varint  s
 * block   each stripe's sum of the coefficients of its rows
 * for each column:
 *   for each exception: int8 coefficient, varint stripe, float64 value
 *   uint8   0, which ends the exceptions
 *   varint  the top exponent of the {@link ColumnGrid}, zigzag-encoded
 *   uint8   dictionary size d
 *   if d = 0: two {@link DigitPlanes} with each stripe's combination of high limbs and of low limbs
 *   else:     two planes with the limbs of the d entries; then for each entry but the last, a block
 *             with each stripe's sum of the coefficients of the rows that have that value
 * </pre>
 */
final class ParityPiece {
  static final int END_OF_EXCEPTIONS = 0;

  /** A column's high and low limbs. */
  static final int TERMS_PER_COLUMN = 2;

  private final PackedReader reader;
  private final int stripeCount;
  private final OffGridValues offGridValues;
  private final long[] coefficientSums;
  private final long[] entrySums;
  private final long[] highs;
  private final long[] lows;
  private final long[] entryHighs = new long[ColumnDictionary.MAX_SIZE];
  private final long[] entryLows = new long[ColumnDictionary.MAX_SIZE];

  ParityPiece(ByteBuffer bytes) {
    reader = new PackedReader(bytes);
    stripeCount = reader.readCount("the stripe count", Integer.MAX_VALUE);
    coefficientSums = reader.readBlock(stripeCount);
    offGridValues = new OffGridValues(stripeCount);
    entrySums = new long[stripeCount];
    highs = new long[stripeCount];
    lows = new long[stripeCount];
  }

  /**
   * Fills {@code matrix} with the {@link #TERMS_PER_COLUMN} terms of each column, and returns the
   * remaining values.
   */
  OffGridValues readTerms(double[] coefficients, TermMatrix matrix) {
    int featureCount = coefficients.length - 1;
    matrix.resetColumns(stripeCount, featureCount * TERMS_PER_COLUMN);
    for (int column = 0; column < featureCount; column++) {
      readExceptions(column);
      ColumnGrid grid = new ColumnGrid((int) reader.readSignedVarint());
      readLimbs();
      matrix.addColumn(highs, grid.getHighExponent(), coefficients[column]);
      matrix.addColumn(lows, grid.getLowExponent(), coefficients[column]);
    }
    reader.requireEnd();
    return offGridValues;
  }

  private void readExceptions(int column) {
    for (byte coefficient = (byte) reader.readByte();
        coefficient != END_OF_EXCEPTIONS;
        coefficient = (byte) reader.readByte()) {
      int stripe = reader.readCount("a stripe", stripeCount - 1);
      offGridValues.addValue(
          stripe, column, coefficient, Double.longBitsToDouble(reader.readLong()));
    }
  }

  private void readLimbs() {
    int entryCount = reader.readCount("a dictionary size", ColumnDictionary.MAX_SIZE);
    if (entryCount == 0) {
      DigitPlanes.readPlane(reader, highs, stripeCount);
      DigitPlanes.readPlane(reader, lows, stripeCount);
      return;
    }
    DigitPlanes.readPlane(reader, entryHighs, entryCount);
    DigitPlanes.readPlane(reader, entryLows, entryCount);
    // Starts as if every row had the last entry, and adds the difference of each other entry.
    int last = entryCount - 1;
    setLimbs(entryHighs[last], entryLows[last]);
    for (int entry = 0; entry < last; entry++) {
      long base = reader.readCodes(entrySums, stripeCount);
      addLimbs(base, entryHighs[entry] - entryHighs[last], entryLows[entry] - entryLows[last]);
    }
  }

  private void setLimbs(long high, long low) {
    for (int stripe = 0; stripe < stripeCount; stripe++) {
      long factor = coefficientSums[stripe];
      highs[stripe] = high * factor;
      lows[stripe] = low * factor;
    }
  }

  private void addLimbs(long base, long high, long low) {
    for (int stripe = 0; stripe < stripeCount; stripe++) {
      long factor = base + entrySums[stripe];
      highs[stripe] += high * factor;
      lows[stripe] += low * factor;
    }
  }
}
