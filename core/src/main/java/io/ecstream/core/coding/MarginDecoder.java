package io.ecstream.core.coding;

import io.ecstream.core.numeric.FixedPointAccumulator;
import io.ecstream.core.numeric.Float64;
import java.nio.ByteBuffer;

/**
 * Decodes one micro-batch from k replies. Each margin is first estimated in double-double
 * arithmetic with an error bound, and computed exactly only if its rounding is then uncertain.
 */
final class MarginDecoder {
  /**
   * Bounds twice the error of an estimate, relative to the sum of the magnitudes of its terms. A
   * compensated sum of n terms errs by n^2 * 2^-106, and a row has at most 56 unscaled terms.
   */
  private static final double RELATIVE_ERROR_BOUND = 0x1p-90;

  private final ErasureCode code;
  private final DecodingMatrix matrix;
  private final Reply[] replies;
  private final double intercept;
  private final double[] margins;
  private final FixedPointAccumulator accumulator = new FixedPointAccumulator();

  MarginDecoder(
      ErasureCode code,
      DecodingMatrix matrix,
      ByteBuffer[] replyBytes,
      int rowCount,
      double intercept) {
    this.code = code;
    this.matrix = matrix;
    this.intercept = intercept;
    margins = new double[rowCount];
    replies = new Reply[replyBytes.length];
    int stripeCount = code.countPieceRows(code.getDataPieceCount(), rowCount);
    for (int index = 0; index < replies.length; index++) {
      int pieceRowCount = code.countPieceRows(matrix.receivedPieces[index], rowCount);
      replies[index] = new Reply(replyBytes[index], pieceRowCount, stripeCount);
    }
  }

  double[] decodeMargins() {
    for (int index = 0; index < replies.length - matrix.lostPieces.length; index++) {
      decodeReceivedPiece(matrix.receivedPieces[index], replies[index]);
    }
    for (int index = 0; index < matrix.lostPieces.length; index++) {
      decodeLostPiece(matrix.lostPieces[index], matrix.factors[index]);
    }
    return margins;
  }

  private void decodeReceivedPiece(int piece, Reply reply) {
    int firstRow = code.getFirstRow(piece, margins.length);
    int rowCount = code.countPieceRows(piece, margins.length);
    for (int row = 0; row < rowCount; row++) {
      double errorBound = reply.magnitudes[row] * RELATIVE_ERROR_BOUND;
      double margin =
          Float64.roundIfCertain(reply.highs[row], reply.lows[row], intercept, errorBound);
      margins[firstRow + row] = Double.isNaN(margin) ? computeReceivedMargin(reply, row) : margin;
    }
  }

  private void decodeLostPiece(int piece, double[] factors) {
    int firstRow = code.getFirstRow(piece, margins.length);
    int rowCount = code.countPieceRows(piece, margins.length);
    for (int row = 0; row < rowCount; row++) {
      double margin = estimateLostMargin(factors, row);
      margins[firstRow + row] = Double.isNaN(margin) ? computeLostMargin(factors, row) : margin;
    }
  }

  private double estimateLostMargin(double[] factors, int row) {
    double high = 0;
    double low = 0;
    double magnitude = 0;
    for (int index = 0; index < replies.length; index++) {
      Reply reply = replies[index];
      double factor = factors[index];
      double product = factor * reply.highs[row];
      double productError = Math.fma(factor, reply.highs[row], -product);
      double sum = high + product;
      low +=
          Float64.computeSumError(high, product, sum)
              + Math.fma(factor, reply.lows[row], productError);
      high = sum;
      magnitude += Math.abs(factor) * reply.magnitudes[row];
    }
    double divisor = matrix.determinant;
    double quotient = high / divisor;
    double correction = (Math.fma(-quotient, divisor, high) + low) / divisor;
    return Float64.roundIfCertain(
        quotient, correction, intercept, magnitude * (RELATIVE_ERROR_BOUND / divisor));
  }

  private double computeReceivedMargin(Reply reply, int row) {
    reply.accumulateRow(row, 1, accumulator);
    accumulator.addProduct(intercept, 1, 0);
    return accumulator.drainQuotient(1);
  }

  private double computeLostMargin(double[] factors, int row) {
    for (int index = 0; index < replies.length; index++) {
      replies[index].accumulateRow(row, factors[index], accumulator);
    }
    accumulator.addProduct(intercept, matrix.determinant, 0);
    return accumulator.drainQuotient(matrix.determinant);
  }
}
