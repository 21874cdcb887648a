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
 * reported, and that one of its partners has reported or every controller has applied. So an entry
 * that has had an effect is still known after the loss of one witness and of both controllers that
 * committed it.
 *
 * <p>The rule must hold in every witness list that is in force, since a starting controller may use
 * any of them.
 */
final class DeliveryRule {
  private final Map<String, WitnessReport> reports = new HashMap<>();
  private List<Map<String, List<String>>> partnerIdsByList = List.of();

  void replaceLists(List<WitnessList> lists) {
    partnerIdsByList = lists.stream().map(Witnesses::findPartnerIds).toList();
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
  long getDeliverableCount(HistoryPosition applied) {
    long deliverableCount = applied.getEntryCount();
    for (Map<String, List<String>> partnerIds : partnerIdsByList) {
      long listCount = 0;
      for (Map.Entry<String, List<String>> witness : partnerIds.entrySet()) {
        if (getReportedCount(witness.getKey(), applied) > listCount) {
          listCount =
              Math.max(listCount, getPartnerCount(witness.getKey(), witness.getValue(), applied));
        }
      }
      deliverableCount = Math.min(deliverableCount, listCount);
    }
    return deliverableCount;
  }

  /**
   * Returns, of each list, a witness and one of its partners that have both reported {@code
   * entryCount} entries. The result is empty if some list has no such pair.
   */
  Set<String> findReportingPairs(long entryCount, HistoryPosition applied) {
    Predicate<String> hasReported = id -> getReportedCount(id, applied) >= entryCount;
    Set<String> witnessIds = new HashSet<>();
    for (Map<String, List<String>> partnerIds : partnerIdsByList) {
      Optional<List<String>> pair =
          partnerIds.entrySet().stream()
              .filter(witness -> hasReported.test(witness.getKey()))
              .flatMap(
                  witness ->
                      witness.getValue().stream()
                          .filter(hasReported)
                          .map(partnerId -> List.of(witness.getKey(), partnerId)))
              .findFirst();
      if (pair.isEmpty()) {
        return Set.of();
      }
      witnessIds.addAll(pair.get());
    }
    return witnessIds;
  }

  private long getPartnerCount(String witnessId, List<String> partnerIds, HistoryPosition applied) {
    long partnerCount = getReport(witnessId).getUnanimousCount();
    for (String partnerId : partnerIds) {
      partnerCount = Math.max(partnerCount, getReportedCount(partnerId, applied));
    }
    return Math.min(partnerCount, getReportedCount(witnessId, applied));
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
