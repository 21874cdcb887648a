package io.ecstream.server.metadata.order;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import io.ecstream.protocol.v1.OffsetRange;
import io.ecstream.protocol.v1.SkipLostEventsResponse;
import io.ecstream.server.wire.AppliedSkip;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The applied skips of lost input. Immutable.
 *
 * <p>A skip can change the model, and so every result from its {@code first_changed_offset} on. It
 * thus starts a new segment of the history: stored results and messages carry the number of skips
 * that preceded them, and history tokens differ from that offset on.
 */
public final class SkipHistory {
  public static final SkipHistory EMPTY = new SkipHistory(List.of());

  private final List<AppliedSkip> skips;
  private final RangeSet<Long> skippedOffsets = TreeRangeSet.create();

  SkipHistory(List<AppliedSkip> skips) {
    this.skips = List.copyOf(skips);
    for (AppliedSkip skip : skips) {
      for (OffsetRange range : skip.getOutcome().getSkippedRangesList()) {
        skippedOffsets.add(Range.closedOpen(range.getFirstOffset(), range.getEndOffset()));
      }
    }
  }

  public int getCount() {
    return skips.size();
  }

  /** Returns the end of the last skipped offsets, or 0. */
  public long getEndOffset() {
    return skippedOffsets.isEmpty() ? 0 : skippedOffsets.span().upperEndpoint();
  }

  /** Returns the response of the skip with {@code token}, if it was applied. */
  public Optional<SkipLostEventsResponse> findOutcome(long token) {
    return skips.stream()
        .filter(skip -> skip.getToken() == token)
        .findFirst()
        .map(AppliedSkip::getOutcome);
  }

  /** Returns the first consecutive skipped offsets at or after a retained {@code offset}. */
  public @Nullable OffsetRange findNextRange(long offset) {
    if (skips.isEmpty()) {
      return null;
    }
    return skippedOffsets.subRangeSet(Range.atLeast(offset)).asRanges().stream()
        .findFirst()
        .map(
            range ->
                OffsetRange.newBuilder()
                    .setFirstOffset(range.lowerEndpoint())
                    .setEndOffset(range.upperEndpoint())
                    .build())
        .orElse(null);
  }

  /** Returns whether a skip after the first {@code skipCount} changes results below an offset. */
  public boolean changesResults(int skipCount, long endOffset) {
    return skips.stream().skip(skipCount).anyMatch(skip -> changesResults(skip, endOffset));
  }

  /**
   * Returns whether the results of a skip first differ at or after one offset, and below another.
   */
  public boolean divergesBetween(long startOffset, long endOffset) {
    return skips.stream()
        .anyMatch(skip -> changesResults(skip, endOffset) && !changesResults(skip, startOffset));
  }

  /** Returns whether every offset from {@code startOffset} up to {@code endOffset} is skipped. */
  public boolean containsOffsets(long startOffset, long endOffset) {
    return startOffset < endOffset
        && skippedOffsets.encloses(Range.closedOpen(startOffset, endOffset));
  }

  /** Combines {@code token} with that of each skip that changes results below {@code endOffset}. */
  public long extendToken(long token, long endOffset) {
    long extended = token;
    for (AppliedSkip skip : skips) {
      extended ^= changesResults(skip, endOffset) ? skip.getToken() : 0;
    }
    return extended;
  }

  List<AppliedSkip> listSkips() {
    return skips;
  }

  /** Returns this history with {@code added}. Of the released ranges, it keeps only the last. */
  SkipHistory appendSkip(AppliedSkip added, long retainedOffset) {
    List<AppliedSkip> extended = new ArrayList<>();
    for (AppliedSkip skip : skips) {
      List<OffsetRange> retainedRanges =
          skip.getOutcome().getSkippedRangesList().stream()
              .filter(range -> range.getEndOffset() >= Math.min(retainedOffset + 1, getEndOffset()))
              .toList();
      AppliedSkip.Builder builder = skip.toBuilder();
      builder.getOutcomeBuilder().clearSkippedRanges().addAllSkippedRanges(retainedRanges);
      extended.add(builder.build());
    }
    extended.add(added);
    return new SkipHistory(extended);
  }

  private static boolean changesResults(AppliedSkip skip, long endOffset) {
    return skip.getOutcome().hasFirstChangedOffset()
        && skip.getOutcome().getFirstChangedOffset() < endOffset;
  }
}
