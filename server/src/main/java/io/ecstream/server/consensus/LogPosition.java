package io.ecstream.server.consensus;

import java.util.Comparator;

/** The end of a Raft log. Of two logs, the one with the greater position is more up to date. */
record LogPosition(long term, long index) implements Comparable<LogPosition> {
  private static final Comparator<LogPosition> ORDER =
      Comparator.comparingLong(LogPosition::term).thenComparingLong(LogPosition::index);

  @Override
  public int compareTo(LogPosition other) {
    return ORDER.compare(this, other);
  }

  boolean isAtLeast(LogPosition other) {
    return compareTo(other) >= 0;
  }
}
