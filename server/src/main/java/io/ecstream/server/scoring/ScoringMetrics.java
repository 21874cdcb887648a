package io.ecstream.server.scoring;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** The counters of this sink's scoring. Both sinks score every micro-batch. */
public record ScoringMetrics(
    Counter dispatchedBatches,
    Counter hedgedBatches,
    Counter decodedErasures,
    Counter trainedEvents,
    Counter codedUpdates,
    Counter lookaheadUpdates,
    Counter handoffUpdates) {

  public static ScoringMetrics register(MeterRegistry registry) {
    return new ScoringMetrics(
        Counter.builder("ecstream.sink.dispatched.batches")
            .description("Micro-batches that entered the window")
            .register(registry),
        Counter.builder("ecstream.sink.hedged.batches")
            .description("Micro-batches that this sink requested again")
            .register(registry),
        Counter.builder("ecstream.sink.decoded.erasures")
            .description("Data pieces recovered from parity")
            .register(registry),
        Counter.builder("ecstream.sink.trained.events")
            .description("Labelled events whose gradient this sink has computed")
            .register(registry),
        registerUpdates(registry, "coded"),
        registerUpdates(registry, "lookahead"),
        registerUpdates(registry, "handoff"));
  }

  private static Counter registerUpdates(MeterRegistry registry, String plan) {
    return Counter.builder("ecstream.sink.updates")
        .description("Model updates under each training plan")
        .tag("plan", plan)
        .register(registry);
  }
}
