package io.ecstream.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.RaftStatus;
import io.ecstream.server.wire.StatusQuery;
import io.ecstream.server.wire.Witness;
import io.ecstream.server.wire.WitnessList;
import io.ecstream.server.wire.WitnessReport;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class AdmissionRuleTest {
  private static final long LATER_NANOS = AdmissionRule.INACTIVITY_TIMEOUT_NANOS + 1;
  private static final RaftStatus EMPTY = RaftStatus.getDefaultInstance();

  private final AdmissionRule rule =
      new AdmissionRule(
          "self", List.of("self", "first", "second"), createList(0, "source", "sink"), 0);

  @Test
  void admitsAtFirstStartOnceAllControllersAreEmpty() {
    recordRestartedWitnesses();
    recordStatus("self", EMPTY, 0);
    recordStatus("first", EMPTY, 0);
    assertThat(rule.getFloor()).isEmpty();
    assertThat(rule.describeWait()).contains("[second] do not answer");

    recordStatus("second", EMPTY, 0);
    assertThat(rule.isCaughtUp()).isTrue();
  }

  @Test
  void refusesTheDeclarationOfAControllerThatAnswers() {
    recordRestartedWitnesses();
    recordStatus("second", createStatus(4, 4, 90), 0);

    assertThat(rule.declareLost("second")).isFalse();

    recordStatus("self", createStatus(4, 4, 80), LATER_NANOS);
    recordStatus("first", createStatus(4, 4, 80), LATER_NANOS);
    assertThat(rule.getFloor()).isEmpty();
    assertThat(rule.describeWait()).contains("[second] do not answer", "cluster declare-lost");
    assertThat(rule.declareLost("second")).isTrue();
    recordStatus("first", createStatus(4, 4, 80), LATER_NANOS);
    assertThat(rule.isCaughtUp()).isTrue();
  }

  @Test
  void discardsTheDeclarationOfAControllerThatAnswersLater() {
    recordRestartedWitnesses();
    assertThat(rule.declareLost("second")).isTrue();

    recordStatus("second", createStatus(4, 4, 90), 0);

    recordStatus("self", createStatus(4, 4, 80), LATER_NANOS);
    recordStatus("first", createStatus(4, 4, 80), LATER_NANOS);
    assertThat(rule.getFloor()).isEmpty();
  }

  @Test
  void takesTheHighestTermAndTheMostUpToDateLog() {
    recordRestartedWitnesses();
    recordStatus("self", EMPTY, 0);
    recordStatus("first", createStatus(7, 3, 90), 0);
    recordStatus("second", createStatus(4, 4, 80), 0);

    assertThat(rule.getFloor()).contains(new AdmissionFloor(7, new LogPosition(4, 80)));
    assertThat(rule.isCaughtUp()).isFalse();
  }

  @Test
  void catchesUpWithTheFirstFloorWhileTheLeaderAdvances() {
    recordRestartedWitnesses();
    recordStatus("self", EMPTY, 0);
    recordStatus("first", createStatus(4, 4, 80), 0);
    recordStatus("second", createStatus(4, 4, 80), 0);

    recordStatus("first", createStatus(4, 4, 200), 0);
    recordStatus("self", createStatus(4, 4, 80), 0);

    assertThat(rule.isCaughtUp()).isTrue();
  }

  @Test
  void acceptsARestartedMajorityOnlyWithEveryWitness() {
    recordWitness("source", 80);
    reportMajority(LATER_NANOS);
    assertThat(rule.getFloor()).isEmpty();

    recordWitness("sink", 70);
    reportMajority(LATER_NANOS);
    assertThat(rule.getFloor()).contains(new AdmissionFloor(4, new LogPosition(4, 80)));
  }

  @Test
  void ignoresWitnessReportsFromBeforeTheTimeout() {
    rule.recordWitness("source", createReport(80).build(), 0);
    rule.recordWitness("sink", createReport(80).build(), 0);
    reportMajority(LATER_NANOS);

    assertThat(rule.getFloor()).isEmpty();
  }

  @Test
  void omitsAWitnessIfItsBackupAndAnAdmittedControllerReport() {
    recordWitness("sink", 80);
    recordStatus("self", EMPTY, LATER_NANOS);
    recordStatus(
        "first", createStatus(4, 4, 80).toBuilder().setIsAdmitted(true).build(), LATER_NANOS);

    assertThat(rule.getFloor()).contains(new AdmissionFloor(4, new LogPosition(4, 80)));
    assertThat(rule.isFloorFromWitnesses()).isTrue();
  }

  @Test
  void namesARestartedWitnessAsMissing() {
    recordWitness("sink", 80);
    rule.recordWitness("source", createReport(80).setIsComplete(false).build(), LATER_NANOS);
    reportMajority(LATER_NANOS);

    assertThat(rule.getFloor()).isEmpty();
    assertThat(rule.describeWait()).contains("[second] do not answer", "[source] are unreachable");
  }

  @Test
  void delaysQueriesUntilEveryWitnessHasReportedOrTimedOut() {
    rule.recordWitness("sink", createReport(80).build(), 0);
    assertThat(rule.isQueryAllowed(0)).isFalse();
    assertThat(rule.isQueryAllowed(LATER_NANOS)).isTrue();

    rule.recordWitness("source", createReport(0).setIsComplete(false).build(), 0);
    assertThat(rule.isQueryAllowed(0)).isTrue();
  }

  @Test
  void neverAdmitsAMinority() {
    recordWitnesses(0);
    recordStatus("self", createStatus(4, 4, 80), LATER_NANOS);

    assertThat(rule.getFloor()).isEmpty();
  }

  @Test
  void refusesLogsThatLackAWitnessedEntry() {
    recordWitnesses(81);
    reportMajority(LATER_NANOS);
    recordStatus("second", EMPTY, LATER_NANOS);

    assertThat(rule.getFloor()).isEmpty();
    assertThat(rule.describeWait()).contains("81 entries");
  }

  @Test
  void lowersTheFloorWhenTheOnlyLogAtItIsGone() {
    recordRestartedWitnesses();
    reportMajority(0);
    recordStatus("second", createStatus(4, 4, 85), 0);
    assertThat(rule.getFloor()).contains(new AdmissionFloor(4, new LogPosition(4, 85)));

    recordWitnesses(80);
    reportMajority(LATER_NANOS);
    assertThat(rule.getFloor()).contains(new AdmissionFloor(4, new LogPosition(4, 80)));
  }

  @Test
  void usesTheLatestListThatAWitnessReports() {
    WitnessList list = createList(5, "source", "sink", "new-source", "new-sink");
    recordWitness("source", 80);
    rule.recordWitness("sink", createReport(80).setWitnessList(list).build(), LATER_NANOS);
    reportMajority(LATER_NANOS);
    assertThat(rule.getFloor()).isEmpty();
    assertThat(rule.describeWait()).contains("[new-sink, new-source] are unreachable");

    recordWitness("new-source", 80);
    recordWitness("new-sink", 80);
    reportMajority(LATER_NANOS);
    assertThat(rule.getFloor()).isPresent();
  }

  @Test
  void needsNoWitnessThatALaterListHasRemoved() {
    WitnessList list = createList(5, "new-source", "sink");
    rule.recordWitness("sink", createReport(80).setWitnessList(list).build(), LATER_NANOS);
    recordWitness("new-source", 80);
    reportMajority(LATER_NANOS);

    assertThat(rule.getFloor()).isPresent();
  }

  /** The shorter log may be from a discarded history, so its list does not count. */
  @ParameterizedTest
  @CsvSource({"81, false", "79, true"})
  void requiresTheWitnessesThatTheBestLogConfirms(long lastIndex, boolean hasFloor) {
    WitnessList list = createList(5, "new-source", "new-sink");
    recordRestartedWitnesses();
    recordStatus("self", createStatus(4, 4, 80), 0);
    recordStatus("first", createStatus(4, 4, 80), 0);
    recordStatus(
        "second", createStatus(4, 4, lastIndex).toBuilder().setConfirmedList(list).build(), 0);

    assertThat(rule.getFloor().isPresent()).isEqualTo(hasFloor);
  }

  @Test
  void countsNoReportWhoseListIsUnknown() {
    recordWitness("source", 80);
    rule.recordWitness("sink", createReport(80).setWitnessList(createList(5)).build(), LATER_NANOS);
    reportMajority(LATER_NANOS);

    assertThat(rule.getFloor()).isEmpty();
  }

  @Test
  void admitsThreeStartingControllersOnlyWithReportsOfWitnesses() {
    reportMajority(LATER_NANOS);
    recordStatus("second", createStatus(4, 4, 80), LATER_NANOS);

    assertThat(rule.getFloor()).isEmpty();
    assertThat(rule.describeWait()).contains("waits for sources and sinks");
  }

  @ParameterizedTest
  @CsvSource({"9, true", "8, false"})
  void needsNoWitnessBesideTwoAdmittedPeersUnlessItsTermIsForeign(
      long peerTerm, boolean isAdmitted) {
    RaftStatus peer = createStatus(peerTerm, 4, 80).toBuilder().setIsAdmitted(true).build();
    recordStatus("self", createStatus(9, 9, 81), LATER_NANOS);
    recordStatus("first", peer, LATER_NANOS);
    recordStatus("second", peer, LATER_NANOS);

    assertThat(rule.isCaughtUp()).isEqualTo(isAdmitted);
  }

  /** The best log has the mark of the source, of term 5, and lacks that of the sink. */
  @ParameterizedTest
  @CsvSource({"4, 0, true", "4, 1, false", "4, 2, false", "5, 0, false", "6, 1, false"})
  void ignoresAMissingMarkOnlyIfItIsFromADiscardedHistory(
      long sinkTerm, int holderCount, boolean isAdmitted) {
    recordMark("source", 5);
    recordMark("sink", sinkTerm);
    recordStatus("self", createStatus(9, 9, 80).toBuilder().addMissingMarkIds("sink").build(), 0);
    for (int index = 0; index < 2; index++) {
      RaftStatus.Builder status = createStatus(8, 8, 80).toBuilder();
      if (index >= holderCount) {
        status.addMissingMarkIds("sink");
      }
      recordStatus(List.of("first", "second").get(index), status.build(), 0);
    }

    assertThat(rule.isCaughtUp()).isEqualTo(isAdmitted);
  }

  /** The log of "self" has the higher term, but that may be due to a clock that was ahead. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void admitsNeitherOfTwoWitnessedHistories(boolean hasSecondCopy) {
    recordMark("source", 4);
    recordMark("sink", 9);
    RaftStatus copy = createStatus(9, 9, 80).toBuilder().addMissingMarkIds("source").build();
    recordStatus("self", copy, 0);
    recordStatus("first", createStatus(4, 4, 80).toBuilder().addMissingMarkIds("sink").build(), 0);
    recordStatus("second", hasSecondCopy ? copy : createStatusWithoutMarks(), 0);

    assertThat(rule.getFloor()).isEmpty();
    assertThat(rule.describeWait())
        .contains("self with [sink] and first with [source] have different histories");
  }

  @ParameterizedTest
  @ValueSource(strings = {"self", "first", "second"})
  void admitsNoLogIfTheMarksRefuteAnotherAtTheSamePosition(String refutedId) {
    recordRestartedWitnesses();
    for (String id : List.of("self", "first", "second")) {
      recordStatus(
          id, id.equals(refutedId) ? createStatusWithoutMarks() : createStatus(2, 2, 10), 0);
    }

    assertThat(rule.getFloor()).isEmpty();
    assertThat(rule.describeWait())
        .contains("the log of " + refutedId + " is from another history");
  }

  @Test
  void discardsNoMarkForAHistoryThatOnlyOneLogHas() {
    recordMark("source", 4);
    recordMark("sink", 9);
    recordStatus("self", createStatus(9, 9, 80).toBuilder().addMissingMarkIds("source").build(), 0);
    recordStatus("first", createStatusWithoutMarks(), 0);
    recordStatus("second", createStatusWithoutMarks(), 0);

    assertThat(rule.getFloor()).isEmpty();
    assertThat(rule.describeWait()).contains("no controller has the entries that [source]");
  }

  @Test
  void namesNoLogAsForeignBeforeAQuorumOfWitnessesReports() {
    HistoryPosition.Builder mark = HistoryPosition.newBuilder().setTerm(4).setEntryCount(50);
    AdmissionRule largerRule =
        new AdmissionRule(
            "self", List.of("self", "first", "second"), createList(0, "a", "b", "sink"), 0);
    largerRule.recordWitness("sink", WitnessReport.newBuilder().setHistoryMark(mark).build(), 0);
    RaftStatus.Builder current =
        createStatus(9, 9, 80).toBuilder().setHasWitnessedHistory(true).addMissingMarkIds("sink");
    RaftStatus.Builder copy = createStatus(4, 4, 80).toBuilder().setHasWitnessedHistory(true);
    largerRule.recordReply("self", largerRule.createQuery().setStatus(current).build(), 0);
    largerRule.recordReply("first", largerRule.createQuery().setStatus(current).build(), 0);
    largerRule.recordReply("second", largerRule.createQuery().setStatus(copy).build(), 0);

    assertThat(largerRule.describeWait()).contains("waits for sources and sinks");
  }

  private static RaftStatus createStatusWithoutMarks() {
    return createStatus(2, 2, 10).toBuilder()
        .addAllMissingMarkIds(List.of("source", "sink"))
        .build();
  }

  private void recordMark(String witnessId, long term) {
    HistoryPosition.Builder mark = HistoryPosition.newBuilder().setTerm(term).setEntryCount(50);
    rule.recordWitness(witnessId, WitnessReport.newBuilder().setHistoryMark(mark).build(), 0);
  }

  private void recordRestartedWitnesses() {
    recordMark("source", 0);
    recordMark("sink", 0);
  }

  private static WitnessList createList(long epoch, String... witnessIds) {
    WitnessList.Builder list = WitnessList.newBuilder().setEpoch(epoch);
    for (String id : witnessIds) {
      list.addWitnesses(Witness.newBuilder().setId(id).setZone(id));
    }
    return list.build();
  }

  private void recordWitnesses(long appliedCount) {
    recordWitness("source", appliedCount);
    recordWitness("sink", appliedCount);
  }

  private void recordWitness(String witnessId, long entryCount) {
    rule.recordWitness(witnessId, createReport(entryCount).build(), LATER_NANOS);
  }

  private static WitnessReport.Builder createReport(long entryCount) {
    return WitnessReport.newBuilder()
        .setPosition(HistoryPosition.newBuilder().setEntryCount(entryCount))
        .setIsComplete(true);
  }

  /** Answers the rule's query from a log that has only submitted entries. */
  private void recordStatus(String controllerId, RaftStatus status, long nowNanos) {
    StatusQuery.Builder query = rule.createQuery();
    boolean hasHistory = status.getLastIndex() >= query.getWitnessedPosition().getEntryCount();
    rule.recordReply(
        controllerId,
        query.setStatus(status.toBuilder().setHasWitnessedHistory(hasHistory)).build(),
        nowNanos);
  }

  private void reportMajority(long nowNanos) {
    recordStatus("self", EMPTY, nowNanos);
    recordStatus("first", createStatus(4, 4, 80), nowNanos);
  }

  private static RaftStatus createStatus(long currentTerm, long lastTerm, long lastIndex) {
    return RaftStatus.newBuilder()
        .setCurrentTerm(currentTerm)
        .setLastTerm(lastTerm)
        .setLastIndex(lastIndex)
        .build();
  }
}
