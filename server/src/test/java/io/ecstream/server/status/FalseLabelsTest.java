package io.ecstream.server.status;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.Model;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ResultBatch;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** Trains the default job on 60,000 true and then 20,000 false labels, and delivers its results. */
class FalseLabelsTest {
  private static final int TRUE_LABEL_COUNT = 60_000;
  private static final int EVENT_COUNT = TRUE_LABEL_COUNT + 20_000;
  private static final double ALERT_THRESHOLD = 0.5;
  private static final long POLL_INTERVAL_NANOS = 10_000_000;

  static Stream<Arguments> listDeliveries() {
    List<Arguments> deliveries = new ArrayList<>();
    for (int maxRowCount : new int[] {2, 40, 500, 3000}) {
      for (long nanosPerRow : new long[] {0, 1_000, 1_000_000}) {
        for (int reorderedBatchCount : new int[] {1, 12}) {
          deliveries.add(Arguments.of(maxRowCount, nanosPerRow, reorderedBatchCount));
        }
      }
    }
    return deliveries.stream();
  }

  @ParameterizedTest
  @MethodSource("listDeliveries")
  void bothShiftsExceedTheAlertThreshold(
      int maxRowCount, long nanosPerRow, int reorderedBatchCount) {
    Random random = new Random(maxRowCount + nanosPerRow);
    List<ResultBatch> batches = computeResults(maxRowCount, random);
    for (int start = 0; start < batches.size(); start += reorderedBatchCount) {
      Collections.shuffle(
          batches.subList(start, Math.min(batches.size(), start + reorderedBatchCount)), random);
    }

    ModelQuality quality = new ModelQuality(Loss.LOGISTIC, 0, 0);
    long nowNanos = 0;
    for (ResultBatch batch : batches) {
      nowNanos += nanosPerRow * batch.getPredictions().size() / Double.BYTES;
      quality.addResults(batch, nowNanos);
      quality.poll(nowNanos);
    }
    for (int pollIndex = 0; pollIndex < 100; pollIndex++) {
      nowNanos += POLL_INTERVAL_NANOS;
      quality.poll(nowNanos);
    }

    ClusterStatus.Quality figures = quality.computeQuality(nowNanos);
    assertThat(figures.predictionShift()).isGreaterThan(ALERT_THRESHOLD);
    assertThat(figures.labelShift()).isGreaterThan(ALERT_THRESHOLD);
    assertThat(figures.meanLabel()).isEqualTo(1);
  }

  private static List<ResultBatch> computeResults(int maxRowCount, Random random) {
    Learner learner = new Learner(Job.withDefaults(List.of(new Feature("x", 0, 1))));
    Model model = learner.createInitialModel();
    List<ResultBatch> batches = new ArrayList<>();
    int offset = 0;
    while (offset < EVENT_COUNT) {
      int endOffset = Math.min(EVENT_COUNT, offset + 1 + random.nextInt(maxRowCount));
      ByteString rows =
          ModelQualityTest.encodeColumn(
              IntStream.range(offset, endOffset).mapToDouble(id -> id % 4 == 0 ? 3 : -1).toArray());
      ByteString labels =
          ModelQualityTest.encodeColumn(
              IntStream.range(offset, endOffset)
                  .mapToDouble(id -> id % 4 == 0 || id >= TRUE_LABEL_COUNT ? 1 : 0)
                  .toArray());
      double[] coefficients = model.getCoefficients();
      double[] margins = learner.computeMargins(coefficients, rows.asReadOnlyByteBuffer());
      batches.add(
          ResultBatch.newBuilder()
              .setBatch(batches.size())
              .setFirstOffset(offset)
              .setEvents(EventColumns.newBuilder().setLabels(labels))
              .setPredictions(ByteString.copyFrom(learner.computePredictions(margins)))
              .build());
      model =
          learner.applyGradient(
              model,
              learner.computeGradient(
                  coefficients,
                  rows.asReadOnlyByteBuffer(),
                  labels.asReadOnlyByteBuffer(),
                  ByteBuffer.allocate(0)));
      offset = endOffset;
    }
    return batches;
  }
}
