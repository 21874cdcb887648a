package io.ecstream.core;

import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.model.Gradient;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.numeric.StandardizedColumns;
import io.ecstream.core.numeric.VectorWarmUp;
import io.ecstream.packing.FloatMatrix;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Has the JIT compile a role's kernels before the node takes traffic. */
public final class KernelWarmUp {
  private static final int ROUND_COUNT = 100;

  /** The rare micro-batches run in one round of this many. */
  private static final int RARE_ROUND_INTERVAL = 10;

  private KernelWarmUp() {}

  /**
   * Warms up what a holder does with packed features: validating, splitting, training and encoding.
   */
  public static void warmUpEncoder(Job job, ErasureCode code) {
    Learner learner = new Learner(job);
    runTasks(
        job,
        code,
        batch ->
            () -> {
              FloatMatrix features = batch.viewRawFeatures();
              features.exceedsMagnitude(Double.MAX_VALUE);
              features.selectRows(new int[] {0});
              features.splitRows(code.computeFirstRows(batch.rowCount));
              updateModel(learner, batch);
              code.encodeParity(learner.standardizeColumns(features));
            });
  }

  /** Warms up the products of data and parity pieces. */
  public static void warmUpProcessor(Job job, ErasureCode code) {
    Learner learner = new Learner(job);
    runTasks(
        job,
        code,
        batch -> {
          List<Supplier<ByteBuffer>> pieceTasks = batch.createPieceTasks(learner, code);
          return () -> computeReplies(pieceTasks);
        });
  }

  /** Warms up decoding with 0 to r erasures, and predictions. */
  public static void warmUpDecoder(Job job, ErasureCode code) {
    Learner learner = new Learner(job);
    runTasks(
        job,
        code,
        batch -> {
          List<ByteBuffer> replies = computeReplies(batch.createPieceTasks(learner, code));
          return () -> decodeReplies(learner, code, batch, replies);
        });
  }

  private static void updateModel(Learner learner, WarmUpBatch batch) {
    if (learner.hasHashedColumns()) {
      Model initial = learner.createInitialModel();
      Model next = learner.updateModel(initial, batch.rows, batch.labels, batch.sampleWeights);
      initial.applyUpdate(next.encodeUpdate(initial));
      return;
    }
    StandardizedColumns columns = learner.standardizeColumns(batch.viewRawFeatures());
    Gradient columnGradient =
        learner.computeGradient(batch.coefficients, columns, batch.labels, batch.sampleWeights);
    Gradient rowGradient =
        learner.computeGradient(batch.coefficients, batch.rows, batch.labels, batch.sampleWeights);
    Gradient received = Gradient.fromBytes(rowGradient.toBytes().asReadOnlyBuffer());
    learner.applyGradient(learner.createInitialModel(), columnGradient.add(received));
  }

  private static List<ByteBuffer> computeReplies(List<Supplier<ByteBuffer>> pieceTasks) {
    return pieceTasks.stream().map(Supplier::get).toList();
  }

  private static void decodeReplies(
      Learner learner, ErasureCode code, WarmUpBatch batch, List<ByteBuffer> allReplies) {
    @Nullable ByteBuffer[] replies = allReplies.toArray(new ByteBuffer[0]);
    double intercept = batch.coefficients[learner.getFeatureCount()];
    for (int lostCount = 0; lostCount <= code.getParityPieceCount(); lostCount++) {
      learner.computePredictions(code.decodeMargins(replies, batch.rowCount, intercept));
      replies[lostCount] = null;
    }
  }

  private static void runTasks(
      Job job, ErasureCode code, Function<WarmUpBatch, Runnable> taskFactory) {
    VectorWarmUp.awaitCompilation();
    List<Runnable> typicalTasks =
        WarmUpBatch.createTypicalBatches(job).stream().map(taskFactory).toList();
    List<Runnable> rareTasks =
        WarmUpBatch.createRareBatches(job, code).stream().map(taskFactory).toList();
    for (int round = 0; round < ROUND_COUNT; round++) {
      typicalTasks.forEach(Runnable::run);
      if (round % RARE_ROUND_INTERVAL == 0) {
        rareTasks.forEach(Runnable::run);
      }
    }
  }
}
