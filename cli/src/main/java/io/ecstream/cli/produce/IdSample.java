package io.ecstream.cli.produce;

import java.util.NavigableMap;
import java.util.TreeMap;

/** Tests whether the stream and id of an input's events determine their features. */
final class IdSample {
  /** Bounds the memory. The sample has the ids with the lowest hashes. */
  private static final int MAX_SIZE = 16_384;

  private final NavigableMap<Long, Long> featureHashesById = new TreeMap<>();
  private long maxIdHash = Long.MAX_VALUE;
  private boolean hasReusedId;

  void addEvents(long[] idHashes, long[] featureHashes) {
    for (int row = 0; row < idHashes.length && !hasReusedId; row++) {
      if (idHashes[row] <= maxIdHash) {
        Long earlierHash = featureHashesById.putIfAbsent(idHashes[row], featureHashes[row]);
        hasReusedId = earlierHash != null && earlierHash != featureHashes[row];
        if (featureHashesById.size() > MAX_SIZE) {
          featureHashesById.pollLastEntry();
          maxIdHash = featureHashesById.lastKey();
        }
      }
    }
  }

  /** Returns whether a sampled id, like that of a sensor, has events with different features. */
  boolean hasReusedId() {
    return hasReusedId;
  }
}
