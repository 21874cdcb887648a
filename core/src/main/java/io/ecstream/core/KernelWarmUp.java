package io.ecstream.core;

import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.coding.PieceProducts;
import io.ecstream.core.model.Gradient;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.numeric.VectorWarmUp;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.packing.FloatMatrixCodec;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Has the JIT compile a role's kernels before the node takes traffic. */
public final class KernelWarmUp {
  private static final int ROUND_COUNT = 100;

  private KernelWarmUp() {}

  /** Warms up what a holder does with packed features: validating, splitting and encoding. */
  public static void warmUpEncoder(Job job, ErasureCode code) {
    VectorWarmUp.awaitCompilation();
    Learner learner = new Learner(job);
    List<Runnable> tasks = new ArrayList<>();
    for (WarmUpBatch batch : WarmUpBatch.createBatches(job, code)) {
      int[] firstRows = code.computeFirstRows(batch.rowCount);
      tasks.add(
          () -> {
            FloatMatrix features = batch.viewRawFeatures();
            features.exceedsMagnitude(Double.MAX_VALUE);
            features.selectRows(new int[] {0});
            features.splitRows(firstRows);
            FloatMatrixCodec.collectRows(features.readColumns());
            code.encodeParity(learner.standardizeColumns(features.readColumns()));
          });
    }
    runTasks(tasks);
  }

  /** Warms up the products of data and parity pieces, and partial gradients. */
  public static void warmUpProcessor(Job job, ErasureCode code) {
    VectorWarmUp.awaitCompilation();
    Learner learner = new Learner(job);
    List<Runnable> tasks = new ArrayList<>();
    for (WarmUpBatch batch : WarmUpBatch.createBatches(job, code)) {
      List<ByteBuffer> pieces = batch.encodePieces(code);
      int[] firstRows = code.computeFirstRows(batch.rowCount);
      ByteBuffer lastPiece = batch.viewRawFeatures().splitRows(firstRows).getLast();
      int lastRowCount = batch.rowCount - firstRows[code.getDataPieceCount() - 1];
      tasks.add(
          () -> {
            PieceProducts.computeDataProducts(
                learner.standardizeColumns(
                    new FloatMatrix(lastPiece, lastRowCount, job.getFeatureCount()).readColumns()),
                batch.coefficients);

            batch.computeReply(code, pieces, code.getPieceCount() - 1);
            computeGradient(learner, batch).toBytes();
          });
    }
    runTasks(tasks);
  }

  /** Warms up decoding with 0 to r erasures, predictions, gradients and updates. */
  public static void warmUpDecoder(Job job, ErasureCode code) {
    VectorWarmUp.awaitCompilation();
    Learner learner = new Learner(job);
    Model model = learner.createInitialModel();
    List<Runnable> tasks = new ArrayList<>();
    for (WarmUpBatch batch : WarmUpBatch.createBatches(job, code)) {
      List<ByteBuffer> pieces = batch.encodePieces(code);
      for (int lostCount = 0; lostCount <= code.getParityPieceCount(); lostCount++) {
        @Nullable ByteBuffer[] replies = new ByteBuffer[code.getPieceCount()];
        for (int piece = lostCount; piece < replies.length; piece++) {
          replies[piece] = batch.computeReply(code, pieces, piece).asReadOnlyBuffer();
        }
        double intercept = batch.coefficients[job.getFeatureCount()];
        tasks.add(
            () ->
                learner.computePredictions(code.decodeMargins(replies, batch.rowCount, intercept)));
      }
      tasks.add(
          () -> {
            Gradient gradient = computeGradient(learner, batch);
            Gradient received = Gradient.fromBytes(gradient.toBytes().asReadOnlyBuffer());
            learner.applyGradient(model, gradient.add(received));
          });
    }
    runTasks(tasks);
  }

  private static Gradient computeGradient(Learner learner, WarmUpBatch batch) {
    return learner.computeGradient(
        batch.coefficients, batch.rows, batch.labels, batch.sampleWeights);
  }

  private static void runTasks(List<Runnable> tasks) {
    for (int round = 0; round < ROUND_COUNT; round++) {
      tasks.forEach(Runnable::run);
    }
  }
}
