package io.ecstream.bench.run;

import static io.ecstream.bench.run.BenchReport.roundFigure;

import io.ecstream.bench.generator.RemoteGenerators;
import io.ecstream.bench.load.LoadSpec;
import io.ecstream.bench.measure.LatencyDistribution;
import io.ecstream.bench.measure.OutputRecorder;
import io.ecstream.bench.subscribers.SubscriberLoad;
import io.ecstream.config.EnumNames;
import io.ecstream.verify.check.ResultChecker;
import io.ecstream.verify.check.Violations;
import io.ecstream.verify.workload.EventIds;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What the clients observed during a completed {@link LoadRun}. */
record LoadOutcome(
    LoadSpec spec,
    int poolRowCount,
    double startEpochSeconds,
    long maxCheckLagNanos,
    ProducerRecorder producers,
    OutputRecorder output,
    ResultChecker checker,
    Violations violations,
    @Nullable SubscriberLoad subscribers,
    List<RemoteGenerators.Figures> generators) {

  LoadOutcome withGenerators(List<RemoteGenerators.Figures> generators) {
    return new LoadOutcome(
        spec,
        poolRowCount,
        startEpochSeconds,
        maxCheckLagNanos,
        producers,
        output,
        checker,
        violations,
        subscribers,
        generators);
  }

  /** Returns the number of results of events that were due after the warm-up. */
  private long getMeasuredCount() {
    return output.getLatencies().getCount();
  }

  double getEventsPerSecond() {
    return getMeasuredCount() / output.getElapsedSeconds();
  }

  /** Returns the rate of the results that arrived within the duration, whenever they were due. */
  double getOutputEventsPerSecond() {
    return output.getTimeline().getEventsPerSecond(0, spec.duration().toNanos());
  }

  private long getMissingCount() {
    return Math.max(0, spec.createSchedule().countMeasuredEvents() - getMeasuredCount());
  }

  PhaseFigures createPhaseFigures() {
    return new PhaseFigures(
        output.getTimeline(),
        producers.getTimeline(),
        Math.round(output.getElapsedSeconds() * 1e9),
        getMissingCount());
  }

  BenchReport createReport() {
    long missingCount = getMissingCount();
    long refusedCount = producers.getRefusedCount() + missingCount;
    LatencyDistribution latencies = new LatencyDistribution();
    latencies.addAll(output.getLatencies());
    latencies.recordInfiniteLatency(producers.getRefusedCount(), missingCount);
    double seconds = output.getElapsedSeconds();
    BenchReport report = new BenchReport(output.getTimeline(), describeViolations());
    report.putFigure("events_per_second", Math.round(getEventsPerSecond()));
    report.putFigure("output_events_per_second", Math.round(getOutputEventsPerSecond()));
    report.putFigure("updates_per_second", roundFigure(output.getUpdateCount() / seconds));
    report.putFigure("batches_per_second", roundFigure(output.getBatchCount() / seconds));
    report.putFigure("latency_p50_ms", latencies.getPercentileMillis(50));
    report.putFigure("latency_p99_ms", latencies.getPercentileMillis(99));
    report.putFigure("latency_p999_ms", latencies.getPercentileMillis(99.9));
    report.putFigure("latency_max_ms", latencies.getPercentileMillis(100));
    report.putFigure("max_output_gap_ms", output.getTimeline().getMaxGapMillis(0, Long.MAX_VALUE));
    report.putFigure("refused_count", refusedCount);
    report.putFigure("missing_count", missingCount);
    report.putFigure("checked_count", checker.getCheckedCount());
    report.putFigure("wrong_count", checker.getWrongCount());
    report.putFigure("max_check_lag_ms", roundFigure(maxCheckLagNanos / 1e6));
    report.putFigure("ack_latency_p50_ms", producers.getLatencyMillis(50));
    report.putFigure("ack_latency_p999_ms", producers.getLatencyMillis(99.9));
    report.putFigure("ack_latency_max_ms", producers.getLatencyMillis(100));
    report.putFigure("max_ack_gap_ms", producers.getTimeline().getMaxGapMillis(0, Long.MAX_VALUE));
    producers.addFigures(report, seconds);
    report.putFigure("offered_events_per_second", Math.round(spec.eventsPerSecond()));
    report.putFigure("duration_seconds", spec.duration().toMillis() / 1e3);
    report.putFigure(
        "start_epoch_seconds", BigDecimal.valueOf(Math.round(startEpochSeconds * 1000), 3));
    report.putFigure("data", spec.data().getName());
    report.putFigure("pool_row_count", poolRowCount);
    report.putFigure("reference", EnumNames.format(spec.reference()));
    report.putFigure("label_share", spec.labelShare());
    report.putFigure("producer_count", spec.producerCount());
    report.putFigure("producer_skew", spec.producerSkew());
    report.putFigure("request_events", spec.requestEvents());
    report.putFigure("unique_ids", spec.getIdPeriod(poolRowCount) == EventIds.UNIQUE_ID_PERIOD);
    report.putFigure("seed", spec.seed());
    report.putFigure("core_count", Runtime.getRuntime().availableProcessors());
    if (subscribers != null) {
      report.putFigure("subscribers", subscribers.describeFigures());
    }
    if (!generators.isEmpty()) {
      addGeneratorFigures(report);
    }
    return report;
  }

  private List<String> describeViolations() {
    List<String> descriptions = new ArrayList<>(violations.describeViolations());
    if (subscribers != null) {
      descriptions.addAll(subscribers.describeViolations());
    }
    return descriptions;
  }

  private void addGeneratorFigures(BenchReport report) {
    Map<Integer, Map<String, Object>> figuresByIndex = new TreeMap<>();
    double maxErrorMillis = 0;
    for (RemoteGenerators.Figures generator : generators) {
      Map<String, Object> figures = new LinkedHashMap<>();
      figures.put("host", generator.host());
      figures.put("clock_error_ms", roundFigure(generator.clockErrorMillis()));
      figures.put("cpu_cores", roundFigure(generator.cpuCores()));
      figuresByIndex.put(figuresByIndex.size(), figures);
      maxErrorMillis = Math.max(maxErrorMillis, generator.clockErrorMillis());
    }
    report.putFigure("max_clock_error_ms", roundFigure(maxErrorMillis));
    report.putFigure("generators", figuresByIndex);
  }
}
