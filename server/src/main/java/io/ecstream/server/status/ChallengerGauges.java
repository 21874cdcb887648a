package io.ecstream.server.status;

import io.ecstream.core.model.Loss;
import io.ecstream.server.status.ClusterStatus.Candidate;
import io.ecstream.server.status.ClusterStatus.Challengers;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.function.ToDoubleFunction;
import org.jspecify.annotations.Nullable;

/** The gauges with one series per candidate of the leading comparison, and none without one. */
final class ChallengerGauges {
  private final NamedGauges losses;
  private final NamedGauges delayedLosses;
  private final NamedGauges trainedRatios;
  private final NamedGauges labelDelays;

  ChallengerGauges(MeterRegistry registry, Loss loss) {
    String lossName = loss == Loss.LOGISTIC ? "log.loss" : "rmse";
    losses = createGauge(registry, lossName, "Loss on each label just before its update");
    delayedLosses =
        createGauge(
            registry, "delayed." + lossName, "Loss of a version that is as old as the label delay");
    trainedRatios =
        createGauge(registry, "trained.ratio", "Share of the served model's updates that it made");
    labelDelays =
        createGauge(
            registry, "label.delay.seconds", "Median time from a prediction to its late label");
  }

  void replaceSeries(@Nullable Challengers challengers) {
    if (challengers == null) {
      List.of(losses, delayedLosses, trainedRatios, labelDelays)
          .forEach(gauge -> replaceSeries(gauge, List.of(), Candidate::loss));
      return;
    }
    List<Candidate> candidates = challengers.candidates();
    replaceSeries(losses, candidates, Candidate::loss);
    replaceSeries(delayedLosses, candidates, Candidate::delayedLoss);
    replaceSeries(trainedRatios, candidates, _ -> challengers.trainedRatio());
    replaceSeries(labelDelays, candidates, _ -> challengers.labelDelayMs() / 1e3);
  }

  private static void replaceSeries(
      NamedGauges gauge, List<Candidate> candidates, ToDoubleFunction<Candidate> reader) {
    gauge.replaceSeries(candidates, Candidate::name, reader);
  }

  private static NamedGauges createGauge(MeterRegistry registry, String name, String description) {
    return new NamedGauges(registry, "ecstream.challenger." + name, "challenger", description);
  }
}
