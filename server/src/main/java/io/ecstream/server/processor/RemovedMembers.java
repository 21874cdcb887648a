package io.ecstream.server.processor;

import static io.ecstream.server.runtime.Timeouts.REMOVAL_NOTICE_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.REMOVAL_NOTICE_TIMEOUT_NANOS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The sources and sinks that members have reported as removed. A restore can make such a node a
 * member again, so a report expires if the members' messages stop repeating it. Their silence
 * proves nothing, and does not count.
 */
final class RemovedMembers {
  /** Each id's {@code contactNanos} at its last report. */
  private final Map<String, Long> reportNanosById = new HashMap<>();

  private List<String> ids = List.of();

  /** The time in which members have sent messages. */
  private long contactNanos;

  private long lastMessageNanos;

  void recordReport(List<String> removedIds) {
    removedIds.forEach(id -> reportNanosById.put(id, contactNanos));
    ids = List.copyOf(reportNanosById.keySet());
  }

  void recordMemberMessage(long nowNanos) {
    contactNanos += Math.clamp(nowNanos - lastMessageNanos, 0, REMOVAL_NOTICE_INTERVAL_NANOS);
    lastMessageNanos = nowNanos;
  }

  void expireReports() {
    if (!ids.isEmpty()
        && reportNanosById
            .values()
            .removeIf(nanos -> contactNanos - nanos > REMOVAL_NOTICE_TIMEOUT_NANOS)) {
      ids = List.copyOf(reportNanosById.keySet());
    }
  }

  List<String> getIds() {
    return ids;
  }
}
