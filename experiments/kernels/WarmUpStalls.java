import io.ecstream.core.KernelWarmUp;
import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.coding.PieceProducts;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.numeric.LittleEndian;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Measures the cost of a warm-up and the slowest micro-batch after it (journal/kernels.md).
 *
 * <pre>
 * javac -cp core/target/classes -d experiments/kernels/target experiments/kernels/WarmUpStalls.java
 * java [--add-modules=jdk.incubator.vector] \
 *     -cp core/target/classes:packing/target/classes:experiments/kernels/target \
 *     WarmUpStalls none|processor|all FEATURE_COUNT
 * </pre>
 *
 * Stage times are thread CPU times, so that waiting for a core does not count.
 */
public final class WarmUpStalls {
  private static final ErasureCode CODE = ErasureCode.of(8, 2);
  private static final String[] STAGES = {"encode", "products", "decode", "train"};
  private static final int BATCH_COUNT = 1500;

  public static void main(String[] arguments) {
    int featureCount = Integer.parseInt(arguments[1]);
    Job job =
        Job.withDefaults(
            IntStream.range(0, featureCount)
                .mapToObj(index -> new Feature("x" + index, 0, 1))
                .toList());
    long startCpuMillis = getProcessCpuMillis();
    long startNanos = System.nanoTime();
    if (!arguments[0].equals("none")) {
      KernelWarmUp.warmUpProcessor(job, CODE);
    }
    if (arguments[0].equals("all")) {
      KernelWarmUp.warmUpEncoder(job, CODE);
      KernelWarmUp.warmUpDecoder(job, CODE);
    }
    long elapsedMillis = (System.nanoTime() - startNanos) / 1_000_000;
    System.out.printf(
        "warm-up: %d ms of CPU, %d ms elapsed%n",
        getProcessCpuMillis() - startCpuMillis, elapsedMillis);
    long[][] micros = measureStages(job);
    for (int stage = 0; stage < STAGES.length; stage++) {
      long first = micros[stage][0];
      Arrays.sort(micros[stage]);
      System.out.printf(
          "  %-8s first %6d us, median %6d us, max %6d us%n",
          STAGES[stage], first, micros[stage][BATCH_COUNT / 2], micros[stage][BATCH_COUNT - 1]);
    }
  }

  /** After 1,000 ordinary micro-batches, sizes, outliers, labels and erasures start to vary. */
  private static long[][] measureStages(Job job) {
    int featureCount = job.getFeatureCount();
    Learner learner = new Learner(job);
    Model model = learner.createInitialModel();
    SplittableRandom random = new SplittableRandom(7);
    long[][] micros = new long[STAGES.length][BATCH_COUNT];
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      boolean isVaried = batch >= 1000;
      int rowCount = isVaried ? random.nextInt(1, 1 + (500 >> random.nextInt(9))) : 500;
      double[] values = new double[rowCount * featureCount];
      Arrays.setAll(values, index -> random.nextGaussian());
      double[] labels = random.ints(rowCount, 0, 2).asDoubleStream().toArray();
      if (isVaried) {
        values[0] = new double[] {Double.NaN, 1e12, -1e308, 1e-320, 0}[random.nextInt(5)];
        labels[random.nextInt(rowCount)] = Double.NaN;
      }
      ByteBuffer rows = LittleEndian.encodeDoubles(values);
      ByteBuffer[] replies = new ByteBuffer[10];
      double[] coefficients = model.getCoefficients();
      long[] times = new long[STAGES.length + 1];

      times[0] = getThreadCpuMicros();
      learner.standardizeRows(rows);
      rows = rows.asReadOnlyBuffer();
      var parity = CODE.encodeParity(LittleEndian.readColumns(rows, featureCount));
      times[1] = getThreadCpuMicros();
      for (int piece = 0; piece < 8; piece++) {
        int start = CODE.getFirstRow(piece, rowCount) * featureCount * 8;
        int end = CODE.getFirstRow(piece + 1, rowCount) * featureCount * 8;
        replies[piece] =
            PieceProducts.computeDataProducts(
                LittleEndian.readColumns(rows.slice(start, end - start), featureCount),
                coefficients);
      }
      for (int piece = 0; piece < 2; piece++) {
        replies[8 + piece] =
            PieceProducts.computeParityProducts(parity.get(piece), coefficients);
        replies[isVaried ? random.nextInt(9 + piece) : 8 + piece] = null;
      }
      times[2] = getThreadCpuMicros();
      learner.computePredictions(CODE.decodeMargins(replies, rowCount, coefficients[featureCount]));
      times[3] = getThreadCpuMicros();
      model =
          learner.applyGradient(
              model,
              learner.computeGradient(
                  coefficients, rows, LittleEndian.encodeDoubles(labels), ByteBuffer.allocate(0)));
      times[4] = getThreadCpuMicros();
      for (int stage = 0; stage < STAGES.length; stage++) {
        micros[stage][batch] = times[stage + 1] - times[stage];
      }
    }
    return micros;
  }

  private static long getThreadCpuMicros() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() / 1000;
  }

  private static long getProcessCpuMillis() {
    return ProcessHandle.current().info().totalCpuDuration().orElseThrow().toMillis();
  }
}
