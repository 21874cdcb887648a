package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.server.results.ResultStore;
import io.ecstream.server.runtime.ResponseStream;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.SinkRole;
import io.grpc.Status;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.TreeMap;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A subscriber with stripes lags, while the sink takes long to prepare each response (P9). */
final class BusySinkDeliveryTest {
  private static final int BATCH_EVENT_COUNT = 100;
  private static final int STREAM_BYTES = 1_000;
  private static final int STRIPE_COUNT = 2;
  private static final long DISK_BYTES = 256 << 20;

  /** The input is 5 MB of results a second. */
  private static final long MEAN_REQUEST_GAP_NANOS = 20_000_000;

  /** Responses of 512 KiB then carry 3 MB/s. */
  private static final Duration PREPARATION_TIME = Duration.ofMillis(400);

  /** The reservation of a stripe's call, less its send buffer. */
  private static final int RESERVED_RESPONSE_BYTES = 768 << 10;

  /** A call that is not ready while its link transfers a response. */
  private final class StripeCall implements ResponseStream<SubscribeResponse> {
    private final double bytesPerSecond;
    private long readyNanos;

    StripeCall(double bytesPerSecond) {
      this.bytesPerSecond = bytesPerSecond;
    }

    @Override
    public boolean isReady() {
      return cluster.scheduler.getNowNanos() >= readyNanos;
    }

    @Override
    public boolean isClosed() {
      return false;
    }

    @Override
    public int getMaxResponseBytes() {
      return cluster.maxResponseBytes;
    }

    @Override
    public void send(SubscribeResponse response) {
      responses.add(response);
      readyNanos =
          Math.max(readyNanos, cluster.scheduler.getNowNanos())
              + (long) (response.getSerializedSize() / bytesPerSecond * 1e9);
    }

    @Override
    public void close(Status status) {
      throw status.asRuntimeException();
    }
  }

  private final SimulatedCluster cluster =
      new SimulatedCluster(new SplittableRandom(1), createScenario());
  private final SimulatedNode sink = cluster.getNode("sink-0");
  private final List<SubscribeResponse> responses = new ArrayList<>();
  private ModelProducer producer;
  private long eventCount;

  @BeforeEach
  void createBacklog() {
    EventGenerator generator =
        new EventGenerator(cluster.random, cluster.config.job()) {
          @Override
          EventColumns createEvents() {
            return createRequest();
          }
        };
    producer = new ModelProducer(cluster, "producer", generator, _ -> {}, MEAN_REQUEST_GAP_NANOS);
    for (SimulatedNode node : cluster.getAllNodes()) {
      if (node.config.role() != NodeRole.CONTROLLER) {
        node.replaceDisk(new SimulatedDisk(cluster.random, DISK_BYTES));
      }
      node.start();
    }
    cluster.scheduler.runFor(Duration.ofSeconds(3));
    sink.findInstance().orElseThrow().process().setWorkerDelayNanos(PREPARATION_TIME.toNanos());
  }

  @Test
  void aFastSubscriberCatchesUpWhileTheInputContinues() {
    openCalls(1e9);
    cluster.scheduler.runFor(Duration.ofSeconds(6));
    long committedOffset = cluster.history.getState().getOrder().getNextOffset();
    cluster.scheduler.runFor(Duration.ofSeconds(2));

    assertThat(committedOffset).isGreaterThan(eventCount * 3 / 4);
    assertThat(findReceivedOffset()).isGreaterThanOrEqualTo(committedOffset);
  }

  @Test
  void responsesOnASlowLinkStayWithinTheReservationOfTheirCall() {
    producer.stopGenerating();
    openCalls(200_000);
    cluster.scheduler.runFor(Duration.ofSeconds(30));

    assertThat(responses.stream().mapToInt(SubscribeResponse::getSerializedSize).max().orElse(0))
        .isBetween(RESERVED_RESPONSE_BYTES / 2, RESERVED_RESPONSE_BYTES);
  }

  private void openCalls(double bytesPerSecond) {
    SimulatedNode.Instance instance = sink.findInstance().orElseThrow();
    for (int index = 0; index < STRIPE_COUNT; index++) {
      SubscribeRequest request =
          SubscribeRequest.newBuilder()
              .setSubscription("default")
              .setAcceptsPackedEvents(true)
              .setAcceptsIndexedStreams(true)
              .setStripeCount(STRIPE_COUNT)
              .setStripeIndex(index)
              .setStripeWidth(BATCH_EVENT_COUNT)
              .build();
      instance
          .process()
          .execute(
              () ->
                  ((SinkRole) instance.role())
                      .getSubscriberRequests()
                      .subscribe(request, new ClientConnection(), new StripeCall(bytesPerSecond)));
    }
  }

  /** Returns the first offset that no stripe has received. */
  private long findReceivedOffset() {
    TreeMap<Long, Long> endOffsets = new TreeMap<>();
    for (SubscribeResponse response : responses) {
      for (ResultBatch batch : response.getBatchesList()) {
        assertThat(endOffsets.put(batch.getFirstOffset(), ResultStore.getEndOffset(batch)))
            .isNull();
      }
    }
    long offset = 0;
    while (endOffsets.containsKey(offset)) {
      offset = endOffsets.get(offset);
    }
    return offset;
  }

  /** The stream names are random, so that packing does not shrink them. */
  private EventColumns createRequest() {
    EventColumnsBuilder events = new EventColumnsBuilder();
    for (int row = 0; row < BATCH_EVENT_COUNT; row++) {
      int[] letters = cluster.random.ints(STREAM_BYTES, 'a', 'z').toArray();
      events.addEvent(
          Event.createUnlabelled(new String(letters, 0, STREAM_BYTES), eventCount++, 1));
    }
    return events.takeColumns();
  }

  private static Scenario createScenario() {
    ClusterConfig config = ScriptedRun.createScenario(ScriptedRun.createNodes(2)).config();
    Job job = config.job();
    Job largeJob =
        new Job(job.features(), List.of(0.1), 0, job.loss(), job.optimizer(), BATCH_EVENT_COUNT);
    return new Scenario(
        Scenario.Kind.CHAOS,
        new ClusterConfig(
            "simulation",
            largeJob,
            2,
            1,
            List.of("default"),
            Settings.DEFAULTS,
            null,
            config.nodes()),
        Scenario.UNREACHED_QUEUE_BYTES);
  }
}
