package io.ecstream.core.coding;

import io.ecstream.core.numeric.ExactDotProduct;
import io.ecstream.core.numeric.FixedPointProducts;
import io.ecstream.core.numeric.TermList;
import io.ecstream.core.numeric.TermMatrix;
import io.ecstream.packing.ColumnReader;
import java.nio.ByteBuffer;
import java.util.Optional;

/**
 * A processor's work: the exact dot product of each row of a piece with the weights, as a reply for
 * {@link ErasureCode#decodeMargins}. Scalar and thread-safe.
 *
 * <p>{@code coefficients} holds the weights and then the intercept, which the decoder adds.
 */
public final class PieceProducts {
  private static final ThreadLocal<TermMatrix> MATRICES = ThreadLocal.withInitial(TermMatrix::new);

  private PieceProducts() {}

  /** Returns the reply for a data piece of finite values. */
  public static ByteBuffer computeDataProducts(ColumnReader columns, double[] coefficients) {
    if (columns.getColumnCount() != coefficients.length - 1) {
      throw new IllegalArgumentException(
          "the piece has %d columns, but the model has %d weights"
              .formatted(columns.getColumnCount(), coefficients.length - 1));
    }
    TermMatrix matrix = MATRICES.get();
    matrix.resetColumns(columns.getRowCount(), columns.getColumnCount());
    for (int column = 0; column < columns.getColumnCount(); column++) {
      matrix.addColumn(columns, coefficients[column]);
    }
    return computeProducts(matrix, new OffGridValues(columns.getRowCount()));
  }

  /** Returns the reply for a piece of {@link ErasureCode#encodeParity}. */
  public static ByteBuffer computeParityProducts(ByteBuffer parityPiece, double[] coefficients) {
    TermMatrix matrix = MATRICES.get();
    return computeProducts(matrix, new ParityPiece(parityPiece).readTerms(coefficients, matrix));
  }

  private static ByteBuffer computeProducts(TermMatrix matrix, OffGridValues offGridValues) {
    Optional<FixedPointProducts> products =
        offGridValues.isEmpty() ? FixedPointProducts.tryCompute(matrix) : Optional.empty();
    return products
        .map(Reply::writeFixedPointReply)
        .orElseGet(() -> computeTermLists(matrix, offGridValues));
  }

  private static ByteBuffer computeTermLists(TermMatrix matrix, OffGridValues offGridValues) {
    double[] weights = matrix.copyWeights();
    double[] values = new double[weights.length];
    byte[] termCounts = new byte[matrix.getRowCount()];
    TermList terms = new TermList(termCounts.length * FixedPointProducts.DIGIT_COUNT);
    ExactDotProduct product = new ExactDotProduct(weights, weights.length, terms);
    for (int row = 0; row < termCounts.length; row++) {
      matrix.copyRow(row, values);
      product.addRow(values, 0);
      offGridValues.addProducts(row, product);
      termCounts[row] = (byte) product.finishSum();
    }
    return Reply.writeTermListReply(termCounts, terms);
  }
}
