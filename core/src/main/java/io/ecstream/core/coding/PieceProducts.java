package io.ecstream.core.coding;

import io.ecstream.core.numeric.ExactDotProduct;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.core.numeric.TermList;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;

/**
 * A processor's work: the exact dot product of each row of a piece with the weights, as a reply for
 * {@link ErasureCode#decodeMargins}. Scalar and thread-safe.
 *
 * <p>{@code coefficients} holds the weights and then the intercept, which the decoder adds.
 */
public final class PieceProducts {
  private static final int TYPICAL_DATA_TERMS = 3;
  private static final int TYPICAL_PARITY_TERMS = 6;
  private static final ThreadLocal<ParityPiece> PARITY_PIECES =
      ThreadLocal.withInitial(ParityPiece::new);

  private PieceProducts() {}

  /** Returns the reply for a data piece of finite row-major float64 {@code rows}. */
  public static ByteBuffer computeDataProducts(ByteBuffer rows, double[] coefficients) {
    int featureCount = coefficients.length - 1;
    byte[] termCounts = new byte[LittleEndian.countRows(rows, featureCount)];
    TermList terms = new TermList(termCounts.length * TYPICAL_DATA_TERMS);
    ExactDotProduct product = new ExactDotProduct(coefficients, featureCount, terms);
    DoubleBuffer source = LittleEndian.viewDoubles(rows);
    double[] values = new double[featureCount];
    for (int row = 0; row < termCounts.length; row++) {
      source.get(row * featureCount, values);
      product.addRow(values, 0, 0);
      termCounts[row] = (byte) product.finishSum();
    }
    return Reply.writeReply(termCounts, terms);
  }

  /** Returns the reply for a piece of {@link ErasureCode#encodeParity}. */
  public static ByteBuffer computeParityProducts(ByteBuffer parityPiece, double[] coefficients) {
    if (ParityPiece.isReplica(parityPiece)) {
      return computeDataProducts(ParityPiece.getReplicaRows(parityPiece), coefficients);
    }
    int featureCount = coefficients.length - 1;
    ParityPiece piece = PARITY_PIECES.get();
    piece.readBytes(parityPiece, featureCount);
    byte[] termCounts = new byte[piece.getStripeCount()];
    TermList terms = new TermList(termCounts.length * TYPICAL_PARITY_TERMS);
    ExactDotProduct product = new ExactDotProduct(coefficients, featureCount, terms);
    double[] values = new double[featureCount];
    int limbRow = 0;
    for (int stripe = 0; stripe < termCounts.length; stripe++) {
      for (int end = limbRow + piece.countLimbRows(stripe); limbRow < end; limbRow++) {
        int exponent = piece.getLimbRow(limbRow, values);
        product.addRow(values, 0, exponent);
      }
      termCounts[stripe] = (byte) product.finishSum();
    }
    return Reply.writeReply(termCounts, terms);
  }
}
