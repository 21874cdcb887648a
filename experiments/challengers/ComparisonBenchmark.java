package io.ecstream.server.challengers;

import com.google.protobuf.ByteString;
import io.ecstream.config.JobFile;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.server.wire.PackedRows;
import java.lang.management.ManagementFactory;
import java.nio.file.Path;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Prints the CPU time per label of four challengers with late labels; see journal/challengers.md.
 * Compile it against the server's class path, and pass a job file without challengers.
 */
public final class ComparisonBenchmark {
  private static final String CHALLENGERS =
      "challengers: [{name: a, optimizer: {}}, {name: b, optimizer: {}}, {name: c, optimizer: {}}, {name: d, optimizer: {}}]\n";
  private static final int LABEL_COUNT = 300_000;

  public static void main(String[] arguments) {
    Job job = JobFile.parseText(CHALLENGERS + JobFile.format(JobFile.read(Path.of(arguments[0]))));
    SplittableRandom random = new SplittableRandom(1);
    for (int rowCount : List.of(10, 500)) {
      List<PackedRows> batches =
          Stream.generate(() -> createRows(job, rowCount, random)).limit(LABEL_COUNT / rowCount).toList();
      Comparison comparison = new Comparison(job, new Learner(job).createInitialModel(), 0);
      // Each round begins with a snapshot.
      for (int round = 1; round <= 4; round++) {
        long startNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime();
        for (PackedRows rows : batches) {
          comparison.trainOnRows(rows, OptionalLong.of(10_000_000_000L), round * 10_000_000_000L);
        }
        long cpuNanos = ManagementFactory.getThreadMXBean().getCurrentThreadCpuTime() - startNanos;
        System.out.printf("%d labels per micro-batch: %d ns per label%n", rowCount, cpuNanos / LABEL_COUNT);
      }
    }
  }

  private static PackedRows createRows(Job job, int rowCount, SplittableRandom random) {
    double[] features =
        IntStream.range(0, rowCount * job.getFeatureCount())
            .mapToObj(index -> job.features().get(index % job.getFeatureCount()))
            .mapToDouble(
                feature ->
                    feature.isHashed()
                        ? 0x1p40 + random.nextInt(feature.keepLatest() > 0 ? 1 : 3000)
                        : feature.offset() + feature.scale() * random.nextGaussian())
            .toArray();
    double[] labels = random.ints(rowCount, 0, 2).asDoubleStream().toArray();
    return PackedRows.newBuilder()
        .setRowCount(rowCount)
        .setFeatures(ByteString.copyFrom(LittleEndian.encodeDoubles(features)))
        .setLabels(ByteString.copyFrom(LittleEndian.encodeDoubles(labels)))
        .build();
  }
}
