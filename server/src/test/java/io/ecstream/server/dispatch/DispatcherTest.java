package io.ecstream.server.dispatch;

import static io.ecstream.server.runtime.Timeouts.BUSY_POLL_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.Settings;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.ReferenceRun;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.server.dispatch.DispatchLoader.Purpose;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.payload.PayloadFormat;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.simulation.Scenario;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.wire.Handoff;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ModelVersion;
import io.ecstream.server.wire.ModelVersions;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.Trainer;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The holder source-0, with a 1+0 code. Every micro-batch is the same labelled row. */
final class DispatcherTest {
  private static final List<String> SINK_IDS = List.of("sink-0", "sink-1");
  private static final String PROCESSOR_ID = "processor-0";
  private static final ByteString ONE =
      ByteString.copyFrom(LittleEndian.encodeDoubles(new double[] {1}));

  private final Job job = Job.withDefaults(List.of(new Feature("x", 0, 1)));
  private final JobCatalog jobs = new JobCatalog(job, MetadataState::new);
  private final RecordingNetwork network = new RecordingNetwork();
  private final Scheduler scheduler = new Scheduler();
  private final SplittableRandom random = new SplittableRandom(1);
  private final SimulatedProcess process =
      new SimulatedProcess("source-0", scheduler, random, network, new SimulatedDisk(random, 0));
  private BatchOrder order = new MetadataState().getOrder();
  private final Dispatcher dispatcher =
      new Dispatcher(
          process,
          new ClusterConfig(
              "test",
              job,
              1,
              0,
              List.of("default"),
              Settings.DEFAULTS,
              null,
              Scenario.createNodes(2, 1, 1)),
          jobs,
          () -> order);
  private long batchBytes = 1;

  DispatcherTest() {
    process.startPolling(() -> BUSY_POLL_INTERVAL_NANOS);
  }

