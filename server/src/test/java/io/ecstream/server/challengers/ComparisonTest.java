package io.ecstream.server.challengers;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import io.ecstream.config.JobFile;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.ReferenceRun;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.server.wire.ChallengerLosses;
import io.ecstream.server.wire.PackedRows;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.OptionalLong;
import java.util.SplittableRandom;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ComparisonTest {
  private static final String OPTIMIZERS =
      """
      optimizer: {type: sgd, learning_rate: 0.0005}
      challengers: [{name: fast, optimizer: {learning_rate: 0.05}}]
      """;
  private static final long STEP_NANOS = Duration.ofMillis(10).toNanos();
  private static final int ROW_COUNT = 20;

  /** The label rate is constant for this many micro-batches, as with the weather of one hour. */
  private static final int PERIOD_STEPS = 30;

  private final SplittableRandom random = new SplittableRandom(1);

  @ParameterizedTest
  @ValueSource(strings = {"[{name: x}]", "[{name: x, hashed: true}]\nhash_bits: 6"})
  void ranksTheCandidatesAsTheirServedPredictionsWouldHave(String features) {
    Job job = JobFile.parseText(OPTIMIZERS + "features: " + features);
    int delaySteps = 4 * PERIOD_STEPS;
    List<double[]> labels = new ArrayList<>();
    for (int period = 0; period < 200; period++) {
      double labelRate = random.nextBoolean() ? 0.1 : 0.9;
      IntStream.range(0, PERIOD_STEPS).forEach(_ -> labels.add(drawLabels(labelRate)));
    }
    Comparison comparison = new Comparison(job, new Learner(job).createInitialModel(), 0);

    for (int step = 0; step < labels.size(); step++) {
      comparison.trainOnRows(
          createRows(labels.get(step)),
          OptionalLong.of(delaySteps * STEP_NANOS),
          step * STEP_NANOS);
    }

    ChallengerLosses served = comparison.listLosses().getFirst();
    ChallengerLosses fast = comparison.listLosses().getLast();
    assertThat(fast.getLoss()).isLessThan(served.getLoss() - 0.2);
    assertThat(fast.getDelayedLoss()).isGreaterThan(served.getDelayedLoss() + 0.2);
    Job fastJob = job.promoteChallenger("fast");
    assertThat(fast.getLoss()).isCloseTo(computeServedLoss(fastJob, labels, 0), within(0.001));
    assertThat(served.getDelayedLoss())
        .isCloseTo(computeServedLoss(job, labels, delaySteps), within(0.02));
    assertThat(fast.getDelayedLoss())
        .isCloseTo(computeServedLoss(fastJob, labels, delaySteps), within(0.15));
  }

  @Test
  void evaluatesABurstOfLabelsWithTheModelFromBeforeIt() {
    Job job = JobFile.parseText("features: [{name: x}]\n" + OPTIMIZERS);
    Comparison comparison = new Comparison(job, new Learner(job).createInitialModel(), 0);
    OptionalLong delayNanos = OptionalLong.of(Duration.ofHours(1).toNanos());
    for (int step = 0; step < 100; step++) {
      comparison.trainOnRows(createRows(drawLabels(1)), delayNanos, step * STEP_NANOS);
    }
    assertThat(comparison.listLosses().getLast().getDelayedLoss()).isNaN();

    for (int step = 0; step < 100; step++) {
      comparison.trainOnRows(
          createRows(drawLabels(0)), delayNanos, Duration.ofHours(2).toNanos() + step * STEP_NANOS);
    }

    // The first burst has taught it the opposite label. The initial model would have 0.69.
    assertThat(comparison.listLosses().getLast().getDelayedLoss()).isGreaterThan(4);
  }

  /**
   * Returns the mean log loss if each micro-batch is scored {@code delaySteps} before it trains.
   */
  private static double computeServedLoss(Job job, List<double[]> labels, int delaySteps) {
    ReferenceRun run = new ReferenceRun(job);
    double sum = 0;
    for (int step = 0; step + delaySteps < labels.size(); step++) {
      ByteBuffer stepLabels = LittleEndian.encodeDoubles(labels.get(step));
      double prediction = run.processBatch(createFeatures(), stepLabels, ByteBuffer.allocate(0))[0];
      for (double label : labels.get(step + delaySteps)) {
        sum += job.loss().computeError(label, prediction);
      }
    }
    return sum / ROW_COUNT / (labels.size() - delaySteps);
  }

  private double[] drawLabels(double labelRate) {
    return random.doubles(ROW_COUNT).map(value -> value < labelRate ? 1 : 0).toArray();
  }

  private static ByteBuffer createFeatures() {
    return LittleEndian.encodeDoubles(IntStream.range(0, ROW_COUNT).mapToDouble(_ -> 1).toArray());
  }

  private static PackedRows createRows(double[] labels) {
    return PackedRows.newBuilder()
        .setRowCount(ROW_COUNT)
        .setFeatures(ByteString.copyFrom(createFeatures()))
        .setLabels(ByteString.copyFrom(LittleEndian.encodeDoubles(labels)))
        .build();
  }
}
