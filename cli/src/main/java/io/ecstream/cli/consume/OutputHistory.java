package io.ecstream.cli.consume;

import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;

/**
 * The history tokens with which an output has received its rows. The last token cannot verify the
 * rows that a restore keeps, so this has the tokens of each segment of the cluster's history.
 * Big-endian:
 *
 * <pre>
 * int64  startOffset
 * int32  number of segments
 * int64  firstEndOffset, lastEndOffset and resultToken of each segment
 * </pre>
 */
final class OutputHistory {
  /** Asks the cluster whether a history token names its results. */
  interface TokenVerifier {
    boolean isValid(String historyToken) throws InterruptedException;
  }

  /** The lowest and the highest end offset of the received tokens with one result token. */
  private record Segment(long firstEndOffset, long lastEndOffset, long resultToken) {
    String formatToken(long endOffset) {
      return endOffset + ":%016x".formatted(resultToken);
    }
  }

  private static final int MAX_SEGMENT_COUNT = 64;

  private final List<Segment> segments = new ArrayList<>();

  /** The output has no row below this offset. */
  private long startOffset;

  /** Reads {@code fields}, unless an earlier release has since stored {@code lastToken} alone. */
  OutputHistory(ByteBuffer fields, String lastToken) {
    startOffset = fields.getLong();
    for (int count = Math.clamp(fields.getInt(), 0, MAX_SEGMENT_COUNT); count > 0; count--) {
      segments.add(new Segment(fields.getLong(), fields.getLong(), fields.getLong()));
    }
    if (!getLastToken().equals(lastToken)) {
      startOffset = 0;
      segments.clear();
      recordToken(lastToken, 0);
    }
  }

  void writeFields(ByteBuffer fields) {
    fields.putLong(startOffset).putInt(segments.size());
    for (Segment segment : segments) {
      fields.putLong(segment.firstEndOffset).putLong(segment.lastEndOffset);
      fields.putLong(segment.resultToken);
    }
  }

  boolean isEmpty() {
    return segments.isEmpty();
  }

  /** Returns the token that names every recorded row, or the empty string. */
  String getLastToken() {
    return segments.isEmpty() ? "" : segments.getLast().formatToken(getEndOffset());
  }

  /** Records {@code token}. If it is the first, the rows start at {@code firstOffset}. */
  void recordToken(String token, long firstOffset) {
    int separatorIndex = token.indexOf(':');
    if (separatorIndex < 0) {
      return;
    }
    long endOffset = Long.parseLong(token, 0, separatorIndex, 10);
    long resultToken = Long.parseUnsignedLong(token, separatorIndex + 1, token.length(), 16);
    long firstEndOffset = endOffset;
    if (segments.isEmpty()) {
      startOffset = firstOffset;
    } else if (endOffset <= getEndOffset()) {
      return;
    } else if (segments.getLast().resultToken == resultToken) {
      firstEndOffset = segments.removeLast().firstEndOffset;
    } else if (segments.size() == MAX_SEGMENT_COUNT) {
      segments.removeFirst();
    }
    segments.add(new Segment(firstEndOffset, endOffset, resultToken));
  }

  /**
   * Returns the highest offset up to {@code offset} below which the output is known to have only
   * results of the cluster's history.
   */
  long findSharedOffset(long offset, TokenVerifier verifier) throws InterruptedException {
    if (isSharedBelow(offset, verifier)) {
      return offset;
    }
    long sharedOffset = startOffset;
    long divergedOffset = offset;
    while (divergedOffset - sharedOffset > 1) {
      long middleOffset = (sharedOffset + divergedOffset) >>> 1;
      if (isSharedBelow(middleOffset, verifier)) {
        sharedOffset = middleOffset;
      } else {
        divergedOffset = middleOffset;
      }
    }
    return sharedOffset;
  }

  /**
   * Returns whether a divergence at {@code sharedOffset}, a result of {@link #findSharedOffset},
   * means only that no token verifies the first rows. They can be of an earlier segment than the
   * first token, which an earlier release has stored, or which follows evicted ones.
   */
  boolean isUnverifiableFrom(long sharedOffset) {
    return !segments.isEmpty()
        && sharedOffset <= startOffset
        && startOffset + 1 < segments.getFirst().firstEndOffset;
  }

  /**
   * Forgets the tokens of results that the cluster has discarded.
   *
   * @param sharedOffset a result of {@link #findSharedOffset}
   */
  void removeDiscardedTokens(long sharedOffset, TokenVerifier verifier)
      throws InterruptedException {
    if (sharedOffset >= getEndOffset() || verifier.isValid(getLastToken())) {
      return;
    }
    Segment segment = findSegment(sharedOffset);
    long endOffset = sharedOffset <= startOffset ? 0 : findValidEnd(sharedOffset, verifier);
    segments.subList(endOffset == 0 ? 0 : segments.indexOf(segment), segments.size()).clear();
    if (endOffset > 0) {
      segments.add(
          new Segment(Math.min(segment.firstEndOffset, endOffset), endOffset, segment.resultToken));
    }
  }

  private boolean isSharedBelow(long offset, TokenVerifier verifier) throws InterruptedException {
    return segments.isEmpty()
        || offset <= startOffset
        || findValidEnd(Math.min(offset, getEndOffset()), verifier) > 0;
  }

  /**
   * Returns the end offset of a valid token that names the rows below {@code offset}, or 0. A
   * segment starts at an unknown offset below its first token's end.
   */
  private long findValidEnd(long offset, TokenVerifier verifier) throws InterruptedException {
    Segment segment = findSegment(offset);
    if (verifier.isValid(segment.formatToken(offset))) {
      return offset;
    }
    long firstEndOffset = segment.firstEndOffset;
    return offset < firstEndOffset && verifier.isValid(segment.formatToken(firstEndOffset))
        ? firstEndOffset
        : 0;
  }

  private Segment findSegment(long offset) {
    return segments.stream().filter(item -> item.lastEndOffset >= offset).findFirst().orElseThrow();
  }

  private long getEndOffset() {
    return segments.isEmpty() ? 0 : segments.getLast().lastEndOffset;
  }
}
