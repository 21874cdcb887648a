package io.ecstream.core.coding;

import io.ecstream.core.numeric.ExactDotProduct;
import java.util.Arrays;

/**
 * The values of a parity piece that are not on their column's grid, and that count as zero in its
 * terms. Every value of a micro-batch can be one, so they are linked by stripe in primitive arrays.
 */
final class OffGridValues {
  /** Those of a data piece. */
  static final OffGridValues NONE = new OffGridValues(0);

  private static final int INITIAL_CAPACITY = 16;
  private static final int NO_INDEX = -1;

  private final int[] lastIndexesByStripe;
  private int[] previousIndexes = {};
  private char[] columns = {};
  private byte[] coefficients = {};
  private double[] values = {};
  private int size;

  OffGridValues(int stripeCount) {
    lastIndexesByStripe = new int[stripeCount];
    Arrays.fill(lastIndexesByStripe, NO_INDEX);
  }

  boolean isEmpty() {
    return size == 0;
  }

  void addValue(int stripe, int column, byte coefficient, double value) {
    if (size == values.length) {
      int capacity = Math.max(INITIAL_CAPACITY, 2 * size);
      previousIndexes = Arrays.copyOf(previousIndexes, capacity);
      columns = Arrays.copyOf(columns, capacity);
      coefficients = Arrays.copyOf(coefficients, capacity);
      values = Arrays.copyOf(values, capacity);
    }
    previousIndexes[size] = lastIndexesByStripe[stripe];
    columns[size] = (char) column;
    coefficients[size] = coefficient;
    values[size] = value;
    lastIndexesByStripe[stripe] = size++;
  }

  /** Adds the products of the values of {@code stripe} to the open sum of {@code product}. */
  void addProducts(int stripe, ExactDotProduct product) {
    for (int index = isEmpty() ? NO_INDEX : lastIndexesByStripe[stripe];
        index != NO_INDEX;
        index = previousIndexes[index]) {
      product.addMultiple(
          coefficients[index], values[index], columns[index] * ParityPiece.TERMS_PER_COLUMN);
    }
  }
}
