package io.ecstream.cli.produce;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Finds the recorded events of other inputs among the events of a file. Equal rows are ordinary if
 * the file reuses its ids, so one of the matching events must occur nowhere else in it. Otherwise a
 * full sequence may also have a few duplicates.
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

  /** Fewer events with distinct features can all be equal by chance. */
  private static final int MIN_SAMPLE_SIZE = 4;

  /** A retry or a repeated export duplicates a row. More occurrences mean a recurring request. */
  private static final int MAX_DUPLICATE_COUNT = 4;

  private final Map<Long, List<Long>> fileIndexesByHash = new HashMap<>();
  private final IdSample ids;
  private long fileEventCount;

  /** The caller adds the file's events to {@code ids}. */
  OverlapFinder(IdSample ids) {
    this.ids = ids;
  }

  /** Searches for the events of {@code range}. Call this before {@link #addEvents}. */
  void addRange(InputRange range) {
    Stream.of(range.firstHashes(), range.lastHashes(), range.sampleHashes())
        .flatMap(List::stream)
        .forEach(hash -> fileIndexesByHash.put(hash, new ArrayList<>()));
  }

  /** Takes the hashes of the file's next events. */
  void addEvents(long[] hashes) {
    for (int row = 0; row < hashes.length; row++) {
      List<Long> indexes = fileIndexesByHash.get(hashes[row]);
      if (indexes != null && indexes.size() < MAX_INDEXES_PER_HASH) {
        indexes.add(fileEventCount + row);
      }
    }
    fileEventCount += hashes.length;
  }

  long getFileEventCount() {
    return fileEventCount;
  }

  /** Call this after the file's last event, with one of the added ranges. */
  List<Overlap> findOverlaps(InputRange other) {
    long lastStartIndex = other.eventCount() - other.lastHashes().size();
    return Stream.concat(
            // Files whose ids restart can end in equal rows, which then have equal indexes.
            findSequences(other, lastStartIndex, other.lastHashes())
                .filter(
                    last ->
                        last.fileIndex() != last.otherIndex()
                            || hasSimilarStart(other)
                            || hasSample(other)),
            findSequences(other, 0, other.firstHashes()))
        .toList();
  }

  /**
   * If the file has nearly all events of {@code other}, in any order, returns the lowest index of
   * one that is at least {@code startIndex}.
   */
  OptionalLong findCopiedIndex(InputRange other, long startIndex) {
    return ids.hasReusedId() || !hasSample(other)
        ? OptionalLong.empty()
        : other.sampleHashes().stream()
            .flatMap(hash -> getFileIndexes(hash).stream())
            .mapToLong(Long::longValue)
            .filter(index -> index >= startIndex)
            .min();
  }

  /** Returns whether the file has at least half of the first events of {@code other}. */
  private boolean hasSimilarStart(InputRange other) {
    long presentCount =
        other.firstHashes().stream().filter(hash -> !getFileIndexes(hash).isEmpty()).count();
    return 2 * presentCount >= other.firstHashes().size();
  }

  /**
   * Returns whether the file has each sampled event exactly once, or all but one of a full sample.
   */
  private boolean hasSample(InputRange other) {
    return other.sampleHashes().stream().filter(hash -> getFileIndexes(hash).size() == 1).count()
        >= Math.clamp(other.sampleHashes().size(), MIN_SAMPLE_SIZE, InputRange.SAMPLE_SIZE - 1);
  }

  private Stream<Overlap> findSequences(InputRange other, long startIndex, List<Long> hashes) {
    return IntStream.range(0, hashes.size())
        .boxed()
        .flatMap(anchor -> getFileIndexes(hashes.get(anchor)).stream().map(index -> index - anchor))
        .distinct()
        .flatMap(
            fileStartIndex -> matchSequence(other, startIndex, hashes, fileStartIndex).stream());
  }

  /** All {@code hashes} must match in sequence, unless the inputs overlap by fewer events. */
  private Optional<Overlap> matchSequence(
      InputRange other, long startIndex, List<Long> hashes, long fileStartIndex) {
    int first = Math.clamp(-fileStartIndex, 0, hashes.size());
    int end = Math.clamp(fileEventCount - fileStartIndex, 0, hashes.size());
    Overlap overlap = new Overlap(fileStartIndex + first, startIndex + first, end - first);
    long alignedCount = overlap.countAlignedEvents(0, fileEventCount, other.eventCount());
    boolean allowsDuplicates = !ids.hasReusedId() && overlap.eventCount() == InputRange.HASH_COUNT;
    boolean isConclusive = false;
    for (int index = first; index < end; index++) {
      List<Long> indexes = getFileIndexes(hashes.get(index));
      if (!indexes.contains(fileStartIndex + index)) {
        return Optional.empty();
      }
      isConclusive |=
          (indexes.getFirst() >= overlap.fileIndex() && indexes.getLast() < fileStartIndex + end)
              || (allowsDuplicates && indexes.size() <= MAX_DUPLICATE_COUNT);
    }
    return isConclusive && overlap.eventCount() >= Math.min(hashes.size(), alignedCount)
        ? Optional.of(overlap)
        : Optional.empty();
  }

  private List<Long> getFileIndexes(long hash) {
    return fileIndexesByHash.getOrDefault(hash, List.of());
  }
}