  @Test
  void sendsThePiecesOnceWithTheVersionsOfTheFirstSinkThatAnswers() {
    startDispatch(0, 3, Trainer.TRAINER_SINK, Purpose.FIRST_DISPATCH);
    for (String sinkId : List.of("sink-0", "sink-1")) {
      assertThat(network.takeMessages(sinkId)).singleElement().matches(NodeMessage::hasManifests);
    }
    assertThat(network.takeMessages(PROCESSOR_ID)).isEmpty();

    // That sink has finished micro-batch 0.
    ByteString coefficients = ByteString.copyFromUtf8("weights");
    ModelVersion version =
        ModelVersion.newBuilder().addBatches(1).addBatches(2).setCoefficients(coefficients).build();
    ModelVersions versions =
        ModelVersions.newBuilder().setDispatchId(1).addVersions(version).build();
    dispatcher.handleVersions(versions);
    dispatcher.handleVersions(versions);
    runWorkers();

    List<NodeMessage> messages = network.takeMessages(PROCESSOR_ID);
    assertThat(messages).hasSize(1);
    assertThat(messages.getFirst().getPieces().getCoefficientsList())
        .containsExactly(coefficients, ByteString.EMPTY);
    assertThat(messages.getFirst().getPieces().getBatchesList()).containsExactly(1L, 2L);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void trainsWhenRowsAndModelHaveArrivedInEitherOrder(boolean isModelFirst) {
    List<Runnable> arrivals = List.of(() -> startHandoffDispatch(2, 5), () -> sendHandoff(2));
    arrivals.get(isModelFirst ? 1 : 0).run();
    assertThat(takeTrainedBatches("sink-0")).isEmpty();
    assertThat(dispatcher.isUpdateChainBehind(process.getNanoTime())).isEqualTo(!isModelFirst);

    arrivals.get(isModelFirst ? 0 : 1).run();

    assertThat(takeTrainedBatches("sink-0")).containsExactly(2L, 3L, 4L);
    assertThat(takeTrainedBatches("sink-1")).containsExactly(2L, 3L, 4L);
    assertThat(network.takeMessages(PROCESSOR_ID).getFirst().getPieces().getCoefficientsCount())
        .isEqualTo(3);
    assertThat(dispatcher.isUpdateChainBehind(process.getNanoTime())).isFalse();
  }

  @Test
  void theSecondTrainerSendsOnlyModelsAndHandsOffWhenTheNextRunIsCommitted() {
    sendHandoff(0);
    startDispatch(0, 2, Trainer.TRAINER_HOLDER, Purpose.SECOND_TRAINER);
    pollDispatcher(2, 0);
    assertThat(network.takeMessages("sink-0"))
        .singleElement()
        .matches(NodeMessage::hasTrainedModels);
    assertThat(network.takeMessages(PROCESSOR_ID)).isEmpty();
    assertThat(network.takeMessages("source-1")).isEmpty();

    pollDispatcher(3, 0);

    assertThat(network.takeMessages("source-1"))
        .map(NodeMessage::getHandoff)
        .containsExactly(createHandoff(2));
  }

  @Test
  void handsOffWithoutAPollIfTheNextRunIsAlreadyCommitted() {
    pollDispatcher(3, 0);
    startDispatch(0, 2, Trainer.TRAINER_HOLDER, Purpose.SECOND_TRAINER);

    sendHandoff(0);

    assertThat(network.takeMessages("source-1"))
        .map(NodeMessage::getHandoff)
        .containsExactly(createHandoff(2));
    pollDispatcher(3, 0);
    assertThat(network.takeMessages("source-1")).isEmpty();
  }

  @Test
  void continuesThroughConsecutiveRunsButNotPastAGap() {
    startHandoffDispatch(5, 6);
    startHandoffDispatch(2, 4);
    startHandoffDispatch(0, 2);

    sendHandoff(0);
    assertThat(takeTrainedBatches("sink-0")).containsExactly(0L, 1L, 2L, 3L);

    sendHandoff(5);
    assertThat(takeTrainedBatches("sink-0")).containsExactly(5L);
  }

  @Test
  void ignoresARepeatedHandoffAndKeepsOneCopyOfARepeatedDispatch() {
    for (int attempt = 0; attempt < 5; attempt++) {
      startHandoffDispatch(0, 2);
    }

    sendHandoff(0);
    sendHandoff(0);

    assertThat(takeTrainedBatches("sink-0")).containsExactly(0L, 1L);
  }

  @Test
  void answersADispatchThatIsRepeatedAfterItsTraining() {
    startHandoffDispatch(0, 2);
    sendHandoff(0);
    assertThat(takeTrainedBatches("sink-0")).containsExactly(0L, 1L);

    startDispatch(0, 2, Trainer.TRAINER_HOLDER, Purpose.REPAIR);

    assertThat(takeTrainedBatches("sink-0")).containsExactly(0L, 1L);
  }

  @Test
  void servesTwoSinksWhoseRequestsHaveDifferentBounds() {
    startDispatch(0, 3, Trainer.TRAINER_HOLDER, Purpose.REPAIR);
    startDispatch(0, 2, Trainer.TRAINER_HOLDER, Purpose.REPAIR);
    startDispatch(2, 4, Trainer.TRAINER_HOLDER, Purpose.REPAIR);

    sendHandoff(0);

    for (String sinkId : List.of("sink-0", "sink-1")) {
      assertThat(takeTrainedBatches(sinkId)).containsExactlyInAnyOrder(0L, 0L, 1L, 1L, 2L, 2L, 3L);
    }
  }

  @Test
  void retainsTheRowsOfADispatchDespiteAHandoffInsideIt() {
    sendHandoff(2);
    startHandoffDispatch(0, 4);
    assertThat(takeTrainedBatches("sink-0")).isEmpty();

    sendHandoff(0);

    assertThat(takeTrainedBatches("sink-0")).containsExactly(0L, 1L, 2L, 3L);
    assertThat(dispatcher.isUpdateChainBehind(process.getNanoTime())).isFalse();
  }

  @Test
  void releasesADispatchOnlyWhenTheResultsReachItsEnd() {
    startHandoffDispatch(0, 2);

    pollDispatcher(2, 1);
    assertThat(dispatcher.isUpdateChainBehind(process.getNanoTime())).isTrue();
    pollDispatcher(2, 2);
    assertThat(dispatcher.isUpdateChainBehind(process.getNanoTime())).isFalse();
  }

  @Test
  void evictsTheLastDispatchAtTheBoundButKeepsASingleLargerOne() {
    batchBytes = process.getMaxQueueBytes() / 6;
    startHandoffDispatch(6, 7);
    startHandoffDispatch(0, 3);
    startHandoffDispatch(3, 6);

    sendHandoff(0);
    assertThat(takeTrainedBatches("sink-0")).containsExactly(0L, 1L, 2L, 3L, 4L, 5L);

    startHandoffDispatch(6, 13);
    assertThat(takeTrainedBatches("sink-0")).hasSize(7);
  }

  @Test
  void theFasterSinksProgressReleasesOnlyWhatNoSinkHasRequested() {
    startHandoffDispatch(0, 2);
    startDispatch(4, 6, Trainer.TRAINER_HOLDER, Purpose.REPAIR);

    pollDispatcher(6, 6);
    sendHandoff(0);
    sendHandoff(4);

    assertThat(takeTrainedBatches("sink-0")).containsExactly(4L, 5L);
  }

  private void startHandoffDispatch(long firstBatch, long endBatch) {
    startDispatch(firstBatch, endBatch, Trainer.TRAINER_HOLDER, Purpose.FIRST_DISPATCH);
  }

  private void startDispatch(long firstBatch, long endBatch, Trainer trainer, Purpose purpose) {
    EventColumns events =
        EventColumns.newBuilder()
            .setStreamLengths(ByteString.copyFrom(new byte[Short.BYTES]))
            .setEventIds(ONE)
            .setLabels(ONE)
            .setFeatures(ONE)
            .build();
    ByteString payload =
        PayloadFormat.writePayload(
            List.of(new PayloadFormat.Segment(EventPacker.packEvents(events), 0)));
    dispatcher.startDispatch(
        new Dispatch(
            1,
            createEntries(firstBatch, endBatch),
            jobs.getLearner(0),
            trainer,
            purpose.sendsPieces() ? List.of(PROCESSOR_ID) : List.of(),
            new DispatchSinks(SINK_IDS, SINK_IDS, SINK_IDS, SINK_IDS),
            /* isEarly= */ false),
        purpose,
        Map.of(RecordId.getDefaultInstance(), payload),
        batchBytes * (endBatch - firstBatch));
    runWorkers();
  }

  private static List<OrderedBatch> createEntries(long firstBatch, long endBatch) {
    RecordReference record =
        RecordReference.newBuilder().addHolderIds("source-0").addHolderIds("source-1").build();
    return LongStream.range(firstBatch, endBatch)
        .mapToObj(
            batch ->
                OrderedBatch.newBuilder()
                    .setBatch(batch)
                    .setEventCount(1)
                    .setLabelledCount(1)
                    .setRecord(record)
                    .build())
        .toList();
  }

  private void pollDispatcher(long endBatch, long scoredBatch) {
    MetadataSnapshot snapshot =
        MetadataSnapshot.newBuilder().addAllBatches(createEntries(0, endBatch)).build();
    order = MetadataState.fromSnapshot(snapshot).getOrder();
    dispatcher.poll(_ -> scoredBatch, process.getNanoTime());
  }

  private void sendHandoff(long batch) {
    dispatcher.handleHandoff(createHandoff(batch));
    runWorkers();
  }

  private void runWorkers() {
    scheduler.runFor(Duration.ofMillis(50));
  }

  /** Returns the micro-batches whose next model was sent, after checking each model's bytes. */
  private List<Long> takeTrainedBatches(String sinkId) {
    List<Long> batches = new ArrayList<>();
    for (NodeMessage message : network.takeMessages(sinkId)) {
      long batch = message.getTrainedModels().getFirstBatch();
      for (ByteString model : message.getTrainedModels().getNextModelsList()) {
        assertThat(model).isEqualTo(createHandoff(batch + 1).getModel());
        batches.add(batch++);
      }
    }
    return batches;
  }

  private Handoff createHandoff(long nextBatch) {
    ReferenceRun reference = new ReferenceRun(job);
    for (long batch = 0; batch < nextBatch; batch++) {
      reference.processBatch(
          ONE.asReadOnlyByteBuffer(), ONE.asReadOnlyByteBuffer(), ByteBuffer.allocate(0));
    }
    return Handoff.newBuilder()
        .setBatch(nextBatch)
        .setModel(ByteString.copyFrom(reference.getModel().toBytes()))
        .build();
  }
}
