package io.ecstream.server.status;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Loss;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import org.junit.jupiter.api.Test;

class SinkFiguresTest {
  private static final long MILLISECOND_NANOS = 1_000_000;

  @Test
  void computesLogLossAndBaseRateFromLabelledResultsOnly() {
    ModelQuality quality = new ModelQuality(Loss.LOGISTIC);
    assertThat(quality.computeLosses()).isEmpty();

    quality.sampleResults(
        createBatch(0, encodeColumn(1, Double.NaN, 0, 0), encodeColumn(0.5, 0.9, 0.2, 0.1)), 0);

    ModelQuality.Losses losses = quality.computeLosses().orElseThrow();
    assertThat(losses.model()).isCloseTo(-Math.log(0.5 * 0.8 * 0.9) / 3, within(1e-12));
    assertThat(losses.baseline()).isCloseTo(-Math.log(4.0 / 27) / 3, within(1e-12));
  }

  @Test
  void keepsLogLossFiniteForCertainButWrongPredictions() {
    ModelQuality quality = new ModelQuality(Loss.LOGISTIC);
    quality.sampleResults(createBatch(0, encodeColumn(1), encodeColumn(0)), 0);

    assertThat(quality.computeLosses().orElseThrow().model()).isFinite().isGreaterThan(30);
    assertThat(quality.computeLosses().orElseThrow().baseline()).isCloseTo(0, within(0.0));
  }

  @Test
  void computesRmseOverTheLatestWindow() {
    ModelQuality quality = new ModelQuality(Loss.SQUARED);
    quality.sampleResults(createBatch(0, encodeColumn(1e6), encodeColumn(0)), 0);
    for (int batch = 1; batch <= ModelQuality.WINDOW_SAMPLE_COUNT / 2; batch++) {
      quality.sampleResults(
          createBatch(batch, encodeColumn(10, 20), encodeColumn(13, 17)),
          batch * 10L * MILLISECOND_NANOS);
    }

    assertThat(quality.computeLosses()).contains(new ModelQuality.Losses(3, 5));
  }

  @Test
  void reportsLatencyQuantilesOfEachPeriodSeparately() {
    ResultLatency latency =
        new ResultLatency(new PrometheusMeterRegistry(PrometheusConfig.DEFAULT));
    latency.recordProgress(1, 0, 0);
    latency.recordProgress(2, 1, 4 * MILLISECOND_NANOS);
    assertThat(latency.takeHistogram().computeQuantileMs(0.5)).isEqualTo(4);

    latency.recordProgress(2, 2, 154 * MILLISECOND_NANOS);
    assertThat(latency.takeHistogram().computeQuantileMs(0.5)).isEqualTo(150);
    assertThat(latency.takeHistogram().computeQuantileMs(0.5)).isNull();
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
