package io.ecstream.server.metadata;

import static io.ecstream.server.metadata.MetadataDriver.assertFailure;
import static io.ecstream.server.metadata.MetadataDriver.createRange;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.model.Challenger;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.HashSettings;
import io.ecstream.core.model.InputColumns;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.protocol.v1.ModelSummary.Reason;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.models.JobCodec;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.wire.ChangeModel;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.JobEntry;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.ReportSinkProgress;
import io.ecstream.server.wire.SavedModel;
import io.grpc.Status;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class JobAndHistoryTest {
  private static final JobEntry BOUNDED_JOB = JobEntry.newBuilder().setSafeMagnitude(1e300).build();

  private final MetadataDriver driver = new MetadataDriver();
  private long nextToken = 1;

  @Test
  void storesEveryComponentOfAJob() {
    Job job =
        new Job(
            List.of(
                new Feature("x", -0.0, 1.0 / 3),
                Feature.createHashed("y", 0),
                Feature.createHashed("z", 2)),
            List.of(-0.0, 0.0, 0.0),
            2,
            Loss.SQUARED,
            new OptimizerSettings(OptimizerSettings.Type.FTRL, 3, 0, 5, 6),
            7000,
            new InputColumns("a", "b", "c"),
            new HashSettings(List.of(new HashSettings.Cross("z", "y")), 9),
            List.of(
                new Challenger(
                    "d", new OptimizerSettings(OptimizerSettings.Type.ADAGRAD, 8, 0, 10, 11))),
            0x1p12);
    assertThat(
            JobCodec.decodeJob(
                Protobufs.parseMessage(
                    JobEntry.parser(), JobCodec.encodeJob(job, 1).toByteString())))
        .isEqualTo(job);
    assertThat(Job.class.getRecordComponents())
        .as("add a new component to JobCodec and to this test")
        .hasSize(10);
  }

  @Test
  void refusesAnImportThatWasValidatedBeforeAJobUpdate() {
    ChangeModel.Builder staleImport = createChange(ChangeKind.CHANGE_KIND_IMPORT);
    updateJob(BOUNDED_JOB);
    assertFailure(applyChange(staleImport), Status.Code.UNAVAILABLE, "the job changed");
    assertThat(driver.state.getOrder().getNextBatch()).isEqualTo(1);
  }

  @Test
  void appliesARepeatedJobUpdateOnce() {
    ChangeModel.Builder update =
        createChange(ChangeKind.CHANGE_KIND_JOB_UPDATE).setJob(BOUNDED_JOB);
    Outcome outcome = applyChange(update);
    driver.restoreFromSnapshot();
    assertThat(applyChange(update)).isInstanceOf(Outcome.Answered.class).isEqualTo(outcome);
    assertThat(driver.state.getJobs().getLatestEpoch()).isEqualTo(1);
  }

  @ParameterizedTest
  @CsvSource({
    "1e160, , STATUS_COMMITTED",
    "1e150, , STATUS_REFUSED",
    "1e200, 0, STATUS_COMMITTED",
    "1e199, 0, STATUS_REFUSED",
    "1e199, 1, STATUS_COMMITTED"
  })
  void ordersOnlyRangesThatAreValidUnderTheLatestJob(
      double safeMagnitude, @Nullable Long validatedEpoch, ProduceResponse.Status expected) {
    driver.openProducer("p", 0);
    updateJob(JobEntry.newBuilder().setSafeMagnitude(safeMagnitude).build());
    ProducerRange.Builder range = createRange("p", 1, 0, 0).toBuilder();
    if (validatedEpoch != null) {
      range.getValidationBuilder().setJobEpoch(validatedEpoch).setMaxMagnitude(1e200);
    }
    assertThat(driver.commitRanges(range.build()).getStatus()).isEqualTo(expected);
  }

  @Test
  void evictsOldJobsButNoListOfFeatureNames() {
    for (int count = 0; count < 2100; count++) {
      assertThat(updateJob(BOUNDED_JOB.toBuilder().setFeaturesEpoch(1).build()))
          .isInstanceOf(Outcome.Answered.class);
      advanceCheckpoint(1);
    }
    driver.restoreFromSnapshot();
    assertThat(driver.state.toSnapshot().getJobsMap())
        .hasSize(2048)
        .containsKeys(1L, 2100L)
        .doesNotContainKey(2L);
    assertThat(driver.state.getJobs().getFeaturesEpoch(2)).isEqualTo(1);
  }

  @Test
  void refusesAJobThatNoEvictionMakesRoomFor() {
    JobEntry.Builder job =
        BOUNDED_JOB.toBuilder().addAllInitialWeights(Collections.nCopies(125_000, 0.0));
    LongStream.rangeClosed(1, 4).forEach(epoch -> updateJob(job.setFeaturesEpoch(epoch).build()));
    assertFailure(
        updateJob(job.setFeaturesEpoch(5).build()), Status.Code.OUT_OF_RANGE, "feature names");
    LongStream.rangeClosed(5, 8).forEach(_ -> updateJob(job.setFeaturesEpoch(4).build()));
    assertFailure(updateJob(job.build()), Status.Code.OUT_OF_RANGE, "scoring has caught up");
    advanceCheckpoint(1);
    updateJob(job.build());
    assertThat(driver.state.getJobs().getLatestEpoch()).isEqualTo(9);
  }

  @Test
  void thinsAndExpiresPeriodicVersionsWhateverIsExported() {
    long endMillis = Duration.ofDays(8).toMillis();
    for (long timeMillis = 0; timeMillis <= endMillis; timeMillis += 120_000) {
      applyChange(createChange(ChangeKind.CHANGE_KIND_UNFREEZE));
      advanceCheckpoint(timeMillis);
      driver.applyCommand(
          Command.newBuilder().setSaveExport(driver.state.getOrder().getCheckpoint()));
    }
    driver.restoreFromSnapshot();
    List<SavedModel> models = driver.state.getModelHistory().listModels();
    assertThat(models).filteredOn(model -> model.getReason() == Reason.REASON_EXPORT).hasSize(2048);
    List<Long> agesMinutes =
        models.stream()
            .filter(model -> model.getReason() == Reason.REASON_PERIODIC)
            .map(model -> (endMillis - model.getState().getTimeMillis()) / 60_000)
            .toList();
    assertThat(agesMinutes)
        .contains(2L, 4L, 60L, 72L, 82L, 7 * 1440 - 8L)
        .doesNotContain(66L, 74L, 7 * 1440 + 12L);
  }

  private Outcome updateJob(JobEntry job) {
    return applyChange(createChange(ChangeKind.CHANGE_KIND_JOB_UPDATE).setJob(job));
  }

  private ChangeModel.Builder createChange(ChangeKind kind) {
    return ChangeModel.newBuilder()
        .setToken(nextToken++)
        .setValidatedJobEpoch(driver.state.getJobs().getLatestEpoch())
        .setChange(OrderedBatch.newBuilder().setChangeKind(kind));
  }

  private Outcome applyChange(ChangeModel.Builder change) {
    return driver.applyCommand(Command.newBuilder().setChangeModel(change));
  }

  private void advanceCheckpoint(long timeMillis) {
    Checkpoint.Builder checkpoint =
        Checkpoint.newBuilder()
            .setNextBatch(driver.state.getOrder().getNextBatch())
            .setJobEpoch(driver.state.getJobs().getLatestEpoch())
            .setTimeMillis(timeMillis);
    driver.applyCommand(
        Command.newBuilder()
            .setReportSinkProgress(ReportSinkProgress.newBuilder().setCheckpoint(checkpoint)));
  }
}
