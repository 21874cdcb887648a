package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.runtime.Timeouts;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.SinkRole;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** On a slow link, each response of a backlog must arrive within the subscriber's timeout. */
final class ResponseGrowthTest {
  /** What 256 kbit/s carry within a client's first timeout of 2 s. */
  private static final int MAX_FIRST_RESPONSE_BYTES = 64_000;

  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 2_000_000);
  private final SimulatedNode sink = run.cluster.getNode("sink-0");

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void theResponsesOfABacklogStartSmallAndGrowGradually(boolean hasFilter) {
    createSubscription(hasFilter);
    run.runForMillis(3000);
    run.finishInput();

    List<Integer> sizes = readResponseSizes();

    assertThat(sizes.getFirst()).isLessThan(MAX_FIRST_RESPONSE_BYTES);
    assertThat(sizes).anyMatch(size -> size > 1.5 * sizes.getFirst());
    for (int index = 1; index < sizes.size(); index++) {
      assertThat(sizes.get(index)).isLessThan(2 * sizes.get(index - 1));
    }
  }

  @Test
  void smallResponsesOfAFilteredBacklogFollowEachOtherWithoutAPollInterval() {
    createSubscription(true);
    run.runForMillis(3000);
    run.finishInput();
    run.cluster.maxResponseBytes = 1;

    List<Integer> sizes = readResponseSizes();

    assertThat((long) sizes.size())
        .isGreaterThan(TimeUnit.SECONDS.toNanos(1) / Timeouts.FILTER_POLL_INTERVAL_NANOS);
  }

  private void createSubscription(boolean hasFilter) {
    CreateSubscriptionRequest.Builder request =
        CreateSubscriptionRequest.newBuilder().setName("slow");
    if (hasFilter) {
      request.setFilter(StreamFilter.newBuilder().addPrefixes("s"));
    }
    List<Subscription> created = new ArrayList<>();
    ClientCall<Subscription> call = new ClientCall<>(run.cluster, sink, created::add, _ -> {});
    call.sendToServer(
        SinkRole.class, role -> role.getRequests().createSubscription(request.build(), call));
    run.waitUntil("the subscription", () -> !created.isEmpty());
  }

  private List<Integer> readResponseSizes() {
    List<Integer> sizes = new ArrayList<>();
    ClientCall<SubscribeResponse> call =
        new ClientCall<>(
            run.cluster,
            sink,
            response -> {
              if (response.getBatchesCount() > 0 || response.getFiltered().hasRows()) {
                sizes.add(response.getSerializedSize());
              }
            },
            _ -> {});
    SubscribeRequest request =
        SubscribeRequest.newBuilder()
            .setSubscription("slow")
            .setAcceptsFilteredResults(true)
            .setAcceptsTextIds(true)
            .build();
    call.sendToServer(
        SinkRole.class,
        role -> role.getSubscriberRequests().subscribe(request, new ClientConnection(), call));
    run.runForMillis(1000);
    return sizes;
  }
}
