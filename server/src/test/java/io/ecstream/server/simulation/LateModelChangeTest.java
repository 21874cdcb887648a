package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.FreezeModelRequest;
import io.ecstream.server.sink.SinkRole;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** A model change without min_batch that reaches the other sink after its receipt was evicted. */
final class LateModelChangeTest {
  private static final int RECEIPT_COUNT = 1024;

  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 20_000_000);

  @Test
  void isNotOrderedAgain() {
    run.finishInput();
    for (long token = 1; token <= RECEIPT_COUNT + 1; token++) {
      assertThat(freezeModel("sink-0", token)).isInstanceOf(ChangeResponse.class);
    }

    assertThat(freezeModel("sink-1", 1).toString()).contains("too many other changes");
  }

  /** Returns the response or the error. */
  private Object freezeModel(String sinkId, long token) {
    List<Object> outcomes = new ArrayList<>();
    ClientCall<ChangeResponse> call =
        new ClientCall<>(run.cluster, run.cluster.getNode(sinkId), outcomes::add, outcomes::add);
    FreezeModelRequest request =
        FreezeModelRequest.newBuilder().setChangeToken(token).setIsFrozen(true).build();
    call.sendToServer(SinkRole.class, role -> role.getChangeRequests().freezeModel(request, call));
    run.waitUntil("the response", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }
}
