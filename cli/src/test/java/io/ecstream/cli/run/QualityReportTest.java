package io.ecstream.cli.run;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import org.junit.jupiter.api.Test;

class QualityReportTest {
  private static final double[] LABELS = {0, 1, 0, 1};
  private static final double[] PREDICTIONS = {0.2, 0.5, 0.5, 0.9};

  @Test
  void countsATieAsHalfAnOrderedPair() {
    assertThat(QualityReport.computeAuc(LABELS, PREDICTIONS)).isEqualTo(3.5 / 4);
  }

  @Test
  void computesLogLossAndRmse() {
    assertThat(QualityReport.computeLogLoss(LABELS, PREDICTIONS))
        .isCloseTo(-Math.log(0.8 * 0.5 * 0.5 * 0.9) / 4, within(1e-12));
    assertThat(QualityReport.computeRmse(LABELS, PREDICTIONS))
        .isCloseTo(Math.sqrt(0.55 / 4), within(1e-12));
  }
}
