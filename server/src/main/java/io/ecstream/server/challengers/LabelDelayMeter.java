package io.ecstream.server.challengers;

import com.google.common.collect.EvictingQueue;
import com.google.protobuf.ByteString;
import io.ecstream.packing.ColumnReader;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.runtime.Interval;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.TreeMap;

/**
 * Measures the time from a prediction to its late label. That label's {@code served_prediction}
 * repeats the prediction's 64 bits, so the meter keeps the times of a uniform sample of the
 * predictions: those with the lowest hashes. Not thread-safe.
 */
final class LabelDelayMeter {
  private static final int MAX_PREDICTION_COUNT = 1 << 15;
  private static final int MAX_DELAY_COUNT = 101;

  /** Bounds the period over which the sample is spread, and so the measurable delay. */
  private static final long MAX_AGE_NANOS = Duration.ofDays(7).toNanos();

  /** Odd, so that different predictions have different hashes. */
  private static final long HASH_FACTOR = 0x9E37_79B9_7F4A_7C15L;

  /** A prediction that was made twice does not tell which event a label belongs to. */
  private record Prediction(long timeNanos, boolean isUnique) {}

  private final NavigableMap<Long, Prediction> predictionsByHash = new TreeMap<>();
  private final Queue<Long> recentDelaysNanos = EvictingQueue.create(MAX_DELAY_COUNT);
  private final Interval expiryInterval = Interval.ofNanos(MAX_AGE_NANOS / 8);

  /** No prediction with a higher hash is in the sample, or enters it. */
  private long maxHash = Long.MAX_VALUE;

  private double[] values = {};
  private OptionalLong medianNanos = OptionalLong.empty();
  private boolean hasLateLabels;

  /** Returns the median of the latest delays, or empty until a label has matched a prediction. */
  OptionalLong findDelayNanos() {
    return medianNanos;
  }

  /** Returns whether any result has had a {@code served_prediction}. */
  boolean hasLateLabels() {
    return hasLateLabels;
  }

  void addResults(ResultBatch results, long nowNanos) {
    if (expiryInterval.tryRestart(nowNanos)) {
      predictionsByHash.values().removeIf(sample -> nowNanos - sample.timeNanos() > MAX_AGE_NANOS);
      maxHash = Long.MAX_VALUE;
    }
    int rowCount = Columns.countResults(results);
    if (values.length < rowCount + ColumnReader.PADDING) {
      values = new double[rowCount + ColumnReader.PADDING];
    }
    ByteString servedPredictions =
        results.hasPackedEvents()
            ? results.getPackedEvents().getServedPredictions()
            : results.getEvents().getServedPredictions();
    if (!servedPredictions.isEmpty()) {
      EventPacker.readColumn(servedPredictions, rowCount, values);
      matchServedPredictions(rowCount, nowNanos);
    }
    EventPacker.readColumn(results.getPredictions(), rowCount, values);
    for (int row = 0; row < rowCount; row++) {
      long hash = computeHash(values[row]);
      if (hash <= maxHash) {
        addPrediction(hash, nowNanos);
      }
    }
  }

  private void matchServedPredictions(int rowCount, long nowNanos) {
    boolean hasMatch = false;
    for (int row = 0; row < rowCount; row++) {
      hasLateLabels |= !Double.isNaN(values[row]);
      long hash = computeHash(values[row]);
      Prediction sample = hash <= maxHash ? predictionsByHash.get(hash) : null;
      if (sample != null && sample.isUnique()) {
        recentDelaysNanos.add(nowNanos - sample.timeNanos());
        hasMatch = true;
      }
    }
    if (hasMatch) {
      long[] delays = recentDelaysNanos.stream().mapToLong(Long::longValue).sorted().toArray();
      medianNanos = OptionalLong.of(delays[delays.length / 2]);
    }
  }

  private void addPrediction(long hash, long nowNanos) {
    predictionsByHash.put(hash, new Prediction(nowNanos, !predictionsByHash.containsKey(hash)));
    if (predictionsByHash.size() > MAX_PREDICTION_COUNT) {
      predictionsByHash.pollLastEntry();
      maxHash = predictionsByHash.lastKey();
    }
  }

  private static long computeHash(double prediction) {
    return Double.doubleToLongBits(prediction) * HASH_FACTOR;
  }
}
