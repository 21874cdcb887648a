package io.ecstream.server.consensus;

import io.ecstream.server.runtime.Histories;
import io.ecstream.server.runtime.Witnesses;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.StatusQuery;
import io.ecstream.server.wire.WitnessList;
import io.ecstream.server.wire.WitnessReport;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Stream;

/**
 * The history marks that sources and sinks have reported to a starting controller. A mark survives
 * a restart, but may lack the last second. So it can refute a log, but cannot show it complete.
 */
final class HistoryMarks {
  private final Map<String, HistoryPosition> marks = new HashMap<>();

  /** A restarted witness knows only the list of its file. */
  private final Map<String, WitnessList> reportedLists = new HashMap<>();

  void recordReport(String witnessId, WitnessReport report) {
    marks.put(witnessId, report.getHistoryMark());
    if (report.getWitnessList().getWitnessesCount() > 0) {
      reportedLists.put(witnessId, report.getWitnessList());
    }
  }

  Map<String, HistoryPosition> getMarks() {
    return marks;
  }

  /**
   * Returns whether {@code witnessIds} include a witness and its backup, or omit no such pair. One
   * host's witnesses may thus be down, and no single host decides while two others are unheard.
   */
  boolean isQuorum(Set<String> witnessIds, WitnessList latestList) {
    return Stream.concat(Stream.of(latestList), reportedLists.values().stream())
        .anyMatch(list -> isQuorumOfList(list, witnessIds));
  }

  /**
   * Returns the witnesses whose marks refute the log of {@code best}, which is one of {@code
   * replies}. A mark that it lacks does not if a restore has discarded that history: the log has a
   * later mark, and the other two logs do not both have this one.
   */
  static List<String> listRefutingIds(StatusQuery best, Collection<StatusQuery> replies) {
    List<String> missingIds = best.getStatus().getMissingMarkIdsList();
    Map<String, HistoryPosition> queried = best.getHistoryMarksMap();
    HistoryPosition latestContained =
        queried.entrySet().stream()
            .filter(mark -> !missingIds.contains(mark.getKey()))
            .map(Map.Entry::getValue)
            .max(Histories.POSITION_ORDER)
            .orElse(HistoryPosition.getDefaultInstance());
    return missingIds.stream()
        .filter(
            id ->
                best.getHistoryMarksOrThrow(id).getTerm() >= latestContained.getTerm()
                    || countLogsWithMark(id, replies) > 1)
        .sorted()
        .toList();
  }

  private static long countLogsWithMark(String witnessId, Collection<StatusQuery> replies) {
    return replies.stream()
        .filter(reply -> !reply.getStatus().getMissingMarkIdsList().contains(witnessId))
        .count();
  }

  private static boolean isQuorumOfList(WitnessList list, Set<String> reporterIds) {
    List<String> ids = Witnesses.listIds(list);
    List<String> missingIds = ids.stream().filter(id -> !reporterIds.contains(id)).toList();
    return Witnesses.containsBackedWitness(list, reporterIds)
        || (!Collections.disjoint(ids, reporterIds)
            && !Witnesses.containsBackedWitness(list, missingIds));
  }
}
