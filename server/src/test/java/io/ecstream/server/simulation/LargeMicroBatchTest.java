package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.client.Event;
import io.ecstream.client.EventColumnsBuilder;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.Settings;
import io.ecstream.core.model.Job;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.SinkRole;
import io.grpc.Status;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** Subscribers read a backlog of micro-batches that exceed the reservation of a call. */
final class LargeMicroBatchTest {
  private static final int BATCH_EVENT_COUNT = 3_000;
  private static final int STREAM_BYTES = 1_000;
  private static final int BATCH_COUNT = 4;
  private static final long MAX_QUEUE_BYTES = 32 << 20;

  private final SimulatedCluster cluster =
      new SimulatedCluster(new SplittableRandom(1), createScenario());
  private final SimulatedNode sink = cluster.getNode("sink-0");
  private long eventCount;

  @BeforeEach
  void commitBacklog() {
    EventGenerator generator =
        new EventGenerator(cluster.random, cluster.config.job()) {
          @Override
          EventColumns createEvents() {
            return createLargeRequest();
          }
        };
    ModelProducer producer = new ModelProducer(cluster, "producer", generator, _ -> {}, 50_000_000);
    cluster.getAllNodes().forEach(SimulatedNode::start);
    while (eventCount < BATCH_COUNT * BATCH_EVENT_COUNT) {
      cluster.scheduler.runFor(Duration.ofMillis(1));
    }
    producer.stopGenerating();
    cluster.scheduler.runFor(Duration.ofSeconds(5));
    assertThat(producer.isFinished()).isTrue();
  }

  @Test
  void concurrentReadsFitIntoTheBudgetAndEveryCallGetsItsTurn() {
    int callCount = 24;
    Duration encodingTime = Duration.ofMillis(200);
    sink.findInstance().orElseThrow().process().setWorkerDelayNanos(encodingTime.toNanos());
    List<List<SubscribeResponse>> calls = new ArrayList<>();
    for (int index = 0; index < callCount; index++) {
      calls.add(openCall());
    }

    // Only the reads that have started at once can end within this time.
    cluster.scheduler.runFor(encodingTime.multipliedBy(2));
    assertThat(
            calls.stream()
                .flatMap(List::stream)
                .mapToLong(SubscribeResponse::getSerializedSize)
                .sum())
        .isBetween(1L, MAX_QUEUE_BYTES);

    cluster.scheduler.runFor(encodingTime.multipliedBy(callCount));
    assertThat(calls.stream().map(List::size)).allMatch(responseCount -> responseCount > 0);
  }

  @Test
  void aMicroBatchThatExceedsTheFreeMemoryOfACallArrivesInParts() {
    cluster.maxResponseBytes = 768 << 10;

    List<SubscribeResponse> responses = openCall();
    List<Long> eventIds = subscribeToEventIds();
    cluster.scheduler.runFor(Duration.ofSeconds(5));

    assertThat(responses.stream().map(response -> response.getBatches(0).getSerializedSize()))
        .allMatch(byteCount -> byteCount <= cluster.maxResponseBytes);
    assertThat(responses.getLast().getNextOffset()).isEqualTo(eventCount);
    assertThat(eventIds).isEqualTo(LongStream.range(0, eventCount).boxed().toList());
  }

  /** Returns a live list of what the client's receiver delivers. */
  private List<Long> subscribeToEventIds() {
    List<Long> eventIds = new ArrayList<>();
    SimulatedReceiver.Reader reader =
        new SimulatedReceiver.Reader() {
          @Override
          public void onAccepted(long firstOffset) {}

          @Override
          public void onResults(List<ResultBatch> runs, long endOffset) {
            for (ResultBatch run : runs) {
              ByteBuffer column = Columns.viewColumn(run.getEvents().getEventIds());
              while (column.hasRemaining()) {
                eventIds.add(column.getLong());
              }
            }
          }

          @Override
          public void onStopped(Status status) {
            throw status.asRuntimeException();
          }
        };
    SubscribeRequest request = SubscribeRequest.newBuilder().setSubscription("default").build();
    new SimulatedReceiver(cluster, request, reader).setReading(true);
    return eventIds;
  }

  /** Returns a live list of the responses that have results. */
  private List<SubscribeResponse> openCall() {
    List<SubscribeResponse> responses = new ArrayList<>();
    ClientCall<SubscribeResponse> call =
        new ClientCall<>(
            cluster,
            sink,
            response -> {
              if (response.getBatchesCount() > 0) {
                responses.add(response);
              }
            },
            _ -> {});
    SubscribeRequest request =
        SubscribeRequest.newBuilder()
            .setSubscription("default")
            .setAcceptsPackedEvents(true)
            .setAcceptsIndexedStreams(true)
            .build();
    call.sendToServer(
        SinkRole.class,
        role -> role.getSubscriberRequests().subscribe(request, new ClientConnection(), call));
    return responses;
  }

  /** The stream names are random, so that packing does not shrink them. */
  private EventColumns createLargeRequest() {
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
        MAX_QUEUE_BYTES);
  }
}
