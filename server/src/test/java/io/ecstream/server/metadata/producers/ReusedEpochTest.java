package io.ecstream.server.metadata.producers;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.protocol.v1.ProduceResponse.Status;
import io.ecstream.server.metadata.MetadataDriver;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ProducerRange;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A restore has discarded the opening of epoch 2. The driver's owner tokens count from 1. */
class ReusedEpochTest {
  private static final long DISCARDED_TOKEN = 2;
  private static final long SUCCESSOR_TOKEN = 3;

  private final MetadataDriver driver = new MetadataDriver();

  @BeforeEach
  void restoreBackup() {
    driver.openProducer("id", 0);
    MetadataSnapshot backup = driver.state.toSnapshot();
    driver.openProducer("id", 1);
    driver.state = MetadataState.fromSnapshot(backup);
  }

  @Test
  void onlyTheCurrentStateFencesAnUnopenedEpoch() {
    ProducerRange range = createRange(DISCARDED_TOKEN, 0);

    assertThat(driver.state.getProducers().findFinalResponse(range)).isEmpty();
    assertFencedWithoutSequence(range);
  }

  @Test
  void aDiscardedInstanceNeitherCommitsNorGetsTheSequenceOfItsSuccessor() {
    commitSuccessorEvent();

    assertFencedWithoutSequence(createRange(DISCARDED_TOKEN, 0));
    assertFencedWithoutSequence(createRange(DISCARDED_TOKEN, 1));
    assertThat(driver.state.getProducers().getCommittedSequence("id")).isEqualTo(1);
  }

  @Test
  void onlyTheOwnerGetsTheFinalSequenceOfAFencedEpoch() {
    commitSuccessorEvent();

    for (long epoch = 2; epoch < 18; epoch++) {
      driver.openProducer("id", epoch);
      driver.restoreFromSnapshot();
      assertFencedWithoutSequence(createRange(DISCARDED_TOKEN, 0));
      assertThat(driver.commitRanges(createRange(SUCCESSOR_TOKEN, 1)).getCommittedSequence())
          .isEqualTo(1);
    }
    driver.openProducer("id", 18);
    assertFencedWithoutSequence(createRange(SUCCESSOR_TOKEN, 1));
  }

  @Test
  void aRequestWithoutATokenCommits() {
    commitSuccessorEvent();

    assertThat(driver.commitRanges(createRange(0, 1)).getCommittedSequence()).isEqualTo(2);
  }

  @Test
  void onlyTheOwnerFencesItsEpoch() {
    commitSuccessorEvent();

    assertThat(fenceEpoch(DISCARDED_TOKEN).getIsOpened()).isFalse();
    assertThat(fenceEpoch(SUCCESSOR_TOKEN).getIsOpened()).isTrue();
  }

  @Test
  void aGapFencesOnlyARequestWhosePredecessorsWereAcknowledged() {
    commitSuccessorEvent();
    ProducerRange range = createRange(SUCCESSOR_TOKEN, 2);

    assertThat(driver.commitRanges(range).getStatus()).isEqualTo(Status.STATUS_REFUSED);
    assertFencedWithoutSequence(range.toBuilder().setIsFirstUnacknowledged(true).build());
  }

  private OpenProducerResponse fenceEpoch(long ownerToken) {
    Outcome outcome =
        driver.applyCommand(
            Command.newBuilder()
                .setOpenProducer(
                    OpenProducerRequest.newBuilder()
                        .setProducerId("id")
                        .setOwnerToken(100 + ownerToken)
                        .setExpectedEpoch(2)
                        .setExpectedOwnerToken(ownerToken)));
    return (OpenProducerResponse) ((Outcome.Answered) outcome).response();
  }

  private void commitSuccessorEvent() {
    driver.openProducer("id", 1);
    assertThat(driver.commitRanges(createRange(SUCCESSOR_TOKEN, 0)).getStatus())
        .isEqualTo(Status.STATUS_COMMITTED);
  }

  private void assertFencedWithoutSequence(ProducerRange range) {
    ProduceResponse response = driver.commitRanges(range);
    assertThat(response.getStatus()).isEqualTo(Status.STATUS_FENCED);
    assertThat(response.hasCommittedSequence()).isFalse();
  }

  private static ProducerRange createRange(long ownerToken, long sequence) {
    return MetadataDriver.createRange("id", 2, sequence, 0).toBuilder()
        .setOwnerToken(ownerToken)
        .build();
  }
}
