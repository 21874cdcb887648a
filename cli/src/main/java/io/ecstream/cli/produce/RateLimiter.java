package io.ecstream.cli.produce;

import java.util.concurrent.TimeUnit;

/** Spaces requests evenly. After a delay it catches up by at most 100 ms of events. */
final class RateLimiter {
  private static final double REQUESTS_PER_SECOND = 100;
  private static final double MAX_CATCH_UP_NANOS = 100e6;

  private final double eventsPerSecond;
  private final long startNanos = System.nanoTime();
  private double nextDueNanos;

  /** An infinite {@code eventsPerSecond} imposes no limit. */
  RateLimiter(double eventsPerSecond) {
    this.eventsPerSecond = eventsPerSecond;
  }

  /** Returns the request size that keeps the flow even. */
  long getMaxRequestEvents() {
    return Math.max(1, (long) (eventsPerSecond / REQUESTS_PER_SECOND));
  }

  /** Waits until a request of {@code eventCount} events is due. */
  void awaitPermit(int eventCount) throws InterruptedException {
    long elapsedNanos = System.nanoTime() - startNanos;
    TimeUnit.NANOSECONDS.sleep((long) (nextDueNanos - elapsedNanos));
    nextDueNanos =
        Math.max(nextDueNanos, elapsedNanos - MAX_CATCH_UP_NANOS)
            + eventCount * 1e9 / eventsPerSecond;
  }
}
