package io.ecstream.server.status;

import io.ecstream.config.fields.UnknownCategoryCounts.Share;
import io.ecstream.core.model.FeatureMapping;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.packing.FloatMatrix;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.payload.PayloadFormat.Segment;
import io.ecstream.server.payload.RequestEvents;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.status.FeatureStatistics.Summary;
import io.ecstream.server.wire.FeatureFigures;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Samples the features that a source admits, as the latest job sees them, and exports them as
 * gauges. One request at a time is read on a worker thread. A job update restarts the statistics.
 */
final class FeatureMonitor {
  private static final int MAX_VALUES_PER_SECOND = 200_000;
  private static final int MAX_VALUES_PER_REQUEST = 4 * Job.MAX_FEATURES;

  /** The costs of a worker task, and of one feature of a summary, in values. */
  private static final int TASK_COST = 2_000;

  private static final int SUMMARY_COST_PER_FEATURE = 4;

  /** A source that producers have left would otherwise keep an alert firing. */
  private static final long SUMMARY_TIMEOUT_NANOS = TimeUnit.HOURS.toNanos(1);

  private final Environment environment;
  private final JobCatalog jobs;
  private final SamplingBudget budget;
  private final NamedGauges drifts;
  private final NamedGauges clippedRatios;
  private final NamedGauges missingRatios;
  private final NamedGauges unknownRatios;
  private boolean isSampling;
  private long jobEpoch;
  private long sampleNanos;
  private volatile Summary summary = Summary.EMPTY;

  /** Belongs to the worker task while {@code isSampling}. */
  private @Nullable FeatureStatistics statistics;

  private record SampleOutcome(Summary summary, int cost) {}

  FeatureMonitor(Environment environment, JobCatalog jobs) {
    this.environment = environment;
    this.jobs = jobs;
    budget =
        new SamplingBudget(MAX_VALUES_PER_SECOND, MAX_VALUES_PER_SECOND, environment.getNanoTime());
    MeterRegistry registry = environment.getMeterRegistry();
    drifts =
        new NamedGauges(
            registry, "ecstream.feature.drift", "feature", "Mean of (value - offset) / scale");
    clippedRatios =
        new NamedGauges(
            registry,
            "ecstream.feature.clipped.ratio",
            "feature",
            "Share of values beyond gradient_clip");
    missingRatios =
        new NamedGauges(
            registry, "ecstream.feature.missing.ratio", "feature", "Share of missing values");
    unknownRatios =
        new NamedGauges(
            registry,
            "ecstream.feature.unknown.ratio",
            "feature",
            "Share of a text column's values that are none of its categories");
    Gauge.builder("ecstream.source.clipped.event.ratio", () -> summary.clippedEventRatio())
        .description("Share of events with a feature beyond gradient_clip")
        .register(registry);
  }

  /** {@code events} are one validated request. */
  void sampleRequest(RequestEvents events, long nowNanos) {
    if (isSampling || !budget.hasBalance(nowNanos)) {
      return;
    }
    discardOutdatedStatistics(nowNanos);
    isSampling = true;
    sampleNanos = nowNanos;
    environment.compute(
        () -> addSample(events.toSegment(), nowNanos),
        outcome -> {
          isSampling = false;
          summary = outcome.summary();
          budget.chargeCost(outcome.cost());
        });
  }

  /** Returns the features that have gauges from now on. */
  List<FeatureFigures> updateGauges(long nowNanos) {
    if (!isSampling) {
      discardOutdatedStatistics(nowNanos);
    }
    List<FeatureFigures> features = summary.features();
    drifts.replaceSeries(features, FeatureFigures::getName, FeatureFigures::getDrift);
    clippedRatios.replaceSeries(features, FeatureFigures::getName, FeatureFigures::getClippedRatio);
    missingRatios.replaceSeries(features, FeatureFigures::getName, FeatureFigures::getMissingRatio);
    unknownRatios.replaceSeries(summary.unknownShares(), Share::column, Share::ratio);
    return features;
  }

  private void discardOutdatedStatistics(long nowNanos) {
    if (jobEpoch != jobs.getLatestEpoch() || nowNanos - sampleNanos > SUMMARY_TIMEOUT_NANOS) {
      jobEpoch = jobs.getLatestEpoch();
      statistics = null;
      summary = Summary.EMPTY;
    }
  }

  private SampleOutcome addSample(Segment segment, long seed) {
    Learner learner = jobs.findLearner(jobEpoch);
    if (learner == null) {
      return new SampleOutcome(Summary.EMPTY, TASK_COST);
    }
    if (statistics == null) {
      statistics = new FeatureStatistics(learner.getJob());
    }
    PackedEvents events = segment.events();
    FeatureMapping mapping = jobs.getMapping(segment.jobEpoch(), jobEpoch);
    int columnCount = Math.max(mapping.getSourceCount(), learner.getJob().getFeatureCount());
    int[] rows =
        SamplingBudget.selectRows(
            events.getEventCount(), MAX_VALUES_PER_REQUEST / columnCount, seed);
    FloatMatrix matrix =
        new FloatMatrix(
            events.getFeatures().asReadOnlyByteBuffer(),
            events.getEventCount(),
            mapping.getSourceCount());
    statistics.addRows(LittleEndian.viewDoubles(mapping.mapRows(matrix.selectRows(rows))));
    return new SampleOutcome(
        statistics.createSummary(),
        TASK_COST + (rows.length + SUMMARY_COST_PER_FEATURE) * columnCount);
  }
}
