package io.ecstream.core.plan;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalStateException;

import io.ecstream.core.plan.DependenceScheduler.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import org.junit.jupiter.api.Test;

class DependenceSchedulerTest {
  private final DependenceScheduler<Integer> scheduler = new DependenceScheduler<>();

  @Test
  void startsIndependentPredictionsTogetherAndWaitsOnlyForUpdates() {
    scheduler.submitStep(Tag.PREDICT, 0);
    scheduler.submitStep(Tag.PREDICT, 1);
    scheduler.submitStep(Tag.UPDATE, 1);
    scheduler.submitStep(Tag.PREDICT, 2);

    assertThat(scheduler.startNextStep()).isEqualTo(new Step<>(Tag.PREDICT, 0));
    assertThat(scheduler.startNextStep()).isEqualTo(new Step<>(Tag.PREDICT, 1));
    assertThat(scheduler.startNextStep()).isEqualTo(new Step<>(Tag.UPDATE, 1));
    assertThat(scheduler.startNextStep()).isNull();
    scheduler.completeUpdate();
    assertThat(scheduler.startNextStep()).isEqualTo(new Step<>(Tag.PREDICT, 2));
    assertThatIllegalStateException().isThrownBy(scheduler::completeUpdate);
  }

  @Test
  void givesEveryPredictionItsSequentialVersionUnderAnyTiming() {
    SplittableRandom random = new SplittableRandom(1);
    List<Integer> expectedVersions = new ArrayList<>();
    List<Integer> actualVersions = new ArrayList<>();
    int submittedUpdateCount = 0;
    int version = 0;
    while (actualVersions.size() < 2000) {
      int action = random.nextInt(4);
      if (action == 0) {
        scheduler.submitStep(Tag.PREDICT, expectedVersions.size());
        expectedVersions.add(submittedUpdateCount);
        if (random.nextBoolean()) {
          scheduler.submitStep(Tag.UPDATE, expectedVersions.size() - 1);
          submittedUpdateCount++;
        }
      } else if (action == 1 && scheduler.findRunningUpdate() != null) {
        scheduler.completeUpdate();
        version++;
      } else {
        Step<Integer> step = scheduler.startNextStep();
        if (step != null && step.tag() == Tag.PREDICT) {
          actualVersions.add(version);
        }
      }
    }
    assertThat(actualVersions).isEqualTo(expectedVersions.subList(0, 2000));
  }
}
