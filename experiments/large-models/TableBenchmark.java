import io.ecstream.core.model.Feature;
import io.ecstream.core.model.HashSettings;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.core.model.TableSnapshot;
import io.ecstream.core.numeric.LittleEndian;
import java.lang.management.ManagementFactory;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.SplittableRandom;

/**
 * Prints one thread's CPU time for the hashed weights alone: 5 columns and their 10 crosses, in
 * micro-batches of 500 events. Run it with the classes of core and packing on the class path.
 */
final class TableBenchmark {
  private static final int[] VALUE_COUNTS = {100_000, 30, 300, 300, 8};
  private static final int BATCH_EVENTS = 500;
  private static final int BATCH_COUNT = 2000;

  public static void main(String[] arguments) {
    SplittableRandom random = new SplittableRandom(1);
    List<ByteBuffer> batches = new ArrayList<>();
    for (int batch = 0; batch < BATCH_COUNT; batch++) {
      double[] values = new double[BATCH_EVENTS * VALUE_COUNTS.length];
      Arrays.setAll(
          values,
          index ->
              0x1p40 + (int) Math.pow(VALUE_COUNTS[index % VALUE_COUNTS.length], random.nextDouble()));
      batches.add(LittleEndian.encodeDoubles(values));
    }
    ByteBuffer labels =
        LittleEndian.encodeDoubles(random.ints(BATCH_EVENTS, 0, 2).asDoubleStream().toArray());
    for (String bits : arguments) {
      measureTable(new Learner(createJob(Integer.parseInt(bits))), batches, labels);
    }
  }

  private static void measureTable(Learner learner, List<ByteBuffer> batches, ByteBuffer labels) {
    Model model = learner.createInitialModel();
    long trainingNanos = 0;
    long scoringNanos = 0;
    long updateBytes = 0;
    for (ByteBuffer rows : batches) {
      long startNanos = readCpuNanos();
      learner.computeMargins(model, rows);
      long scoredNanos = readCpuNanos();
      Model next = learner.updateModel(model, rows, labels, ByteBuffer.allocate(0));
      trainingNanos += readCpuNanos() - scoredNanos;
      scoringNanos += scoredNanos - startNanos;
      updateBytes += next.encodeUpdate(model).remaining();
      model = next;
    }
    long startNanos = readCpuNanos();
    int snapshotBytes = TableSnapshot.encodeTable(model.getHashedWeights().getTable()).remaining();
    int eventCount = BATCH_COUNT * BATCH_EVENTS;
    System.out.printf(
        "hash_bits %d: per event, %d ns to score, %d ns to train, %d bytes of changes; snapshot of %d kB in %d ms%n",
        learner.getJob().hashing().bits(),
        scoringNanos / eventCount,
        trainingNanos / eventCount,
        updateBytes / eventCount,
        snapshotBytes / 1000,
        (readCpuNanos() - startNanos) / 1_000_000);
  }

  private static Job createJob(int bits) {
    List<Feature> features = new ArrayList<>();
    List<HashSettings.Cross> crosses = new ArrayList<>();
    for (int index = 0; index < VALUE_COUNTS.length; index++) {
      for (Feature earlier : features) {
        crosses.add(new HashSettings.Cross(earlier.name(), "c" + index));
      }
      features.add(Feature.createHashed("c" + index, 0));
    }
    return Job.withDefaults(features)
        .withOptimizer(new OptimizerSettings(OptimizerSettings.Type.ADAPTIVE, 0.1, 0, 0, 100))
        .withHashing(new HashSettings(crosses, bits));
  }

  private static long readCpuNanos() {
    return ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
  }
}
