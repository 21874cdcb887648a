package io.ecstream.server.challengers;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.v1.PackedEvents;
import io.ecstream.protocol.v1.ResultBatch;
import java.time.Duration;
import java.util.Arrays;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class LabelDelayMeterTest {
  private static final long MINUTE_NANOS = Duration.ofMinutes(1).toNanos();
  private static final int EVENTS_PER_MINUTE = 500;

  private final LabelDelayMeter meter = new LabelDelayMeter();

  @Test
  void followsTheDelayOfOneLabelIn50ThroughMoreThanAWeek() {
    int minuteCount = 12 * 24 * 60;
    for (int minute = 0; minute < minuteCount; minute++) {
      int delayMinutes = minute < 24 * 60 ? 240 : 90;
      double[] served = createPredictions(minute - delayMinutes);
      Arrays.fill(served, EVENTS_PER_MINUTE / 50, EVENTS_PER_MINUTE, Double.NaN);
      addResults(createPredictions(minute), served, minute);
      if (minute == 239) {
        assertThat(meter.hasLateLabels()).isTrue();
        assertThat(meter.findDelayNanos()).isEmpty();
      } else if (minute == 300) {
        assertThat(meter.findDelayNanos()).hasValue(240 * MINUTE_NANOS);
      }
    }
    assertThat(meter.findDelayNanos()).hasValue(90 * MINUTE_NANOS);
  }

  @Test
  void ignoresAPredictionThatWasMadeTwice() {
    addResults(new double[] {0.5}, new double[0], 0);
    addResults(new double[] {0.5}, new double[0], 1);
    assertThat(meter.hasLateLabels()).isFalse();

    addResults(new double[] {0.7}, new double[] {0.5}, 2);

    assertThat(meter.findDelayNanos()).isEmpty();
  }

  private void addResults(double[] predictions, double[] servedPredictions, int minute) {
    meter.addResults(
        ResultBatch.newBuilder()
            .setPredictions(ByteString.copyFrom(LittleEndian.encodeDoubles(predictions)))
            .setPackedEvents(
                PackedEvents.newBuilder()
                    .setEventCount(predictions.length)
                    .setServedPredictions(
                        ByteString.copyFrom(LittleEndian.encodeDoubles(servedPredictions))))
            .build(),
        minute * MINUTE_NANOS);
  }

  private static double[] createPredictions(int minute) {
    return new SplittableRandom(minute).doubles(EVENTS_PER_MINUTE).toArray();
  }
}
