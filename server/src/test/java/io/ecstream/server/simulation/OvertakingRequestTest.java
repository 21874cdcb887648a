package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.protocol.v1.ProduceResponse.Status;
import io.ecstream.server.source.ProduceCall;
import io.ecstream.server.source.SourceRole;
import java.util.EnumSet;
import java.util.Set;
import org.junit.jupiter.api.Test;

/** Copies of requests go to any source, so that some reach the commit before their predecessor. */
final class OvertakingRequestTest {
  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 2_000_000);
  private final Set<Status> statuses = EnumSet.noneOf(Status.class);

  @Test
  void refusesARequestWhosePredecessorIsNotCommitted() {
    run.producer.setRequestListener(this::sendCopy);

    run.runForMillis(500);
    run.finishInput();

    run.consumeAllResults();
    assertThat(statuses).containsExactlyInAnyOrder(Status.STATUS_COMMITTED, Status.STATUS_REFUSED);
  }

  private void sendCopy(SubmittedRequest request) {
    ProduceRequest message =
        request.encodedMessage.toBuilder()
            .setCursor(run.cluster.history.registerAttempts(request.new Attempts()))
            .build();
    ClientCall<ProduceResponse> call =
        new ClientCall<>(
            run.cluster,
            run.cluster.pickNode(NodeRole.SOURCE),
            response -> statuses.add(response.getStatus()),
            _ -> {});
    call.sendToServer(
        SourceRole.class,
        role ->
            role.handleRequest(new ProduceCall(call), role.getPreparer().prepareRequest(message)));
  }
}
