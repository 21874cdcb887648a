package io.ecstream.server.consensus;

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
   * Returns whether {@code witnessIds} include a witness and its partner, or omit no such pair. One
   * zone's witnesses may thus be down, and no single zone decides while two others are unheard.
   */
  boolean isQuorum(Set<String> witnessIds, WitnessList latestList) {
    return Stream.concat(Stream.of(latestList), reportedLists.values().stream())
        .anyMatch(list -> isQuorumOfList(list, witnessIds));
  }

  /**
   * Returns the witnesses whose marks refute the log of {@code best}, which is one of {@code
   * replies}. Only the clocks order the terms of two histories that continue one backup. So a mark
   * counts as discarded by a restore only if every log lacks it, and two logs have a later one.
   */
  static List<String> listRefutingIds(StatusQuery best, Collection<StatusQuery> replies) {
    return best.getStatus().getMissingMarkIdsList().stream()
        .filter(id -> !isDiscarded(id, best.getHistoryMarksOrThrow(id).getTerm(), replies))
        .sorted()
        .toList();
  }

  /** Returns the witnesses whose marks are in the log of {@code reply} but not {@code other}. */
  static List<String> listExclusiveIds(StatusQuery reply, StatusQuery other) {
    return reply.getHistoryMarksMap().keySet().stream()
        .filter(id -> !lacksMark(reply, id) && lacksMark(other, id))
        .sorted()
        .toList();
  }

  /** Returns whether a mark in the log of {@code best} shows that {@code other} is an old copy. */
  static boolean isRolledBack(StatusQuery other, StatusQuery best) {
    return other.getStatus().getRollbackMarkIdsList().stream().anyMatch(id -> !lacksMark(best, id));
  }

  private static boolean isDiscarded(String witnessId, long term, Collection<StatusQuery> replies) {
    return replies.stream().allMatch(reply -> lacksMark(reply, witnessId))
        && replies.stream().filter(reply -> hasMarkAfterTerm(reply, term)).count() > 1;
  }

  private static boolean hasMarkAfterTerm(StatusQuery reply, long term) {
    return reply.getHistoryMarksMap().entrySet().stream()
        .anyMatch(mark -> mark.getValue().getTerm() > term && !lacksMark(reply, mark.getKey()));
  }

  private static boolean lacksMark(StatusQuery reply, String witnessId) {
    return reply.getStatus().getMissingMarkIdsList().contains(witnessId);
  }

  static boolean isQuorumOfList(WitnessList list, Set<String> reporterIds) {
    List<String> ids = Witnesses.listIds(list);
    List<String> missingIds = ids.stream().filter(id -> !reporterIds.contains(id)).toList();
    return Witnesses.containsBackedWitness(list, reporterIds)
        || (!Collections.disjoint(ids, reporterIds)
            && !Witnesses.containsBackedWitness(list, missingIds));
  }
}
