package io.ecstream.server.status;

import com.google.common.collect.TreeMultiset;
import io.ecstream.server.payload.RequestEvents;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.LatencyTimers;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.source.SourceListener;
import io.ecstream.server.source.SourceRole;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.ProducerRange;
import io.ecstream.server.wire.RecordAdmission;
import io.ecstream.server.wire.SourceReport;
import io.micrometer.core.instrument.Counter;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.Timer;
import io.micrometer.core.instrument.distribution.TimeWindowMax;
import java.util.ArrayDeque;
import java.util.Optional;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Runs a {@link SourceRole}, measures its input, and sends every sink a {@link SourceReport}. */
public final class ObservedSource implements Role, SourceListener {
  private static final String WARM_UP = "it has just started, and is taking its load back";
  private static final int MAX_ADMISSIONS_PER_REPORT = 4096;
  private static final int REPORTED_FEATURES_PER_FIGURE = 5;

  /** Longer than a producer's backoff, so that continued refusals are reported without gaps. */
  private static final long REFUSAL_RETENTION_NANOS = TimeUnit.SECONDS.toNanos(3);

  private final Environment environment;
  private final SourceRole source;
  private final FeatureMonitor features;
  private final Counter committedCounter;
  private final Counter labelCounter;
  private final Counter refusedCounter;
  private final Timer commitTimer;
  private final TimeWindowMax maxPauseNanos;
  private final CounterIncreases increases = new CounterIncreases();
  private final Interval reportInterval = Interval.ofMillis(250);
  private final Interval sampleInterval = Interval.ofMillis(1000);
  private final SourceReport.Builder report = SourceReport.newBuilder();
  private final TreeMultiset<Long> pendingAdmissionNanos = TreeMultiset.create();

  /** When each uncommitted run left the queue. */
  private final Queue<Long> runStartNanos = new ArrayDeque<>();

  private long lastPollNanos;
  private long refusalNanos;

  private long sampleNanos;

  public ObservedSource(Environment environment, SourceRole source) {
    this.environment = environment;
    this.source = source;
    features = new FeatureMonitor(environment, source.getReplica().getJobs());
    MeterRegistry registry = environment.getMeterRegistry();
    committedCounter =
        Counter.builder("ecstream.source.committed.events")
            .description("Acknowledged events")
            .register(registry);
    labelCounter =
        Counter.builder("ecstream.source.committed.labels")
            .description("Acknowledged events with a label")
            .register(registry);
    refusedCounter =
        Counter.builder("ecstream.source.refused.events")
            .description("Refused events; each retry counts again")
            .register(registry);
    commitTimer =
        LatencyTimers.registerTimer(
            registry, "ecstream.source.commit.latency", "From acceptance to acknowledgement");
    lastPollNanos = environment.getNanoTime();
    maxPauseNanos = LatencyTimers.createRecentMax(registry);
    sampleNanos = lastPollNanos;
    report.setStartNanos(lastPollNanos);
    source.setListener(this);
  }

  @Override
  public void handleMessage(String senderId, NodeMessage message) {
    source.handleMessage(senderId, message);
  }

  @Override
  public long poll() {
    long delayNanos = source.poll();
    long nowNanos = environment.getNanoTime();
    maxPauseNanos.record((double) (nowNanos - lastPollNanos));
    lastPollNanos = nowNanos;
    if (reportInterval.tryRestart(lastPollNanos)) {
      if (sampleInterval.tryRestart(lastPollNanos)) {
        updateRatesAndFeatures(lastPollNanos);
      }
      sendReport(lastPollNanos);
    }
    return delayNanos;
  }

  @Override
  public boolean isHealthy() {
    return findFailure().isEmpty();
  }

  @Override
  public Optional<String> findFailure() {
    // A rolling restart must not stop the next source yet.
    return source.findFailure().or(() -> Optional.of(WARM_UP).filter(_ -> source.isWarmingUp()));
  }

  @Override
  public void handleAdmission(RequestEvents events) {
    features.sampleRequest(events, lastPollNanos);
  }

  @Override
  public void handleRefusal(int eventCount, @Nullable String reason) {
    refusedCounter.increment(eventCount);
    refusalNanos = lastPollNanos;
    if (reason != null) {
      report.setRefusalReason(reason);
    }
  }

  @Override
  public void handleAcknowledgement(ProducerRange range, long admissionNanos) {
    committedCounter.increment(range.getEventCount());
    labelCounter.increment(range.getLabelledCount());
    commitTimer.record(environment.getNanoTime() - admissionNanos, TimeUnit.NANOSECONDS);
  }

  @Override
  public void handleRecordStart(long admissionNanos) {
    pendingAdmissionNanos.add(admissionNanos);
    runStartNanos.add(environment.getNanoTime());
  }

  @Override
  public void handleRecordEnd(long admissionNanos, int orderedEventCount) {
    pendingAdmissionNanos.remove(admissionNanos);
    runStartNanos.remove();
    if (orderedEventCount > 0 && report.getAdmissionsCount() < MAX_ADMISSIONS_PER_REPORT) {
      report.addAdmissions(
          RecordAdmission.newBuilder()
              .setAdmissionNanos(admissionNanos)
              .setEventCount(orderedEventCount)
              .setEndBatch(source.getReplica().getState().getOrder().getNextBatch()));
    }
  }

  private void updateRatesAndFeatures(long nowNanos) {
    double seconds = Math.max(1, nowNanos - sampleNanos) / 1e9;
    report
        .setAcceptedPerSecond(increases.takeIncrease(committedCounter) / seconds)
        .setLabelsPerSecond(increases.takeIncrease(labelCounter) / seconds)
        .setRefusedPerSecond(increases.takeIncrease(refusedCounter) / seconds)
        .clearFeatures()
        .addAllFeatures(
            FeatureStatistics.selectHighest(
                features.updateGauges(nowNanos), REPORTED_FEATURES_PER_FIGURE));
    sampleNanos = nowNanos;
  }

  private void sendReport(long nowNanos) {
    if (nowNanos - refusalNanos > REFUSAL_RETENTION_NANOS) {
      report.clearRefusalReason();
    }
    long waitNanos =
        pendingAdmissionNanos.isEmpty() ? 0 : nowNanos - pendingAdmissionNanos.elementSet().first();
    boolean isOldestSynced = pendingAdmissionNanos.size() > source.getUnsyncedRunCount();
    report
        .setSendNanos(nowNanos)
        .setFailure(source.findFailure().orElse(""))
        .setUncommittedAgeNanos(waitNanos)
        .clearStageTimes()
        .addAllStageTimes(
            StageTimes.attributePause(
                StageTimes.listTimes(
                    environment.getMeterRegistry(),
                    environment.getNodeId(),
                    isOldestSynced ? "commit" : "store",
                    runStartNanos.isEmpty() ? 0 : nowNanos - runStartNanos.element()),
                environment.getNodeId(),
                (long) maxPauseNanos.poll()));
    NodeMessage message = NodeMessage.newBuilder().setSourceReport(report).build();
    source
        .getReplica()
        .getState()
        .getSinkPairs()
        .listSinkIds()
        .forEach(sinkId -> environment.getNetwork().send(sinkId, message));
    report.clearAdmissions();
  }
}
