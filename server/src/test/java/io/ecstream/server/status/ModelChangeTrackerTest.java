package io.ecstream.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.protocol.v1.ModelSummary.Reason;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.SavedModel;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ModelChangeTrackerTest {
  @ParameterizedTest
  @CsvSource({"CHANGE_KIND_JOB_UPDATE, 700", "CHANGE_KIND_ROLLBACK, 700", "CHANGE_KIND_FREEZE, 0"})
  void theFiguresRestartAtAChangeThatReplacesTheModel(ChangeKind kind, long expectedOffset) {
    ModelChangeTracker tracker = new ModelChangeTracker();

    tracker.scanSavedModels(
        List.of(
            SavedModel.newBuilder()
                .setReason(Reason.REASON_AFTER_CHANGE)
                .setChangeKind(kind)
                .setState(Checkpoint.newBuilder().setNextBatch(5).setNextOffset(700))
                .build()));

    assertThat(tracker.getModelFirstOffset()).isEqualTo(expectedOffset);
  }
}
