package io.ecstream.core.coding;

import java.util.Arrays;

/**
 * The integer coefficients of the parity pieces. A k+r code uses the first r rows and k columns.
 *
 * <p>Every square submatrix is nonsingular, so any k pieces determine the others. Each column is
 * the smallest that keeps this true. The first column is all ones, so k = 1 is replication.
 */
final class ParityMatrix {
  private static final int[][] COEFFICIENTS = {
    {1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1, 1},
    {1, -1, 2, -2, 3, -3, 4, -4, 5, -5, 6, -6, 7, -7, 8, -8},
    {1, -2, -1, 2, -4, 5, 3, -6, -8, 4, -5, -3, 8, -9, 9, -13},
    {1, 2, -2, -1, 5, 4, -5, -3, 3, -6, -7, 11, 6, -4, 10, 15}
  };

  private ParityMatrix() {}

  static double[] copyRow(int parityIndex, int dataPieceCount) {
    return Arrays.stream(COEFFICIENTS[parityIndex], 0, dataPieceCount).asDoubleStream().toArray();
  }

  static int getCoefficient(int parityIndex, int dataIndex) {
    return COEFFICIENTS[parityIndex][dataIndex];
  }
}
