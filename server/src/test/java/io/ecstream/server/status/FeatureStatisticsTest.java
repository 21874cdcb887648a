package io.ecstream.server.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.tuple;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.server.wire.FeatureFigures;
import io.ecstream.testing.ExpectedFailure;
import java.nio.DoubleBuffer;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class FeatureStatisticsTest {
  @Test
  @ExpectedFailure("drift is measured from the job's offset, not from earlier values")
  void aStationaryFeatureWithoutAnOffsetHasNoDrift() {
    FeatureStatistics statistics =
        new FeatureStatistics(Job.withDefaults(List.of(new Feature("a", 0, 1))));
    statistics.addRows(
        DoubleBuffer.wrap(
            IntStream.range(0, 10_000).mapToDouble(index -> 4 + index % 3).toArray()));

    assertThat(statistics.createSummary().features().getFirst().getDrift()).isBetween(-1.0, 1.0);
  }

  @Test
  void reportsDriftAndTheSharesOfClippedAndMissingValues() {
    FeatureStatistics statistics =
        new FeatureStatistics(
            Job.withDefaults(List.of(new Feature("a", 10, 2), new Feature("b", 0, 1))));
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
                    .mapToObj(index -> new Feature("f" + index, 0, 1))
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
}
