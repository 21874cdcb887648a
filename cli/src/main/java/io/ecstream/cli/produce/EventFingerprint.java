package io.ecstream.cli.produce;

import com.google.common.collect.MapDifference;
import com.google.common.collect.Maps;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import io.ecstream.core.model.Feature;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import java.io.DataInput;
import java.io.DataOutput;
import java.io.IOException;
import java.nio.LongBuffer;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;

/**
 * Recognizes an event, even in an input that has lost or gained feature columns.
 *
 * @param hashedEpoch the features epoch of the job whose features {@code eventHash} covers
 * @param valueHashes the hashes of feature values, by the hash of the feature's name
 */
record EventFingerprint(int hashedEpoch, ByteString eventHash, Map<Integer, Integer> valueHashes) {
  private static final int MAX_VALUE_COUNT = 16;

  /** Orders the values by descending precision, since 0 or 1 distinguishes few events. */
  static Map<Integer, Integer> hashValues(EventColumns event, List<String> featureNames) {
    LongBuffer values = Columns.viewColumn(event.getFeatures()).asLongBuffer();
    Map<Integer, Integer> hashes = new LinkedHashMap<>();
    IntStream.range(0, featureNames.size())
        .boxed()
        .sorted(Comparator.comparingInt(index -> Long.numberOfTrailingZeros(values.get(index))))
        .forEachOrdered(
            index ->
                hashes.putIfAbsent(
                    Feature.normalizeName(featureNames.get(index)).hashCode(),
                    Hashing.murmur3_32_fixed().hashLong(values.get(index)).asInt()));
    return hashes;
  }

  static EventFingerprint readFields(DataInput input) throws IOException {
    int hashedEpoch = input.readInt();
    byte[] eventHash = new byte[PrefixDigest.HASH_BYTES];
    input.readFully(eventHash);
    Map<Integer, Integer> valueHashes = new LinkedHashMap<>();
    for (int remaining = input.readUnsignedByte(); remaining > 0; remaining--) {
      valueHashes.put(input.readInt(), input.readInt());
    }
    return new EventFingerprint(hashedEpoch, ByteString.copyFrom(eventHash), valueHashes);
  }

  /** Writes only the first {@link #MAX_VALUE_COUNT} of {@code valueHashes}. */
  void writeFields(DataOutput output) throws IOException {
    output.writeInt(hashedEpoch);
    output.write(eventHash.toByteArray());
    var entries = valueHashes.entrySet().stream().limit(MAX_VALUE_COUNT).toList();
    output.writeByte(entries.size());
    for (Map.Entry<Integer, Integer> entry : entries) {
      output.writeInt(entry.getKey());
      output.writeInt(entry.getValue());
    }
  }

  /**
   * If {@code hashedEpoch} differs, compares the features that both fingerprints have. If there is
   * none, the features may have been renamed, so every value of one must occur in the other.
   */
  boolean matchesEvent(EventFingerprint other) {
    if (hashedEpoch == other.hashedEpoch) {
      return eventHash.equals(other.eventHash);
    }
    MapDifference<Integer, Integer> values = Maps.difference(valueHashes, other.valueHashes);
    return values.entriesDiffering().isEmpty()
        && (!values.entriesInCommon().isEmpty()
            || valueHashes.values().containsAll(other.valueHashes.values())
            || other.valueHashes.values().containsAll(valueHashes.values()));
  }
}
