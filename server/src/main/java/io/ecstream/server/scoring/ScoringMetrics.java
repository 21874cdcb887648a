package io.ecstream.server.scoring;

import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;

/** The counters of this sink's scoring. Both sinks score every micro-batch. */
public record ScoringMetrics(
    Counter dispatchedBatches,
    Counter hedgedBatches,
    Counter decodedErasures,
    Counter codedUpdates,
    Counter lookaheadUpdates,
    Counter handoffUpdates) {

  public static ScoringMetrics register(MeterRegistry registry) {
    return new ScoringMetrics(
        registry.counter("ecstream.sink.dispatched.batches"),
        registry.counter("ecstream.sink.hedged.batches"),
        registry.counter("ecstream.sink.decoded.erasures"),
        registry.counter("ecstream.sink.updates", "plan", "coded"),
        registry.counter("ecstream.sink.updates", "plan", "lookahead"),
        registry.counter("ecstream.sink.updates", "plan", "handoff"));
  }
}
