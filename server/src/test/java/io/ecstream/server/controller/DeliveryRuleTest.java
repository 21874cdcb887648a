package io.ecstream.server.controller;

import static io.ecstream.server.transport.SocketFixtures.createConfig;
import static io.ecstream.server.transport.SocketFixtures.createNode;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.runtime.Witnesses;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.WitnessList;
import io.ecstream.server.wire.WitnessReport;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class DeliveryRuleTest {
  private static final HistoryPosition APPLIED =
      HistoryPosition.newBuilder().setTerm(3).setEntryCount(10).build();

  private static final WitnessList LIST =
      Witnesses.createInitialList(
          createConfig(
              null,
              createNode("source-0", "a:1"),
              createNode("sink-0", "a:2"),
              createNode("sink-1", "b:1")));

  private final DeliveryRule rule = new DeliveryRule();

  @BeforeEach
  void setList() {
    rule.replaceLists(List.of(LIST));
  }

  @Test
  void deliversOnlyWhatEveryListInForceAllows() {
    WitnessList laterList =
        Witnesses.createInitialList(
            createConfig(null, createNode("source-0", "a:1"), createNode("source-1", "c:1")));
    rule.replaceLists(List.of(LIST, laterList));
    recordReport("source-0", 3, 10, 0);
    recordReport("source-1", 3, 10, 0);
    recordReport("sink-1", 3, 6, 0);
    assertThat(rule.getDeliverableCount(APPLIED)).isEqualTo(6);

    rule.replaceLists(List.of(laterList));
    assertThat(rule.getDeliverableCount(APPLIED)).isEqualTo(10);
  }

  @Test
  void deliversWhatAWitnessOnAnotherHostHasReported() {
    recordReport("source-0", 3, 10, 0);
    recordReport("sink-0", 3, 10, 0);
    assertThat(rule.getDeliverableCount(APPLIED)).isZero();

    recordReport("sink-1", 3, 8, 0);
    assertThat(rule.getDeliverableCount(APPLIED)).isEqualTo(8);
  }

  @Test
  void deliversWhatEveryControllerHasAnnouncedWithoutAPartner() {
    recordReport("source-0", 3, 10, 7);

    assertThat(rule.getDeliverableCount(APPLIED)).isEqualTo(7);
  }

  @Test
  void deliversNothingThatOnlyOneWitnessHasReported() {
    recordReport("source-0", 3, 4, 0);
    recordReport("sink-1", 3, 10, 0);

    assertThat(rule.getDeliverableCount(APPLIED)).isEqualTo(4);
  }

  @Test
  void findsOnlyAPairOnDifferentHosts() {
    recordReport("source-0", 3, 10, 0);
    recordReport("sink-0", 3, 10, 0);
    recordReport("sink-1", 3, 9, 0);
    assertThat(rule.findReportingPairs(10, APPLIED)).isEmpty();

    assertThat(rule.findReportingPairs(9, APPLIED)).containsExactlyInAnyOrder("source-0", "sink-1");
  }

  @Test
  void deliversNothingOnReportsOfAnotherTerm() {
    recordReport("source-0", 3, 10, 0);
    recordReport("sink-1", 4, 10, 10);

    assertThat(rule.getDeliverableCount(APPLIED)).isZero();
  }

  @Test
  void ignoresAnOvertakenReportButNotThatOfARestartedWitness() {
    recordReport("sink-1", 3, 10, 0);
    WitnessReport.Builder report = WitnessReport.newBuilder().setIsComplete(true);
    WitnessReport.Builder olderReport =
        report.clone().setPosition(APPLIED.toBuilder().setEntryCount(9));
    rule.recordReport("source-0", report.setPosition(APPLIED).build());

    rule.recordReport("source-0", olderReport.build());
    assertThat(rule.getDeliverableCount(APPLIED)).isEqualTo(10);

    rule.recordReport("source-0", olderReport.setIsComplete(false).build());
    assertThat(rule.getDeliverableCount(APPLIED)).isEqualTo(9);
  }

  private void recordReport(String witnessId, long term, long entryCount, long unanimousCount) {
    rule.recordReport(
        witnessId,
        WitnessReport.newBuilder()
            .setPosition(HistoryPosition.newBuilder().setTerm(term).setEntryCount(entryCount))
            .setUnanimousCount(unanimousCount)
            .build());
  }
}
