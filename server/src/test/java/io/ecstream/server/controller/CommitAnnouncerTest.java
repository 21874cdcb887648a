package io.ecstream.server.controller;

import static io.ecstream.server.runtime.Timeouts.ANNOUNCEMENT_HEDGE_DELAY_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.Witness;
import io.ecstream.server.wire.WitnessList;
import io.ecstream.server.wire.WitnessReport;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class CommitAnnouncerTest {
  private static final List<String> WITNESS_IDS = List.of("a", "b", "c", "d");

  private final RecordingNetwork network = new RecordingNetwork();
  private final DeliveryRule rule = new DeliveryRule();
  private final CommitAnnouncer announcer = new CommitAnnouncer(rule);
  private final List<ReplicaFeed> feeds =
      WITNESS_IDS.stream()
          .map(
              id ->
                  new ReplicaFeed(
                      id,
                      network,
                      new ProposalTail(0),
                      rule,
                      MetadataSnapshot::getDefaultInstance,
                      () -> 0))
          .toList();
  private HistoryPosition applied = HistoryPosition.getDefaultInstance();
  private long nowNanos;

  @BeforeEach
  void deliverFirstEntry() {
    WitnessList.Builder list = WitnessList.newBuilder();
    WITNESS_IDS.forEach(id -> list.addWitnesses(Witness.newBuilder().setId(id).setZone(id)));
    rule.replaceLists(List.of(list.build()));
    assertThat(commitEntry(1)).isEqualTo(WITNESS_IDS);
    recordReports("b", "d");
  }

  @Test
  void announcesToTheFirstPairThatHasReported() {
    assertThat(commitEntry(1)).containsExactly("b", "d");
    recordReports("b", "d");
    nowNanos += ANNOUNCEMENT_HEDGE_DELAY_NANOS;

    assertThat(commitEntry(1)).containsExactly("b", "d");
  }

  @Test
  void replacesALateWitness() {
    assertThat(commitEntry(1)).containsExactly("b", "d");
    recordReports("d");
    nowNanos += ANNOUNCEMENT_HEDGE_DELAY_NANOS;
    assertThat(pollAnnouncer()).containsExactly("a", "c");
    recordReports("c");

    assertThat(commitEntry(1)).containsExactly("c", "d");
  }

  @Test
  void announcesANewTermToEveryWitness() {
    assertThat(commitEntry(2)).isEqualTo(WITNESS_IDS);
  }

  private List<String> commitEntry(long term) {
    applied = applied.toBuilder().setTerm(term).setEntryCount(applied.getEntryCount() + 1).build();
    return pollAnnouncer();
  }

  private void recordReports(String... witnessIds) {
    for (String witnessId : witnessIds) {
      rule.recordReport(witnessId, WitnessReport.newBuilder().setPosition(applied).build());
    }
    assertThat(pollAnnouncer()).isEmpty();
  }

  /** Returns the receivers of announcements. */
  private List<String> pollAnnouncer() {
    var _ = announcer.poll(feeds, applied, rule.getDeliverableCount(applied), nowNanos);
    return WITNESS_IDS.stream().filter(id -> !network.takeMessages(id).isEmpty()).toList();
  }
}
