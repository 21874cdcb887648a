package io.ecstream.bench.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import io.ecstream.core.model.Job;
import java.nio.charset.StandardCharsets;
import java.util.Arrays;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
  private static final Job JOB = Workload.createJob(4);

  @Test
  void eventsDependOnlyOnSeedAndEventId() {
    assertThat(EventGenerator.generateEvents(new Workload(JOB, 1, 0.5), 77, 100))
        .isEqualTo(EventGenerator.generateEvents(new Workload(JOB, 1, 0.5), 77, 100))
        .isNotEqualTo(EventGenerator.generateEvents(new Workload(JOB, 2, 0.5), 77, 100));
  }

  @Test
  void rowsDoNotRepeatAndUseTheirWholeMantissa() {
    Workload workload = new Workload(JOB, 1, 0);
    Set<List<Double>> rows = new HashSet<>();
    double[] row = new double[4];
    int oddMantissaCount = 0;
    for (int index = 0; index < 200_000; index++) {
      workload.fillRow(EventIds.createEventId(index % 4, index / 4), row);
      rows.add(Arrays.stream(row).boxed().toList());
      oddMantissaCount += (int) (Double.doubleToRawLongBits(row[0]) & 1);
    }
    assertThat(rows.size()).isEqualTo(200_000);
    assertThat(oddMantissaCount).isBetween(90_000, 110_000);
  }

  @Test
  void streamsFollowZipfsLaw() {
    Workload workload = new Workload(JOB, 1, 0);
    Map<String, Long> counts =
        LongStream.range(0, 3_000_000)
            .mapToObj(
                eventId -> new String(workload.getStreamName(eventId), StandardCharsets.UTF_8))
            .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
    assertThat(counts.size()).isEqualTo(10_000);
    assertThat(counts.get("lane-0")).isCloseTo(306_500, within(3000L));
    assertThat(counts.get("lane-9")).isCloseTo(30_650, within(1000L));
  }

  @Test
  void labelsHaveTheRequestedShareAndBothValues() {
    Workload workload = new Workload(JOB, 1, 0.02);
    double[] labels =
        LongStream.range(0, 500_000)
            .mapToDouble(workload::getLabel)
            .filter(label -> !Double.isNaN(label))
            .toArray();
    assertThat(labels.length).isCloseTo(10_000, within(400));
    assertThat(Arrays.stream(labels).distinct().toArray()).containsExactlyInAnyOrder(0, 1);
  }
}
