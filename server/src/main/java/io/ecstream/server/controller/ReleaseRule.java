package io.ecstream.server.controller;

import io.ecstream.server.runtime.Witnesses;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.WitnessList;
import io.ecstream.server.wire.WitnessReport;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;

/**
 * Decides which committed entries the sources and sinks may receive: those that a witness has
 * reported, and that one of its backups has reported or every controller has applied. So an entry
 * that has had an effect is still known after the loss of one witness and of both controllers that
 * committed it.
 *
 * <p>The rule must hold in every witness list that is in force, since a starting controller may use
 * any of them.
 */
final class ReleaseRule {
  private final Map<String, WitnessReport> reports = new HashMap<>();
  private List<Map<String, List<String>>> backupIdsByList = List.of();

  void replaceLists(List<WitnessList> lists) {
    backupIdsByList = lists.stream().map(Witnesses::findBackupIds).toList();
  }

  /**
   * Ignores a report that a later one has overtaken. An incomplete report always counts, because
   * its witness may have restarted and lost its position.
   */
  void recordReport(String witnessId, WitnessReport report) {
    HistoryPosition previous = getReport(witnessId).getPosition();
    boolean isOvertaken =
        report.getIsComplete()
            && report.getPosition().getTerm() == previous.getTerm()
            && report.getPosition().getEntryCount() < previous.getEntryCount();
    if (!isOvertaken) {
      reports.put(witnessId, report);
    }
  }

  /** Returns how many of the entries up to {@code applied} may be sent to any source or sink. */
  long getReleasedCount(HistoryPosition applied) {
    long releasedCount = applied.getEntryCount();
    for (Map<String, List<String>> backupIds : backupIdsByList) {
      long listCount = 0;
      for (Map.Entry<String, List<String>> witness : backupIds.entrySet()) {
        if (getReportedCount(witness.getKey(), applied) > listCount) {
          listCount =
              Math.max(listCount, getBackedCount(witness.getKey(), witness.getValue(), applied));
        }
      }
      releasedCount = Math.min(releasedCount, listCount);
    }
    return releasedCount;
  }

  /**
   * Returns, of each list, a witness and one of its backups that have both reported {@code
   * entryCount} entries. The result is empty if some list has no such pair.
   */
  Set<String> findReportingPairs(long entryCount, HistoryPosition applied) {
    Predicate<String> hasReported = id -> getReportedCount(id, applied) >= entryCount;
    Set<String> witnessIds = new HashSet<>();
    for (Map<String, List<String>> backupIds : backupIdsByList) {
      Optional<List<String>> pair =
          backupIds.entrySet().stream()
              .filter(witness -> hasReported.test(witness.getKey()))
              .flatMap(
                  witness ->
                      witness.getValue().stream()
                          .filter(hasReported)
                          .map(backupId -> List.of(witness.getKey(), backupId)))
              .findFirst();
      if (pair.isEmpty()) {
        return Set.of();
      }
      witnessIds.addAll(pair.get());
    }
    return witnessIds;
  }

  private long getBackedCount(String witnessId, List<String> backupIds, HistoryPosition applied) {
    long backedCount = getReport(witnessId).getUnanimousCount();
    for (String backupId : backupIds) {
      backedCount = Math.max(backedCount, getReportedCount(backupId, applied));
    }
    return Math.min(backedCount, getReportedCount(witnessId, applied));
  }

  /** Only positions of one term are certain to be prefixes of one history. */
  long getReportedCount(String witnessId, HistoryPosition applied) {
    HistoryPosition reported = getReport(witnessId).getPosition();
    return reported.getTerm() == applied.getTerm()
        ? Math.min(reported.getEntryCount(), applied.getEntryCount())
        : 0;
  }

  private WitnessReport getReport(String witnessId) {
    return reports.getOrDefault(witnessId, WitnessReport.getDefaultInstance());
  }
}
