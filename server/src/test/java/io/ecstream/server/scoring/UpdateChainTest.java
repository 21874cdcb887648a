package io.ecstream.server.scoring;

import static io.ecstream.server.runtime.Timeouts.BUSY_POLL_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.model.ConversionRule;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Gradient;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.server.payload.Rows;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.wire.Manifest;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.PieceReply;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.DoubleStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

class UpdateChainTest {
  private static final int DATA_PIECE_COUNT = 2;
  private static final int ROW_COUNT = 500;

  private final Learner learner = new Learner(Job.withDefaults(List.of(new Feature("x", 0, 1))));

  private final Scheduler scheduler = new Scheduler();
  private final UpdateChain chain = createChain();

  @ParameterizedTest
  @CsvSource({"1, 1", "2, 0", "3, 1"})
  void appliesPartialGradientsOnlyIfTheyCoverTheLabelledRows(
      int labelledCount, int expectedPendingCount) {
    BatchTask task =
        new BatchTask(
            OrderedBatch.newBuilder().setLabelledCount(labelledCount).build(),
            false,
            1,
            ErasureCode.of(DATA_PIECE_COUNT, 0),
            0);
    for (int index = 0; index < DATA_PIECE_COUNT; index++) {
      task.replies.addReply(index, createReplyOfOneLabelledRow());
    }
    chain.submitTask(task);
    chain.advanceChain(1);
    assertThat(chain.getPendingUpdateCount()).isEqualTo(expectedPendingCount);
    assertThat(task.lacksGradient()).isEqualTo(expectedPendingCount == 1);
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 2})
  void trainsManyRowsOnAWorkerAlsoIfItSkipsTasksMeanwhile(int skippedCount) {
    ByteString ones =
        ByteString.copyFrom(
            LittleEndian.encodeDoubles(DoubleStream.generate(() -> 1).limit(ROW_COUNT).toArray()));
    Rows rows =
        new Rows(
            new FloatMatrix(ones.asReadOnlyByteBuffer(), ROW_COUNT, 1),
            false,
            ones,
            ByteString.EMPTY);
    List<Model> expectedModels = new ArrayList<>(List.of(learner.createInitialModel()));
    List<BatchTask> tasks = new ArrayList<>();
    for (int batch = 0; batch < 3; batch++) {
      expectedModels.add(rows.updateModel(learner, expectedModels.getLast()));
      OrderedBatch entry =
          OrderedBatch.newBuilder().setBatch(batch).setLabelledCount(ROW_COUNT).build();
      tasks.add(new BatchTask(entry, true, 1, ErasureCode.of(DATA_PIECE_COUNT, 0), 0));
      tasks.getLast().addManifest(Manifest.newBuilder().setTrainingRows(rows.packRows()).build());
      chain.submitTask(tasks.getLast());
    }
    chain.advanceChain(tasks.size());
    assertThat(tasks).noneMatch(BatchTask::hasNextModel);

    chain.skipToBatch(skippedCount, expectedModels.get(skippedCount), tasks.size());
    chain.advanceChain(tasks.size());
    scheduler.runFor(Duration.ofMillis(10));
    chain.advanceChain(tasks.size());

    for (int batch = skippedCount; batch < tasks.size(); batch++) {
      assertThat(tasks.get(batch).getNextModel().toBytes())
          .isEqualTo(expectedModels.get(batch + 1).toBytes());
    }
  }

  private UpdateChain createChain() {
    SplittableRandom random = new SplittableRandom(1);
    SimulatedProcess process =
        new SimulatedProcess(
            "sink-0", scheduler, random, new RecordingNetwork(), new SimulatedDisk(random, 0));
    process.startPolling(() -> BUSY_POLL_INTERVAL_NANOS);
    return new UpdateChain(
        process,
        _ -> learner,
        _ -> ConversionRule.WHOLE_STATE,
        (model, _) -> model,
        learner.createInitialModel(),
        DATA_PIECE_COUNT,
        ScoringMetrics.register(new SimpleMeterRegistry()));
  }

  private PieceReply createReplyOfOneLabelledRow() {
    ByteBuffer one = LittleEndian.encodeDoubles(new double[] {1});
    Gradient gradient = learner.computeGradient(new double[2], one, one, ByteBuffer.allocate(0));
    return PieceReply.newBuilder().setGradient(ByteString.copyFrom(gradient.toBytes())).build();
  }
}
