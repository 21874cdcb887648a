package io.ecstream.core.coding;

import java.util.stream.IntStream;

/**
 * Expresses each lost data piece as an integer combination of k received pieces, divided by a
 * positive determinant (Cramer's rule). Immutable.
 */
final class DecodingMatrix {
  /** The received pieces, in ascending order. */
  final int[] receivedPieces;

  final int[] lostPieces;

  /** Indexed like {@link #lostPieces} and then like {@link #receivedPieces}. */
  final double[][] factors;

  final int determinant;

  /** Solves for the k received pieces whose bits are set in {@code pieceMask}. */
  DecodingMatrix(int dataPieceCount, int pieceMask) {
    receivedPieces =
        IntStream.range(0, Integer.SIZE).filter(piece -> (pieceMask >> piece & 1) != 0).toArray();
    lostPieces =
        IntStream.range(0, dataPieceCount).filter(piece -> (pieceMask >> piece & 1) == 0).toArray();
    int lostCount = lostPieces.length;
    int[][] lostColumns = new int[lostCount][];
    for (int lost = 0; lost < lostCount; lost++) {
      lostColumns[lost] = getCheckColumn(lostPieces[lost]);
    }
    int signedDeterminant = computeDeterminant(lostColumns, 0, 0);
    determinant = Math.abs(signedDeterminant);
    factors = new double[lostCount][dataPieceCount];
    for (int lost = 0; lost < lostCount; lost++) {
      int[][] columns = lostColumns.clone();
      for (int received = 0; received < dataPieceCount; received++) {
        columns[lost] = getCheckColumn(receivedPieces[received]);
        factors[lost][received] =
            -Integer.signum(signedDeterminant) * computeDeterminant(columns, 0, 0);
      }
    }
  }

  /** Returns the coefficients of a piece in "combination - parity = 0" for each received parity. */
  private int[] getCheckColumn(int piece) {
    int dataPieceCount = receivedPieces.length;
    int[] column = new int[lostPieces.length];
    for (int row = 0; row < column.length; row++) {
      int parityPiece = receivedPieces[dataPieceCount - column.length + row];
      if (piece < dataPieceCount) {
        column[row] = ParityMatrix.getCoefficient(parityPiece - dataPieceCount, piece);
      } else if (piece == parityPiece) {
        column[row] = -1;
      }
    }
    return column;
  }

  /** Expands the minor without the columns before {@code column} and the rows in the mask. */
  private static int computeDeterminant(int[][] columns, int column, int removedRowMask) {
    if (column == columns.length) {
      return 1;
    }
    int sum = 0;
    int sign = 1;
    for (int row = 0; row < columns.length; row++) {
      if ((removedRowMask >> row & 1) == 0) {
        int minor = computeDeterminant(columns, column + 1, removedRowMask | 1 << row);
        sum += sign * columns[column][row] * minor;
        sign = -sign;
      }
    }
    return sum;
  }
}
