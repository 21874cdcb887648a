package io.ecstream.core.coding;

import io.ecstream.core.numeric.Float64;
import io.ecstream.core.numeric.Kernels;
import io.ecstream.core.numeric.LittleEndian;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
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
  private final double[][] factors;
  private final ParityPiece[] pieces;

  /** The bits that one limb takes from a value, such that no combination overflows. */
  private final int payloadBits;

  private double[] residuals = {};
  private double[] limbs = {};
  private long[] sums = {};

  ParityEncoder(ErasureCode code) {
    this.code = code;
    factors = new double[code.getParityPieceCount()][code.getDataPieceCount()];
    pieces = new ParityPiece[factors.length];
    double maxGain = 0;
    for (int parity = 0; parity < factors.length; parity++) {
      pieces[parity] = new ParityPiece();
      double gain = 0;
      for (int data = 0; data < code.getDataPieceCount(); data++) {
        factors[parity][data] = ParityMatrix.getCoefficient(parity, data);
        gain += Math.abs(factors[parity][data]);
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
    DoubleBuffer values = LittleEndian.viewDoubles(rows);
    for (int stripe = 0; stripe < stripeCount && fitsIn(maxPieceBytes); stripe++) {
      loadStripe(values, firstRows, stripe, featureCount);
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
    int capacity = code.getDataPieceCount() * featureCount + Kernels.ALIGNMENT;
    if (residuals.length != capacity) {
      residuals = new double[capacity];
      limbs = new double[capacity];
      sums = new long[Kernels.alignLength(featureCount)];
    }
    for (ParityPiece piece : pieces) {
      piece.resetPiece(featureCount, stripeCount);
    }
  }

  private void loadStripe(DoubleBuffer values, int[] firstRows, int stripe, int featureCount) {
    for (int piece = 0; piece < code.getDataPieceCount(); piece++) {
      int row = firstRows[piece] + stripe;
      int offset = piece * featureCount;
      if (row < firstRows[piece + 1]) {
        values.get(row * featureCount, residuals, offset, featureCount);
      } else {
        Arrays.fill(residuals, offset, offset + featureCount, 0);
      }
    }
  }

  private void encodeStripe(int stripe, int featureCount) {
    int length = Kernels.alignLength(code.getDataPieceCount() * featureCount);
    double maxResidual = KERNELS.findMaxMagnitude(residuals, length);
    if (!Double.isFinite(maxResidual)) {
      throw new IllegalArgumentException(
          "rows holds %s in stripe %d; only finite values can be encoded"
              .formatted(maxResidual, stripe));
    }
    while (maxResidual != 0) {
      int exponent =
          Math.max(findTopExponent(maxResidual) - payloadBits, Float64.LOWEST_BIT_EXPONENT);
      maxResidual = KERNELS.extractLimbs(residuals, limbs, length, exponent);
      for (int parity = 0; parity < pieces.length; parity++) {
        KERNELS.combineLimbs(limbs, featureCount, factors[parity], sums, sums.length);
        pieces[parity].addLimbRow(stripe, sums, exponent);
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
