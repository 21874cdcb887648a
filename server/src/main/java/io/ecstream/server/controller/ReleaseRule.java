package io.ecstream.server.controller;

import io.ecstream.server.runtime.Histories;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.WitnessReport;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;

/**
 * Decides which committed entries a source or sink may receive: those that it has reported, and
 * that one of its backups has reported or every controller has applied. So an entry that has had an
 * effect is still known after the loss of that node and of both controllers that committed it.
 */
final class ReleaseRule {
  private final Map<String, List<String>> backupIds;
  private final Map<String, WitnessReport> reports = new HashMap<>();

  ReleaseRule(Map<String, List<String>> backupIds) {
    this.backupIds = backupIds;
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

  boolean hasReported(String witnessId, HistoryPosition position) {
    return Histories.POSITION_ORDER.compare(getReport(witnessId).getPosition(), position) >= 0;
  }

  /** Returns how many of the entries up to {@code applied} may be sent to {@code witnessId}. */
  long getReleasedCount(String witnessId, HistoryPosition applied) {
    long backedCount = getReport(witnessId).getUnanimousCount();
    for (String backupId : Objects.requireNonNull(backupIds.get(witnessId))) {
      backedCount = Math.max(backedCount, getReportedCount(backupId, applied));
    }
    return Math.min(backedCount, getReportedCount(witnessId, applied));
  }

  /** Only positions of one term are certain to be prefixes of one history. */
  private long getReportedCount(String witnessId, HistoryPosition applied) {
    HistoryPosition reported = getReport(witnessId).getPosition();
    return reported.getTerm() == applied.getTerm()
        ? Math.min(reported.getEntryCount(), applied.getEntryCount())
        : 0;
  }

  private WitnessReport getReport(String witnessId) {
    return reports.getOrDefault(witnessId, WitnessReport.getDefaultInstance());
  }
}
