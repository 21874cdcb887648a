package io.ecstream.server.processor;

import static io.ecstream.server.runtime.Timeouts.REMOVAL_NOTICE_TIMEOUT_NANOS;

import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * The sources and sinks that members have recently reported as removed. A report expires, because a
 * restore can make such a node a member again.
 */
final class RemovedMembers {
  private final Map<String, Long> reportNanosById = new HashMap<>();
  private List<String> ids = List.of();

  void recordReport(List<String> removedIds, long nowNanos) {
    removedIds.forEach(id -> reportNanosById.put(id, nowNanos));
    ids = List.copyOf(reportNanosById.keySet());
  }

  void expireReports(long nowNanos) {
    if (!ids.isEmpty()
        && reportNanosById
            .values()
            .removeIf(nanos -> nowNanos - nanos > REMOVAL_NOTICE_TIMEOUT_NANOS)) {
      ids = List.copyOf(reportNanosById.keySet());
    }
  }

  List<String> getIds() {
    return ids;
  }
}
