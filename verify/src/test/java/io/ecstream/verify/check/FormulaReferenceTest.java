package io.ecstream.verify.check;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.verify.workload.SyntheticData;
import io.ecstream.verify.workload.Workload;
import java.util.stream.LongStream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

class FormulaReferenceTest {
  private static final int BATCH_EVENTS = 500;
  private static final int BATCH_COUNT = 800;

  @ParameterizedTest
  @EnumSource
  void learnsAndAgreesWithTheLearnerUnderClippingAndWeightDecay(SyntheticData data) {
    Job defaults = data.createJob(12);
    OptimizerSettings optimizer =
        new OptimizerSettings(OptimizerSettings.Type.SGD, 2e-4, 0, 1e-3, 3);
    Job job =
        new Job(
            defaults.features(),
            defaults.initialWeights(),
            0.5,
            Loss.LOGISTIC,
            optimizer,
            BATCH_EVENTS);
    Workload workload = new Workload(job, data, 1, 1);
    StartState start = StartState.createInitial(job);
    Reference formula = ReferenceKind.FORMULA.createReference(workload, start);
    Reference exact = ReferenceKind.EXACT.createReference(workload, start);
    double maxRelativeError = 0;
    double meanLoss = 0;
    double meanLabel = 0;
    int eventCount = BATCH_COUNT * BATCH_EVENTS;
    for (long firstId = 0; firstId < eventCount; firstId += BATCH_EVENTS) {
      long[] eventIds = LongStream.range(firstId, firstId + BATCH_EVENTS).toArray();
      double[] actual = formula.processBatch(eventIds);
      double[] expected = exact.processBatch(eventIds);
      for (int row = 0; row < BATCH_EVENTS; row++) {
        maxRelativeError = Math.max(maxRelativeError, Math.abs(actual[row] / expected[row] - 1));
        double label = workload.getLabel(workload.getRowIndex(eventIds[row]));
        meanLoss += Loss.LOGISTIC.computeError(label, actual[row]) / eventCount;
        meanLabel += label / eventCount;
      }
    }
    assertThat(maxRelativeError).isLessThan(1e-11);
    double baseRateLoss =
        -meanLabel * Math.log(meanLabel) - (1 - meanLabel) * Math.log(1 - meanLabel);
    assertThat(meanLoss).isLessThan(0.9 * baseRateLoss);
  }
}
