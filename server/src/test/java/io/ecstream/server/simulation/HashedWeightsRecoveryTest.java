package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import io.ecstream.core.model.TableReference;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.FreezeModelRequest;
import io.ecstream.protocol.v1.ModelSummary.Reason;
import io.ecstream.protocol.v1.SkipLostEventsRequest;
import io.ecstream.protocol.v1.SkipLostEventsResponse;
import io.ecstream.server.metadata.models.TableRegistry;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.wire.TableState;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/**
 * Faults that hit the copies of the hashed weights. The subscriber checks the bits of every result.
 */
final class HashedWeightsRecoveryTest {
  private final ScriptedRun run =
      new ScriptedRun(
          2,
          ScriptedRun.createScenario(ScriptedRun.createNodes(2))
              .withHashedColumns(new SplittableRandom(1))
              // Such queues divide a table into several parts.
              .withLimits(Settings.DEFAULTS.maxBacklogBytes(), 16 << 10),
          2_000_000);

  @ParameterizedTest
  @ValueSource(strings = {"sink-0", "sink-1", "sink-0 sink-1"})
  void losesNoUpdateWithTheDisksOfTrainingSinksAndThenThePowerOfEveryNode(String sinkIds) {
    List<SimulatedNode> sinks =
        Stream.of(sinkIds.split(" ", -1)).map(run.cluster::getNode).toList();
    run.waitUntil("three copies", () -> findCheckpointTable().getHolderIdsCount() >= 3);
    sinks.forEach(run::destroyNode);
    sinks.forEach(SimulatedNode::start);
    waitForNextCheckpoint();

    new NodeFaults(run.cluster).cutPower(run.cluster.getAllNodes()).repair().run();
    waitForNextCheckpoint();

    run.finishInput();
    run.consumeAllResults();
    ExportModelResponse export = exportModel();
    run.cluster.history.getExpectedResults().verifyExport(export, run.getOrder().getNextBatch());
    assertThat(export.getCoefficients().getHashedWeightsList()).anyMatch(weight -> weight != 0);
  }

  @ParameterizedTest
  @ValueSource(strings = {"sink-0", "sink-1"})
  void checkpointsContinueWithoutOneSinkAndItThenScoresAlone(String sinkId) {
    NodeFaults faults = new NodeFaults(run.cluster);
    Fault pause = faults.pauseNode(run.cluster.getNode(sinkId));
    waitForNextCheckpoint();
    waitForNextCheckpoint();
    pause.repair().run();
    run.runForMillis(300);

    var _ = faults.killNode(run.cluster.getNode(sinkId.equals("sink-0") ? "sink-1" : "sink-0"));
    waitForNextCheckpoint();
    run.finishInput();
    run.consumeAllResults();
  }

  @Test
  void reportsTheLossOfEveryCopyAndRestartsTheWeightsFromZeroAtASkip() {
    run.finishInput();
    run.consumeAllResults();
    ExportModelResponse before = exportModel();
    run.waitUntil("the release of all space", run.retention::isAllSpaceReleased);
    run.subscriber.stopReceiving();
    List<SimulatedNode> members = run.cluster.getNodes(NodeRole.SOURCE, NodeRole.SINK);
    members.forEach(run::destroyNode);
    members.forEach(SimulatedNode::start);
    EventGenerator generator = new EventGenerator(run.cluster.random, run.cluster.config.job());
    ModelProducer producer = new ModelProducer(run.cluster, "later", generator, _ -> {}, 1);
    producer.setRequestListener(_ -> producer.stopGenerating());
    run.waitUntil(
        "the loss in /health",
        () ->
            members.stream()
                .allMatch(node -> LossRun.findFailure(node).contains("hashed weights")));

    SkipLostEventsRequest request = SkipLostEventsRequest.newBuilder().setToken(1).build();
    SkipLostEventsResponse skip =
        callSink((role, call) -> role.getSkipRequests().skipLostEvents(request, call));

    assertThat(skip.getFirstChangedOffset()).isEqualTo(before.getNextOffset());
    run.waitUntil("the checkpoint", () -> run.getOrder().getRetainedCount() == 0);
    ExportModelResponse after = exportModel();
    assertThat(after.getModelVersion()).isGreaterThan(before.getModelVersion());
    assertThat(after.getCoefficients().getWeightsList())
        .isEqualTo(before.getCoefficients().getWeightsList());
    assertThat(after.getCoefficients().getHashedWeightsList()).containsOnly(0.0);
  }

  @Test
  void reportsTheLossOfEveryCopyAfterAChangeOfTheModel() {
    run.finishInput();
    run.consumeAllResults();
    run.waitUntil("the release of all space", run.retention::isAllSpaceReleased);
    run.subscriber.stopReceiving();
    List<SimulatedNode> members = run.cluster.getNodes(NodeRole.SOURCE, NodeRole.SINK);
    members.forEach(run::destroyNode);
    members.forEach(SimulatedNode::start);
    run.runForMillis(1000);
    FreezeModelRequest freeze =
        FreezeModelRequest.newBuilder().setIsFrozen(true).setChangeToken(1).build();
    ChangeResponse _ = callSink((role, call) -> role.getChangeRequests().freezeModel(freeze, call));
    run.runForMillis(500);

    EventGenerator generator = new EventGenerator(run.cluster.random, run.cluster.config.job());
    ModelProducer producer = new ModelProducer(run.cluster, "later", generator, _ -> {}, 1);
    producer.setRequestListener(_ -> producer.stopGenerating());

    run.waitUntil(
        "the loss in /health",
        () ->
            members.stream()
                .allMatch(node -> LossRun.findFailure(node).contains("hashed weights")));
  }

  @Test
  void keepsOnlyTheVersionsWhoseTablesFitTheDisks() {
    for (int exportIndex = 0; exportIndex < 36; exportIndex++) {
      waitForNextCheckpoint();
      var _ = exportModel();
    }

    assertThat(run.cluster.history.getState().getModelHistory().listModels())
        .filteredOn(saved -> saved.getReason() == Reason.REASON_EXPORT)
        // Each table takes one file, which is 1/512 of the disk.
        .hasSize(32);
  }

  private TableState findCheckpointTable() {
    TableReference table = TableRegistry.findReference(run.getOrder().getCheckpoint().getModel());
    return table == null
        ? TableState.getDefaultInstance()
        : Objects.requireNonNull(run.cluster.history.getState().getTables().findTable(table.id()));
  }

  /** Waits for a checkpoint with another table, after every entry that is committed now. */
  private void waitForNextCheckpoint() {
    long endBatch = run.getOrder().getNextBatch();
    long tableId = findCheckpointTable().getId();
    run.waitUntil(
        "a later checkpoint",
        () ->
            run.getOrder().getCheckpoint().getNextBatch() > endBatch
                && findCheckpointTable().getId() != tableId);
  }

  private ExportModelResponse exportModel() {
    return callSink(
        (role, call) ->
            role.getHistoryRequests().exportModel(ExportModelRequest.getDefaultInstance(), call));
  }

  private <T> T callSink(BiConsumer<SinkRole, Responder<T>> method) {
    List<T> responses = new ArrayList<>();
    ClientCall<T> call =
        new ClientCall<>(
            run.cluster,
            run.cluster.getNode("sink-0"),
            responses::add,
            status -> {
              throw new AssertionError(status);
            });
    call.sendToServer(SinkRole.class, role -> method.accept(role, call));
    run.waitUntil("the response", () -> !responses.isEmpty());
    return responses.getFirst();
  }
}
