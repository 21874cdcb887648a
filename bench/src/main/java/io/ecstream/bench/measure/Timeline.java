package io.ecstream.bench.measure;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/**
 * Arrivals of results or acknowledgements, summarized per 100 ms of arrival time.
 *
 * <p>A gap is the time without any arrival while an event was due. It counts in every interval that
 * it overlaps, with its length up to the end of that interval. One thread records; any thread may
 * read the completed intervals.
 */
public final class Timeline {
  private static final long INTERVAL_NANOS = 100_000_000;

  record Interval(
      long startNanos,
      long eventCount,
      double medianMillis,
      double maxMillis,
      long gapNanos,
      long refusedCount,
      ByteString encodedLatencies) {}

  private final List<Interval> intervals = new ArrayList<>();
  private final LatencyDistribution latencies = new LatencyDistribution();
  private long intervalStartNanos;
  private long intervalGapNanos;
  private long intervalRefusedCount;
  private long lastArrivalNanos;

  public Timeline(long startNanos) {
    intervalStartNanos = roundDown(startNanos);
    lastArrivalNanos = startNanos;
  }

  /**
   * Records an arrival, whose latencies follow with {@link #recordLatency}.
   *
   * @param earliestDueNanos the earliest scheduled send time among its events
   */
  public synchronized void recordArrival(long arrivalNanos, long earliestDueNanos) {
    recordGap(Math.max(lastArrivalNanos, earliestDueNanos), arrivalNanos);
    lastArrivalNanos = Math.max(lastArrivalNanos, arrivalNanos);
  }

  /** Records that events were still due at {@code endNanos}, when the measurement ended. */
  public synchronized void recordFinalGap(long endNanos) {
    recordGap(lastArrivalNanos, endNanos);
  }

  public void recordLatency(long latencyNanos, long eventCount) {
    latencies.recordLatency(latencyNanos, eventCount);
  }

  /** Records that {@code eventCount} events of the last arrival had been refused before. */
  public void recordRefusal(long eventCount) {
    intervalRefusedCount += eventCount;
  }

  /** Makes the current interval readable. Call it after the last arrival. */
  public synchronized void completeInterval() {
    intervals.add(
        new Interval(
            intervalStartNanos,
            latencies.getCount(),
            latencies.getPercentileMillis(50),
            latencies.getPercentileMillis(100),
            intervalGapNanos,
            intervalRefusedCount,
            latencies.encodeSamples()));
    latencies.clearSamples();
    intervalGapNanos = 0;
    intervalRefusedCount = 0;
    intervalStartNanos += INTERVAL_NANOS;
  }

  /** Returns the longest gap that overlaps a time range, whose bounds are rounded down. */
  public synchronized double getMaxGapMillis(long startNanos, long endNanos) {
    long gapNanos =
        selectIntervals(startNanos, endNanos).mapToLong(Interval::gapNanos).max().orElse(0);
    return Math.round(gapNanos / 1e3) / 1e3;
  }

  /** Returns the highest latency that arrived in a time range, whose bounds are rounded down. */
  public synchronized double getMaxLatencyMillis(long startNanos, long endNanos) {
    return selectIntervals(startNanos, endNanos).mapToDouble(Interval::maxMillis).max().orElse(0);
  }

  /** Returns the latencies that arrived in a time range, whose bounds are rounded down. */
  public synchronized LatencyDistribution getLatencies(long startNanos, long endNanos) {
    LatencyDistribution selected = new LatencyDistribution();
    selectIntervals(startNanos, endNanos)
        .map(Interval::encodedLatencies)
        .forEach(selected::addEncodedSamples);
    return selected;
  }

  /** Returns the arrivals a second in the whole intervals of a time range; 0 if it has none. */
  public synchronized double getEventsPerSecond(long startNanos, long endNanos) {
    long eventCount = selectIntervals(startNanos, endNanos).mapToLong(Interval::eventCount).sum();
    return eventCount * 1e9 / Math.max(1, roundDown(endNanos) - roundDown(startNanos));
  }

  public synchronized long getRefusedCount(long startNanos, long endNanos) {
    return selectIntervals(startNanos, endNanos).mapToLong(Interval::refusedCount).sum();
  }

  public synchronized void writeCsv(Path file) throws IOException {
    List<String> lines = new ArrayList<>();
    lines.add("time_s,events,latency_p50_ms,latency_max_ms,max_gap_ms");
    for (Interval interval : intervals) {
      lines.add(
          String.format(
              Locale.ROOT,
              "%.1f,%d,%.3f,%.3f,%.3f",
              interval.startNanos() / 1e9,
              interval.eventCount(),
              interval.medianMillis(),
              interval.maxMillis(),
              interval.gapNanos() / 1e6));
    }
    Files.write(file, lines);
  }

  private void recordGap(long startNanos, long endNanos) {
    while (endNanos >= intervalStartNanos + INTERVAL_NANOS) {
      intervalGapNanos =
          Math.max(intervalGapNanos, intervalStartNanos + INTERVAL_NANOS - startNanos);
      completeInterval();
    }
    intervalGapNanos = Math.max(intervalGapNanos, endNanos - startNanos);
  }

  /** The caller must hold the lock of this timeline while it reads the stream. */
  Stream<Interval> selectIntervals(long startNanos, long endNanos) {
    return intervals.stream()
        .filter(interval -> interval.startNanos() >= roundDown(startNanos))
        .filter(interval -> interval.startNanos() < roundDown(endNanos));
  }

  /** Returns the start of the interval that contains {@code timeNanos}. */
  public static long roundDown(long timeNanos) {
    return timeNanos - Math.floorMod(timeNanos, INTERVAL_NANOS);
  }
}
