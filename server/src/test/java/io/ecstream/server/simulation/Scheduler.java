package io.ecstream.server.simulation;

import java.time.Duration;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** The simulated clock: runs tasks by due time, and tasks of equal time in submission order. */
public final class Scheduler {
  private record Event(long dueNanos, long sequence, Runnable task) implements Comparable<Event> {
    @Override
    public int compareTo(Event other) {
      int order = Long.compare(dueNanos, other.dueNanos);
      return order != 0 ? order : Long.compare(sequence, other.sequence);
    }
  }

  private final PriorityQueue<Event> events = new PriorityQueue<>();
  private long nowNanos;
  private long scheduledEventCount;

  public long getNowNanos() {
    return nowNanos;
  }

  /** Returns the number of tasks ever scheduled, which two runs of one seed agree on. */
  long getScheduledEventCount() {
    return scheduledEventCount;
  }

  public void schedule(long delayNanos, Runnable task) {
    events.add(new Event(nowNanos + delayNanos, scheduledEventCount++, task));
  }

  public void runFor(Duration duration) {
    runUntil(() -> false, duration);
  }

  /**
   * Runs tasks until {@code condition} holds, and returns false if {@code timeout} passes first.
   */
  public boolean runUntil(BooleanSupplier condition, Duration timeout) {
    long endNanos = nowNanos + timeout.toNanos();
    while (!condition.getAsBoolean()) {
      if (events.isEmpty() || events.element().dueNanos() > endNanos) {
        nowNanos = endNanos;
        return false;
      }
      Event event = events.remove();
      nowNanos = event.dueNanos();
      event.task().run();
    }
    return true;
  }
}
