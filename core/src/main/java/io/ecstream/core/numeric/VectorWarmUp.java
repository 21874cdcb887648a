package io.ecstream.core.numeric;

import com.sun.management.ThreadMXBean;
import io.ecstream.packing.CodeBlock;
import io.ecstream.packing.PackedReader;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.IntFunction;

/**
 * Has C2 compile each vector kernel by itself, before any caller inlines it. A caller that is later
 * deoptimized then still calls compiled vector code.
 *
 * <p>A kernel allocates until C2 has compiled it, and never afterwards. That signal, unlike an
 * iteration count, holds however long the compiler waits for a core.
 */
public final class VectorWarmUp {
  /** Passes after which each kernel has reached the compile threshold that nodes set. */
  private static final int PROFILING_PASS_COUNT = 150;

  private static final int MAX_PASS_COUNT = 10_000;
  private static final long POLL_INTERVAL_NANOS = 1_000_000;
  private static final int ROW_COUNT = 8;
  private static final int ROW_LENGTH = 5 * Kernels.ALIGNMENT;

  private static boolean hasRun;

  private VectorWarmUp() {}

  /**
   * Waits once for each JVM, and gives up after 10,000 passes on a kernel that keeps allocating.
   */
  public static synchronized void awaitCompilation() {
    if (hasRun || !KernelSelection.HAS_VECTORS) {
      return;
    }
    hasRun = true;
    ThreadMXBean threads = ManagementFactory.getPlatformMXBean(ThreadMXBean.class);
    List<IntConsumer> pendingProbes = createProductProbes();
    if (!(Kernels.getPreferred() instanceof ScalarKernels)) {
      pendingProbes.addAll(createProbes(Kernels.getPreferred()));
    }
    for (int pass = 0; pass < MAX_PASS_COUNT && !pendingProbes.isEmpty(); pass++) {
      pendingProbes.removeIf(
          probe -> {
            long allocatedBytes = threads.getCurrentThreadAllocatedBytes();
            // Both sizes, so that each loop is profiled with one iteration and with several.
            probe.accept(Kernels.ALIGNMENT);
            probe.accept(ROW_LENGTH);
            return threads.getCurrentThreadAllocatedBytes() == allocatedBytes;
          });
      if (pass >= PROFILING_PASS_COUNT) {
        LockSupport.parkNanos(POLL_INTERVAL_NANOS);
      }
    }
  }

  /** Returns one call of each kernel that a processor needs, as a function of the row length. */
  private static List<IntConsumer> createProductProbes() {
    double[] values = new double[ROW_LENGTH];
    long[][] digits = new long[FixedPointProducts.DIGIT_COUNT][ROW_LENGTH + 1];
    byte[] bytes = new byte[ROW_LENGTH * Long.BYTES];
    CodeBlock block = new PackedReader(ByteBuffer.wrap(bytes)).viewSignedBlock(0);
    TermMatrix terms = new TermMatrix();
    terms.resizeMatrix(ROW_LENGTH, ROW_LENGTH);
    IntFunction<TermMatrix> resizedTerms =
        length -> {
          terms.resizeMatrix(length, length == ROW_LENGTH ? ROW_COUNT : 1);
          return terms;
        };
    List<IntConsumer> probes = new ArrayList<>();
    probes.add(length -> VectorDecoder.decodeDecimals(block, 0, 0, 0, 1, 0, 1, values, length));
    probes.add(length -> VectorDecoder.decodeBinaries(block, 0, 0, 1, 0, 1, values, length));
    probes.add(length -> VectorDecoder.decodeFlags(block, 0, 0, values, length));
    probes.add(length -> VectorDecoder.decodeIntegers(block, 1, values, length));
    probes.add(length -> VectorProducts.measureProducts(resizedTerms.apply(length)));
    probes.add(length -> VectorProducts.sumProducts(resizedTerms.apply(length), values, digits));
    probes.add(
        length -> VectorProducts.sumNarrowProducts(resizedTerms.apply(length), values, digits));
    probes.add(length -> VectorEncoder.findBitTransitions(digits[0], length));
    probes.add(length -> VectorEncoder.writeCodes(digits[0], length, 0, 0, 8, bytes, 0));
    return probes;
  }

  /** Returns one call of each of the {@code kernels}. */
  private static List<IntConsumer> createProbes(Kernels kernels) {
    double[] values = new double[ROW_COUNT * ROW_LENGTH];
    double[] zeros = new double[ROW_LENGTH];
    long[] integers = new long[ROW_LENGTH + Kernels.ALIGNMENT];
    int[] offsets = new int[ROW_COUNT];
    double[] factors = new double[ROW_COUNT];
    ValueRange.Builder range = new ValueRange.Builder();
    List<IntConsumer> probes = new ArrayList<>();
    probes.add(length -> kernels.standardizeValues(values, zeros, zeros, length));
    probes.add(length -> kernels.matchValue(values, 0, 0, length));
    probes.add(
        length ->
            kernels.combineLimbs(values, offsets, factors, 1.5, 1.5, integers, integers, length));
    probes.add(length -> kernels.sumMatchingFactors(values, 0, offsets, factors, integers, length));
    probes.add(length -> kernels.measureValues(values, length, range));
    probes.add(length -> kernels.findMaxMagnitude(values, length));

    probes.add(
        length -> kernels.estimateDotProducts(values, ROW_COUNT, length, zeros, 1.5, zeros, zeros));
    probes.add(length -> kernels.computeSigmoids(values, length));
    probes.add(
        length ->
            kernels.accumulateGradient(
                values, ROW_COUNT, length, zeros, 1, integers, integers, length));
    double[][] columns = {values, values, values};
    probes.add(
        length -> kernels.estimateColumnProducts(columns, 0, length, zeros, 1.5, zeros, zeros));
    probes.add(
        length ->
            kernels.accumulateColumnGradient(columns, 0, length, zeros, 1, integers, integers, 0));
    probes.add(length -> kernels.findRowMagnitudes(columns, 0, length, zeros));
    return probes;
  }
}
