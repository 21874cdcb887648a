package io.ecstream.peer.flink.driver;

import static io.ecstream.peer.flink.common.RecordFormat.BATCH_SIZE;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import org.HdrHistogram.Histogram;

/** The clock, counts, latencies and output gaps of one execution of a step. Thread-safe. */
final class StepRecorder {
  /** The initial part of a step that is not measured. */
  static final Duration SETTLING_TIME = Duration.ofSeconds(1);

  private final Step step;
  private final long startNanos = System.nanoTime();
  private final AtomicLong sentCount = new AtomicLong();
  private final AtomicLong receivedCount = new AtomicLong();
  private final Histogram latencyMicros = new Histogram(3);
  private final AtomicLong maxAckLatencyNanos = new AtomicLong();
  private final AtomicLong maxProducerCpuNanos = new AtomicLong();
  private long lastReceiptNanos;
  private long maxGapNanos;
  private volatile boolean isOverloaded;

  StepRecorder(Step step) {
    this.step = step;
  }

  /** Sleeps until {@code timeNanos} after the start of the step. */
  void sleepUntil(long timeNanos) {
    while (System.nanoTime() - startNanos < timeNanos) {
      LockSupport.parkNanos(startNanos + timeNanos - System.nanoTime());
    }
  }

  void recordSentBatch() {
    sentCount.addAndGet(BATCH_SIZE);
  }

  void recordAcknowledgement(long sendNanos) {
    maxAckLatencyNanos.accumulateAndGet(System.nanoTime() - startNanos - sendNanos, Math::max);
  }

  /** Records the CPU time in which one thread generated and compressed its events of the step. */
  void recordProducerCpuTime(long cpuNanos) {
    maxProducerCpuNanos.accumulateAndGet(cpuNanos, Math::max);
  }

  /** Records a result record; {@code clockNanos} is {@code System.nanoTime()} at its receipt. */
  synchronized void recordReceivedBatch(long firstEventId, long clockNanos) {
    long receiptNanos = clockNanos - startNanos;
    for (int row = 0; row < BATCH_SIZE; row++) {
      long sendNanos = step.getSendNanos(Step.getEventNumber(firstEventId) + row);
      if (sendNanos >= SETTLING_TIME.toNanos()) {
        latencyMicros.recordValue((receiptNanos - sendNanos) / 1000);
      }
    }
    if (receiptNanos >= SETTLING_TIME.toNanos()) {
      maxGapNanos = Math.max(maxGapNanos, receiptNanos - lastReceiptNanos);
    }
    lastReceiptNanos = receiptNanos;
    receivedCount.addAndGet(BATCH_SIZE);
  }

  /** Records that the step ends early. Its unsent events count as infinitely late. */
  void markOverloaded() {
    isOverloaded = true;
  }

  boolean isOverloaded() {
    return isOverloaded;
  }

  long getSentCount() {
    return sentCount.get();
  }

  long getPendingCount() {
    return sentCount.get() - receivedCount.get();
  }

  synchronized void addFigures(ObjectNode report) {
    report.put("events_per_second", Math.round(receivedCount.get() * 1e9 / lastReceiptNanos));
    report.put(
        "max_producer_busy_percent", 100 * maxProducerCpuNanos.get() / step.duration().toNanos());
    report.put("ack_latency_max_ms", Math.round(maxAckLatencyNanos.get() / 1e6));
    if (isOverloaded || getPendingCount() != 0) {
      report.put("overloaded", isOverloaded).put("missing_count", getPendingCount());
      return;
    }
    report.put("latency_p50_ms", getLatencyMillis(50));
    report.put("latency_p999_ms", getLatencyMillis(99.9));
    report.put("latency_max_ms", getLatencyMillis(100));
    report.put("max_output_gap_ms", Math.round(maxGapNanos / 1e6));
  }

  private long getLatencyMillis(double percentile) {
    return Math.round(latencyMicros.getValueAtPercentile(percentile) / 1e3);
  }
}
