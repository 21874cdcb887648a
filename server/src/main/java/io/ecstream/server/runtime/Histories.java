package io.ecstream.server.runtime;

import com.google.protobuf.ByteString;
import io.ecstream.server.wire.HistoryPosition;
import java.util.Comparator;

/** The hash and the order of prefixes of the committed metadata history. */
public final class Histories {
  /** A later term comes last even with fewer entries, since it can discard unreleased ones. */
  public static final Comparator<HistoryPosition> POSITION_ORDER =
      Comparator.comparingLong(HistoryPosition::getTerm)
          .thenComparingLong(HistoryPosition::getEntryCount);

  private Histories() {}

  /** Returns the hash of the history with {@code historyHash} followed by {@code entry}. */
  public static long extendHash(long historyHash, ByteString entry) {
    long checksum = Integer.toUnsignedLong(Checksums.computeCrc32c(entry));
    return historyHash * 0x9E3779B97F4A7C15L + checksum + 1;
  }
}
