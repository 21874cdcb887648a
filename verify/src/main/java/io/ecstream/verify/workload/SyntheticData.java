package io.ecstream.verify.workload;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.TextHash;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.util.Locale;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/** Seeded, independent rows, whose labels a hidden logistic model draws. */
public enum SyntheticData implements Dataset {
  /** The {@link FreightColumns}, which fit only the job that {@link #createJob} returns. */
  FREIGHT {
    @Override
    Feature createFeature(int index) {
      return FreightColumns.createFeature(index);
    }

    @Override
    double drawValue(int index, Feature feature, SplittableRandom random) {
      return FreightColumns.drawValue(index, random);
    }
  },

  /** Full-precision normal values with the offsets and scales of any job. */
  GAUSSIAN {
    @Override
    Feature createFeature(int index) {
      return new Feature("f" + index, 1.7 * (index % 11), 3.1 + index % 7);
    }

    @Override
    double drawValue(int index, Feature feature, SplittableRandom random) {
      return feature.offset() + feature.scale() * random.nextGaussian();
    }
  };

  private static final double HIDDEN_INTERCEPT = -1;
  private static final double HIDDEN_WEIGHT_NORM = 2;

  abstract Feature createFeature(int index);

  abstract double drawValue(int index, Feature feature, SplittableRandom random);

  /** Returns the main job: default settings, and the offsets and scales of this data. */
  public Job createJob(int featureCount) {
    return Job.withDefaults(
        IntStream.range(0, featureCount).mapToObj(this::createFeature).toList());
  }

  /** Returns the main job with five more columns, which are hashed, and their ten crosses. */
  public Job createHashedJob(int featureCount) {
    return HashedColumns.addColumns(createJob(featureCount));
  }

  /** Returns whether {@code job} standardizes this data. */
  public boolean fitsJob(Job job) {
    return this == GAUSSIAN
        || IntStream.range(0, job.getFeatureCount())
            .allMatch(
                index ->
                    job.features().get(index).isHashed()
                        || job.features().get(index).equals(createFeature(index)));
  }

  @Override
  public String getName() {
    return name().toLowerCase(Locale.ROOT);
  }

  @Override
  public EventColumns createRows(Job job, long seed, int rowCount) {
    SplittableRandom random = new SplittableRandom(seed);
    int featureCount = job.getFeatureCount();
    double[] hiddenWeights =
        IntStream.range(0, featureCount)
            .mapToDouble(_ -> random.nextGaussian(0, HIDDEN_WEIGHT_NORM / Math.sqrt(featureCount)))
            .toArray();
    ZipfStreams streams = new ZipfStreams(rowCount, random);
    ByteBuffer labels = LittleEndian.allocateBytes(rowCount * Double.BYTES);
    ByteBuffer features = LittleEndian.allocateBytes(rowCount * featureCount * Double.BYTES);
    for (int row = 0; row < rowCount; row++) {
      double margin = HIDDEN_INTERCEPT;
      for (int index = 0; index < featureCount; index++) {
        Feature feature = job.features().get(index);
        if (feature.isHashed()) {
          int rank = HashedColumns.drawRank(feature, (double) row / rowCount, random);
          features.putDouble(TextHash.hashText(feature.name() + rank));
          margin += hiddenWeights[index] * (rank % 3 - 1);
          continue;
        }
        double value = drawValue(index, feature, random);
        features.putDouble(value);
        if (!Double.isNaN(value)) {
          margin += hiddenWeights[index] * (value - feature.offset()) / feature.scale();
        }
      }
      labels.putDouble(random.nextDouble() * (1 + StrictMath.exp(-margin)) < 1 ? 1 : 0);
    }
    return streams
        .setStreams(EventColumns.newBuilder())
        .setLabels(Workload.wrapColumn(labels.flip()))
        .setFeatures(Workload.wrapColumn(features.flip()))
        .build();
  }
}
