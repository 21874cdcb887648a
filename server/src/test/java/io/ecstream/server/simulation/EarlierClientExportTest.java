package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.testing.ExpectedFailure;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

/** Python 0.4.0's export_model sends an empty request, and ignores the hashed weights. */
final class EarlierClientExportTest {
  private final ScriptedRun run =
      new ScriptedRun(
          2,
          ScriptedRun.createScenario(ScriptedRun.createNodes(2))
              .withHashedColumns(new SplittableRandom(1)),
          2_000_000);

  @Test
  @ExpectedFailure("the request of Python 0.4.0 equals that of clients that read hashed weights")
  void returnsNoHashedWeightsToAClientThatIgnoresThem() {
    run.finishInput();
    run.consumeAllResults();
    List<ExportModelResponse> responses = new ArrayList<>();
    List<Status> refusals = new ArrayList<>();
    ClientCall<ExportModelResponse> call =
        new ClientCall<>(run.cluster, run.cluster.getNode("sink-0"), responses::add, refusals::add);

    call.sendToServer(
        SinkRole.class,
        role ->
            role.getHistoryRequests().exportModel(ExportModelRequest.getDefaultInstance(), call));

    run.waitUntil("an answer", () -> !responses.isEmpty() || !refusals.isEmpty());
    assertThat(responses)
        .map(response -> response.getCoefficients().getHashedWeightsCount())
        .allMatch(weightCount -> weightCount == 0);
  }
}
