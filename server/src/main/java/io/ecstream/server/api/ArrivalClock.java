package io.ecstream.server.api;

import static io.ecstream.server.runtime.Timeouts.RUN_INTERVAL_NANOS;

import java.util.concurrent.atomic.AtomicLong;

/** The time of the latest request of any Produce call of a source. Thread-safe. */
final class ArrivalClock {
  private final AtomicLong arrivalNanos;

  ArrivalClock(long nowNanos) {
    arrivalNanos = new AtomicLong(nowNanos - RUN_INTERVAL_NANOS);
  }

  /** Returns whether the request follows another so closely that it must wait for its run. */
  boolean recordArrival(long nowNanos) {
    return nowNanos - arrivalNanos.getAndSet(nowNanos) < RUN_INTERVAL_NANOS;
  }
}
