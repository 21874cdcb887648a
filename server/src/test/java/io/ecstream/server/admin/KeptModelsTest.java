package io.ecstream.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ModelSummary.Reason;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.SavedModel;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import org.junit.jupiter.api.Test;

final class KeptModelsTest {
  @Test
  void selectsTheInitialVersionBeforeAnEarlyFirstEvent() {
    assertThat(selectBatchBeforeFirstEvent(Duration.ofMinutes(1))).contains(0L);
  }

  @Test
  void selectsTheInitialVersionAfterAnIdleStart() {
    assertThat(selectBatchBeforeFirstEvent(Duration.ofMinutes(11))).contains(0L);
  }

  @Test
  void selectsNoVersionForATimeWhoseVersionsHaveExpired() {
    long dayMillis = Duration.ofDays(1).toMillis();

    assertThat(selectBatch(2_000, 9 * dayMillis, 9 * dayMillis, dayMillis)).isEmpty();
    assertThat(selectBatch(2_000, 9 * dayMillis, 9 * dayMillis, 1_000)).contains(0L);
    assertThat(selectBatch(400 * dayMillis, 9 * dayMillis, 9 * dayMillis, dayMillis)).isEmpty();
  }

  /** The state of a cluster whose uptime started at its upgrade from 0.2.0. */
  @Test
  void selectsNoVersionBeforeTheKeptOnesWithoutTheTimeOfTheFirstEntry() {
    Checkpoint checkpoint =
        Checkpoint.newBuilder().setNextBatch(80).setTimeMillis(9_000).setUptimeMillis(500).build();

    assertThat(selectBatch(checkpoint, 1_000)).isEmpty();
  }

  @Test
  void aPredecessorWithAFutureTimeDoesNotHideAVersionBeyondTheCheckpoint() {
    Checkpoint ahead = Checkpoint.newBuilder().setNextBatch(1).setTimeMillis(9_000).build();
    Checkpoint latest = Checkpoint.newBuilder().setNextBatch(2).setTimeMillis(2_000).build();
    MetadataSnapshot snapshot =
        MetadataSnapshot.newBuilder()
            .setCheckpoint(ahead)
            .addSavedModels(SavedModel.newBuilder().setState(ahead).setReason(Reason.REASON_EXPORT))
            .build();
    Learner learner = new Learner(Job.withDefaults(List.of(new Feature("x", 0, 1))));

    KeptModels models =
        new KeptModels(
            MetadataState.fromSnapshot(snapshot), latest, learner, /* nowMillis= */ 4_000);

    assertThat(models.findModel(ExportModelRequest.newBuilder().setTimeMillis(3_000).build()))
        .contains(latest);
    assertThat(models.findConflictingVersion(latest)).isPresent();
  }

  @Test
  void aVersionWithAnEarlierTimeThanItsPredecessorHasItsReportTime() {
    Checkpoint earlier = Checkpoint.newBuilder().setNextBatch(1).setTimeMillis(5_000).build();
    Checkpoint latest = Checkpoint.newBuilder().setNextBatch(2).setTimeMillis(1_000).build();
    MetadataSnapshot snapshot =
        MetadataSnapshot.newBuilder()
            .setCheckpoint(latest.toBuilder().setReportTimeMillis(8_000))
            .addSavedModels(
                SavedModel.newBuilder().setState(earlier).setReason(Reason.REASON_EXPORT))
            .build();
    Learner learner = new Learner(Job.withDefaults(List.of(new Feature("x", 0, 1))));

    KeptModels models =
        new KeptModels(
            MetadataState.fromSnapshot(snapshot), latest, learner, /* nowMillis= */ 9_000);

    assertThat(models.findModel(ExportModelRequest.newBuilder().setTimeMillis(7_999).build()))
        .contains(earlier);
    assertThat(models.findModel(ExportModelRequest.newBuilder().setTimeMillis(8_000).build()))
        .contains(latest.toBuilder().setTimeMillis(8_000).build());
  }

  /** The sink has adopted {@code latest} from a sink with a slow clock. */
  @Test
  void anUnreportedVersionWithAnEarlierTimeThanItsPredecessorHasTheCurrentTime() {
    Checkpoint earlier = Checkpoint.newBuilder().setNextBatch(1).setTimeMillis(5_000).build();
    Checkpoint latest = Checkpoint.newBuilder().setNextBatch(2).setTimeMillis(1_000).build();
    MetadataSnapshot snapshot =
        MetadataSnapshot.newBuilder()
            .setCheckpoint(earlier)
            .addSavedModels(
                SavedModel.newBuilder().setState(earlier).setReason(Reason.REASON_EXPORT))
            .build();
    Learner learner = new Learner(Job.withDefaults(List.of(new Feature("x", 0, 1))));

    KeptModels models =
        new KeptModels(
            MetadataState.fromSnapshot(snapshot), latest, learner, /* nowMillis= */ 9_000);

    assertThat(models.findModel(ExportModelRequest.newBuilder().setTimeMillis(8_999).build()))
        .contains(earlier);
    assertThat(models.findModel(ExportModelRequest.newBuilder().setTimeMillis(9_000).build()))
        .contains(latest.toBuilder().setTimeMillis(9_000).build());
  }

  private static Optional<Long> selectBatchBeforeFirstEvent(Duration uptimeAtFirstEvent) {
    return selectBatch(2_000, 2_000, uptimeAtFirstEvent.toMillis(), 1_000);
  }

  /** The first three parameters describe the only kept version other than 0. */
  private static Optional<Long> selectBatch(
      long firstTimeMillis, long timeMillis, long uptimeMillis, long selectedMillis) {
    Checkpoint checkpoint =
        Checkpoint.newBuilder()
            .setNextBatch(1)
            .setFirstTimeMillis(firstTimeMillis)
            .setTimeMillis(timeMillis)
            .setUptimeMillis(uptimeMillis)
            .build();
    return selectBatch(checkpoint, selectedMillis);
  }

  private static Optional<Long> selectBatch(Checkpoint checkpoint, long selectedMillis) {
    MetadataState state =
        MetadataState.fromSnapshot(MetadataSnapshot.newBuilder().setCheckpoint(checkpoint).build());
    Learner learner = new Learner(Job.withDefaults(List.of(new Feature("x", 0, 1))));
    return new KeptModels(state, checkpoint, learner, checkpoint.getTimeMillis())
        .findModel(ExportModelRequest.newBuilder().setTimeMillis(selectedMillis).build())
        .map(Checkpoint::getNextBatch);
  }
}
