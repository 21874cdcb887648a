package io.ecstream.server.dispatch;

import java.util.ArrayDeque;
import java.util.Queue;

/** The value that an advancing micro-batch number had a fixed delay ago. */
final class DelayedBatch {
  private record Sample(long batch, long timeNanos) {}

  private final long delayNanos;
  private final Queue<Sample> samples = new ArrayDeque<>();
  private long delayedBatch;

  DelayedBatch(long delayNanos) {
    this.delayNanos = delayNanos;
  }

  void recordBatch(long batch, long nowNanos) {
    samples.add(new Sample(batch, nowNanos));
    while (nowNanos - samples.element().timeNanos() >= delayNanos) {
      delayedBatch = samples.remove().batch();
    }
  }

  /** Returns the latest value that was recorded at least the delay before the last one, or 0. */
  long getBatch() {
    return delayedBatch;
  }
}
