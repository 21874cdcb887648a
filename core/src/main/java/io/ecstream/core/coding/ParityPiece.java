package io.ecstream.core.coding;

import io.ecstream.packing.PackedReader;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;

/**
 * A parity piece of s stripes, expanded to float64 terms. Its wire format is:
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

  /** A value that is not on its column's grid, and that counts as zero in the {@link #terms}. */
  record OffGridValue(int stripe, int column, int coefficient, double value) {}

  final int stripeCount;

  /** Stripe by stripe, the {@link #TERMS_PER_COLUMN} terms of each column. */
  final double[] terms;

  /** Sorted by stripe. */
  final List<OffGridValue> offGridValues = new ArrayList<>();

  private final int termsPerStripe;
  private final long[] coefficientSums;

  ParityPiece(ByteBuffer bytes, int featureCount) {
    PackedReader reader = new PackedReader(bytes);
    termsPerStripe = featureCount * TERMS_PER_COLUMN;
    stripeCount = reader.readCount("the stripe count", Integer.MAX_VALUE / termsPerStripe);
    coefficientSums = reader.readBlock(stripeCount);
    terms = new double[stripeCount * termsPerStripe];
    for (int column = 0; column < featureCount; column++) {
      readExceptions(reader, column);
      readColumn(reader, column);
    }
    reader.requireEnd();
    offGridValues.sort(Comparator.comparingInt(OffGridValue::stripe));
  }

  private void readExceptions(PackedReader reader, int column) {
    for (int coefficient = (byte) reader.readByte();
        coefficient != END_OF_EXCEPTIONS;
        coefficient = (byte) reader.readByte()) {
      int stripe = reader.readCount("a stripe", stripeCount - 1);
      offGridValues.add(
          new OffGridValue(
              stripe, column, coefficient, Double.longBitsToDouble(reader.readLong())));
    }
  }

  private void readColumn(PackedReader reader, int column) {
    ColumnGrid grid = new ColumnGrid((int) reader.readSignedVarint());
    int entryCount = reader.readCount("a dictionary size", ColumnDictionary.MAX_SIZE);
    long[] highs = DigitPlanes.readPlane(reader, entryCount == 0 ? stripeCount : entryCount);
    long[] lows = DigitPlanes.readPlane(reader, highs.length);
    if (entryCount > 0) {
      long[][] entrySums = new long[entryCount - 1][];
      Arrays.setAll(entrySums, _ -> reader.readBlock(stripeCount));
      highs = combineEntries(highs, entrySums);
      lows = combineEntries(lows, entrySums);
    }
    double highUnit = grid.getHighUnit();
    double lowUnit = grid.getLowUnit();
    for (int stripe = 0; stripe < stripeCount; stripe++) {
      int offset = stripe * termsPerStripe + column * TERMS_PER_COLUMN;
      terms[offset] = (double) highs[stripe] * highUnit;
      terms[offset + 1] = (double) lows[stripe] * lowUnit;
    }
  }

  /** Starts as if every row had the last entry, and adds the difference of each other entry. */
  private long[] combineEntries(long[] limbs, long[][] entrySums) {
    long lastLimb = limbs[entrySums.length];
    long[] sums = new long[stripeCount];
    for (int stripe = 0; stripe < stripeCount; stripe++) {
      sums[stripe] = lastLimb * coefficientSums[stripe];
    }
    for (int entry = 0; entry < entrySums.length; entry++) {
      long difference = limbs[entry] - lastLimb;
      long[] factors = entrySums[entry];
      for (int stripe = 0; stripe < stripeCount; stripe++) {
        sums[stripe] += difference * factors[stripe];
      }
    }
    return sums;
  }
}
