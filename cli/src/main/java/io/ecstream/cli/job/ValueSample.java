package io.ecstream.cli.job;

import com.google.common.hash.Hashing;
import java.util.HashMap;
import java.util.Map;
import java.util.TreeMap;

/**
 * The first and last rows of a sample of a column's distinct values. It has the values whose hash
 * ends in {@link #level} zero bits, and the level rises whenever the sample grows too large.
 */
final class ValueSample {
  private static final int MAX_SIZE = 2048;

  private record Span(long firstRow, long lastRow) {
    Span mergeSpan(Span later) {
      return new Span(firstRow, later.lastRow);
    }
  }

  private final Map<Long, Span> spansByHash = new HashMap<>();
  private int level;

  /** The number of added values, which is the index of the next row that has one. */
  private long rowCount;

  void addValue(String value) {
    long hash = Hashing.farmHashFingerprint64().hashUnencodedChars(value).asLong();
    addSpan(hash, new Span(rowCount, rowCount));
    rowCount++;
  }

  /** Adds the values of the rows that follow these. Its level must not exceed this one's. */
  void addSample(ValueSample later) {
    later.spansByHash.forEach(
        (hash, span) -> addSpan(hash, new Span(rowCount + span.firstRow, rowCount + span.lastRow)));
    rowCount += later.rowCount;
    while (spansByHash.size() > MAX_SIZE) {
      level++;
      spansByHash.keySet().removeIf(hash -> Long.numberOfTrailingZeros(hash) < level);
    }
  }

  private void addSpan(long hash, Span span) {
    if (Long.numberOfTrailingZeros(hash) >= level) {
      spansByHash.merge(hash, span, Span::mergeSpan);
    }
  }

  /** Is exact up to {@link #MAX_SIZE} values. */
  long estimateDistinctCount() {
    return (long) spansByHash.size() << level;
  }

  /** Estimates the most values that, at any one row, have occurred and will occur again. */
  long estimateConcurrentCount() {
    Map<Long, Integer> changesByRow = new TreeMap<>();
    for (Span span : spansByHash.values()) {
      changesByRow.merge(span.firstRow, 1, Integer::sum);
      changesByRow.merge(span.lastRow + 1, -1, Integer::sum);
    }
    long count = 0;
    long maxCount = 0;
    for (int change : changesByRow.values()) {
      count += change;
      maxCount = Math.max(maxCount, count);
    }
    return maxCount << level;
  }
}
