package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.FreezeModelRequest;
import io.ecstream.server.sink.SinkRole;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** Selection by time after one sink pair has computed versions long after the other pair. */
final class PairOutageHistoryTest {
  private final ScriptedRun run =
      new ScriptedRun(1, Scenario.replaceSinks(ScriptedRun.createNodes(2), 2), 20_000_000);
  private final SimulatedNode runningSink = run.cluster.getNode("sink-0");

  @Test
  void aTimeDuringTheOutageSelectsAVersionFromBeforeIt() {
    List<SimulatedNode> stoppedSinks =
        Stream.of("sink-2", "sink-3").map(run.cluster::getNode).toList();
    stoppedSinks.forEach(SimulatedNode::crash);
    run.runForMillis(1000);
    FreezeModelRequest freeze =
        FreezeModelRequest.newBuilder().setChangeToken(1).setIsFrozen(true).build();
    ChangeResponse change =
        callSink((role, call) -> role.getChangeRequests().freezeModel(freeze, call));
    run.runForMillis(1000);
    run.finishInput();
    ExportModelResponse exported = exportModel(ExportModelRequest.newBuilder());
    run.runForMillis(2000);
    long outageMillis = readClockMillis();
    run.runForMillis(2000);

    // The returning pair proposes the checkpoints, and with them its times for the freeze.
    Runnable heal =
        run.cluster.network.addPartition(
            (senderId, receiverId) ->
                List.of("sink-0", "sink-1").contains(senderId)
                    && receiverId.startsWith("controller"));
    stoppedSinks.forEach(SimulatedNode::start);
    run.waitUntil(
        "the checkpoint",
        () -> run.getOrder().getCheckpoint().getNextBatch() == exported.getNextBatch());
    heal.run();
    run.runForMillis(2000);

    assertThat(
            exportModel(ExportModelRequest.newBuilder().setTimeMillis(outageMillis)).getNextBatch())
        .isLessThan(change.getBatch());
    assertThat(
            exportModel(ExportModelRequest.newBuilder().setTimeMillis(readClockMillis()))
                .getNextBatch())
        .isEqualTo(exported.getNextBatch());
  }

  @Test
  void aLaggingSinkSelectsNoOlderVersionThanItsPeerHasComputed() {
    // The cluster's checkpoint stops, so sink-1 cannot adopt it.
    Stream.of("sink-2", "sink-3").map(run.cluster::getNode).forEach(SimulatedNode::crash);
    run.cluster.network.addPartition(
        (senderId, receiverId) ->
            receiverId.equals("sink-1") && senderId.matches("(sink|source|processor).*"));
    run.runForMillis(1000);
    run.finishInput();
    run.runForMillis(2000);
    ExportModelRequest.Builder request =
        ExportModelRequest.newBuilder().setTimeMillis(readClockMillis() - 500);

    List<Object> outcomes = new ArrayList<>();
    ClientCall<ExportModelResponse> call =
        new ClientCall<>(run.cluster, run.cluster.getNode("sink-1"), outcomes::add, outcomes::add);
    call.sendToServer(
        SinkRole.class, role -> role.getHistoryRequests().exportModel(request.build(), call));
    run.waitUntil("the response", () -> !outcomes.isEmpty());

    assertThat(exportModel(request).getNextBatch()).isEqualTo(run.getOrder().getNextBatch());
    assertThat(outcomes.getFirst().toString()).contains("scoring is behind");
  }

  private long readClockMillis() {
    return runningSink.findInstance().orElseThrow().process().getUnixTimeMillis();
  }

  private ExportModelResponse exportModel(ExportModelRequest.Builder request) {
    return callSink((role, call) -> role.getHistoryRequests().exportModel(request.build(), call));
  }

  private <R> R callSink(BiConsumer<SinkRole, ClientCall<R>> method) {
    List<R> responses = new ArrayList<>();
    List<Object> failures = new ArrayList<>();
    ClientCall<R> call = new ClientCall<>(run.cluster, runningSink, responses::add, failures::add);
    call.sendToServer(SinkRole.class, role -> method.accept(role, call));
    run.waitUntil("the response", () -> responses.size() + failures.size() > 0);
    assertThat(failures).isEmpty();
    return responses.getFirst();
  }
}
