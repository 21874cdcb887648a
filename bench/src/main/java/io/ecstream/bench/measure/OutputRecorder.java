package io.ecstream.bench.measure;

import io.ecstream.bench.workload.EventIds;
import io.ecstream.bench.workload.SendSchedule;

/** Measures results against their scheduled send times. One thread records. */
public final class OutputRecorder {
  private final SendSchedule schedule;
  private final Timeline timeline;
  private final LatencyDistribution latencies = new LatencyDistribution();
  private long batchCount;
  private long updateCount;
  private long lastReceiptNanos;

  public OutputRecorder(SendSchedule schedule) {
    this.schedule = schedule;
    timeline = new Timeline(-schedule.getWarmUpNanos());
  }

  /** Records one micro-batch. Events of the warm-up appear only in the timeline. */
  public void recordBatch(long receiptNanos, long[] eventIds, boolean isUpdate) {
    long[] sendNanos = new long[eventIds.length];
    long earliestNanos = Long.MAX_VALUE;
    for (int row = 0; row < eventIds.length; row++) {
      long eventId = eventIds[row];
      sendNanos[row] =
          schedule.getSendNanos(EventIds.getProducer(eventId), EventIds.getSequence(eventId));
      earliestNanos = Math.min(earliestNanos, sendNanos[row]);
    }
    timeline.recordArrival(receiptNanos, earliestNanos);
    for (long eventNanos : sendNanos) {
      timeline.recordLatency(receiptNanos - eventNanos, 1);
      if (eventNanos >= 0) {
        latencies.recordLatency(receiptNanos - eventNanos, 1);
      }
    }
    if (earliestNanos >= 0) {
      batchCount++;
      updateCount += isUpdate ? 1 : 0;
    }
    lastReceiptNanos = receiptNanos;
  }

  public Timeline getTimeline() {
    return timeline;
  }

  public LatencyDistribution getLatencies() {
    return latencies;
  }

  public long getBatchCount() {
    return batchCount;
  }

  public long getUpdateCount() {
    return updateCount;
  }

  /** Returns the time to the last result, and at least the scheduled duration. */
  public double getElapsedSeconds() {
    return Math.max(lastReceiptNanos, schedule.getDurationNanos()) / 1e9;
  }
}
