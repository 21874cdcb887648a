package io.ecstream.bench.run;

import io.ecstream.bench.load.LoadGenerator;
import io.ecstream.bench.load.RequestTarget.Acknowledgement;
import io.ecstream.bench.measure.LatencyDistribution;
import io.ecstream.bench.measure.Timeline;
import io.ecstream.verify.workload.SendSchedule;
import java.util.Arrays;

/** What the producers sent, and when it was acknowledged. Thread-safe. */
final class ProducerRecorder implements LoadGenerator.Listener {
  private final SendSchedule schedule;
  private final long[] sentCounts;
  private final long[] acknowledgedCounts;
  private final LatencyDistribution latencies = new LatencyDistribution();
  private final LatencyDistribution sendLags = new LatencyDistribution();
  private final Timeline timeline;
  private long requestCount;
  private long refusedCount;

  ProducerRecorder(SendSchedule schedule) {
    this.schedule = schedule;
    sentCounts = new long[schedule.getProducerCount()];
    acknowledgedCounts = new long[schedule.getProducerCount()];
    timeline = new Timeline(-schedule.getWarmUpNanos());
  }

  @Override
  public synchronized void recordSend(int producer, long eventCount) {
    sentCounts[producer] += eventCount;
  }

  @Override
  public synchronized void recordSendLag(long lagNanos) {
    sendLags.recordLatency(lagNanos, 1);
  }

  /** Every event of the request gets the latency of its first. */
  @Override
  public synchronized void recordAcknowledgement(LoadGenerator.AcknowledgedRequest request) {
    int producer = request.producer();
    long firstSequence = request.firstSequence();
    int eventCount = request.eventCount();
    long timeNanos = request.timeNanos();
    acknowledgedCounts[producer] += eventCount;
    long dueNanos = schedule.getSendNanos(producer, firstSequence);
    timeline.recordArrival(timeNanos, dueNanos);
    if (schedule.getSendNanos(producer, firstSequence + eventCount - 1) >= 0) {
      requestCount++;
      latencies.recordLatency(timeNanos - dueNanos, eventCount);
      timeline.recordLatency(timeNanos - dueNanos, eventCount);
      if (request.outcome() != Acknowledgement.ACCEPTED) {
        refusedCount += eventCount;
        timeline.recordRefusal(eventCount);
      }
    }
  }

  synchronized long getSentCount(int producer) {
    return sentCounts[producer];
  }

  synchronized long getSentCount() {
    return Arrays.stream(sentCounts).sum();
  }

  synchronized long getAcknowledgedCount(int producer) {
    return acknowledgedCounts[producer];
  }

  synchronized long getAcknowledgedCount() {
    return Arrays.stream(acknowledgedCounts).sum();
  }

  /** Returns the number of measured events that were committed only after a refusal. */
  synchronized long getRefusedCount() {
    return refusedCount;
  }

  synchronized double getLatencyMillis(double percentile) {
    return latencies.getPercentileMillis(percentile);
  }

  /** Adds the rate of the requests, and how late this process has generated them. */
  synchronized void addFigures(BenchReport report, double elapsedSeconds) {
    report.putFigure("requests_per_second", Math.round((double) requestCount / elapsedSeconds));
    if (sendLags.getCount() > 0) {
      report.putFigure("send_lag_p999_ms", sendLags.getPercentileMillis(99.9));
    }
  }

  Timeline getTimeline() {
    return timeline;
  }
}
