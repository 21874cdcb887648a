package io.ecstream.server.scoring;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.runtime.StageTimers;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class TaskTimesTest {
  @Test
  void noStageTimeIsNegativeIfTheRepliesPrecedeTheModel() {
    MeterRegistry registry = new SimpleMeterRegistry();
    TaskTimes times = new TaskTimes(0);
    times.recordDispatch(10);
    times.recordDecodeStart(30);
    times.recordModelSent(50);
    times.recordStageTimes(new StageTimers(registry), 70);

    // Micrometer logs a stack trace for a negative time, and does not count it.
    assertThat(registry.get(StageTimers.STAGE_METRIC).timers())
        .allMatch(timer -> timer.count() == 1)
        .extracting(timer -> timer.totalTime(TimeUnit.NANOSECONDS))
        .containsExactlyInAnyOrder(10.0, 20.0, 0.0, 40.0);
  }
}
