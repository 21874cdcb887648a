package io.ecstream.cli.produce;

import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the first or last events of other inputs among the events of a file. An event that recurs
 * within the file matches none, since equal rows are then ordinary.
 */
final class OverlapFinder {
  /** {@code eventCount} equal events, from these indexes of the file and of the other input. */
  record Overlap(long fileIndex, long otherIndex, int eventCount) {
    /**
     * Returns how many events of the file's index range align with the other input's first ones.
     */
    long countAlignedEvents(long fileStartIndex, long fileEndIndex, long otherEventCount) {
      long shift = fileIndex - otherIndex;
      return Math.max(
          0, Math.min(fileEndIndex, shift + otherEventCount) - Math.max(fileStartIndex, shift));
    }
  }

  private static final long ABSENT = -1;
  private static final long REPEATED = -2;

  private final Map<Long, Long> fileIndexesByHash = new HashMap<>();
  private InputRange fileRange = InputRange.EMPTY;

  OverlapFinder(Collection<InputRange> otherRanges) {
    for (InputRange range : otherRanges) {
      Stream.concat(range.firstHashes().stream(), range.lastHashes().stream())
          .forEach(hash -> fileIndexesByHash.put(hash, ABSENT));
    }
  }

  /** Takes the hashes of the file's next events. */
  void addEvents(long[] hashes) {
    for (int row = 0; row < hashes.length; row++) {
      Long index = fileIndexesByHash.get(hashes[row]);
      if (index != null) {
        fileIndexesByHash.put(
            hashes[row], index == ABSENT ? fileRange.eventCount() + row : REPEATED);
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
        other.firstHashes().stream()
            .filter(hash -> fileIndexesByHash.getOrDefault(hash, ABSENT) != ABSENT)
            .count();
    return 2 * presentCount >= other.firstHashes().size();
  }

  /** All {@code hashes} must match in sequence, unless the inputs overlap by fewer events. */
  private Optional<Overlap> findOverlap(InputRange other, long startIndex, List<Long> hashes) {
    long[] indexes =
        hashes.stream().mapToLong(hash -> fileIndexesByHash.getOrDefault(hash, ABSENT)).toArray();
    int first =
        IntStream.range(0, indexes.length)
            .filter(each -> indexes[each] >= 0)
            .findFirst()
            .orElse(-1);
    if (first < 0) {
      return Optional.empty();
    }
    int count = 1;
    while (first + count < indexes.length && indexes[first + count] == indexes[first] + count) {
      count++;
    }
    Overlap overlap = new Overlap(indexes[first], startIndex + first, count);
    long alignedCount = overlap.countAlignedEvents(0, fileRange.eventCount(), other.eventCount());
    return count >= Math.min(hashes.size(), alignedCount) ? Optional.of(overlap) : Optional.empty();
  }
}
