package io.ecstream.bench.chaos;

import io.ecstream.bench.load.CommittingSubscriber;
import io.ecstream.bench.load.ScheduledSender;
import io.ecstream.bench.load.TaskGroup;
import io.ecstream.bench.measure.RunClock;
import io.ecstream.client.ClientConfig;
import io.ecstream.client.Producer;
import io.ecstream.client.ProducerOptions;
import io.ecstream.client.Subscriber;
import io.ecstream.config.ClusterConfig;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.verify.check.Invariant;
import io.ecstream.verify.check.ResultChecker;
import io.ecstream.verify.check.StartState;
import io.ecstream.verify.check.Violations;
import io.ecstream.verify.history.CausalOrderChecker;
import io.ecstream.verify.history.Request;
import io.ecstream.verify.history.ResultHistory;
import io.ecstream.verify.workload.EventGenerator;
import io.ecstream.verify.workload.EventIds;
import io.ecstream.verify.workload.SendSchedule;
import io.ecstream.verify.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.ToLongFunction;

/** The clients of a run: steady producers, those that faults add, and the main subscriber. */
final class Clients implements AutoCloseable {
  static final String SUBSCRIPTION = "default";

  private static final int MAX_PRODUCER_COUNT = 1 << 16;
  private static final int STEADY_PRODUCERS_PER_SOURCE = 2;
  private static final Duration SEND_INTERVAL = Duration.ofMillis(10);
  private static final Duration RAMP_DURATION = Duration.ofSeconds(4);
  private static final Duration SCHEDULE_DURATION = Duration.ofDays(30);

  private final ClientConfig clientConfig;
  private final long windowBytes;
  private final Workload workload;
  private final SendSchedule schedule;
  private final RunClock clock = RunClock.startAfter(RAMP_DURATION.toNanos());
  private final Violations violations;
  private final ResultChecker checker;
  private final RecordingSubscriber subscriber;
  private final List<RecordingProducer> producers = new ArrayList<>();
  private final TaskGroup steadySenders = new TaskGroup();

  Clients(ClusterConfig config, ChaosSpec spec, Violations violations) throws InterruptedException {
    this.violations = violations;
    clientConfig = ClientConfigs.create(config).withTimeout(Liveness.TIMEOUT);
    windowBytes = config.settings().maxBacklogBytes();
    workload = new Workload(config.job(), spec.seed(), spec.labelShare());
    int steadyCount = STEADY_PRODUCERS_PER_SOURCE * clientConfig.sourceAddresses().size();
    schedule =
        new SendSchedule(spec.eventsPerSecond(), steadyCount, RAMP_DURATION, SCHEDULE_DURATION);
    StartState start = StartState.createInitial(config.job());
    checker = new ResultChecker(workload, MAX_PRODUCER_COUNT, start, violations);
    subscriber =
        new RecordingSubscriber(
            new CommittingSubscriber(Subscriber.open(clientConfig, SUBSCRIPTION)),
            checker,
            schedule,
            clock);
  }

  void startSteadyLoad() throws InterruptedException {
    ScheduledSender sender =
        new ScheduledSender(workload, schedule, clock, getRequestEvents(), SEND_INTERVAL);
    for (int index = 0; index < schedule.getProducerCount(); index++) {
      RecordingProducer producer = openProducer("steady-" + index);
      steadySenders.startTask(
          "steady-sender-" + index,
          () ->
              sender.sendEvents(producer.getIndex(), (_, events) -> producer.sendRequest(events)));
    }
  }

  /**
   * Opens a producer that prefers the next source in turn. Its window is as large as the backlog
   * bound, so that the source, not the client, has to stop a flood.
   */
  RecordingProducer openProducer(String producerId) throws InterruptedException {
    int index = producers.size();
    ProducerOptions options =
        ProducerOptions.DEFAULTS
            .withMaxWindowBytes(windowBytes)
            .withPreferredSourceIndex(index % clientConfig.sourceAddresses().size());
    producers.add(
        new RecordingProducer(index, Producer.open(clientConfig, producerId, options), clock));
    return producers.getLast();
  }

