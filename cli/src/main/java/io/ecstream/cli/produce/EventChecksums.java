package io.ecstream.cli.produce;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.util.OptionalLong;

/**
 * Two sums of 32-bit event checksums, which locate a single changed event for an error message. If
 * the checksum of event i changes by d, then {@code sum} changes by d and {@code weightedSum} by
 * i*d.
 *
 * @param weightedSum the sum of each checksum times its event's index
 */
record EventChecksums(long sum, long weightedSum) {
  static final EventChecksums EMPTY = new EventChecksums(0, 0);

  private static final long MULTIPLIER = 0x9e3779b97f4a7c15L;

  /** Returns these sums extended by the events with {@code hashes}, from {@code firstIndex} on. */
  EventChecksums addEvents(long[] hashes, long firstIndex) {
    long newSum = sum;
    long newWeightedSum = weightedSum;
    for (int row = 0; row < hashes.length; row++) {
      long checksum = hashes[row] >>> 32;
      newSum += checksum;
      newWeightedSum += (firstIndex + row) * checksum;
    }
    return new EventChecksums(newSum, newWeightedSum);
  }

  /** Returns the sums of these columns and of the {@code other} columns of the same events. */
  EventChecksums addSums(EventChecksums other) {
    return new EventChecksums(sum + other.sum, weightedSum + other.weightedSum);
  }

  /** Returns a 64-bit hash of one value, whose upper half is its checksum. */
  static long hashValue(long seed, long value) {
    return finishHash(mixValue(mixValue(seed, value), seed));
  }

  /** Returns a 64-bit hash of each event, whose upper half is its checksum. */
  static long[] hashEvents(EventColumns events) {
    int eventCount = Columns.countEvents(events);
    ByteBuffer streamLengths = Columns.viewColumn(events.getStreamLengths());
    ByteBuffer streamNames = Columns.viewColumn(events.getStreamNames());
    ByteBuffer eventIds = Columns.viewColumn(events.getEventIds());
    ByteBuffer textIdLengths = Columns.viewColumn(events.getTextIdLengths());
    ByteBuffer textIds = Columns.viewColumn(events.getTextIds());
    ByteBuffer labels = Columns.viewColumn(events.getLabels());
    ByteBuffer weights = Columns.viewColumn(events.getSampleWeights());
    LongBuffer features = Columns.viewColumn(events.getFeatures()).asLongBuffer();
    long[] rowFeatures = new long[features.remaining() / eventCount];
    long[] hashes = new long[eventCount];
    for (int row = 0; row < eventCount; row++) {
      long state = mixBytes(1, streamNames, streamLengths.getChar());
      state = mixValue(state, eventIds.getLong());
      state = mixBytes(state, textIds, textIdLengths.hasRemaining() ? textIdLengths.getChar() : 0);
      state = mixValue(state, labels.getLong());
      state =
          mixValue(state, weights.hasRemaining() ? weights.getLong() : Double.doubleToLongBits(1));
      features.get(rowFeatures);
      hashes[row] = finishHash(mixValues(state, rowFeatures));
    }
    return hashes;
  }

  /** Returns the index of the event that differs, if only one of {@code eventCount} does. */
  OptionalLong findChangedIndex(EventChecksums other, long eventCount) {
    long difference = sum - other.sum;
    long weightedDifference = weightedSum - other.weightedSum;
    if (difference == 0 || weightedDifference % difference != 0) {
      return OptionalLong.empty();
    }
    long index = weightedDifference / difference;
    return index >= 0 && index < eventCount ? OptionalLong.of(index) : OptionalLong.empty();
  }

  private static long mixBytes(long state, ByteBuffer bytes, int byteCount) {
    for (int index = 0; index < byteCount; index++) {
      state = mixValue(state, bytes.get());
    }
    return state;
  }

  private static long mixValues(long state, long[] values) {
    for (long value : values) {
      state = mixValue(state, value);
    }
    return state;
  }

  private static long finishHash(long state) {
    return state * MULTIPLIER;
  }

  static long mixValue(long state, long value) {
    return Long.rotateLeft((state ^ value) * MULTIPLIER, 29);
  }
}
