package io.ecstream.bench.workload;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.IntStream;

/**
 * Synthetic events as a pure function of a seed and an event id, so that a checker can regenerate
 * any row instead of storing it. Thread-safe.
 *
 * <p>A standardized row is {@code c * A[a..] + B[b..]}, where A and B are seeded Gaussian tables.
 * The window indexes a and b and the factor c are disjoint bit fields of a bijective hash of the
 * event id, so no two events have the same row. That costs one multiply-add per feature, and the
 * margin of the hidden model that draws the labels is two table look-ups.
 */
public final class Workload {
  private static final int WINDOW_BITS = 13;
  private static final int WINDOW_COUNT = 1 << WINDOW_BITS;
  private static final int FACTOR_BITS = Long.SIZE - 2 * WINDOW_BITS;
  private static final int NOISE_BITS = 12;
  private static final double HIDDEN_INTERCEPT = -1;

  private final Job job;
  private final double labelShare;
  private final long rowKey;
  private final long attributeKey;
  private final double[] offsets;
  private final double[] scales;
  private final double[] firstTable;
  private final double[] secondTable;
  private final double[] firstMargins;
  private final double[] secondMargins;
  private final double[] logisticNoise = new double[1 << NOISE_BITS];
  private final ZipfStreams streams = new ZipfStreams();

  /** Creates events whose features have the offsets and scales of {@code job}. */
  public Workload(Job job, long seed, double labelShare) {
    this.job = job;
    this.labelShare = labelShare;
    int featureCount = job.getFeatureCount();
    SplittableRandom random = new SplittableRandom(seed);
    rowKey = random.nextLong();
    attributeKey = random.nextLong();
    offsets = job.features().stream().mapToDouble(Feature::offset).toArray();
    scales = job.features().stream().mapToDouble(Feature::scale).toArray();
    firstTable = drawGaussians(random, WINDOW_COUNT + featureCount, Math.sqrt(0.5));
    secondTable = drawGaussians(random, WINDOW_COUNT + featureCount, Math.sqrt(0.5));
    double[] hiddenWeights = drawGaussians(random, featureCount, 2 / Math.sqrt(featureCount));
    firstMargins = computeWindowMargins(firstTable, hiddenWeights);
    secondMargins = computeWindowMargins(secondTable, hiddenWeights);
    for (int index = 0; index < logisticNoise.length; index++) {
      double quantile = (index + 0.5) / logisticNoise.length;
      logisticNoise[index] = StrictMath.log(quantile / (1 - quantile));
    }
  }

  /** Returns the main job: default settings, and features with differing offsets and scales. */
  public static Job createJob(int featureCount) {
    List<Feature> features =
        IntStream.range(0, featureCount)
            .mapToObj(index -> new Feature("f" + index, 1.7 * (index % 11), 3.1 + index % 7))
            .toList();
    return Job.withDefaults(features);
  }

  public Job getJob() {
    return job;
  }

  /** Returns the UTF-8 stream name. The caller must not modify it. */
  public byte[] getStreamName(long eventId) {
    return streams.getName(
        (int) mixBits(eventId ^ attributeKey) & (ZipfStreams.QUANTILE_COUNT - 1));
  }

  /** Returns 0, 1, or NaN for an event without a label. */
  public double getLabel(long eventId) {
    long attributeHash = mixBits(eventId ^ attributeKey);
    if ((attributeHash >>> 32) * 0x1p-32 >= labelShare) {
      return Double.NaN;
    }
    long rowHash = mixBits(eventId ^ rowKey);
    double margin =
        getFactor(rowHash) * firstMargins[getFirstWindow(rowHash)]
            + secondMargins[getSecondWindow(rowHash)]
            + HIDDEN_INTERCEPT;
    return margin > logisticNoise[(int) attributeHash >>> (Integer.SIZE - NOISE_BITS)] ? 1 : 0;
  }

  /** Writes the raw feature values to {@code row}, which has one element per feature. */
  public void fillRow(long eventId, double[] row) {
    long rowHash = mixBits(eventId ^ rowKey);
    double factor = getFactor(rowHash);
    int firstWindow = getFirstWindow(rowHash);
    int secondWindow = getSecondWindow(rowHash);
    for (int feature = 0; feature < row.length; feature++) {
      double standardized =
          factor * firstTable[firstWindow + feature] + secondTable[secondWindow + feature];
      row[feature] = offsets[feature] + scales[feature] * standardized;
    }
  }

  private static int getFirstWindow(long rowHash) {
    return (int) rowHash & (WINDOW_COUNT - 1);
  }

  private static int getSecondWindow(long rowHash) {
    return (int) (rowHash >>> WINDOW_BITS) & (WINDOW_COUNT - 1);
  }

  /** Returns a value in [0.75, 1.25). */
  private static double getFactor(long rowHash) {
    return 0.75 + (rowHash >>> (2 * WINDOW_BITS)) * (0.5 / (1L << FACTOR_BITS));
  }

  /** A bijection: the 64-bit finalizer of MurmurHash3. */
  private static long mixBits(long value) {
    long hash = (value ^ (value >>> 33)) * 0xff51afd7ed558ccdL;
    hash = (hash ^ (hash >>> 33)) * 0xc4ceb9fe1a85ec53L;
    return hash ^ (hash >>> 33);
  }

  private static double[] drawGaussians(SplittableRandom random, int count, double deviation) {
    return IntStream.range(0, count).mapToDouble(_ -> random.nextGaussian(0, deviation)).toArray();
  }

  private static double[] computeWindowMargins(double[] table, double[] weights) {
    double[] margins = new double[WINDOW_COUNT];
    for (int window = 0; window < WINDOW_COUNT; window++) {
      for (int feature = 0; feature < weights.length; feature++) {
        margins[window] += weights[feature] * table[window + feature];
      }
    }
    return margins;
  }
}
