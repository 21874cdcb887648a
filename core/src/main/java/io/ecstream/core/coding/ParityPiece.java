package io.ecstream.core.coding;

import io.ecstream.core.numeric.DigitPlanes;
import io.ecstream.core.numeric.TermMatrix;
import io.ecstream.core.numeric.ValueRange;
import io.ecstream.packing.ColumnReader;
import io.ecstream.packing.PackedReader;
import java.nio.ByteBuffer;

/**
 * Expands a parity piece of s stripes to float64 terms. Its wire format is:
 *
 * <pre>
 * varint  s
 * plane   each stripe's sum of the coefficients of its rows, as {@link DigitPlanes}
 * for each column:
 *   for each exception: int8 coefficient, varint stripe, float64 value
 *   uint8   0, which ends the exceptions
 *   varint  the top exponent of the {@link ColumnGrid}, zigzag-encoded
 *   uint8   dictionary size d
 *   if d = 0: two planes with each stripe's combination of high limbs and of low limbs
 *   else:     the first entry as a float64; then each other entry, followed by a plane with each
 *             stripe's sum of the coefficients of the rows that have that value
 * </pre>
 */
final class ParityPiece {
  static final int END_OF_EXCEPTIONS = 0;

  /** A column's high and low limbs. */
  static final int TERMS_PER_COLUMN = 2;

  private final PackedReader reader;
  private final TermMatrix matrix;
  private final int stripeCount;
  private final OffGridValues offGridValues;
  private final double[] coefficientSums;
  private final double maxCoefficientSum;
  private final double[] entrySums;

  ParityPiece(ByteBuffer bytes, TermMatrix matrix) {
    this.matrix = matrix;
    reader = new PackedReader(bytes);
    stripeCount = reader.readCount("the stripe count", Integer.MAX_VALUE);
    coefficientSums = new double[stripeCount + ColumnReader.PADDING];
    maxCoefficientSum =
        DigitPlanes.readPlane(reader, 0, coefficientSums, stripeCount).maxMagnitude();
    offGridValues = new OffGridValues(stripeCount);
    entrySums = new double[coefficientSums.length];
  }

  /**
   * Fills the matrix with the {@link #TERMS_PER_COLUMN} terms of each column, and returns the
   * remaining values.
   */
  OffGridValues readTerms(double[] coefficients) {
    int featureCount = coefficients.length - 1;
    matrix.resizeMatrix(stripeCount, featureCount * TERMS_PER_COLUMN);
    for (int column = 0; column < featureCount; column++) {
      readColumn(column, coefficients[column]);
    }
    reader.requireEnd();
    return offGridValues;
  }

  private void readColumn(int column, double weight) {
    readExceptions(column);
    ColumnGrid grid = new ColumnGrid((int) reader.readSignedVarint());
    int entryCount = reader.readCount("a dictionary size", ColumnDictionary.MAX_SIZE);
    int term = column * TERMS_PER_COLUMN;
    if (entryCount == 0) {
      readLimbs(term, grid.getHighExponent(), weight);
      readLimbs(term + 1, grid.getLowExponent(), weight);
    } else {
      readDictionary(term, grid, entryCount, weight);
    }
  }

  private void readExceptions(int column) {
    for (byte coefficient = (byte) reader.readByte();
        coefficient != END_OF_EXCEPTIONS;
        coefficient = (byte) reader.readByte()) {
      int stripe = reader.readCount("a stripe", stripeCount - 1);
      offGridValues.addValue(stripe, column, coefficient, readValue());
    }
  }

  private void readLimbs(int term, int unitExponent, double weight) {
    matrix.describeColumn(
        term,
        DigitPlanes.readPlane(reader, unitExponent, matrix.getColumn(term), stripeCount),
        weight);
  }

  /**
   * Starts as if every row had the first entry, and adds the difference of each other entry. Every
   * partial sum is a combination of limbs, so none rounds.
   */
  private void readDictionary(int term, ColumnGrid grid, int entryCount, double weight) {
    double[] highs = matrix.getColumn(term);
    double[] lows = matrix.getColumn(term + 1);
    ValueRange.Builder entryRange = new ValueRange.Builder();
    double firstEntry = readValue();
    entryRange.addValue(firstEntry);
    double firstHigh = grid.roundToHighLimb(firstEntry);
    double firstLow = firstEntry - firstHigh;
    setLimbs(highs, lows, firstHigh, firstLow);
    double maxHigh = Math.abs(firstHigh) * maxCoefficientSum;
    double maxLow = Math.abs(firstLow) * maxCoefficientSum;
    for (int index = 1; index < entryCount; index++) {
      double entry = readValue();
      entryRange.addValue(entry);
      double high = grid.roundToHighLimb(entry);
      double highStep = high - firstHigh;
      double lowStep = (entry - high) - firstLow;
      double maxSum = DigitPlanes.readPlane(reader, 0, entrySums, stripeCount).maxMagnitude();
      addLimbs(highs, lows, highStep, lowStep);
      maxHigh += Math.abs(highStep) * maxSum;
      maxLow += Math.abs(lowStep) * maxSum;
    }
    matrix.describeColumn(term, new ValueRange(maxHigh, grid.getHighExponent()), weight);
    matrix.describeColumn(
        term + 1, new ValueRange(maxLow, entryRange.build().lowestBitExponent()), weight);
  }

  private double readValue() {
    return Double.longBitsToDouble(reader.readLong());
  }

  private void setLimbs(double[] highs, double[] lows, double high, double low) {
    for (int stripe = 0; stripe < stripeCount; stripe++) {
      double factor = coefficientSums[stripe];
      highs[stripe] = high * factor;
      lows[stripe] = low * factor;
    }
  }

  private void addLimbs(double[] highs, double[] lows, double high, double low) {
    for (int stripe = 0; stripe < stripeCount; stripe++) {
      double factor = entrySums[stripe];
      highs[stripe] = Math.fma(high, factor, highs[stripe]);
      lows[stripe] = Math.fma(low, factor, lows[stripe]);
    }
  }
}
