package io.ecstream.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.StartSegment;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

class LineageTest {
  private final MetadataDriver driver = new MetadataDriver();

  @BeforeEach
  void openProducer() {
    driver.openProducer("a", 0);
  }

  @Test
  void distinguishesTwoContinuationsOfABackup() {
    startSegment(1);
    commitEvent();
    MetadataSnapshot backup = driver.state.toSnapshot();
    HistoryPosition backupPosition = driver.state.getPosition();
    commitEvent();
    HistoryPosition discardedInSameSegment = driver.state.getPosition();
    startSegment(2);
    commitEvent();
    HistoryPosition discardedInLaterSegment = driver.state.getPosition();
    assertThat(driver.state.findResultToken(2)).hasValue(1);
    assertThat(driver.state.findResultToken(3)).hasValue(2);

    driver.state = MetadataState.fromSnapshot(backup);
    startSegment(3);
    for (int index = 0; index < 5; index++) {
      commitEvent();
    }
    driver.restoreFromSnapshot();

    assertThat(driver.state.containsPosition(backupPosition)).isTrue();
    assertThat(driver.state.containsPosition(discardedInSameSegment)).isFalse();
    assertThat(driver.state.containsPosition(discardedInLaterSegment)).isFalse();
    assertThat(driver.state.findResultToken(1)).hasValue(1);
    assertThat(driver.state.findResultToken(2)).hasValue(3);
    assertThat(driver.state.findBatchToken(2)).hasValue(3);
    assertThat(driver.state.findResultToken(0)).isEmpty();
    assertThat(driver.state.findResultToken(7)).isEmpty();
  }

  @Test
  void verifiesAPositionOfAnEarlierReleaseUpToTheFirstSegment() {
    commitEvent();
    HistoryPosition position = driver.state.getPosition();
    startSegment(1);
    commitEvent();

    assertThat(driver.state.containsPosition(position)).isTrue();
    assertThat(driver.state.containsPosition(position.toBuilder().setEntryCount(3).build()))
        .isFalse();
  }

  @Test
  void refusesAPositionInAnEvictedSegment() {
    startSegment(1);
    commitEvent();
    HistoryPosition position = driver.state.getPosition();
    for (int token = 2; token <= Lineage.MAX_SEGMENT_COUNT; token++) {
      startSegment(token);
    }
    assertThat(driver.state.containsPosition(position)).isTrue();

    startSegment(-1);

    assertThat(driver.state.containsPosition(position)).isFalse();
    assertThat(driver.state.findResultToken(1)).isEmpty();
    assertThat(driver.state.getLineage().mayDivergeBetween(0, 1)).isTrue();
  }

  @Test
  void historiesDivergeOnlyWhereALaterSegmentStarts() {
    commitEvent();
    commitEvent();
    startSegment(1);
    commitEvent();
    commitEvent();
    Lineage lineage = driver.state.getLineage();

    assertThat(lineage.mayDivergeBetween(0, 2)).isFalse();
    assertThat(lineage.mayDivergeBetween(0, 3)).isTrue();
    assertThat(lineage.mayDivergeBetween(2, 3)).isTrue();
    assertThat(lineage.mayDivergeBetween(2, 2)).isFalse();
    assertThat(lineage.mayDivergeBetween(3, 4)).isFalse();
  }

  @Test
  void historiesMayDivergeAtOffsetZeroAfterARestoreOfAnEmptyCluster() {
    driver.state = new MetadataState();
    startSegment(1);
    assertThat(driver.state.getLineage().mayDivergeBetween(0, 1)).isFalse();

    startSegment(2);
    assertThat(driver.state.getLineage().mayDivergeBetween(0, 1)).isTrue();
  }

  @Test
  void aClusterWhoseNodesNeverRestartedWasNotRestored() {
    driver.state.getSessions().openSession("sink", /* token= */ 1, /* maxResultIndexBytes= */ 0);
    startSegment(1);
    commitEvent();
    assertThat(driver.state.mayBeRestoredBetween(0, 1)).isFalse();

    driver.state.getSessions().openSession("sink", /* token= */ 2, /* maxResultIndexBytes= */ 0);
    assertThat(driver.state.mayBeRestoredBetween(0, 1)).isTrue();
  }

  private void startSegment(long token) {
    driver.state.applyProposal(
        Proposal.newBuilder()
            .setStartSegment(StartSegment.newBuilder().setToken(token))
            .build()
            .toByteString());
  }

  private void commitEvent() {
    long sequence = driver.state.getOrder().getNextOffset();
    driver.commitRanges(MetadataDriver.createRange("a", 1, sequence, 0));
  }
}
