package io.ecstream.server.dispatch;

import static io.ecstream.server.runtime.Timeouts.SINK_PROGRESS_TIMEOUT_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.Member;
import io.ecstream.server.dispatch.DispatchLoader.Purpose;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.SinkPairState;
import io.ecstream.server.wire.SinkProgress;
import io.ecstream.server.wire.Witness;
import io.ecstream.server.wire.WitnessList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The sinks of micro-batch 100, which the last of three pairs decodes. */
final class SinkSelectorTest {
  private static final int PAIR_COUNT = 3;
  private static final int WINDOW_BATCHES = 32;
  private static final long NEXT_BATCH = 90;
  private static final OrderedBatch FIRST =
      OrderedBatch.newBuilder().setBatch(100).setSinkPair(2).build();

  private final MetadataSnapshot.Builder metadata =
      MetadataSnapshot.newBuilder().setNextSinkPair(PAIR_COUNT);
  private final SinkReports reports = new SinkReports();
  private long sequence;
  private long nowNanos;

  @BeforeEach
  void addPairs() {
    WitnessList.Builder witnesses =
        metadata.getMembershipBuilder().setEpoch(1).addWitnessListsBuilder();
    for (int pair = 0; pair < PAIR_COUNT; pair++) {
      metadata.addSinkPairs(
          SinkPairState.newBuilder()
              .setNumber(pair)
              .addAllSinkIds(listIds(pair))
              .setFirstOffset(0));
      for (String id : listIds(pair)) {
        metadata
            .getMembershipBuilder()
            .addMembers(
                Member.newBuilder().setId(id).setRole(Member.Role.ROLE_SINK).setAddress(id + ":1"));
        witnesses.addWitnesses(Witness.newBuilder().setId(id).setZone(id));
      }
      reportProgress(pair, NEXT_BATCH);
    }
  }

  @Test
  void sendsTheRowsOnlyToTheFirstPair() {
    DispatchSinks sinks = selectSinks(Purpose.FIRST_DISPATCH);

    assertThat(sinks.decoderIds()).isEqualTo(listIds(2));
    assertThat(sinks.trainerIds()).isEqualTo(listIds(0));
    assertThat(sinks.rowRecipientIds()).isEqualTo(listIds(0));
    assertThat(sinks.listFollowerIds()).containsExactly("sink-2", "sink-3", "sink-4", "sink-5");
  }

  @Test
  void sendsTheRowsOfARepairToTheDecodingPairToo() {
    assertThat(selectSinks(Purpose.REPAIR).rowRecipientIds())
        .containsExactly("sink-0", "sink-1", "sink-4", "sink-5");
  }

  @Test
  void sendsTheRowsToAPairThatTheTrainingPairDoesNotReach() {
    reportProgress(1, NEXT_BATCH, 0);
    reportProgress(2, NEXT_BATCH, 1);

    assertThat(selectSinks(Purpose.EARLY_DISPATCH).rowRecipientIds())
        .containsExactly("sink-0", "sink-1", "sink-2", "sink-3");
  }

  @Test
  void passesOverARetiredPair() {
    metadata.getSinkPairsBuilder(0).setEndOffset(1);

    assertTrainingPair(1);
  }

  @Test
  void passesOverAJoiningPair() {
    metadata.getSinkPairsBuilder(0).clearFirstOffset();

    assertTrainingPair(1);
  }

  @Test
  void passesOverAPairInOneZone() {
    metadata.getMembershipBuilder().getMembersBuilder(1).setAddress("sink-0:2");

    assertTrainingPair(1);
  }

  @Test
  void passesOverASilentPair() {
    nowNanos += SINK_PROGRESS_TIMEOUT_NANOS;
    reportProgress(1, NEXT_BATCH);
    reportProgress(2, NEXT_BATCH);

    assertTrainingPair(1);
  }

  @Test
  void passesOverAPairThatHasFinishedTheMicroBatch() {
    reportProgress(0, FIRST.getBatch());
    assertTrainingPair(0);

    reportProgress(0, FIRST.getBatch() + 1);
    assertTrainingPair(1);
  }

  @Test
  void passesOverAPairThatIsMoreThanItsWindowBehind() {
    reportProgress(0, NEXT_BATCH - WINDOW_BATCHES);
    assertTrainingPair(0);

    reportProgress(0, NEXT_BATCH - WINDOW_BATCHES - 1);
    assertTrainingPair(1);
  }

  private void assertTrainingPair(int pair) {
    assertThat(selectSinks(Purpose.FIRST_DISPATCH).trainerIds()).isEqualTo(listIds(pair));
  }

  private DispatchSinks selectSinks(Purpose purpose) {
    return new SinkSelector(() -> MetadataState.fromSnapshot(metadata.build()), reports)
        .selectSinks(FIRST, purpose, "", nowNanos);
  }

  private void reportProgress(int pair, long nextBatch, Integer... silentPairs) {
    SinkProgress progress =
        SinkProgress.newBuilder()
            .setSinkPair(pair)
            .setSequence(++sequence)
            .setNextBatch(nextBatch)
            .setWindowBatches(WINDOW_BATCHES)
            .addAllSilentPairs(List.of(silentPairs))
            .build();
    reports.recordProgress(listIds(pair).getFirst(), progress, nowNanos);
  }

  private static List<String> listIds(int pair) {
    return List.of("sink-" + 2 * pair, "sink-" + (2 * pair + 1));
  }
}
