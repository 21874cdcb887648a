package io.ecstream.bench.run;

import static io.ecstream.bench.run.BenchReport.roundFigure;

import io.ecstream.bench.measure.LatencyDistribution;
import io.ecstream.bench.measure.Mark;
import io.ecstream.bench.measure.Timeline;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * The figures of what arrived from each mark until the next one.
 *
 * @param elapsedNanos the time of the last result
 * @param missingCount events without a result, which are infinitely late in the last phase
 */
record PhaseFigures(
    Timeline results, Timeline acknowledgements, long elapsedNanos, long missingCount) {

  /** Ignores marks outside the measurement, and appends a number to a repeated name. */
  Map<String, Map<String, Object>> describePhases(List<Mark> marks) {
    List<Mark> starts =
        Stream.concat(Stream.of(new Mark(0, "start")), marks.stream())
            .filter(mark -> mark.timeNanos() >= 0 && mark.timeNanos() < elapsedNanos)
            .sorted(Comparator.comparingLong(Mark::timeNanos))
            .toList();
    Map<String, Map<String, Object>> phases = new LinkedHashMap<>();
    for (int index = 0; index < starts.size(); index++) {
      Mark start = starts.get(index);
      String name = start.name();
      for (int number = 2; phases.containsKey(name); number++) {
        name = start.name() + "_" + number;
      }
      long endNanos =
          index + 1 < starts.size() ? starts.get(index + 1).timeNanos() : Long.MAX_VALUE;
      phases.put(name, describePhase(start.timeNanos(), endNanos));
    }
    return phases;
  }

  private Map<String, Object> describePhase(long startNanos, long endNanos) {
    LatencyDistribution latencies = results.getLatencies(startNanos, endNanos);
    long durationNanos =
        Math.min(Timeline.roundDown(endNanos), elapsedNanos) - Timeline.roundDown(startNanos);
    long eventsPerSecond = Math.round(latencies.getCount() * 1e9 / durationNanos);
    long refusedCount = acknowledgements.getRefusedCount(startNanos, endNanos);
    long phaseMissingCount = endNanos > elapsedNanos ? missingCount : 0;
    latencies.recordInfiniteLatency(refusedCount, phaseMissingCount);
    Map<String, Object> figures = new LinkedHashMap<>();
    figures.put("start_seconds", roundFigure(startNanos / 1e9));
    figures.put("events_per_second", eventsPerSecond);
    figures.put("max_output_gap_ms", results.getMaxGapMillis(startNanos, endNanos));
    figures.put("latency_p50_ms", latencies.getPercentileMillis(50));
    figures.put("latency_p999_ms", latencies.getPercentileMillis(99.9));
    figures.put("latency_max_ms", latencies.getPercentileMillis(100));
    figures.put("refused_count", refusedCount + phaseMissingCount);
    figures.put(
        "ack_latency_p999_ms",
        acknowledgements.getLatencies(startNanos, endNanos).getPercentileMillis(99.9));
    figures.put("max_ack_gap_ms", acknowledgements.getMaxGapMillis(startNanos, endNanos));
    return figures;
  }
}
