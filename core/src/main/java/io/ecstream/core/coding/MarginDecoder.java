package io.ecstream.core.coding;

import io.ecstream.core.numeric.FixedPointAccumulator;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Decodes a micro-batch from k replies. Each margin is first estimated with an error bound, and
 * computed exactly only if its rounding is then uncertain. One thread's scratch space: not
 * thread-safe.
 */
final class MarginDecoder {
  private final ErasureCode code;
  private final Reply[] replies;

  /** The dot products of the rows of the whole micro-batch. */
  private final SumEstimates estimates = new SumEstimates();

  private final SumEstimates lostEstimates = new SumEstimates();
  private final FixedPointAccumulator accumulator = new FixedPointAccumulator();

  MarginDecoder(ErasureCode code) {
    this.code = code;
    replies = new Reply[code.getDataPieceCount()];
    Arrays.setAll(replies, _ -> new Reply());
  }

  double[] decodeMargins(
      DecodingMatrix matrix,
      ByteBuffer[] replyBytes,
      int rowCount,
      double intercept,
      double @Nullable [] addends) {
    estimateProducts(matrix, replyBytes, rowCount);
    if (addends != null) {
      estimates.addTerms(addends, rowCount);
    }
    double[] margins = estimates.roundSums(intercept, rowCount);
    for (int row = 0; row < rowCount; row++) {
      if (Double.isNaN(margins[row])) {
        int divisor = accumulateProduct(matrix, row, code.countStripes(rowCount));
        accumulator.addProduct(intercept, divisor, 0);
        accumulator.addProduct(addends == null ? 0 : addends[row], divisor, 0);
        margins[row] = accumulator.drainQuotient(divisor);
      }
    }
    return margins;
  }

  private void estimateProducts(DecodingMatrix matrix, ByteBuffer[] replyBytes, int rowCount) {
    int stripeCount = code.countStripes(rowCount);
    estimates.reserveRows(replies.length * stripeCount);
    for (int index = 0; index < replies.length; index++) {
      int piece = matrix.receivedPieces[index];
      replies[index].readReply(
          replyBytes[index], code.countPieceRows(piece, rowCount), stripeCount);
      if (piece < code.getDataPieceCount()) {
        estimates.copySums(replies[index].estimates, piece * stripeCount, stripeCount);
      }
    }
    for (int lostIndex = 0; lostIndex < matrix.lostPieces.length; lostIndex++) {
      lostEstimates.clearSums(stripeCount);
      for (int index = 0; index < replies.length; index++) {
        lostEstimates.addMultiples(
            replies[index].estimates, matrix.factors[lostIndex][index], stripeCount);
      }
      lostEstimates.divideSums(matrix.determinant, stripeCount);
      estimates.copySums(lostEstimates, matrix.lostPieces[lostIndex] * stripeCount, stripeCount);
    }
  }

  /** Adds a multiple of the exact dot product of {@code row}, and returns the factor. */
  private int accumulateProduct(DecodingMatrix matrix, int row, int stripeCount) {
    int piece = row / stripeCount;
    int stripe = row % stripeCount;
    int lostIndex = Arrays.binarySearch(matrix.lostPieces, piece);
    if (lostIndex < 0) {
      replies[Arrays.binarySearch(matrix.receivedPieces, piece)].accumulateRow(
          stripe, 1, accumulator);
      return 1;
    }
    for (int index = 0; index < replies.length; index++) {
      replies[index].accumulateRow(stripe, matrix.factors[lostIndex][index], accumulator);
    }
    return matrix.determinant;
  }
}
