package io.ecstream.server.metadata.replica;

import io.ecstream.server.runtime.Histories;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.WitnessList;
import io.ecstream.server.wire.WitnessReport;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BinaryOperator;

/** Records the commits that the controllers announce, for a controller that has lost its log. */
final class CommitWitness {
  private final Map<String, HistoryPosition> announcedPositions = new LinkedHashMap<>();
  private HistoryPosition highestPosition = HistoryPosition.getDefaultInstance();
  private long fenceTerm;

  CommitWitness(List<String> controllerIds) {
    controllerIds.forEach(id -> announcedPositions.put(id, HistoryPosition.getDefaultInstance()));
  }

  /** Returns false, without any effect, if the term of {@code position} is below the fence. */
  boolean tryRecordAnnouncement(String controllerId, HistoryPosition position) {
    if (position.getTerm() < fenceTerm) {
      return false;
    }
    if (position.getIsFence()) {
      fenceTerm = position.getTerm();
    } else {
      BinaryOperator<HistoryPosition> selectLater = BinaryOperator.maxBy(Histories.POSITION_ORDER);
      announcedPositions.merge(controllerId, position, selectLater);
      highestPosition = selectLater.apply(highestPosition, position);
    }
    return true;
  }

  WitnessReport createReport(boolean isComplete, WitnessList witnessList, HistoryPosition mark) {
    HistoryPosition highest = getHighestPosition();
    HistoryPosition lowest = Collections.min(announcedPositions.values(), Histories.POSITION_ORDER);
    return WitnessReport.newBuilder()
        .setPosition(highest)
        .setUnanimousCount(lowest.getTerm() == highest.getTerm() ? lowest.getEntryCount() : 0)
        .setIsComplete(isComplete)
        .setWitnessList(witnessList)
        .setHistoryMark(mark)
        .setFenceTerm(fenceTerm)
        .build();
  }

  HistoryPosition getHighestPosition() {
    return highestPosition;
  }
}
