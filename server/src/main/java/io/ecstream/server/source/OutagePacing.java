package io.ecstream.server.source;

import io.ecstream.server.metadata.command.LimitSets;

/**
 * Lengthens the runs while scoring has stopped. Each retained run takes one of the order's limited
 * spans whatever its size, and at the usual interval those would last only minutes. The interval
 * therefore grows with the spans in use (journal/outage-capacity.md).
 */
final class OutagePacing {
  /**
   * The time between the runs of all sources together when the order is full. Busy producers are
   * refused at 3/4 of the spans, which this lets last for over 18 minutes.
   */
  private static final long MAX_SPACING_NANOS = 40_000_000;

  private OutagePacing() {}

  /** Returns the least time between two runs of one source, unless the second is full. */
  static long computeMinIntervalNanos(int retainedSpanCount, int sourceCount) {
    return MAX_SPACING_NANOS * sourceCount * retainedSpanCount / LimitSets.MAX_RETAINED_SPANS;
  }
}
