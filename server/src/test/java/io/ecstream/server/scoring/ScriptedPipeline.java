package io.ecstream.server.scoring;

import static io.ecstream.server.runtime.Timeouts.BUSY_POLL_INTERVAL_NANOS;
import static io.ecstream.server.scoring.ScriptedBatches.ROW_COUNT;
import static io.ecstream.server.scoring.ScriptedBatches.computeModel;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.Settings;
import io.ecstream.core.plan.Plan;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.simulation.Scenario;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.DispatchRequest;
import io.ecstream.server.wire.Manifest;
import io.ecstream.server.wire.Manifests;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.PieceReplies;
import io.ecstream.server.wire.PieceReply;
import io.ecstream.server.wire.RecordReference;
import io.ecstream.server.wire.ResultShipment;
import io.ecstream.server.wire.SinkProgress;
import io.ecstream.server.wire.TrainedModels;
import io.ecstream.server.wire.Trainer;
import java.time.Duration;
import java.util.List;
import java.util.SplittableRandom;

/** A {@link ScoringPipeline} with a 2+1 code, whose holders and processors the test scripts. */
final class ScriptedPipeline {
  static final String FIRST_HOLDER = "source-0";
  static final String SECOND_HOLDER = "source-1";
  static final long MAX_HEDGE_DELAY_MILLIS = Settings.DEFAULTS.maxHedgeDelay().toMillis();

  /** What a holder sends, unasked or on request. It has no processors if only rows are needed. */
  record Dispatch(
      long id, String holderId, List<Long> batches, Trainer trainer, List<String> processorIds) {}

  final RecordingNetwork network = new RecordingNetwork();
  final ScriptedPairs pairs = new ScriptedPairs();

  private final Scheduler scheduler = new Scheduler();
  private final PeerMonitor peers = new PeerMonitor(network);
  private final MetadataSnapshot.Builder metadata = MetadataSnapshot.newBuilder();
  private final ClusterConfig config;
  private final SimulatedProcess process;
  private final ScoringPipeline pipeline;
  private long finishedCount;
  private int dispatchedCount;
  private long nextDispatchId = 1;
  private boolean isPeerAhead;

  ScriptedPipeline(Plan plan) {
    Settings settings =
        new Settings(Settings.DEFAULTS.maxBacklogBytes(), plan, Settings.DEFAULTS.maxHedgeDelay());
    config =
        new ClusterConfig(
            "test",
            ScriptedBatches.JOB,
            2,
            1,
            List.of("default"),
            settings,
            null,
            Scenario.createNodes(3, 2, 3));
    SplittableRandom random = new SplittableRandom(1);
    process =
        new SimulatedProcess("sink-0", scheduler, random, network, new SimulatedDisk(random, 0));
    process.startPolling(() -> BUSY_POLL_INTERVAL_NANOS);
    pipeline =
        new ScoringPipeline(
            process,
            config,
            peers,
            new JobCatalog(config.job(), MetadataState::new),
            pairs,
            _ -> true,
            (model, _) -> model,
            (_, _, _, _) -> {},
            Checkpoint.getDefaultInstance());
  }

  /** Appends a labelled micro-batch to the order; the caller may change it until the next poll. */
  OrderedBatch.Builder commitBatch(String holderId) {
    int batch = metadata.getBatchesCount();
    return metadata
        .addBatchesBuilder()
        .setBatch(batch)
        .setFirstOffset((long) batch * ROW_COUNT)
        .setEventCount(ROW_COUNT)
        .setLabelledCount(ROW_COUNT)
        .setRecord(
            RecordReference.newBuilder()
                .setPayloadBytes(100)
                .addHolderIds(holderId)
                .addHolderIds(holderId.equals(FIRST_HOLDER) ? SECOND_HOLDER : FIRST_HOLDER));
  }

  /** Finishes enough micro-batches promptly to replace the pessimistic initial latency estimate. */
  void measureShortLatency() {
    for (int batch = 0; batch < 40; batch++) {
      commitBatch(FIRST_HOLDER);
      Dispatch dispatch = dispatchCommitted();
      answerDispatch(dispatch);
      if (dispatch.trainer() == Trainer.TRAINER_PROCESSORS) {
        // The replies have no gradients, so the pipeline requests the training rows.
        sendManifests(awaitDispatch(FIRST_HOLDER, 3));
      }
    }
    assertThat(countFinishedBatches()).isEqualTo(40);
  }

  /** Polls once per millisecond. Every connected node answers pings. */
  void runFor(long durationMillis) {
    BatchOrder order = MetadataState.fromSnapshot(metadata.build()).getOrder();
    for (long millis = 0; millis < durationMillis; millis++) {
      scheduler.runFor(Duration.ofMillis(1));
      config.nodes().forEach(node -> peers.recordMessage(node.id()));
      pipeline
          .poll(order, Long.MAX_VALUE, true, !isPeerAhead, process.getNanoTime())
          .ifPresent(this::verifyShipment);
    }
  }

  /** Advances the clock without polling. */
  void pauseFor(long durationMillis) {
    scheduler.runFor(Duration.ofMillis(durationMillis));
  }

  /** Lets the pipeline decode, and returns the number of micro-batches that it has output. */
  long countFinishedBatches() {
    runFor(5);
    return finishedCount;
  }

  void setPeerAhead(boolean isPeerAhead) {
    this.isPeerAhead = isPeerAhead;
  }

  /** Continues from the state that the other sink has shipped. */
  void skipToBatch(long batch) {
    pipeline.skipToCheckpoint(
        Checkpoint.newBuilder()
            .setNextBatch(batch)
            .setNextOffset(batch * ROW_COUNT)
            .setModel(computeModel(batch))
            .build(),
        process.getNanoTime());
    finishedCount = batch;
  }

