package io.ecstream.core.coding;

import io.ecstream.core.numeric.Float64;
import io.ecstream.core.numeric.Kernels;
import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;

/**
 * Splits each stripe into integer limbs, from its largest magnitude down until nothing remains, and
 * combines them into parity rows. One thread's scratch space: not thread-safe.
 */
final class ParityEncoder {
  private static final Kernels KERNELS = Kernels.getPreferred();

  private final ErasureCode code;
  private final double[] factors;
  private final ParityPiece[] pieces;

  /** The bits that one limb takes from a value, such that no combination overflows. */
  private final int payloadBits;

  private double[] values = {};
  private double[] residuals = {};
  private long[] sums = {};

  ParityEncoder(ErasureCode code) {
    this.code = code;
    factors = new double[code.getDataPieceCount() * Kernels.COMBINATION_COUNT];
    pieces = new ParityPiece[code.getParityPieceCount()];
    double maxGain = 0;
    for (int parity = 0; parity < pieces.length; parity++) {
      pieces[parity] = new ParityPiece();
      double gain = 0;
      for (int data = 0; data < code.getDataPieceCount(); data++) {
        int coefficient = ParityMatrix.getCoefficient(parity, data);
        factors[data * Kernels.COMBINATION_COUNT + parity] = coefficient;
        gain += Math.abs(coefficient);
      }
      maxGain = Math.max(maxGain, gain);
    }
    payloadBits = ParityPiece.LIMB_BITS - 1 - (Math.getExponent(maxGain) + 1);
  }

  /** Returns the parity pieces, which have equal sizes, or none if they are too large. */
  List<ByteBuffer> encodePieces(
      ByteBuffer rows, int rowCount, int featureCount, int maxPieceBytes) {
    int dataPieceCount = code.getDataPieceCount();
    int stripeCount = code.countPieceRows(dataPieceCount, rowCount);
    resetScratch(featureCount, stripeCount);
    int[] firstRows = new int[dataPieceCount + 1];
    Arrays.setAll(firstRows, piece -> code.getFirstRow(piece, rowCount));
    // One sequential copy is faster than reading k interleaved streams from memory.
    if (values.length < rowCount * featureCount) {
      values = new double[rowCount * featureCount];
    }
    LittleEndian.viewDoubles(rows).get(values, 0, rowCount * featureCount);
    for (int stripe = 0; stripe < stripeCount && fitsIn(maxPieceBytes); stripe++) {
      loadStripe(firstRows, stripe, featureCount);
      encodeStripe(stripe, featureCount);
    }
    List<ByteBuffer> encodedPieces = new ArrayList<>(pieces.length);
    if (fitsIn(maxPieceBytes)) {
      for (ParityPiece piece : pieces) {
        encodedPieces.add(piece.toBytes());
      }
    }
    return encodedPieces;
  }

  private boolean fitsIn(int maxPieceBytes) {
    return pieces[0].getByteCount() <= maxPieceBytes;
  }

  private void resetScratch(int featureCount, int stripeCount) {
    residuals = new double[code.getDataPieceCount() * Kernels.alignLength(featureCount)];
    sums = new long[Kernels.COMBINATION_COUNT * Kernels.alignLength(featureCount)];
    for (ParityPiece piece : pieces) {
      piece.resetPiece(featureCount, stripeCount);
    }
  }

  private void loadStripe(int[] firstRows, int stripe, int featureCount) {
    for (int piece = 0; piece < code.getDataPieceCount(); piece++) {
      int row = firstRows[piece] + stripe;
      int offset = piece * Kernels.alignLength(featureCount);
      if (row < firstRows[piece + 1]) {
        System.arraycopy(values, row * featureCount, residuals, offset, featureCount);
      } else {
        Arrays.fill(residuals, offset, offset + featureCount, 0);
      }
    }
  }

  private void encodeStripe(int stripe, int featureCount) {
    int length = Kernels.alignLength(featureCount);
    double maxResidual = KERNELS.findMaxMagnitude(residuals, residuals.length);
    if (!Double.isFinite(maxResidual)) {
      throw new IllegalArgumentException(
          "rows holds %s in stripe %d; only finite values can be encoded"
              .formatted(maxResidual, stripe));
    }
    while (maxResidual != 0) {
      int exponent =
          Math.max(findTopExponent(maxResidual) - payloadBits, Float64.LOWEST_BIT_EXPONENT);
      maxResidual = KERNELS.combineLimbs(residuals, length, exponent, factors, sums);
      for (int parity = 0; parity < pieces.length; parity++) {
        pieces[parity].addLimbRow(stripe, sums, parity * length, exponent);
      }
    }
  }

  /** Returns the smallest n with {@code magnitude < 2^n}, for subnormals too. */
  private static int findTopExponent(double magnitude) {
    return magnitude >= Double.MIN_NORMAL
        ? Math.getExponent(magnitude) + 1
        : Math.getExponent(magnitude * 0x1p64) + 1 - 64;
  }
}
