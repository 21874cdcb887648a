package io.ecstream.bench.chaos;

import io.ecstream.bench.load.TaskGroup;
import io.ecstream.client.ProducerStatus;
import io.ecstream.client.Subscriber;
import io.ecstream.verify.check.Invariant;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.ExecutionException;
import java.util.function.Predicate;

/** Faults that clients cause. */
record ClientFaults(FaultContext context) {
  private static final Duration FLOOD_DURATION = Duration.ofSeconds(4);
  private static final int INSTANCE_COUNT = 4;

  /** Floods for some seconds, with every subscriber reading. */
  void floodSource() throws ExecutionException, InterruptedException {
    long endNanos = context.clients().getClock().getNanos() + FLOOD_DURATION.toNanos();
    floodUntil(_ -> context.clients().getClock().getNanos() >= endNanos);
  }

  /** Floods beside a subscriber that does not read, until the backlog bound refuses the flood. */
  void stallSubscriber() throws ExecutionException, InterruptedException {
    // A source refuses a flood from three quarters of the bound on.
    long fullBytes = context.getConfig().settings().maxBacklogBytes() * 7 / 10;
    try (Subscriber _ = context.audit().openSubscriber()) {
      StallDetector detector = new StallDetector();
      floodUntil(
          flood ->
              detector.hasStalled(flood.getAcknowledgedCount())
                  && flood.getStatus().problem().contains("backlog")
                  && context.probe().readBacklogBytes() >= fullBytes);
    }
    context.audit().compareAndRelease();
  }

  /** Opens one id repeatedly while its previous instance is still sending. */
  void fenceInstances() throws ExecutionException, InterruptedException {
    String producerId = "contested-" + context.random().nextInt(Integer.MAX_VALUE);
    Clients clients = context.clients();
    RecordingProducer current = clients.openProducer(producerId);
    for (int instance = 1; instance < INSTANCE_COUNT; instance++) {
      RecordingProducer previous = current;
      try (TaskGroup sender = new TaskGroup()) {
        sender.startTask("contested-sender", () -> sendUntilFenced(previous));
        Thread.sleep(context.random().nextInt(50, 500));
        current = clients.openProducer(producerId);
        Liveness.waitUntil(
            Invariant.OLD_INSTANCES_ARE_FENCED,
            () -> "the old instance of '" + producerId + "' still sends",
            () -> !sender.isRunning());
      }
      long expectedSequence = previous.getOpeningSequence() + previous.getMaxCommittedCount();
      if (current.getOpeningSequence() != expectedSequence) {
        context
            .violations()
            .addViolation(
                Invariant.OLD_INSTANCES_ARE_FENCED,
                "'%s' was opened at sequence %d, but its old instance was fenced at %d"
                    .formatted(producerId, current.getOpeningSequence(), expectedSequence));
      }
    }
    clients.sendEvents(current, 1);
  }

  /** Detects that a count has not grown for a second. */
  private static final class StallDetector {
    private long lastCount = -1;
    private long lastGrowthNanos;

    boolean hasStalled(long count) {
      if (count > lastCount) {
        lastCount = count;
        lastGrowthNanos = System.nanoTime();
      }
      return System.nanoTime() - lastGrowthNanos > Duration.ofSeconds(1).toNanos();
    }
  }

  private void floodUntil(Predicate<RecordingProducer> condition)
      throws ExecutionException, InterruptedException {
    Clients clients = context.clients();
    List<RecordingProducer> steadyProducers = clients.getSteadyProducers();
    long earlierRefusalCount = countRefusals(steadyProducers);
    RecordingProducer flood =
        clients.openProducer("flood-" + context.random().nextInt(Integer.MAX_VALUE));
    try (TaskGroup sender = new TaskGroup()) {
      sender.startTask(
          "flood-sender",
          () -> {
            while (!Thread.currentThread().isInterrupted()) {
              clients.sendEvents(flood, clients.getRequestEvents());
            }
          });
      Liveness.waitUntil(
          Invariant.BACKLOG_IS_BOUNDED,
          () -> "the backlog bound has not stopped the flood: " + flood.getStatus().problem(),
          () -> {
            sender.throwIfFailed();
            checkBackpressure(flood, countRefusals(steadyProducers) - earlierRefusalCount);
            return condition.test(flood);
          });
    }
    context
        .progress()
        .accept(
            "  the flood had %,d events acknowledged and %,d refusals; the steady producers had %,d refusals"
                .formatted(
                    flood.getAcknowledgedCount(),
                    flood.getStatus().refusalCount(),
                    countRefusals(steadyProducers) - earlierRefusalCount));
  }

  private void checkBackpressure(RecordingProducer flood, long steadyRefusalCount) {
    if (steadyRefusalCount > 0 && flood.getStatus().refusalCount() == 0) {
      List<String> problems =
          context.clients().getSteadyProducers().stream()
              .map(producer -> producer.getStatus().problem())
              .toList();
      context
          .violations()
          .addViolation(
              Invariant.FLOOD_IS_REFUSED_FIRST,
              "a steady producer was refused before the flood: " + problems);
    }
    long backlogBytes = context.probe().readBacklogBytes();
    long maxBytes = context.getConfig().settings().maxBacklogBytes();
    if (backlogBytes > maxBytes) {
      context
          .violations()
          .addViolation(
              Invariant.BACKLOG_IS_BOUNDED,
              "the backlog has %d bytes; backlog.max_bytes is %d"
                  .formatted(backlogBytes, maxBytes));
    }
  }

  private void sendUntilFenced(RecordingProducer producer) throws InterruptedException {
    while (!producer.isFenced()) {
      context.clients().sendEvents(producer, 5);
      Thread.sleep(2);
    }
  }

  private static long countRefusals(List<RecordingProducer> producers) {
    return producers.stream()
        .map(RecordingProducer::getStatus)
        .mapToLong(ProducerStatus::refusalCount)
        .sum();
  }
}
