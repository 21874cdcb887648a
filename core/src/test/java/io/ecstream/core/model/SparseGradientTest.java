package io.ecstream.core.model;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.List;
import org.junit.jupiter.api.Test;

class SparseGradientTest {
  private static final Job JOB = Job.withDefaults(List.of(Feature.createHashed("customer", 0)));

  /** A node keeps the learners of earlier jobs, and one for each challenger. */
  @Test
  void allLearnersOfAThreadUseOneInstance() {
    SparseGradient gradient = SparseGradient.getForCurrentThread();
    for (Learner learner : List.of(new Learner(JOB), new Learner(JOB))) {
      gradient.reset(1);

      var _ =
          learner.updateModel(
              learner.createInitialModel(),
              allocateDoubles(1),
              allocateDoubles(1),
              allocateDoubles(0));

      assertThat(gradient.getCount()).isEqualTo(1);
    }
  }

  private static ByteBuffer allocateDoubles(int count) {
    return ByteBuffer.allocate(count * Double.BYTES).order(ByteOrder.LITTLE_ENDIAN);
  }
}
