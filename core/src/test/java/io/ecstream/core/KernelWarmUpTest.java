package io.ecstream.core;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.ecstream.core.coding.ErasureCode;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Loss;
import io.ecstream.core.model.OptimizerSettings;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class KernelWarmUpTest {
  @ParameterizedTest
  @CsvSource({
    "1, 1, 2, SQUARED",
    "40, 8, 2, LOGISTIC",
    "13, 8, 0, LOGISTIC",
    "1000, 16, 4, SQUARED"
  })
  void acceptsEveryShapeOfJobAndCode(int featureCount, int dataCount, int parityCount, Loss loss) {
    Job job = Fixtures.createJob(featureCount, loss, OptimizerSettings.DEFAULTS);
    assertWarmsUp(job, ErasureCode.of(dataCount, parityCount));
  }

  @Test
  void acceptsHashedColumns() {
    assertWarmsUp(
        Job.withDefaults(List.of(Feature.createHashed("a", 0), Feature.createHashed("b", 2))),
        ErasureCode.of(2, 1));
  }

  private static void assertWarmsUp(Job job, ErasureCode code) {
    assertThatCode(
            () -> {
              KernelWarmUp.warmUpEncoder(job, code);
              KernelWarmUp.warmUpProcessor(job, code);
              KernelWarmUp.warmUpDecoder(job, code);
            })
        .doesNotThrowAnyException();
  }
}
