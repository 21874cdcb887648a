package io.ecstream.microbench;

import static io.ecstream.microbench.SampleBatch.CODE;
import static io.ecstream.microbench.SampleBatch.ROW_COUNT;

import io.ecstream.core.KernelWarmUp;
import io.ecstream.core.coding.PieceProducts;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.numeric.StandardizedColumns;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.packing.FloatMatrixCodec;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.SplittableRandom;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;
import org.openjdk.jmh.annotations.Benchmark;
import org.openjdk.jmh.annotations.BenchmarkMode;
import org.openjdk.jmh.annotations.Fork;
import org.openjdk.jmh.annotations.Measurement;
import org.openjdk.jmh.annotations.Mode;
import org.openjdk.jmh.annotations.OperationsPerInvocation;
import org.openjdk.jmh.annotations.OutputTimeUnit;
import org.openjdk.jmh.annotations.Param;
import org.openjdk.jmh.annotations.Scope;
import org.openjdk.jmh.annotations.Setup;
import org.openjdk.jmh.annotations.State;
import org.openjdk.jmh.annotations.Warmup;

/**
 * Nanoseconds per row for each stage of a 500-row micro-batch under 8+2, after the warm-up that
 * nodes run. {@code -jvmArgs -Xmx1g} replaces the vector module option and so selects scalar code.
 */
@State(Scope.Thread)
@BenchmarkMode(Mode.AverageTime)
@OutputTimeUnit(TimeUnit.NANOSECONDS)
@OperationsPerInvocation(ROW_COUNT)
@Fork(value = 1, jvmArgs = "--add-modules=jdk.incubator.vector")
@Warmup(iterations = 2, time = 500, timeUnit = TimeUnit.MILLISECONDS)
@Measurement(iterations = 5, time = 200, timeUnit = TimeUnit.MILLISECONDS)
@SuppressWarnings("NullAway.Init") // JMH calls createInputs before any benchmark.
public class KernelBenchmark {
  /** With 40 features, the inputs exceed the L2 cache and the branch predictor's history. */
  private static final int BATCH_COUNT = 32;

  private static final int PIECE_ROW_COUNT = 63;
  private static final ByteBuffer UNIT_WEIGHTS = ByteBuffer.allocate(0);

  @Param({"40", "1000"})
  public int featureCount;

  @Param("0")
  public double outlierShare;

  private List<SampleBatch> batches;
  private Learner learner;
  private Model model;
  private ByteBuffer rawRows;
  private int batchIndex;

  @Setup
  public void createInputs() {
    Job job = SampleBatch.createJob(featureCount);
    KernelWarmUp.warmUpEncoder(job, CODE);
    KernelWarmUp.warmUpProcessor(job, CODE);
    KernelWarmUp.warmUpDecoder(job, CODE);
    SplittableRandom random = new SplittableRandom(1);
    batches =
        Stream.generate(() -> new SampleBatch(featureCount, outlierShare, random))
            .limit(BATCH_COUNT)
            .toList();
    learner = new Learner(job);
    model = learner.createInitialModel();
    ByteBuffer rows = batches.getFirst().rows;
    rawRows = ByteBuffer.allocate(rows.remaining()).put(rows.duplicate()).flip();
  }

  @Benchmark
  public void standardizeRows() {
    learner.standardizeRows(rawRows);
  }

  @Benchmark
  public ByteBuffer packRows() {
    return FloatMatrixCodec.packMatrix(getNextBatch().rows, ROW_COUNT, featureCount);
  }

  @Benchmark
  public List<ByteBuffer> splitRows() {
    return new FloatMatrix(getNextBatch().packedRows, ROW_COUNT, featureCount)
        .splitRows(CODE.computeFirstRows(ROW_COUNT));
  }

  @Benchmark
  public List<ByteBuffer> encodeParity() {
    return CODE.encodeParity(readStandardizedColumns(getNextBatch().packedRows, ROW_COUNT));
  }

  @Benchmark
  @OperationsPerInvocation(PIECE_ROW_COUNT)
  public ByteBuffer computeDataProducts() {
    SampleBatch batch = getNextBatch();
    return PieceProducts.computeDataProducts(
        readStandardizedColumns(batch.pieces[1], PIECE_ROW_COUNT), batch.coefficients);
  }

  @Benchmark
  @OperationsPerInvocation(PIECE_ROW_COUNT)
  public ByteBuffer computeParityProducts() {
    SampleBatch batch = getNextBatch();
    return PieceProducts.computeParityProducts(batch.pieces[9], batch.coefficients);
  }

  @Benchmark
  public ByteBuffer decodeWithNoneLost() {
    return learner.computePredictions(CODE.decodeMargins(getNextBatch().replies, ROW_COUNT, -1.2));
  }

  @Benchmark
  public ByteBuffer decodeWithTwoLost() {
    return learner.computePredictions(
        CODE.decodeMargins(getNextBatch().repliesWithTwoLost, ROW_COUNT, -1.2));
  }

  @Benchmark
  public double[] computeLocalMargins() {
    SampleBatch batch = getNextBatch();
    return learner.computeMargins(batch.coefficients, batch.rows);
  }

  @Benchmark
  public Model trainOnAllRows() {
    SampleBatch batch = getNextBatch();
    return updateModel(batch.rows, batch.labels);
  }

  @Benchmark
  public Model trainOnTwoPercent() {
    SampleBatch batch = getNextBatch();
    return updateModel(batch.rows, batch.sparseLabels);
  }

  private StandardizedColumns readStandardizedColumns(ByteBuffer packedRows, int rowCount) {
    return learner.standardizeColumns(new FloatMatrix(packedRows, rowCount, featureCount));
  }

  private Model updateModel(ByteBuffer rows, ByteBuffer labels) {
    model =
        learner.applyGradient(
            model, learner.computeGradient(model.getCoefficients(), rows, labels, UNIT_WEIGHTS));
    return model;
  }

  private SampleBatch getNextBatch() {
    batchIndex = (batchIndex + 1) % BATCH_COUNT;
    return batches.get(batchIndex);
  }
}
