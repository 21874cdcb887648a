package io.ecstream.server.metadata;

import io.ecstream.server.wire.ReportSinkProgress;
import io.ecstream.server.wire.SessionState;
import java.util.Map;
import java.util.function.BiPredicate;

/** How far each node has synced the results of each sink pair. */
public final class SyncedOffsets {

  private SyncedOffsets() {}

  static long readOffset(SessionState session, int sinkPair) {
    return sinkPair == 0
        ? session.getSyncedOffset()
        : session.getOtherSyncedOffsetsOrDefault(sinkPair, 0);
  }

  static SessionState writeOffset(SessionState session, ReportSinkProgress report) {
    SessionState.Builder builder = session.toBuilder();
    if (report.getSinkPair() == 0) {
      builder.setSyncedOffset(report.getSyncedOffset());
    } else if (report.getSyncedOffset() == 0) {
      builder.removeOtherSyncedOffsets(report.getSinkPair());
    } else {
      builder.putOtherSyncedOffsets(report.getSinkPair(), report.getSyncedOffset());
    }
    return builder.build();
  }

  /**
   * Returns the offset below which two nodes whose ids satisfy {@code areSeparateCopies} have
   * synced the results of {@code sinkPair}.
   */
  static long findSafeOffset(
      Map<String, SessionState> sessions,
      int sinkPair,
      BiPredicate<String, String> areSeparateCopies) {
    long safeOffset = 0;
    for (Map.Entry<String, SessionState> first : sessions.entrySet()) {
      long firstOffset = readOffset(first.getValue(), sinkPair);
      if (firstOffset <= safeOffset) {
        continue;
      }
      for (Map.Entry<String, SessionState> second : sessions.entrySet()) {
        long commonOffset = Math.min(firstOffset, readOffset(second.getValue(), sinkPair));
        if (commonOffset > safeOffset
            && !first.getKey().equals(second.getKey())
            && areSeparateCopies.test(first.getKey(), second.getKey())) {
          safeOffset = commonOffset;
        }
      }
    }
    return safeOffset;
  }
}
