package io.ecstream.server.simulation;

import io.ecstream.server.simulation.Scenario.Kind;
import io.ecstream.verify.check.Invariant;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Checks P5, P8, P10 and the refusals of P7 in simulated time, in the scenarios that promise them.
 */
final class TimingChecker implements ModelProducer.Listener {
  private static final long MAX_PAUSE_NANOS = 50_000_000;
  private static final long MAX_FAILOVER_NANOS = 1_000_000_000;
  private static final long MAX_ANSWER_NANOS = 50_000_000;

  private final Scheduler scheduler;
  private final Kind kind;
  private final Map<String, Long> lastProgressNanos = new TreeMap<>();
  private final List<String> refusedProducerIds = new ArrayList<>();
  private boolean isChecking;
  private long longestGapNanos;

  TimingChecker(Scheduler scheduler, Kind kind) {
    this.scheduler = scheduler;
    this.kind = kind;
  }

  /** Returns the number of producers and subscribers that have made progress. */
  int getActiveClientCount() {
    return lastProgressNanos.size();
  }

  /** Returns the longest time that a client went without progress during the faults. */
  long getLongestGapNanos() {
    return longestGapNanos;
  }

  void startChecking() {
    lastProgressNanos.replaceAll((progress, nanos) -> scheduler.getNowNanos());
    isChecking = true;
  }

  void finishChecking() {
    lastProgressNanos.forEach(this::checkGap);
    isChecking = false;
    if (kind == Kind.BACKPRESSURE) {
      Invariant.FLOOD_IS_REFUSED_FIRST.requireCondition(
          refusedProducerIds.indexOf(Workload.FLOODING_PRODUCER_ID) == 0,
          () -> "the flooding producer was not refused first: " + refusedProducerIds);
    }
  }

  void recordOutput(String subscription) {
    recordProgress("output to '" + subscription + "'");
  }

  @Override
  public void recordAcknowledgement(String producerId) {
    recordProgress("acknowledgement of '" + producerId + "'");
  }

  @Override
  public void recordRefusal(String producerId) {
    if (isChecking && !refusedProducerIds.contains(producerId)) {
      refusedProducerIds.add(producerId);
    }
  }

  @Override
  public void recordLatency(long latencyNanos) {
    if (isChecking && kind == Kind.BACKPRESSURE) {
      Invariant.REFUSALS_ARE_PROMPT.requireCondition(
          latencyNanos <= MAX_ANSWER_NANOS,
          () -> "a request waited " + latencyNanos / 1e6 + " ms for its answer");
    }
  }

  private void recordProgress(String progress) {
    Long previousNanos = lastProgressNanos.put(progress, scheduler.getNowNanos());
    if (isChecking && previousNanos != null) {
      checkGap(progress, previousNanos);
    }
  }

  private void checkGap(String progress, long previousNanos) {
    long gapNanos = scheduler.getNowNanos() - previousNanos;
    longestGapNanos = Math.max(longestGapNanos, gapNanos);
    if (kind == Kind.PROCESSOR_FAULTS && gapNanos > MAX_PAUSE_NANOS) {
      throw Invariant.OUTPUT_HAS_NO_PAUSE.createViolation(describeGap(progress, gapNanos));
    }
    if ((kind == Kind.FAILOVER || kind == Kind.ZONE_LOSS) && gapNanos > MAX_FAILOVER_NANOS) {
      throw Invariant.FAILOVER_IS_PROMPT.createViolation(describeGap(progress, gapNanos));
    }
  }

  private static String describeGap(String progress, long gapNanos) {
    return "no " + progress + " for " + gapNanos / 1e6 + " ms";
  }
}
