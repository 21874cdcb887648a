package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.SinkRole;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The latency of a sink's disk and threads does not limit a subscriber's catch-up (P9). */
final class LaggingSubscriberTest {
  private static final int INPUT_MILLIS = 4_000;
  private static final int STRIPE_COUNT = 2;

  /** With one read at a time, the stripes would need longer than the input took. */
  private static final int STRIPE_WIDTH = 4;

  private static final long DISK_DELAY_NANOS = 100_000_000;

  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 5_000_000);
  private final SimulatedNode sink = run.cluster.getNode("sink-0");
  private final List<SubscribeResponse> responses = new ArrayList<>();
  private final List<Status> closeStatuses = new ArrayList<>();
  private long firstOffset;

  @BeforeEach
  void createBacklog() {
    run.subscriber.setReading(false);
    firstOffset = run.getOrder().getNextOffset();
    run.runForMillis(INPUT_MILLIS);
    run.finishInput();
    run.runForMillis(1_000);
  }

  @Test
  void readsABacklogFromASlowDiskFasterThanItArrived() {
    sink.findInstance().orElseThrow().process().setDiskDelayNanos(DISK_DELAY_NANOS);
    assertThat(countBlocks() / STRIPE_COUNT * DISK_DELAY_NANOS)
        .isGreaterThan(INPUT_MILLIS * 1_000_000L);

    readEveryResult();
  }

  /** Each response waits for the role thread and a worker, which an overload makes slow. */
  @Test
  void aResponseToALaggingStripeSpansManyBlocks() {
    readEveryResult();

    assertThat(responses.stream().filter(response -> response.getBatchesCount() > 0).count())
        .isLessThan(countBlocks() / 20);
  }

  private long countBlocks() {
    return (run.getOrder().getNextOffset() - firstOffset) / STRIPE_WIDTH;
  }

  private void readEveryResult() {
    for (int index = 0; index < STRIPE_COUNT; index++) {
      SubscribeRequest request =
          SubscribeRequest.newBuilder()
              .setSubscription("default")
              .setFirstOffset(firstOffset)
              .setStripeCount(STRIPE_COUNT)
              .setStripeIndex(index)
              .setStripeWidth(STRIPE_WIDTH)
              .build();
      ClientCall<SubscribeResponse> call =
          new ClientCall<>(run.cluster, sink, responses::add, closeStatuses::add);
      call.sendToServer(
          SinkRole.class,
          role -> role.getSubscriberRequests().subscribe(request, new ClientConnection(), call));
    }
    run.runForMillis(INPUT_MILLIS / 2);

    assertThat(closeStatuses).isEmpty();
    assertThat(responses.stream().flatMap(response -> response.getBatchesList().stream()))
        .containsExactlyInAnyOrderElementsOf(
            run.cluster.history.getExpectedResults().getResultsFrom(firstOffset));
  }
}
