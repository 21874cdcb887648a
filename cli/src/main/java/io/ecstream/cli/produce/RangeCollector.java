package io.ecstream.cli.produce;

import io.ecstream.protocol.v1.EventColumns;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableMap;
import java.util.Queue;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.function.IntToLongFunction;

/**
 * Collects the {@link RecordedRange} of an input. The sample has one event for each of the lowest
 * hashes of feature values, so rows that differ only in their ids, such as idle ones, count once.
 */
final class RangeCollector {
  private record EventHashes(long exactHash, long groupedHash) {}

  private final int hashedEpoch;
  private final ColumnGroupHasher groupHasher;
  private final List<EventHashes> firstEvents = new ArrayList<>();
  private final Queue<EventHashes> lastEvents = new ArrayDeque<>();
  private final NavigableMap<Long, EventHashes> sampleByFeatureHash = new TreeMap<>();
  private long eventCount;

  RangeCollector(InputLayout layout) {
    hashedEpoch = layout.epochs.getFirst();
    groupHasher = layout.createGroupHasher(hashedEpoch);
  }

  /** Takes the next parsed events, and the hashes of their {@code hashedEvents}. */
  void addEvents(
      EventColumns events, EventColumns hashedEvents, long[] hashes, long[] featureHashes) {
    IntToLongFunction groupedHashes = groupHasher.createRowHasher(events, hashedEvents);
    for (int row = 0; row < hashes.length; row++) {
      boolean isFirst = eventCount++ < InputRange.HASH_COUNT;
      boolean isLast = row >= hashes.length - InputRange.HASH_COUNT;
      boolean isSampled = !isFirst && entersSample(featureHashes[row], hashes[row]);
      if (!isFirst && !isLast && !isSampled) {
        continue;
      }
      EventHashes event = new EventHashes(hashes[row], groupedHashes.applyAsLong(row));
      if (isFirst) {
        firstEvents.add(event);
      }
      if (isLast && lastEvents.add(event) && lastEvents.size() > InputRange.HASH_COUNT) {
        lastEvents.remove();
      }
      if (isSampled) {
        sampleByFeatureHash.put(featureHashes[row], event);
        if (sampleByFeatureHash.size() > InputRange.SAMPLE_SIZE) {
          sampleByFeatureHash.pollLastEntry();
        }
      }
    }
  }

  RecordedRange getRange() {
    return new RecordedRange(
        selectHashes(EventHashes::exactHash), hashedEpoch, selectHashes(EventHashes::groupedHash));
  }

  /** Among events with equal features, the lowest {@code hash} selects one at a random index. */
  private boolean entersSample(long featureHash, long hash) {
    if (sampleByFeatureHash.size() == InputRange.SAMPLE_SIZE
        && featureHash > sampleByFeatureHash.lastKey()) {
      return false;
    }
    EventHashes sampled = sampleByFeatureHash.get(featureHash);
    return sampled == null || hash < sampled.exactHash();
  }

  private InputRange selectHashes(Function<EventHashes, Long> selectHash) {
    return new InputRange(
        eventCount,
        firstEvents.stream().map(selectHash).toList(),
        lastEvents.stream().map(selectHash).toList(),
        sampleByFeatureHash.values().stream().map(selectHash).toList());
  }
}
