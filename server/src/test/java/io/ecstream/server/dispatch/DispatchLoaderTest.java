package io.ecstream.server.dispatch;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.Settings;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.server.dispatch.DispatchLoader.Purpose;
import io.ecstream.server.holder.FakeRecordLog;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.models.JobCodec;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Checksums;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.simulation.Scenario;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.wire.ClusterDefinition;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.SinkPairState;
import io.ecstream.server.wire.Trainer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.junit.jupiter.api.Test;

final class DispatchLoaderTest {
  private static final ByteString PAYLOAD = ByteString.copyFromUtf8("payload");
  private static final RecordReference RECORD =
      RecordReference.newBuilder()
          .setChecksum(Checksums.computeCrc32c(PAYLOAD))
          .addHolderIds("source-0")
          .build();

  private static final class DelayedPayloads implements PayloadSource {
    final List<Consumer<Optional<ByteString>>> completions = new ArrayList<>();

    @Override
    public void loadPayload(RecordReference reference, Consumer<Optional<ByteString>> completion) {
      completions.add(completion);
    }

    @Override
    public void prefetchPayload(RecordReference reference) {}

    @Override
    public void releasePayload(RecordReference reference) {}
  }

  private final Job job = Job.withDefaults(List.of(new Feature("x", 0, 1)));

  @Test
  void reportsAMicroBatchAsMissingIfItsJobIsEvictedDuringTheRead() {
    ClusterConfig config =
        new ClusterConfig(
            "test",
            job,
            1,
            0,
            List.of("default"),
            Settings.DEFAULTS,
            null,
            Scenario.createNodes(2, 1, 1));
    RecordingNetwork network = new RecordingNetwork();
    SplittableRandom random = new SplittableRandom(1);
    SimulatedProcess process =
        new SimulatedProcess(
            "source-0", new Scheduler(), random, network, new SimulatedDisk(random, 0));
    MetadataReplica replica = new MetadataReplica(process, config, new FakeRecordLog());
    DelayedPayloads payloads = new DelayedPayloads();
    DispatchLoader loader =
        new DispatchLoader(
            process,
            config,
            replica,
            payloads,
            new SinkReports(),
            new Dispatcher(
                process, config, replica.getJobs(), () -> replica.getState().getOrder()));
    replica.handleSnapshot(createSnapshot(1));
    loader.dispatchEntries(
        List.of(
            OrderedBatch.newBuilder().setJobEpoch(1).setEventCount(1).setRecord(RECORD).build()),
        new DispatchLoader.Options(
            Purpose.REPAIR,
            Trainer.TRAINER_SINK,
            new ProcessorPool.Choice(_ -> true, ""),
            "sink-0"));
    assertThat(network.takeMessages("sink-0")).isEmpty();

    replica.handleSnapshot(createSnapshot(2));
    payloads.completions.forEach(completion -> completion.accept(Optional.of(PAYLOAD)));

    assertThat(network.takeMessages("sink-0"))
        .flatMap(message -> message.getManifests().getMissingBatchesList())
        .containsExactly(0L);
  }

  /** Returns a state that keeps only the job of {@code jobEpoch}. */
  private MetadataSnapshot createSnapshot(long jobEpoch) {
    return MetadataSnapshot.newBuilder()
        .setAppliedCount(jobEpoch)
        .addSinkPairs(
            SinkPairState.newBuilder().addSinkIds("sink-0").addSinkIds("sink-1").setFirstOffset(0))
        .setNextSinkPair(1)
        .setDefinition(
            ClusterDefinition.newBuilder()
                .setFormatVersion(MetadataState.FORMAT_VERSION)
                .setJobFingerprint(job.computeFingerprint()))
        .putJobs(jobEpoch, JobCodec.encodeJob(job, 0))
        .build();
  }
}
