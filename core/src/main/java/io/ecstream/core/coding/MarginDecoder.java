package io.ecstream.core.coding;

import io.ecstream.core.numeric.FixedPointAccumulator;
import java.nio.ByteBuffer;
import java.util.Arrays;

/**
 * Decodes a micro-batch from k replies. Each margin is first estimated with an error bound, and
 * computed exactly only if its rounding is then uncertain. One thread's scratch space: not
 * thread-safe.
 */
final class MarginDecoder {
  private final ErasureCode code;
  private final Reply[] replies;
  private final SumEstimates lostEstimates = new SumEstimates();
  private final FixedPointAccumulator accumulator = new FixedPointAccumulator();

  MarginDecoder(ErasureCode code) {
    this.code = code;
    replies = new Reply[code.getDataPieceCount()];
    Arrays.setAll(replies, _ -> new Reply());
  }

  double[] decodeMargins(
      DecodingMatrix matrix, ByteBuffer[] replyBytes, int rowCount, double intercept) {
    double[] margins = new double[rowCount];
    for (int index = 0; index < replies.length; index++) {
      int piece = matrix.receivedPieces[index];
      replies[index].readReply(
          replyBytes[index], code.countPieceRows(piece, rowCount), code.countStripes(rowCount));
      if (piece < code.getDataPieceCount()) {
        decodeReceivedPiece(piece, replies[index], intercept, margins);
      }
    }
    for (int index = 0; index < matrix.lostPieces.length; index++) {
      decodeLostPiece(matrix, index, intercept, margins);
    }
    return margins;
  }

  private void decodeReceivedPiece(int piece, Reply reply, double intercept, double[] margins) {
    int firstRow = code.getFirstRow(piece, margins.length);
    int rowCount = code.countPieceRows(piece, margins.length);
    for (int row = 0; row < rowCount; row++) {
      double margin = reply.estimates.roundSum(row, intercept);
      if (Double.isNaN(margin)) {
        reply.accumulateRow(row, 1, accumulator);
        margin = drainMargin(intercept, 1);
      }
      margins[firstRow + row] = margin;
    }
  }

  private void decodeLostPiece(
      DecodingMatrix matrix, int lostIndex, double intercept, double[] margins) {
    int firstRow = code.getFirstRow(matrix.lostPieces[lostIndex], margins.length);
    int rowCount = code.countPieceRows(matrix.lostPieces[lostIndex], margins.length);
    double[] factors = matrix.factors[lostIndex];
    lostEstimates.clearSums(rowCount);
    for (int index = 0; index < replies.length; index++) {
      lostEstimates.addMultiples(replies[index].estimates, factors[index], rowCount);
    }
    lostEstimates.divideSums(matrix.determinant, rowCount);
    for (int row = 0; row < rowCount; row++) {
      double margin = lostEstimates.roundSum(row, intercept);
      if (Double.isNaN(margin)) {
        for (int index = 0; index < replies.length; index++) {
          replies[index].accumulateRow(row, factors[index], accumulator);
        }
        margin = drainMargin(intercept, matrix.determinant);
      }
      margins[firstRow + row] = margin;
    }
  }

  private double drainMargin(double intercept, int divisor) {
    accumulator.addProduct(intercept, divisor, 0);
    return accumulator.drainQuotient(divisor);
  }
}
