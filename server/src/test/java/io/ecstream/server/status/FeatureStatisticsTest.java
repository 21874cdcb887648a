package io.ecstream.server.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.ecstream.config.JobFile;
import io.ecstream.config.fields.UnknownCategoryCounts.Share;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.server.wire.FeatureFigures;
import java.nio.DoubleBuffer;
import java.util.List;
import java.util.Random;
import java.util.function.IntToDoubleFunction;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FeatureStatisticsTest {
  @ParameterizedTest
  @CsvSource({"4, 1", "800, 300", "-1e6, 0", "0, 1e6"})
  void aStationaryFeatureWithoutScalingHasNoDrift(double mean, double deviation) {
    FeatureStatistics statistics = createUnscaledStatistics();
    Random random = new Random(1);
    for (int request = 0; request < 300; request++) {
      addValues(statistics, 101, _ -> mean + deviation * Math.abs(random.nextGaussian()));
      assertThat(getDrift(statistics)).isBetween(-1.0, 1.0);
    }
  }

  @Test
  void aSparseFeatureWithoutScalingHasNoDriftAfterAnInitialRunOfZeros() {
    FeatureStatistics statistics = createUnscaledStatistics();
    addValues(statistics, 60_000, index -> index >= 150 && index % 33 == 0 ? 5000 : 0);

    assertThat(getDrift(statistics)).isBetween(-1.0, 1.0);
  }

  @Test
  void aFeatureWithoutScalingDriftsFromItsEarlierValues() {
    FeatureStatistics statistics = createUnscaledStatistics();
    addValues(statistics, 1_000_000, index -> 800 + index % 100);
    addValues(statistics, 30_000, index -> 1300 + index % 100);

    assertThat(getDrift(statistics)).isGreaterThan(2);
  }

  @Test
  void aFeatureThatArrivesStandardizedKeepsTheReferenceOfTheJob() {
    FeatureStatistics statistics = createUnscaledStatistics();
    addValues(statistics, 1000, index -> index % 3 - 1);
    addValues(statistics, 200_000, _ -> 5);

    assertThat(getDrift(statistics)).isBetween(4.9, 5.0);
  }

  @Test
  void reportsDriftAndTheSharesOfClippedAndMissingValues() {
    FeatureStatistics statistics =
        new FeatureStatistics(
            Job.withDefaults(List.of(new Feature("a", 10, 2), new Feature("b", 0, 2))));
    double[] fourRows = {16, -1e300, 16, 0, 16, Double.NaN, 16, Double.NaN};
    statistics.addRows(
        DoubleBuffer.wrap(
            IntStream.range(0, 400).mapToDouble(index -> fourRows[index % 8]).toArray()));

    assertThat(statistics.createSummary().clippedEventRatio()).isEqualTo(0.25);
    assertThat(statistics.createSummary().features())
        .extracting(
            FeatureFigures::getName,
            FeatureFigures::getDrift,
            FeatureFigures::getClippedRatio,
            FeatureFigures::getMissingRatio)
        .containsExactly(tuple("b", -25.0, 0.25, 0.5), tuple("a", 3.0, 0.0, 0.0));

    for (int request = 0; request < 100; request++) {
      statistics.addRows(DoubleBuffer.allocate(2 * 500));
    }
    assertThat(statistics.createSummary().clippedEventRatio()).isLessThan(1e-4);
  }

  @Test
  void selectsABoundedNumberOfTheMostFeaturesThatAJobCanHave() {
    FeatureStatistics statistics =
        new FeatureStatistics(
            Job.withDefaults(
                IntStream.range(0, Job.MAX_FEATURES)
                    .mapToObj(index -> new Feature("f" + index, 0, 2))
                    .toList()));
    double[] row = new double[Job.MAX_FEATURES];
    row[9000] = -3;
    row[16_383] = Double.NaN;
    for (int index = 0; index < 110; index++) {
      statistics.addRows(DoubleBuffer.wrap(row));
    }

    assertThat(statistics.createSummary().features())
        .extracting(FeatureFigures::getName)
        .contains("f9000", "f16383")
        .hasSizeLessThanOrEqualTo(3 * FeatureStatistics.MAX_RANKED_FEATURE_COUNT);
  }

  @Test
  void followsTheShareOfUnknownCategories() {
    FeatureStatistics statistics =
        new FeatureStatistics(JobFile.parseText("features: [{name: carrier, categories: [A]}]"));
    addValues(statistics, 20_000, _ -> 1);
    assertThat(statistics.createSummary().unknownShares().getFirst().ratio()).isZero();

    addValues(statistics, 100_000, row -> row % 2 == 0 ? Double.NaN : row % 20 == 1 ? 1 : 0);
    Share share = statistics.createSummary().unknownShares().getFirst();
    assertThat(share.column()).isEqualTo("carrier");
    assertThat(share.ratio()).isBetween(0.899, 0.901);
  }

  private static FeatureStatistics createUnscaledStatistics() {
    return new FeatureStatistics(Job.withDefaults(List.of(new Feature("a", 0, 1))));
  }

  private static void addValues(
      FeatureStatistics statistics, int count, IntToDoubleFunction computeValue) {
    for (int start = 0; start < count; start += 500) {
      statistics.addRows(
          DoubleBuffer.wrap(
              IntStream.range(start, Math.min(count, start + 500))
                  .mapToDouble(computeValue)
                  .toArray()));
    }
  }

  private static double getDrift(FeatureStatistics statistics) {
    return statistics.createSummary().features().getFirst().getDrift();
  }
}
