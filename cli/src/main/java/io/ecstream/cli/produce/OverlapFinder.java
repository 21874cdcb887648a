package io.ecstream.cli.produce;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the first or last events of other inputs among the events of a file. One of the matching
 * events must occur only once in the file, since equal rows are otherwise ordinary.
 */
final class OverlapFinder {
  /** {@code eventCount} equal events, from these indexes of the file and of the other input. */
  record Overlap(long fileIndex, long otherIndex, int eventCount) {
    /** Returns the index of the file that aligns with the other input's index 0. */
    long getShift() {
      return fileIndex - otherIndex;
    }

    /**
     * Returns how many events of the file's index range align with the other input's first ones.
     */
    long countAlignedEvents(long fileStartIndex, long fileEndIndex, long otherEventCount) {
      long shift = getShift();
      return Math.max(
          0, Math.min(fileEndIndex, shift + otherEventCount) - Math.max(fileStartIndex, shift));
    }
  }

  /** Bounds the memory for an event that recurs throughout the file. */
  private static final int MAX_INDEXES_PER_HASH = 64;

  private final Map<Long, List<Long>> fileIndexesByHash = new HashMap<>();
  private InputRange fileRange = InputRange.EMPTY;

  OverlapFinder(Collection<InputRange> otherRanges) {
    for (InputRange range : otherRanges) {
      Stream.concat(range.firstHashes().stream(), range.lastHashes().stream())
          .forEach(hash -> fileIndexesByHash.put(hash, new ArrayList<>()));
    }
  }

  /** Takes the hashes of the file's next events. */
  void addEvents(long[] hashes) {
    for (int row = 0; row < hashes.length; row++) {
      List<Long> indexes = fileIndexesByHash.get(hashes[row]);
      if (indexes != null && indexes.size() < MAX_INDEXES_PER_HASH) {
        indexes.add(fileRange.eventCount() + row);
      }
    }
    fileRange = fileRange.addEvents(hashes);
  }

  InputRange getFileRange() {
    return fileRange;
  }

  /** Call this after the file's last event, with one of the constructor's ranges. */
  List<Overlap> findOverlaps(InputRange other) {
    long lastStartIndex = other.eventCount() - other.lastHashes().size();
    return Stream.of(
            // Files whose ids restart can end in equal rows, which then have equal indexes.
            findOverlap(other, lastStartIndex, other.lastHashes())
                .filter(last -> last.fileIndex() != last.otherIndex() || hasSimilarStart(other)),
            findOverlap(other, 0, other.firstHashes()))
        .flatMap(Optional::stream)
        .toList();
  }

  /** Returns whether the file has at least half of the first events of {@code other}. */
  private boolean hasSimilarStart(InputRange other) {
    long presentCount =
        other.firstHashes().stream().filter(hash -> !getFileIndexes(hash).isEmpty()).count();
    return 2 * presentCount >= other.firstHashes().size();
  }

  /** All {@code hashes} must match in sequence, unless the inputs overlap by fewer events. */
  private Optional<Overlap> findOverlap(InputRange other, long startIndex, List<Long> hashes) {
    for (int anchor = 0; anchor < hashes.size(); anchor++) {
      List<Long> anchorIndexes = getFileIndexes(hashes.get(anchor));
      if (anchorIndexes.size() != 1) {
        continue;
      }
      long fileStartIndex = anchorIndexes.getFirst() - anchor;
      int first = Math.clamp(-fileStartIndex, 0, hashes.size());
      int end = Math.clamp(fileRange.eventCount() - fileStartIndex, 0, hashes.size());
      Overlap overlap = new Overlap(fileStartIndex + first, startIndex + first, end - first);
      long alignedCount = overlap.countAlignedEvents(0, fileRange.eventCount(), other.eventCount());
      if (overlap.eventCount() >= Math.min(hashes.size(), alignedCount)
          && IntStream.range(first, end)
              .allMatch(each -> getFileIndexes(hashes.get(each)).contains(fileStartIndex + each))) {
        return Optional.of(overlap);
      }
    }
    return Optional.empty();
  }

  private List<Long> getFileIndexes(long hash) {
    return fileIndexesByHash.getOrDefault(hash, List.of());
  }
}
