package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.SinkRole;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;

/**
 * One Subscribe call to one sink, as a client without optional features of the protocol makes it.
 */
final class SinkReader {
  private SinkReader() {}

  /** Reads {@code subscription} from {@code firstOffset} on, and returns the error of the call. */
  static Status readUntilError(
      SimulatedCluster cluster, SimulatedNode sink, String subscription, long firstOffset) {
    List<Status> errors = new ArrayList<>();
    ClientCall<SubscribeResponse> call = new ClientCall<>(cluster, sink, _ -> {}, errors::add);
    SubscribeRequest request =
        SubscribeRequest.newBuilder()
            .setSubscription(subscription)
            .setFirstOffset(firstOffset)
            .build();
    call.sendToServer(
        SinkRole.class,
        role -> role.getSubscriberRequests().subscribe(request, new ClientConnection(), call));
    assertThat(cluster.scheduler.runUntil(() -> !errors.isEmpty(), Duration.ofSeconds(10)))
        .as("the call has failed")
        .isTrue();
    return errors.getFirst();
  }
}
