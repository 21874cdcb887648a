package io.ecstream.bench.generator;

import java.util.ArrayDeque;
import java.util.Deque;

/**
 * Bounds the checker's clock minus this process's. The checker read its clock after a request was
 * sent and before the reply arrived, whatever the delay of either direction.
 */
final class ClockOffset {
  /** Clocks whose rates differ by 100 ppm drift apart by 0.5 ms in this time. */
  private static final long MAX_READING_AGE_NANOS = 5_000_000_000L;

  private record Reading(long sendNanos, long checkerNanos, long receiveNanos) {}

  private final Deque<Reading> readings = new ArrayDeque<>();

  void addReading(long sendNanos, long checkerNanos, long receiveNanos) {
    readings.removeIf(reading -> receiveNanos - reading.receiveNanos() > MAX_READING_AGE_NANOS);
    readings.add(new Reading(sendNanos, checkerNanos, receiveNanos));
  }

  /** Returns the lower bound. A clock with this offset is never ahead, so no event leaves early. */
  long getOffsetNanos() {
    return readings.stream()
        .mapToLong(reading -> reading.checkerNanos() - reading.receiveNanos())
        .max()
        .orElseThrow();
  }

  /** Returns the distance between the bounds, which is at most the shortest round trip. */
  long getErrorNanos() {
    long upperNanos =
        readings.stream()
            .mapToLong(reading -> reading.checkerNanos() - reading.sendNanos())
            .min()
            .orElseThrow();
    // Drift can make the bounds cross.
    return Math.abs(upperNanos - getOffsetNanos());
  }
}
