package io.ecstream.core.coding;

import io.ecstream.core.numeric.ExactDotProduct;
import io.ecstream.core.numeric.FixedPointProducts;
import io.ecstream.core.numeric.StandardizedColumns;
import io.ecstream.core.numeric.TermList;
import io.ecstream.core.numeric.TermMatrix;
import io.ecstream.packing.PackedWriter;
import java.nio.ByteBuffer;

/**
 * A processor's work: the exact dot product of each row of a piece with the weights, as a reply for
 * {@link ErasureCode#decodeMargins}. The methods are thread-safe.
 *
 * <p>{@code coefficients} holds the weights and then the intercept, which the decoder adds.
 */
public final class PieceProducts {
  private static final ThreadLocal<PieceProducts> INSTANCES =
      ThreadLocal.withInitial(PieceProducts::new);

  private final TermMatrix matrix = new TermMatrix();
  private final FixedPointProducts products = new FixedPointProducts();
  private final PackedWriter writer = new PackedWriter(0);

  private PieceProducts() {}

  /** Returns the reply for a data piece of finite values. */
  public static ByteBuffer computeDataProducts(StandardizedColumns columns, double[] coefficients) {
    if (columns.getColumnCount() != coefficients.length - 1) {
      throw new IllegalArgumentException(
          "the piece has %d columns, but the model has %d weights"
              .formatted(columns.getColumnCount(), coefficients.length - 1));
    }
    PieceProducts instance = INSTANCES.get();
    instance.matrix.readColumns(columns, coefficients);
    return instance.computeReply(OffGridValues.NONE);
  }

  /** Returns the reply for a piece of {@link ErasureCode#encodeParity}. */
  public static ByteBuffer computeParityProducts(ByteBuffer parityPiece, double[] coefficients) {
    PieceProducts instance = INSTANCES.get();
    return instance.computeReply(
        new ParityPiece(parityPiece, instance.matrix).readTerms(coefficients));
  }

  private ByteBuffer computeReply(OffGridValues offGridValues) {
    return offGridValues.isEmpty() && products.tryCompute(matrix)
        ? Reply.writeFixedPointReply(products, writer)
        : computeTermLists(offGridValues);
  }

  private ByteBuffer computeTermLists(OffGridValues offGridValues) {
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
