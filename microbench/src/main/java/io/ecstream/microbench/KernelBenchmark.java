package io.ecstream.microbench;

import static io.ecstream.microbench.SampleBatch.CODE;
import static io.ecstream.microbench.SampleBatch.ROW_COUNT;

import io.ecstream.core.KernelWarmUp;
import io.ecstream.core.model.Gradient;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.verify.workload.SyntheticData;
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
import org.openjdk.jmh.infra.Blackhole;

/**
 * Nanoseconds per event for each stage of a 500-row micro-batch under 8+2, after the warm-up that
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

  private static final ByteBuffer UNIT_WEIGHTS = ByteBuffer.allocate(0);

  @Param({"FREIGHT", "GAUSSIAN"})
  public SyntheticData data;

  @Param("40")
  public int featureCount;

  private List<SampleBatch> batches;
  private Learner learner;
  private Model model;
  private int batchIndex;

  @Setup
  public void createInputs() {
    Job job = data.createJob(featureCount);
    KernelWarmUp.warmUpEncoder(job, CODE);
    KernelWarmUp.warmUpProcessor(job, CODE);
    KernelWarmUp.warmUpDecoder(job, CODE);
    learner = new Learner(job);
    model = learner.createInitialModel();
    SplittableRandom random = new SplittableRandom(1);
    batches =
        Stream.generate(() -> new SampleBatch(data, learner, random)).limit(BATCH_COUNT).toList();
  }

  @Benchmark
  public PackedEvents packEvents() {
    return EventPacker.packEvents(getNextBatch().events);
  }

  @Benchmark
  public List<ByteBuffer> splitRows() {
    return getNextBatch().viewMatrix().splitRows(SampleBatch.FIRST_ROWS);
  }

  @Benchmark
  public List<ByteBuffer> encodeParity() {
    return CODE.encodeParity(learner.standardizeColumns(getNextBatch().viewMatrix()));
  }

  @Benchmark
  public void computeDataProducts(Blackhole replies) {
    computeReplies(0, CODE.getDataPieceCount(), replies);
  }

  @Benchmark
  public void computeParityProducts(Blackhole replies) {
    computeReplies(CODE.getDataPieceCount(), CODE.getPieceCount(), replies);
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
  public Model trainOnAllRows() {
    SampleBatch batch = getNextBatch();
    Gradient gradient =
        learner.computeGradient(
            model.getCoefficients(),
            learner.standardizeColumns(batch.viewMatrix()),
            batch.events.getLabels().asReadOnlyByteBuffer(),
            UNIT_WEIGHTS);
    model = learner.applyGradient(model, gradient);
    return model;
  }

  private void computeReplies(int firstPiece, int endPiece, Blackhole replies) {
    SampleBatch batch = getNextBatch();
    for (int piece = firstPiece; piece < endPiece; piece++) {
      replies.consume(batch.computeReply(piece));
    }
  }

  private SampleBatch getNextBatch() {
    batchIndex = (batchIndex + 1) % BATCH_COUNT;
    return batches.get(batchIndex);
  }
}
