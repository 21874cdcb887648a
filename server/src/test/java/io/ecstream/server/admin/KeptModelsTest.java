package io.ecstream.server.admin;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.testing.ExpectedFailure;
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
  @ExpectedFailure("the metadata does not record when the first event was scored")
  void selectsTheInitialVersionAfterAnIdleStart() {
    assertThat(selectBatchBeforeFirstEvent(Duration.ofMinutes(11))).contains(0L);
  }

  private static Optional<Long> selectBatchBeforeFirstEvent(Duration uptimeAtFirstEvent) {
    Checkpoint checkpoint =
        Checkpoint.newBuilder()
            .setNextBatch(1)
            .setTimeMillis(2_000)
            .setUptimeMillis(uptimeAtFirstEvent.toMillis())
            .build();
    MetadataState state =
        MetadataState.fromSnapshot(MetadataSnapshot.newBuilder().setCheckpoint(checkpoint).build());
    Learner learner = new Learner(Job.withDefaults(List.of(new Feature("x", 0, 1))));
    return new KeptModels(state, checkpoint, learner)
        .findModel(ExportModelRequest.newBuilder().setTimeMillis(1_000).build())
        .map(Checkpoint::getNextBatch);
  }
}
