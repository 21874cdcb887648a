package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.SinkRole;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** The Subscribe calls that a sink rejects for a subscription with a filter. */
final class FilteredSubscribeTest {
  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 20_000_000);

  @Test
  void rejectsAClientThatDoesNotAcceptFilteredResults() {
    assertThat(subscribe(SubscribeRequest.newBuilder())).containsExactly(Status.Code.UNIMPLEMENTED);
    assertThat(
            subscribe(SubscribeRequest.newBuilder().setFirstOffset(run.getOrder().getNextOffset())))
        .containsExactly(Status.Code.UNIMPLEMENTED);
  }

  @Test
  void rejectsAClientThatWouldReadATextIdAsZero() {
    assertThat(subscribe(SubscribeRequest.newBuilder().setAcceptsFilteredResults(true)))
        .containsExactly(Status.Code.UNIMPLEMENTED);
  }

  @ParameterizedTest
  @ValueSource(longs = {0, 2})
  void rejectsACallThatContinuesAnotherFilterOrNone(long filterHash) {
    assertThat(
            subscribe(
                SubscribeRequest.newBuilder()
                    .setAcceptsFilteredResults(true)
                    .setAcceptsTextIds(true)
                    .setFilterHash(filterHash)))
        .containsExactly(Status.Code.NOT_FOUND);
  }

  /** Returns the responses and the status code of the call. */
  private List<Object> subscribe(SubscribeRequest.Builder request) {
    SimulatedNode sink = run.cluster.pickNode(NodeRole.SINK);
    CreateSubscriptionRequest options =
        CreateSubscriptionRequest.newBuilder()
            .setName("depot")
            .setFilter(StreamFilter.newBuilder().addPrefixes("s"))
            .build();
    List<Subscription> created = new ArrayList<>();
    ClientCall<Subscription> creation = new ClientCall<>(run.cluster, sink, created::add, _ -> {});
    creation.sendToServer(
        SinkRole.class, role -> role.getRequests().createSubscription(options, creation));
    run.waitUntil("the subscription", () -> !created.isEmpty());

    List<Object> received = new ArrayList<>();
    ClientCall<SubscribeResponse> call =
        new ClientCall<>(
            run.cluster, sink, received::add, status -> received.add(status.getCode()));
    call.sendToServer(
        SinkRole.class,
        role ->
            role.getSubscriberRequests()
                .subscribe(request.setSubscription("depot").build(), new ClientConnection(), call));
    run.runForMillis(500);
    return received;
  }
}
