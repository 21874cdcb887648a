package io.ecstream.cli.job;

import static org.assertj.core.api.Assertions.assertThatCode;

import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.testing.ExpectedFailure;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class WideJobUpdateTest {
  @Test
  @ExpectedFailure("an update that removes features of a job of over 1,048 cannot be undone")
  void anUpdateThatRemovesFeaturesCanBeUndone() {
    Job wideJob = createJob(1100);
    Job narrowJob = createJob(2);
    wideJob.validateSuccessor(narrowJob);

    assertThatCode(() -> narrowJob.validateSuccessor(wideJob)).doesNotThrowAnyException();
  }

  private static Job createJob(int featureCount) {
    return Job.withDefaults(
        IntStream.range(0, featureCount)
            .mapToObj(index -> new Feature("x" + index, 0, 1))
            .toList());
  }
}
