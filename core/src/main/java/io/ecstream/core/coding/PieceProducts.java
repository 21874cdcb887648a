package io.ecstream.core.coding;

import io.ecstream.core.numeric.ExactDotProduct;
import io.ecstream.core.numeric.FixedPointProducts;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.core.numeric.TermList;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;

/**
 * A processor's work: the exact dot product of each row of a piece with the weights, as a reply for
 * {@link ErasureCode#decodeMargins}. Scalar and thread-safe.
 *
 * <p>{@code coefficients} holds the weights and then the intercept, which the decoder adds.
 */
public final class PieceProducts {
  private PieceProducts() {}

  /** Returns the reply for a data piece of finite row-major float64 {@code rows}. */
  public static ByteBuffer computeDataProducts(ByteBuffer rows, double[] coefficients) {
    double[] weights = Arrays.copyOf(coefficients, coefficients.length - 1);
    LittleEndian.countRows(rows, weights.length);
    return computeProducts(LittleEndian.decodeDoubles(rows), weights, List.of());
  }

  /** Returns the reply for a piece of {@link ErasureCode#encodeParity}. */
  public static ByteBuffer computeParityProducts(ByteBuffer parityPiece, double[] coefficients) {
    int featureCount = coefficients.length - 1;
    ParityPiece piece = new ParityPiece(parityPiece, featureCount);
    double[] weights = new double[featureCount * ParityPiece.TERMS_PER_COLUMN];
    Arrays.setAll(weights, index -> coefficients[index / ParityPiece.TERMS_PER_COLUMN]);
    return computeProducts(piece.terms, weights, piece.offGridValues);
  }

  private static ByteBuffer computeProducts(
      double[] values, double[] weights, List<ParityPiece.OffGridValue> offGridValues) {
    Optional<FixedPointProducts> products =
        offGridValues.isEmpty() ? FixedPointProducts.tryCompute(values, weights) : Optional.empty();
    return products
        .map(Reply::writeFixedPointReply)
        .orElseGet(() -> computeTermLists(values, weights, offGridValues));
  }

  private static ByteBuffer computeTermLists(
      double[] values, double[] weights, List<ParityPiece.OffGridValue> offGridValues) {
    byte[] termCounts = new byte[values.length / weights.length];
    TermList terms = new TermList(termCounts.length * FixedPointProducts.DIGIT_COUNT);
    ExactDotProduct product = new ExactDotProduct(weights, weights.length, terms);
    int nextIndex = 0;
    for (int row = 0; row < termCounts.length; row++) {
      product.addRow(values, row * weights.length);
      while (nextIndex < offGridValues.size() && offGridValues.get(nextIndex).stripe() == row) {
        ParityPiece.OffGridValue value = offGridValues.get(nextIndex++);
        product.addMultiple(
            value.coefficient(), value.value(), value.column() * ParityPiece.TERMS_PER_COLUMN);
      }
      termCounts[row] = (byte) product.finishSum();
    }
    return Reply.writeTermListReply(termCounts, terms);
  }
}
