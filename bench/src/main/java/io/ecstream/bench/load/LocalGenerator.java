package io.ecstream.bench.load;

import io.ecstream.bench.load.RequestTarget.Request;
import io.ecstream.bench.measure.RunClock;
import io.ecstream.verify.workload.EventIds;
import io.ecstream.verify.workload.Workload;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ExecutionException;
import org.jspecify.annotations.Nullable;

/** Sends the events of some producers from this process, with a thread for each. */
public final class LocalGenerator implements LoadGenerator {
  /** Events that are still unsent this long after the schedule's end count as missing. */
  private static final Duration SEND_OVERTIME = Duration.ofSeconds(10);

  private final LoadSpec spec;
  private final Workload workload;
  private final RequestTarget target;
  private final List<Integer> producers;
  private final TaskGroup senders = new TaskGroup();
  private @Nullable RunClock clock;

  public LocalGenerator(
      LoadSpec spec, Workload workload, RequestTarget target, List<Integer> producers) {
    this.spec = spec;
    this.workload = workload;
    this.target = target;
    this.producers = producers;
  }

  @Override
  public void startSending(RunClock clock, Listener listener) {
    this.clock = clock;
    for (int producer : producers) {
      senders.startTask("sender-" + producer, () -> sendEvents(producer, clock, listener));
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

  private void sendEvents(int producer, RunClock clock, Listener listener)
      throws InterruptedException {
    long idPeriod = spec.getIdPeriod(workload.getRowCount());
    boolean reusesRequests = idPeriod < EventIds.UNIQUE_ID_PERIOD;
    // Reused requests leave only when they are full, so that every period has the same boundaries.
    Duration sendInterval =
        reusesRequests ? spec.warmUp().plus(spec.duration()) : spec.sendInterval();
    ScheduledSender sender =
        new ScheduledSender(
            workload, spec.createSchedule(), clock, spec.requestEvents(), sendInterval);
    Map<Long, Request> requestByPosition = new HashMap<>();
    sender.sendRanges(
        producer,
        (sequence, eventCount) -> {
          long position = sequence % idPeriod;
          boolean isReusable = reusesRequests && eventCount == spec.requestEvents();
          Request request = isReusable ? requestByPosition.get(position) : null;
          if (request == null) {
            request =
                target.prepareRequest(
                    producer, sender.generateEvents(producer, position, eventCount));
            if (isReusable) {
              requestByPosition.put(position, request);
            }
          }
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
        });
  }
}
