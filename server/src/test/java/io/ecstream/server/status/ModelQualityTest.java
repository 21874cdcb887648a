package io.ecstream.server.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Loss;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;
import org.junit.jupiter.api.Test;

class ModelQualityTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  @Test
  void computesLogLossAndBaseRateFromLabelledResultsOnly() {
    ModelQuality quality = new ModelQuality(Loss.LOGISTIC, 0);
    assertThat(quality.computeQuality(0).modelLoss()).isNaN();

    quality.sampleResults(
        createBatch(0, encodeColumn(1, Double.NaN, 0, 0), encodeColumn(0.5, 0.9, 0.2, 0.1)), 0);

    ClusterStatus.Quality losses = quality.computeQuality(0);
    assertThat(losses.modelLoss()).isCloseTo(-Math.log(0.5 * 0.8 * 0.9) / 3, within(1e-12));
    assertThat(losses.baselineLoss()).isCloseTo(-Math.log(4.0 / 27) / 3, within(1e-12));
  }

  @Test
  void keepsLogLossFiniteForCertainButWrongPredictions() {
    ModelQuality quality = new ModelQuality(Loss.LOGISTIC, 0);
    quality.sampleResults(createBatch(0, encodeColumn(1), encodeColumn(0)), 0);

    assertThat(quality.computeQuality(0).modelLoss()).isFinite().isGreaterThan(30);
    assertThat(quality.computeQuality(0).baselineLoss()).isCloseTo(0, within(0.0));
  }

  @Test
  void computesRmseOverTheLatestWindow() {
    ModelQuality quality = new ModelQuality(Loss.SQUARED, 0);
    quality.sampleResults(createBatch(0, encodeColumn(1e6), encodeColumn(0)), 0);
    for (int batch = 1; batch <= SampleWindow.CAPACITY / 2; batch++) {
      quality.sampleResults(
          createBatch(batch, encodeColumn(10, 20), encodeColumn(13, 17)),
          batch * 10L * MILLISECOND_NANOS);
    }

    assertThat(quality.computeQuality(0).modelLoss()).isEqualTo(3);
    assertThat(quality.computeQuality(0).baselineLoss()).isEqualTo(5);
  }

  @Test
  void judgesALabelByItsServedPredictionIfItHasOne() {
    ModelQuality quality = new ModelQuality(Loss.LOGISTIC, 0);
    ResultBatch.Builder batch =
        createBatch(0, encodeColumn(1, 1), encodeColumn(0.9, 0.8)).toBuilder();
    batch.getEventsBuilder().setServedPredictions(encodeColumn(0.1, Double.NaN));
    quality.sampleResults(batch.build(), 0);

    assertThat(quality.computeQuality(0).modelLoss())
        .isCloseTo(-Math.log(0.1 * 0.8) / 2, within(1e-12));
    assertThat(quality.computeQuality(0).servedRatio()).isEqualTo(0.5);
  }

  @Test
  void measuresAShiftInStandardDeviationsOfTheEarlierValues() {
    SampleWindow window = new SampleWindow();
    for (int index = 0; index < SampleWindow.CAPACITY; index++) {
      window.addValue(index % 2 == 0 ? 10 : 20);
    }
    assertThat(window.computeShift(Loss.SQUARED)).isNaN();

    for (int index = 0; index < SampleWindow.CAPACITY; index++) {
      window.addValue(5);
    }
    assertThat(window.computeShift(Loss.SQUARED)).isCloseTo(-2, within(1e-9));
  }

  @Test
  void skipsResultsBeyondTheSamplingBudget() {
    ModelQuality quality = new ModelQuality(Loss.LOGISTIC, 0);
    ByteString zeros = encodeColumn(new double[1000]);
    for (int batch = 0; batch < 100; batch++) {
      quality.sampleResults(createBatch(batch, zeros, zeros), 0);
    }
    ResultBatch positiveBatch = createBatch(100, encodeColumn(1), encodeColumn(1));

    quality.sampleResults(positiveBatch, 0);
    assertThat(quality.computeQuality(0).meanLabel()).isZero();
    quality.sampleResults(positiveBatch, MILLISECOND_NANOS);
    assertThat(quality.computeQuality(MILLISECOND_NANOS).meanLabel()).isPositive();
  }

  private static ResultBatch createBatch(long batch, ByteString labels, ByteString predictions) {
    return ResultBatch.newBuilder()
        .setBatch(batch)
        .setEvents(EventColumns.newBuilder().setLabels(labels))
        .setPredictions(predictions)
        .build();
  }

  private static ByteString encodeColumn(double... values) {
    return ByteString.copyFrom(LittleEndian.encodeDoubles(values));
  }
}
