package io.ecstream.cli.run;

import com.google.common.hash.HashFunction;
import com.google.common.hash.Hashing;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.Map;
import java.util.stream.DoubleStream;
import java.util.stream.IntStream;
import java.util.stream.LongStream;

/**
 * Collects the labels of an input, and finds the prediction that was served for each. A late label
 * repeats an earlier unlabelled event. Its own prediction is too optimistic, since the model has by
 * then trained on the labels of concurrent events.
 */
final class LabelCollector {
  /**
   * One element for each label.
   *
   * @param scoredIndexes the index of the unlabelled event that it repeats, or else its own
   * @param servedPredictions NaN where the input has none
   * @param repeatedCount how many labels without a served prediction repeat an unlabelled event
   */
  @SuppressWarnings("ArrayRecordComponent")
  record Labels(
      double[] values, int[] scoredIndexes, double[] servedPredictions, int repeatedCount) {
    /** Given the prediction of each event, returns the one by which each label is evaluated. */
    double[] selectPredictions(double[] predictions) {
      return IntStream.range(0, values.length)
          .mapToDouble(
              index ->
                  Double.isNaN(servedPredictions[index])
                      ? predictions[scoredIndexes[index]]
                      : servedPredictions[index])
          .toArray();
    }

    long countServedPredictions() {
      return Arrays.stream(servedPredictions).filter(value -> !Double.isNaN(value)).count();
    }
  }

  private static final HashFunction HASH = Hashing.farmHashFingerprint64();

  private final boolean usesServedPredictions;
  private final LongStream.Builder eventHashes = LongStream.builder();
  private final BitSet labelledEvents = new BitSet();
  private final DoubleStream.Builder values = DoubleStream.builder();
  private final DoubleStream.Builder servedPredictions = DoubleStream.builder();
  private int eventCount;

  LabelCollector(boolean usesServedPredictions) {
    this.usesServedPredictions = usesServedPredictions;
  }

  /** Returns a hash of each event without its label. */
  static long[] hashEvents(EventColumns events) {
    EventView view = new EventView(events);
    byte[] features = events.getFeatures().toByteArray();
    int rowCount = Columns.countEvents(events);
    int rowBytes = features.length / rowCount;
    long[] hashes = new long[rowCount];
    for (int row = 0; row < rowCount; row++) {
      // The features distinguish unrelated events that share an id.
      byte[] key =
          (view.getStream(row) + "\n" + view.formatId(row)).getBytes(StandardCharsets.UTF_8);
      hashes[row] =
          HASH.hashBytes(key).asLong()
              + HASH.hashBytes(features, row * rowBytes, rowBytes).asLong();
    }
    return hashes;
  }

  /** {@code hashes} are those of {@link #hashEvents}. */
  void addEvents(EventColumns events, long[] hashes) {
    EventView view = new EventView(events);
    for (int row = 0; row < hashes.length; row++) {
      eventHashes.add(hashes[row]);
      if (!Double.isNaN(view.getLabel(row))) {
        labelledEvents.set(eventCount);
        values.add(view.getLabel(row));
        servedPredictions.add(usesServedPredictions ? view.getServedPrediction(row) : Double.NaN);
      }
      eventCount = Math.incrementExact(eventCount);
    }
  }

  /** Call this once, after the last event. */
  Labels joinLabels() {
    long[] hashes = eventHashes.build().toArray();
    double[] served = servedPredictions.build().toArray();
    int[] scoredIndexes = new int[served.length];
    // Only the hashes of the smaller of the two kinds of events can match, which bounds the map.
    boolean areLabelsFewer = served.length < eventCount / 2;
    Map<Long, Integer> unlabelledIndexes = new HashMap<>();
    for (int index = 0; index < eventCount; index++) {
      if (labelledEvents.get(index) == areLabelsFewer) {
        unlabelledIndexes.put(hashes[index], -1);
      }
    }
    int labelIndex = 0;
    int repeatedCount = 0;
    for (int index = 0; index < eventCount; index++) {
      if (labelledEvents.get(index)) {
        int earlierIndex = unlabelledIndexes.getOrDefault(hashes[index], -1);
        repeatedCount += earlierIndex >= 0 && Double.isNaN(served[labelIndex]) ? 1 : 0;
        scoredIndexes[labelIndex++] = earlierIndex >= 0 ? earlierIndex : index;
      } else {
        unlabelledIndexes.replace(hashes[index], index);
      }
    }
    return new Labels(values.build().toArray(), scoredIndexes, served, repeatedCount);
  }
}
