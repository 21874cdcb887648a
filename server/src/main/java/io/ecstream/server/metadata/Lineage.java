package io.ecstream.server.metadata;

import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.LineageSegment;
import io.ecstream.server.wire.MetadataSnapshot;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.ToLongFunction;

/**
 * Identifies prefixes of the history, however old. The history is a sequence of segments with
 * random tokens. Each controller process starts one when it first leads, so two histories that
 * continue the same backup share no token after it.
 *
 * <p>The entries before the first segment, which earlier releases wrote, have the token 0.
 */
public final class Lineage {
  static final int MAX_SEGMENT_COUNT = 4096;

  /** Oldest first, and never empty. */
  private final List<LineageSegment> segments;

  /** The last of {@code segments} that a restore wrote, or the default instance. */
  private LineageSegment lastRestore = LineageSegment.getDefaultInstance();

  Lineage(MetadataSnapshot snapshot) {
    segments = new ArrayList<>(snapshot.getLineageList());
    segments.stream().filter(LineageSegment::getIsRestore).forEach(found -> lastRestore = found);
    if (segments.isEmpty()) {
      segments.add(LineageSegment.getDefaultInstance());
    }
  }

  void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    if (getLastSegment().getToken() != 0) {
      snapshot.addAllLineage(segments);
    }
  }

  public LineageSegment getLastSegment() {
    return segments.getLast();
  }

  /** Returns the end offset of the last backup that was restored, or 0. */
  long getRestoredOffset() {
    return lastRestore.getFirstOffset();
  }

  /**
   * Returns whether a restore follows {@code position}, which is a prefix of this history. A node
   * there may have results and models of the discarded entries, which it received before them.
   */
  public boolean isRestoredAfter(HistoryPosition position) {
    return position.getEntryCount() > 0 && position.getEntryCount() <= lastRestore.getFirstEntry();
  }

  public boolean containsToken(long token) {
    return segments.stream().anyMatch(segment -> segment.getToken() == token);
  }

  /**
   * Returns whether {@code position} is a prefix of this history, which has {@code appliedCount}
   * entries. A position in an evicted segment cannot be verified, so it is not.
   */
  public boolean containsPosition(HistoryPosition position, long appliedCount) {
    long entryCount = position.getEntryCount();
    return entryCount == 0
        || (entryCount <= appliedCount
            && findToken(LineageSegment::getFirstEntry, entryCount)
                .equals(OptionalLong.of(position.getSegmentToken())));
  }

  /**
   * Returns whether a history that has the same results as this one below {@code startOffset}, and
   * diverges only where a segment starts, can have another result below {@code endOffset}. No
   * history precedes the first segment, and an evicted segment may have started anywhere.
   */
  boolean mayDivergeBetween(long startOffset, long endOffset) {
    for (LineageSegment segment : segments.reversed()) {
      if (segment.getFirstOffset() < endOffset) {
        return segment.getFirstOffset() >= startOffset && segment.getFirstEntry() > 0;
      }
    }
    return startOffset < endOffset;
  }

  /**
   * Returns whether {@code cluster restore} has ended this history at or after {@code startOffset}
   * and below {@code endOffset}. Any evicted segment may be a restore's.
   */
  boolean hasRestoreBetween(long startOffset, long endOffset) {
    for (LineageSegment segment : segments.reversed()) {
      if (segment.getFirstOffset() < startOffset) {
        return false;
      }
      if (segment.getIsRestore() && segment.getFirstOffset() < endOffset) {
        return true;
      }
    }
    return segments.size() == MAX_SEGMENT_COUNT && startOffset < endOffset;
  }

  void appendSegment(LineageSegment segment) {
    segments.add(segment);
    if (segments.size() > MAX_SEGMENT_COUNT && segments.removeFirst().equals(lastRestore)) {
      lastRestore = LineageSegment.getDefaultInstance();
    }
  }

  /** Returns the token of the last segment whose {@code start} is below {@code end}. */
  OptionalLong findToken(ToLongFunction<LineageSegment> start, long end) {
    for (LineageSegment segment : segments.reversed()) {
      if (start.applyAsLong(segment) < end) {
        return OptionalLong.of(segment.getToken());
      }
    }
    return OptionalLong.empty();
  }
}
