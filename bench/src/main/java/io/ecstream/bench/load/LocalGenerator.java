package io.ecstream.bench.load;

import io.ecstream.bench.load.RequestTarget.Request;
import io.ecstream.bench.measure.RunClock;
import io.ecstream.verify.workload.EventGenerator;
import io.ecstream.verify.workload.EventIds;
import io.ecstream.verify.workload.SendSchedule;
import io.ecstream.verify.workload.Workload;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Sends the events of some producers from this process. */
public final class LocalGenerator implements LoadGenerator {
  /** Events that are still unsent this long after the schedule's end count as missing. */
  private static final Duration SEND_OVERTIME = Duration.ofSeconds(10);

  /** Up to this many producers have a thread each, so that one's full window stops no other. */
  private static final int MAX_DEDICATED_THREAD_COUNT = 128;

  private static final int SHARED_THREAD_COUNT = 4;

  /** Waking for each request would cost more than the request. The delay counts as latency. */
  private static final long MIN_SHARED_SLEEP_NANOS = 1_000_000;

  private final LoadSpec spec;
  private final long idPeriod;
  private final Workload workload;
  private final RequestTarget target;
  private final List<Integer> producers;
  private final TaskGroup senders = new TaskGroup();
  private @Nullable RunClock clock;

  public LocalGenerator(
      LoadSpec spec, Workload workload, RequestTarget target, List<Integer> producers) {
    this.spec = spec;
    this.idPeriod = spec.getIdPeriod(workload.getRowCount());
    this.workload = workload;
    this.target = target;
    this.producers = producers;
  }

  @Override
  public void startSending(RunClock clock, Listener listener) {
    this.clock = clock;
    SendSchedule schedule = spec.createSchedule();
    // Reused requests leave only when they are full, so that every period has the same boundaries.
    Duration sendInterval =
        reusesRequests() ? spec.warmUp().plus(spec.duration()) : spec.sendInterval();
    int threadCount =
        producers.size() <= MAX_DEDICATED_THREAD_COUNT ? producers.size() : SHARED_THREAD_COUNT;
    for (int thread = 0; thread < threadCount; thread++) {
      List<RequestSchedule> schedules = new ArrayList<>();
      for (int index = thread; index < producers.size(); index += threadCount) {
        schedules.add(
            new RequestSchedule(
                schedule, producers.get(index), spec.requestEvents(), sendInterval));
      }
      senders.startTask("sender-" + thread, () -> sendEvents(schedules, clock, listener));
    }
  }

  @Override
  public boolean isSending() throws ExecutionException {
    if (clock != null && clock.getNanos() >= spec.duration().plus(SEND_OVERTIME).toNanos()) {
      senders.cancelTasks();
    }
    return senders.isRunning();
  }

  @Override
  public void throwIfFailed() throws ExecutionException {
    senders.throwIfFailed();
  }

  @Override
  public void close() {
    senders.close();
  }

  private boolean reusesRequests() {
    return idPeriod < EventIds.UNIQUE_ID_PERIOD;
  }

  private void sendEvents(List<RequestSchedule> schedules, RunClock clock, Listener listener)
      throws InterruptedException {
    Queue<RequestSchedule> queue =
        new PriorityQueue<>(Comparator.comparingLong(RequestSchedule::getDueNanos));
    schedules.stream().filter(RequestSchedule::hasRequest).forEach(queue::add);
    Map<Long, Request> requestByFirstId = new HashMap<>();
    while (!queue.isEmpty()) {
      RequestSchedule requests = queue.remove();
      int producer = requests.getProducer();
      long sequence = requests.getSequence();
      long dueNanos = requests.getDueNanos();
      long startNanos = clock.getNanos();
      boolean sleepsLonger = schedules.size() > 1 && dueNanos > startNanos;
      long nowNanos =
          clock.sleepUntil(
              sleepsLonger ? Math.max(dueNanos, startNanos + MIN_SHARED_SLEEP_NANOS) : dueNanos);
      int eventCount = requests.takeRequest(nowNanos);
      long firstId = EventIds.createEventId(producer, sequence % idPeriod);
      Request request =
          reusesRequests() && eventCount == spec.requestEvents()
              ? requestByFirstId.computeIfAbsent(firstId, _ -> prepareRequest(firstId, eventCount))
              : prepareRequest(firstId, eventCount);
      // A request that fails is never acknowledged, which the run reports.
      var _ =
          request
              .sendEvents()
              .thenAccept(
                  outcome ->
                      listener.recordAcknowledgement(
                          new AcknowledgedRequest(
                              producer, sequence, eventCount, outcome, clock.getNanos())));
      listener.recordSend(producer, eventCount);
      if (dueNanos >= 0) {
        listener.recordSendLag(nowNanos - dueNanos);
      }
      if (requests.hasRequest()) {
        queue.add(requests);
      }
    }
  }

  private Request prepareRequest(long firstEventId, int eventCount) {
    return target.prepareRequest(
        EventIds.getProducer(firstEventId),
        EventGenerator.generateEvents(workload, firstEventId, eventCount));
  }
}
