package io.ecstream.bench.measure;

import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;

/** Cumulative CPU time and result counts, sampled together. Thread-safe. */
public final class CpuSamples {
  private record Sample(long resultCount, Map<String, Double> cpuSecondsByRole) {}

  private final NavigableMap<Long, Sample> sampleByTime = new TreeMap<>();

  public synchronized void addSample(
      long timeNanos, long resultCount, Map<String, Double> cpuSecondsByRole) {
    sampleByTime.put(timeNanos, new Sample(resultCount, cpuSecondsByRole));
  }

  /**
   * Returns each role's CPU seconds per million results between the last samples up to {@code
   * startNanos} and up to {@code endNanos}. The first sample stands for every earlier time.
   */
  public synchronized Map<String, Double> computeSecondsPerMillion(long startNanos, long endNanos) {
    Sample start = findSample(startNanos);
    Sample end = findSample(endNanos);
    double millions = (end.resultCount() - start.resultCount()) / 1e6;
    Map<String, Double> secondsByRole = new TreeMap<>(end.cpuSecondsByRole());
    secondsByRole.replaceAll(
        (role, seconds) -> (seconds - start.cpuSecondsByRole().getOrDefault(role, 0.0)) / millions);
    return secondsByRole;
  }

  private Sample findSample(long timeNanos) {
    return Objects.requireNonNullElse(sampleByTime.floorEntry(timeNanos), sampleByTime.firstEntry())
        .getValue();
  }
}