  /** Sends the next {@code eventCount} events of a producer that a fault has opened. */
  void sendEvents(RecordingProducer producer, int eventCount) throws InterruptedException {
    long firstEventId = EventIds.createEventId(producer.getIndex(), producer.getSentCount());
    producer.sendRequest(EventGenerator.generateEvents(workload, firstEventId, eventCount));
  }

  /** Disconnects the producers that faults have opened; their histories remain. */
  void closeAddedProducers() {
    producers.stream().skip(schedule.getProducerCount()).forEach(RecordingProducer::close);
  }

  int getRequestEvents() {
    return workload.getJob().getBatchEventLimit();
  }

  List<RecordingProducer> getSteadyProducers() {
    return List.copyOf(producers.subList(0, schedule.getProducerCount()));
  }

  RecordingSubscriber getSubscriber() {
    return subscriber;
  }

  RunClock getClock() {
    return clock;
  }

  /** Waits until every steady event that is due now is acknowledged. */
  void awaitAcknowledgements() throws ExecutionException, InterruptedException {
    long nowNanos = clock.getNanos();
    for (RecordingProducer producer : getSteadyProducers()) {
      awaitAcknowledgements(producer, schedule.countEventsBefore(producer.getIndex(), nowNanos));
    }
  }

  /** Waits until every event that is due or sent now is acknowledged and has its result. */
  void awaitResults() throws ExecutionException, InterruptedException {
    long nowNanos = clock.getNanos();
    awaitResults(
        producer ->
            producer.getIndex() < schedule.getProducerCount()
                ? schedule.countEventsBefore(producer.getIndex(), nowNanos)
                : producer.getMaxCommittedCount());
  }

  /** Stops the steady load, and waits for the results of all that was sent. */
  void drainLoad() throws ExecutionException, InterruptedException {
    steadySenders.cancelTasks();
    awaitResults(RecordingProducer::getMaxCommittedCount);
  }

  /** Runs the checks that need the whole history, and returns the number of checked results. */
  long checkHistory() {
    steadySenders.cancelTasks();
    ResultHistory results = subscriber.stopReading();
    List<Request> requests = new ArrayList<>();
    for (RecordingProducer producer : producers) {
      checker.checkProducerTotal(
          producer.getIndex(), producer.getMinCommittedCount(), producer.getMaxCommittedCount());
      requests.addAll(producer.getRequests());
    }
    CausalOrderChecker.checkOrder(requests, results, violations);
    return checker.getCheckedCount();
  }

  @Override
  public void close() {
    steadySenders.close();
    producers.forEach(RecordingProducer::close);
    subscriber.close();
  }

  private void awaitResults(ToLongFunction<RecordingProducer> getExpectedCount)
      throws ExecutionException, InterruptedException {
    for (RecordingProducer producer : producers) {
      long expectedCount = getExpectedCount.applyAsLong(producer);
      awaitAcknowledgements(producer, expectedCount);
      ResultHistory history = subscriber.getHistory();
      Liveness.waitUntil(
          Invariant.OUTPUT_RESUMES,
          () ->
              "producer %d has results for %d of %d acknowledged events"
                  .formatted(
                      producer.getIndex(),
                      history.getResultCount(producer.getIndex()),
                      expectedCount),
          () -> subscriber.getHistory().getResultCount(producer.getIndex()) >= expectedCount);
    }
  }

  private void awaitAcknowledgements(RecordingProducer producer, long expectedCount)
      throws ExecutionException, InterruptedException {
    Liveness.waitUntil(
        Invariant.ACKNOWLEDGEMENTS_RESUME,
        () ->
            "producer %d has %d of %d events acknowledged: %s"
                .formatted(
                    producer.getIndex(),
                    producer.getMinCommittedCount(),
                    expectedCount,
                    producer.getStatus().problem()),
        () -> {
          steadySenders.throwIfFailed();
          return producer.getMinCommittedCount() >= expectedCount;
        });
  }
}
