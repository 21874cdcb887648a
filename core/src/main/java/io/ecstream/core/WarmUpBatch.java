package io.ecstream.core;

import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.coding.PieceProducts;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.packing.FloatMatrixCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.Supplier;

/**
 * A synthetic micro-batch, with a model to score it. The JIT vectorizes a loop only if its profile
 * shows many iterations, and recompiles a method when a branch is first taken. So a warm-up repeats
 * the {@link #createTypicalBatches}, and runs the {@link #createRareBatches} a few times.
 */
final class WarmUpBatch {
  /** Bounds the work on one micro-batch of a wide job. */
  private static final int MAX_VALUES = 20_000;

  private static final int MAX_ROWS = 500;
  private static final int COLUMN_KIND_COUNT = 13;

  final int rowCount;
  final double[] coefficients;
  final ByteBuffer labels;
  final ByteBuffer sampleWeights;

  /** Standardized. */
  final ByteBuffer rows;

  private final ByteBuffer packedFeatures;

  private enum Content {
    NORMAL,
    ZERO_MODEL,
    OUTLIERS,
    EXTREMES
  }

  private WarmUpBatch(
      Job job, int rowCount, Content content, double labelShare, SplittableRandom random) {
    int featureCount = job.getFeatureCount();
    this.rowCount = rowCount;
    coefficients = new double[featureCount + 1];
    for (int index = 0; content != Content.ZERO_MODEL && index <= featureCount; index++) {
      coefficients[index] = Math.scalb(random.nextDouble(-1, 1), -random.nextInt(12));
    }
    double[] values = new double[rowCount * featureCount];
    for (int index = 0; index < values.length; index++) {
      Feature feature = job.features().get(index % featureCount);
      double value = drawValue(content, index % featureCount, feature, random);
      boolean isValid = Double.isFinite((value - feature.offset()) / feature.scale());
      values[index] = isValid ? value : Double.NaN;
    }
    double[] labelValues = new double[rowCount];
    double[] weightValues = new double[content == Content.OUTLIERS ? rowCount : 0];
    for (int row = 0; row < rowCount; row++) {
      labelValues[row] = random.nextDouble() < labelShare ? random.nextInt(2) : Double.NaN;
    }
    for (int row = 0; row < weightValues.length; row++) {
      weightValues[row] = Math.scalb(1.0, random.nextInt(20));
    }
    packedFeatures =
        FloatMatrixCodec.packMatrix(LittleEndian.encodeDoubles(values), rowCount, featureCount);
    rows = LittleEndian.encodeDoubles(values);
    new Learner(job).standardizeRows(rows);
    labels = LittleEndian.encodeDoubles(labelValues).asReadOnlyBuffer();
    sampleWeights = LittleEndian.encodeDoubles(weightValues).asReadOnlyBuffer();
  }

  static List<WarmUpBatch> createTypicalBatches(Job job) {
    SplittableRandom random = new SplittableRandom(1);
    int rowCount = Math.clamp(MAX_VALUES / job.getFeatureCount(), 2, MAX_ROWS);
    return List.of(
        new WarmUpBatch(job, rowCount, Content.NORMAL, 1, random),
        new WarmUpBatch(job, rowCount - 1, Content.NORMAL, 0.05, random));
  }

  /** Returns enough of every other kind to reach each branch. */
  static List<WarmUpBatch> createRareBatches(Job job, ErasureCode code) {
    SplittableRandom random = new SplittableRandom(2);
    int maxRowCount = Math.max(2, MAX_VALUES / job.getFeatureCount());
    int smallRowCount = Math.min(maxRowCount, 9 * code.getDataPieceCount() + 1);
    List<WarmUpBatch> batches = new ArrayList<>();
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

  /** Returns a processor's work on each of the k + r pieces. */
  List<Supplier<ByteBuffer>> createPieceTasks(Learner learner, ErasureCode code) {
    List<Supplier<ByteBuffer>> tasks = new ArrayList<>();
    for (ByteBuffer piece : viewRawFeatures().splitRows(code.computeFirstRows(rowCount))) {
      int pieceRowCount =
          code.getFirstRow(tasks.size() + 1, rowCount) - code.getFirstRow(tasks.size(), rowCount);
      tasks.add(
          () ->
              PieceProducts.computeDataProducts(
                  learner.standardizeColumns(
                      new FloatMatrix(piece, pieceRowCount, learner.getFeatureCount())),
                  coefficients));
    }
    for (ByteBuffer piece : code.encodeParity(learner.standardizeColumns(viewRawFeatures()))) {
      tasks.add(() -> PieceProducts.computeParityProducts(piece, coefficients));
    }
    return tasks;
  }

  /** Returns flags, decimals of each code width, full-precision values and missing values. */
  private static double drawValue(
      Content content, int column, Feature feature, SplittableRandom random) {
    double normal = random.nextGaussian();
    if (content == Content.EXTREMES) {
      return normal * (random.nextBoolean() ? 1e307 : 1e-310);
    }
    if (content == Content.OUTLIERS && random.nextInt(64) == 0) {
      return Math.rint(normal * 1e16);
    }
    double value = feature.offset() + normal * feature.scale();
    boolean isMissing = column % 3 == 0 && random.nextInt(8) == 0;
    return isMissing
        ? Double.NaN
        : switch (column % COLUMN_KIND_COUNT) {
          case 0, 1 -> Math.rint(normal * 100) / 100;
          case 2, 3 -> normal > 0 ? 1 : 0;
          case 4, 5 -> value;
          case 6 -> Math.rint(normal * 1e9) / 1000;
          case 7 -> 0;
          case 8, 9 -> Math.rint(Math.abs(normal) * 50);
          default -> Math.rint(value * 1e4) / 1e4;
        };
  }
}
