package io.ecstream.core;

import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.coding.PieceProducts;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.packing.FloatMatrixCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;

/** A synthetic micro-batch in read-only heap buffers, with a model to score it. */
final class WarmUpBatch {
  /** Bounds the work on one micro-batch of a wide job. */
  private static final int MAX_VALUES = 8192;

  final int rowCount;
  final double[] coefficients;
  final ByteBuffer rows;
  final ByteBuffer labels;
  final ByteBuffer sampleWeights;
  private final ByteBuffer packedFeatures;

  private enum Content {
    NORMAL,
    ZERO_MODEL,
    ZERO_ROWS,
    ONE_HOT,
    OUTLIERS,
    EXTREMES
  }

  private WarmUpBatch(
      Job job, int rowCount, Content content, double labelShare, SplittableRandom random) {
    int featureCount = job.getFeatureCount();
    this.rowCount = rowCount;
    coefficients = new double[featureCount + 1];
    for (int index = 0; content != Content.ZERO_MODEL && index <= featureCount; index++) {
      coefficients[index] = random.nextDouble(-1, 1);
    }
    double[] values = new double[rowCount * featureCount];
    for (int index = 0; index < values.length; index++) {
      values[index] = drawValue(content, random);
    }
    double[] labelValues = new double[rowCount];
    double[] weightValues = new double[content == Content.OUTLIERS ? rowCount : 0];
    for (int row = 0; row < rowCount; row++) {
      labelValues[row] = random.nextDouble() < labelShare ? random.nextInt(2) : Double.NaN;
    }
    for (int row = 0; row < weightValues.length; row++) {
      weightValues[row] = Math.scalb(1.0, random.nextInt(20));
    }
    rows = LittleEndian.encodeDoubles(values).asReadOnlyBuffer();
    packedFeatures =
        FloatMatrixCodec.packMatrix(createRawFeatures(job, values, random), rowCount, featureCount)
            .asReadOnlyBuffer();
    labels = LittleEndian.encodeDoubles(labelValues).asReadOnlyBuffer();
    sampleWeights = LittleEndian.encodeDoubles(weightValues).asReadOnlyBuffer();
  }

  /** Returns mostly ordinary rows, and enough of every other kind to reach each branch. */
  static List<WarmUpBatch> createBatches(Job job, ErasureCode code) {
    SplittableRandom random = new SplittableRandom(1);
    int featureCount = job.getFeatureCount();
    int smallRowCount = code.getDataPieceCount() + 1;
    int largeRowCount = Math.max(smallRowCount, Math.min(500, MAX_VALUES / featureCount));
    List<WarmUpBatch> batches = new ArrayList<>();
    batches.add(new WarmUpBatch(job, largeRowCount, Content.NORMAL, 1, random));
    batches.add(new WarmUpBatch(job, largeRowCount - 1, Content.NORMAL, 0.05, random));
    batches.add(new WarmUpBatch(job, 1, Content.NORMAL, 1, random));
    batches.add(new WarmUpBatch(job, 2, Content.NORMAL, 0, random));
    for (Content content : Content.values()) {
      int rowCount = content == Content.EXTREMES ? 2 : smallRowCount;
      batches.add(new WarmUpBatch(job, rowCount, content, 0.9, random));
    }
    return batches;
  }

  FloatMatrix viewRawFeatures() {
    return new FloatMatrix(packedFeatures, rowCount, coefficients.length - 1);
  }

  List<ByteBuffer> encodePieces(ErasureCode code) {
    int featureCount = coefficients.length - 1;
    int rowBytes = featureCount * Double.BYTES;
    List<ByteBuffer> pieces = new ArrayList<>();
    for (int piece = 0; piece < code.getDataPieceCount(); piece++) {
      int start = code.getFirstRow(piece, rowCount) * rowBytes;
      pieces.add(rows.slice(start, code.getFirstRow(piece + 1, rowCount) * rowBytes - start));
    }
    for (ByteBuffer piece : code.encodeParity(LittleEndian.readColumns(rows, featureCount))) {
      pieces.add(piece.asReadOnlyBuffer());
    }
    return pieces;
  }

  ByteBuffer computeReply(ErasureCode code, List<ByteBuffer> pieces, int pieceIndex) {
    return pieceIndex < code.getDataPieceCount()
        ? PieceProducts.computeDataProducts(
            LittleEndian.readColumns(pieces.get(pieceIndex), coefficients.length - 1), coefficients)
        : PieceProducts.computeParityProducts(pieces.get(pieceIndex), coefficients);
  }

  /** Derives flags, decimals and missing values from {@code values}, all valid in {@code job}. */
  private static ByteBuffer createRawFeatures(Job job, double[] values, SplittableRandom random) {
    double[] rawValues = new double[values.length];
    for (int index = 0; index < values.length; index++) {
      int column = index % job.getFeatureCount();
      double value =
          switch (column % 4) {
            case 0 -> random.nextInt(8) == 0 ? Double.NaN : Math.rint(values[index] * 100) / 100;
            case 1 -> values[index] > 0 ? 1 : 0;
            case 2 -> Math.rint(values[index] * 1e6);
            default -> values[index];
          };
      Feature feature = job.features().get(column);
      boolean isValid = Double.isFinite((value - feature.offset()) / feature.scale());
      rawValues[index] = isValid ? value : Double.NaN;
    }
    return LittleEndian.encodeDoubles(rawValues);
  }

  private static double drawValue(Content content, SplittableRandom random) {
    double value = random.nextInt(16) == 0 ? 0 : random.nextDouble(-1, 1) * random.nextDouble(3);
    return switch (content) {
      case NORMAL, ZERO_MODEL -> value;
      case ZERO_ROWS -> 0;
      case ONE_HOT -> random.nextInt(8) == 0 ? 1 : 0;
      case OUTLIERS -> random.nextInt(64) == 0 ? value * 1e15 : value;
      case EXTREMES -> value * (random.nextBoolean() ? 5e307 : 1e-310);
    };
  }
}
