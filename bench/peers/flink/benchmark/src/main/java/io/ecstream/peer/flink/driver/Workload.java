package io.ecstream.peer.flink.driver;

import static io.ecstream.peer.flink.common.ModelParameters.FEATURE_COUNT;
import static io.ecstream.peer.flink.common.RecordFormat.BATCH_SIZE;
import static io.ecstream.peer.flink.common.RecordFormat.EVENT_BYTES;
import static io.ecstream.peer.flink.common.RecordFormat.NO_LABEL;
import static io.ecstream.peer.flink.common.RecordFormat.getFeaturesIndex;
import static io.ecstream.peer.flink.common.RecordFormat.wrapRecord;

import io.ecstream.peer.flink.common.ModelParameters;
import java.nio.ByteBuffer;
import java.nio.DoubleBuffer;
import java.util.Arrays;
import java.util.Random;
import java.util.SplittableRandom;

/**
 * Events as a pure function of a seed and an event id, so that the verifier regenerates them. A
 * standardized row is a weighted sum of two windows of a Gaussian table, and a hidden logistic
 * model draws the labels. Thread-safe.
 */
final class Workload {
  private static final int WINDOW_COUNT = 1 << 13;
  private static final int STREAM_COUNT = 10_000;

  /** The attributes of an event; its features go to an array of the caller. */
  record Attributes(int stream, int label) {}

  private final long seed;
  private final double[] offsets = ModelParameters.createOffsets();
  private final double[] scales = ModelParameters.createScales();
  private final double[] table = new double[WINDOW_COUNT + FEATURE_COUNT];
  private final double[] windowMargins = new double[WINDOW_COUNT];
  private final double[] logisticNoise = new double[WINDOW_COUNT];

  Workload(long seed) {
    Random random = new Random(seed);
    this.seed = random.nextLong();
    Arrays.setAll(table, index -> random.nextGaussian(0, Math.sqrt(0.5)));
    for (int feature = 0; feature < FEATURE_COUNT; feature++) {
      double hiddenWeight = random.nextGaussian(0, 2 / Math.sqrt(FEATURE_COUNT));
      for (int window = 0; window < WINDOW_COUNT; window++) {
        windowMargins[window] += hiddenWeight * table[window + feature];
      }
    }
    Arrays.setAll(logisticNoise, index -> Math.log((index + 0.5) / (WINDOW_COUNT - index - 0.5)));
  }

  /** Writes the raw feature values of an event to {@code features}. */
  Attributes generateEvent(long eventId, double labelShare, double[] features) {
    SplittableRandom random = new SplittableRandom(seed ^ eventId);
    int firstWindow = random.nextInt(WINDOW_COUNT);
    int secondWindow = random.nextInt(WINDOW_COUNT);
    double factor = 0.75 + random.nextDouble() / 2;
    for (int index = 0; index < FEATURE_COUNT; index++) {
      double standardized = factor * table[firstWindow + index] + table[secondWindow + index];
      features[index] = offsets[index] + scales[index] * standardized;
    }
    double margin = factor * windowMargins[firstWindow] + windowMargins[secondWindow] - 1;
    int label = margin > logisticNoise[random.nextInt(WINDOW_COUNT)] ? 1 : 0;
    return new Attributes(
        random.nextInt(STREAM_COUNT), random.nextDouble() < labelShare ? label : NO_LABEL);
  }

  /** Overwrites {@code record} with a micro-batch of {@code step}. */
  void writeBatch(Step step, long batchNumber, byte[] record) {
    ByteBuffer events = wrapRecord(record);
    DoubleBuffer values = events.asDoubleBuffer();
    double[] features = new double[FEATURE_COUNT];
    for (int row = 0; row < BATCH_SIZE; row++) {
      long eventId = step.getFirstEventId(batchNumber) + row;
      Attributes attributes = generateEvent(eventId, step.labelShare(), features);
      events.position(row * EVENT_BYTES);
      events.putLong(eventId).putInt(attributes.stream()).putInt(attributes.label());
      values.put(getFeaturesIndex(row), features);
    }
  }
}
