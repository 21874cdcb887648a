package io.ecstream.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.verify.workload.SendSchedule;
import java.time.Duration;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class OutputRecorderTest {
  @Test
  void countsEveryEventAfterTheWarmUpAndNeverUnderstatesLatency() {
    SendSchedule schedule = new SendSchedule(1e6, 1, Duration.ofSeconds(1), Duration.ofSeconds(1));
    long firstMeasuredId = schedule.countEventsBefore(0);
    OutputRecorder recorder = new OutputRecorder(schedule);
    recorder.recordBatch(
        2_000_000,
        LongStream.range(firstMeasuredId - 130, firstMeasuredId + 1000).toArray(),
        /* isUpdate= */ false);
    assertThat(recorder.getLatencies().getCount()).isEqualTo(1000);
    assertThat(recorder.getLatencies().getPercentileMillis(55)).isBetween(1.55, 1.65);
    assertThat(recorder.getLatencies().getPercentileMillis(100)).isEqualTo(2);
  }
}
