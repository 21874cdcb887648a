package io.ecstream.cli.produce;

import com.google.protobuf.ByteString;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.nio.ByteBuffer;
import java.nio.LongBuffer;
import java.security.MessageDigest;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * A running hash of the feature columns that {@link PrefixDigest} omits. Each has its own digest,
 * so a cursor can be verified after further features were added.
 */
final class AddedFeatureDigest {
  /** A feature's index among the parsed features, and the features epoch that added it. */
  record AddedFeature(int index, int epoch) {}

  private final Map<AddedFeature, MessageDigest> digests = new LinkedHashMap<>();
  private final Map<AddedFeature, EventChecksums> checksums = new LinkedHashMap<>();

  AddedFeatureDigest(List<AddedFeature> features) {
    features.forEach(feature -> digests.put(feature, PrefixDigest.createDigest()));
  }

  /** The first of {@code events} has the event index {@code firstIndex}. */
  void addEvents(EventColumns events, long firstIndex) {
    int eventCount = Columns.countEvents(events);
    LongBuffer values = Columns.viewColumn(events.getFeatures()).asLongBuffer();
    int featureCount = values.remaining() / eventCount;
    // The seed differs by feature, or the sums would miss a 1 that moves to another category.
    long seed = 0;
    for (Map.Entry<AddedFeature, MessageDigest> entry : digests.entrySet()) {
      AddedFeature feature = entry.getKey();
      ByteBuffer column = LittleEndian.allocateBytes(eventCount * Long.BYTES);
      long[] hashes = new long[eventCount];
      seed++;
      for (int row = 0; row < eventCount; row++) {
        long value = values.get(row * featureCount + feature.index());
        column.putLong(value);
        hashes[row] = EventChecksums.hashValue(seed, value);
      }
      entry.getValue().update(column.flip());
      checksums.merge(
          feature, EventChecksums.EMPTY.addEvents(hashes, firstIndex), EventChecksums::addSums);
    }
  }

  /** Returns the checksums of the features that were added through {@code lastEpoch}. */
  EventChecksums computeChecksums(int lastEpoch) {
    return checksums.entrySet().stream()
        .filter(entry -> entry.getKey().epoch() <= lastEpoch)
        .map(Map.Entry::getValue)
        .reduce(EventChecksums.EMPTY, EventChecksums::addSums);
  }

  /** Returns the hash of the features that were added through {@code lastEpoch}. */
  ByteString computeHash(int lastEpoch) {
    return PrefixDigest.combineDigests(
        digests.entrySet().stream()
            .filter(entry -> entry.getKey().epoch() <= lastEpoch)
            .map(Map.Entry::getValue)
            .toList());
  }
}
