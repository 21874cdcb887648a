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

  AddedFeatureDigest(List<AddedFeature> features) {
    features.forEach(feature -> digests.put(feature, PrefixDigest.createDigest()));
  }

  void addEvents(EventColumns events) {
    int eventCount = Columns.countEvents(events);
    LongBuffer values = Columns.viewColumn(events.getFeatures()).asLongBuffer();
    int featureCount = values.remaining() / eventCount;
    digests.forEach(
        (feature, digest) -> {
          ByteBuffer column = LittleEndian.allocateBytes(eventCount * Long.BYTES);
          for (int row = 0; row < eventCount; row++) {
            column.putLong(values.get(row * featureCount + feature.index()));
          }
          digest.update(column.flip());
        });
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