  boolean hasReadyInput() {
    return pipeline.hasReadyInput();
  }

  SinkProgress describeWindow() {
    return pipeline.describeWindow(process.getNanoTime()).build();
  }

  /** Polls once, and returns the unasked dispatch of the next micro-batches with one holder. */
  Dispatch dispatchCommitted() {
    runFor(1);
    return dispatchWithoutPoll();
  }

  Dispatch dispatchWithoutPoll() {
    String holderId = metadata.getBatches(dispatchedCount).getRecord().getHolderIds(0);
    List<Long> batches =
        metadata.getBatchesList().stream()
            .skip(dispatchedCount)
            .takeWhile(entry -> entry.getRecord().getHolderIds(0).equals(holderId))
            .map(OrderedBatch::getBatch)
            .toList();
    dispatchedCount += batches.size();
    return new Dispatch(
        nextDispatchId++, holderId, batches, describeWindow().getTrainer(), selectGroup(""));
  }

  /** Removes all messages to {@code holderId}, and returns the dispatches that they request. */
  List<Dispatch> takeDispatches(String holderId) {
    return network.takeMessages(holderId).stream()
        .filter(NodeMessage::hasDispatchRequest)
        .map(message -> createDispatch(holderId, message.getDispatchRequest()))
        .toList();
  }

  Dispatch createDispatch(String holderId, DispatchRequest request) {
    return new Dispatch(
        nextDispatchId++,
        holderId,
        request.getBatchesList().stream().map(OrderedBatch::getBatch).toList(),
        request.getTrainer(),
        request.getAttempt() == 0 ? List.of() : selectGroup(request.getAvoidedProcessorId()));
  }

  private List<String> selectGroup(String avoidedId) {
    return config.getProcessorGroups().values().stream()
        .filter(ids -> !ids.contains(avoidedId))
        .findFirst()
        .orElseThrow();
  }

  /** Polls until {@code holderId} has been sent a request, which must be the only one. */
  Dispatch awaitDispatch(String holderId, long timeoutMillis) {
    List<Dispatch> dispatches = awaitDispatches(holderId, timeoutMillis);
    assertThat(dispatches).as("requests to %s", holderId).hasSize(1);
    return dispatches.getFirst();
  }

  List<Dispatch> awaitDispatches(String holderId, long timeoutMillis) {
    List<Dispatch> dispatches = takeDispatches(holderId);
    for (long millis = 0; dispatches.isEmpty() && millis < timeoutMillis; millis++) {
      runFor(1);
      dispatches = takeDispatches(holderId);
    }
    return dispatches;
  }

  /** Sends everything that the holder and the data pieces' processors would. */
  void answerDispatch(Dispatch dispatch) {
    sendManifests(dispatch);
    if (dispatch.trainer() == Trainer.TRAINER_HOLDER) {
      dispatch.batches().forEach(batch -> sendTrainedModel(dispatch, batch));
    }
    runFor(1);
    dispatch.batches().forEach(batch -> sendReplies(dispatch, batch, 0, 1));
  }

  void sendManifests(Dispatch dispatch) {
    Manifests.Builder manifests =
        Manifests.newBuilder()
            .setDispatchId(dispatch.id())
            .setTrainer(dispatch.trainer())
            .addAllProcessorIds(dispatch.processorIds());
    for (long batch : dispatch.batches()) {
      Manifest.Builder manifest =
          manifests
              .addManifestsBuilder()
              .setBatch(batch)
              .setEvents(PackedEvents.newBuilder().setEventCount(ROW_COUNT));
      if (dispatch.trainer() == Trainer.TRAINER_SINK) {
        manifest.setTrainingRows(ScriptedBatches.ROWS.packRows());
      }
    }
    pipeline.handleMessage(
        dispatch.holderId(), NodeMessage.newBuilder().setManifests(manifests).build());
  }

  void reportMissingPayload(Dispatch dispatch) {
    Manifests.Builder manifests = Manifests.newBuilder().addAllMissingBatches(dispatch.batches());
    pipeline.handleMessage(
        dispatch.holderId(), NodeMessage.newBuilder().setManifests(manifests).build());
  }

  void sendTrainedModel(Dispatch dispatch, long batch) {
    TrainedModels.Builder models =
        TrainedModels.newBuilder().setFirstBatch(batch).addNextModels(computeModel(batch + 1));
    pipeline.handleMessage(
        dispatch.holderId(), NodeMessage.newBuilder().setTrainedModels(models).build());
  }

  /** Sends replies without gradients. */
  void sendReplies(Dispatch dispatch, long batch, int... pieceIndexes) {

    for (int pieceIndex : pieceIndexes) {
      PieceReplies.Builder replies =
          PieceReplies.newBuilder()
              .setDispatchId(dispatch.id())
              .setDataPieceCount(2)
              .setPieceIndex(pieceIndex)
              .addReplies(
                  PieceReply.newBuilder().setBatch(batch).setProducts(ScriptedBatches.PRODUCTS));
      pipeline.handleReplies(replies.build());
    }
  }

  private void verifyShipment(ResultShipment shipment) {
    for (ResultBatch results : shipment.getBatchesList()) {
      if (metadata.getBatches((int) finishedCount).getSinkPair() != 0) {
        assertThat(results)
            .isEqualTo(
                ResultBatch.newBuilder()
                    .setFirstOffset(finishedCount++ * ROW_COUNT)
                    .setOmittedCount(ROW_COUNT)
                    .build());
        continue;
      }
      assertThat(results.getModelVersion()).isEqualTo(finishedCount);
      assertThat(results.getBatch()).isEqualTo(finishedCount++);
    }
    assertThat(shipment.getCheckpoint().getModel()).isEqualTo(computeModel(finishedCount));
  }
}
