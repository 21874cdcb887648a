package io.ecstream.verify.workload;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.protobuf.ByteString;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.core.numeric.LittleEndian;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.PackedEvents;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WorkloadTest {
  private static final Job JOB = Workload.createJob(4);

  @Test
  void eventsDependOnlyOnSeedAndEventId() {
    assertThat(EventGenerator.generateEvents(new Workload(JOB, 1, 0.5), 77, 100))
        .isEqualTo(EventGenerator.generateEvents(new Workload(JOB, 1, 0.5), 77, 100))
        .isNotEqualTo(EventGenerator.generateEvents(new Workload(JOB, 2, 0.5), 77, 100));
  }

  @Test
  void eventsDoNotDependOnRequestBoundariesAtTheEndOfThePool() {
    Workload workload = new Workload(JOB, 1, 0.5);
    long firstEventId = workload.getRowCount() - 30L;
    EventColumns events = EventGenerator.generateEvents(workload, firstEventId, 100);
    for (int index = 0; index < 100; index++) {
      assertThat(Columns.sliceEvents(events, index, 1))
          .isEqualTo(EventGenerator.generateEvents(workload, firstEventId + index, 1));
    }
  }

  @Test
  void gaussianValuesOfProducersDifferAndUseTheirWholeMantissa() {
    Workload workload = new Workload(Workload.createJob(1), 1, 0);
    long[] valueBits =
        IntStream.range(0, 4)
            .mapToObj(
                producer ->
                    EventGenerator.generateEvents(
                        workload, EventIds.createEventId(producer, 0), 50_000))
            .flatMapToDouble(events -> Arrays.stream(decodeColumn(events.getFeatures())))
            .mapToLong(Double::doubleToRawLongBits)
            .distinct()
            .toArray();
    assertThat(valueBits.length).isEqualTo(200_000);
    assertThat(Arrays.stream(valueBits).map(bits -> bits & 1).sum()).isBetween(90_000L, 110_000L);
  }

  @Test
  void freightJobStandardizesRowsWithMissingValuesAndNegativeZeros() {
    Job job = SyntheticData.FREIGHT.createJob(40);
    double[] values = decodeColumn(SyntheticData.FREIGHT.createRows(job, 1, 20_000).getFeatures());
    assertThat(Arrays.stream(values).filter(Double::isNaN).count()).isPositive();
    assertThat(Arrays.stream(values).filter(value -> Double.compare(value, -0.0) == 0).count())
        .isPositive();
    for (Feature feature : job.features()) {
      int column = job.features().indexOf(feature);
      double meanSquare =
          IntStream.range(0, 20_000)
              .mapToDouble(row -> (values[row * 40 + column] - feature.offset()) / feature.scale())
              .filter(value -> !Double.isNaN(value))
              .map(value -> value * value)
              .average()
              .orElseThrow();
      assertThat(meanSquare).as(feature.name()).isBetween(0.4, 2.5);
    }
  }

  @ParameterizedTest
  @CsvSource({"1, 0.02", "2, 1.0"})
  void freightFeaturesPackTo70To75BytesAndWholeEventsToAbout83(long seed, double labelShare) {
    Workload workload =
        new Workload(SyntheticData.FREIGHT.createJob(40), SyntheticData.FREIGHT, seed, labelShare);
    EventColumns rows = EventGenerator.generateEvents(workload, 0, 50_000);
    for (EventColumns batch : Columns.splitEvents(rows, 500)) {
      PackedEvents packed = EventPacker.packEvents(batch);
      assertThat(packed.getFeatures().size() / 500.0).isBetween(70.0, 75.0);
      assertThat(packed.getSerializedSize() / 500.0).isBetween(80.0, 86.0);
    }
  }

  @Test
  void freightRowsHaveAtMost15FlagsAndAtLeast4FullPrecisionColumns() {
    Job job = SyntheticData.FREIGHT.createJob(40);
    double[] values = decodeColumn(SyntheticData.FREIGHT.createRows(job, 1, 2000).getFeatures());
    int flagCount = 0;
    int fullPrecisionCount = 0;
    for (int column = 0; column < 40; column++) {
      int columnIndex = column;
      double[] present =
          IntStream.range(0, 2000)
              .mapToDouble(row -> values[row * 40 + columnIndex])
              .filter(Double::isFinite)
              .toArray();
      long decimalCount =
          Arrays.stream(present).filter(value -> BigDecimal.valueOf(value).scale() <= 4).count();
      flagCount += Arrays.stream(present).distinct().count() <= 2 ? 1 : 0;
      fullPrecisionCount += decimalCount < present.length / 100 ? 1 : 0;
    }
    assertThat(flagCount).isBetween(1, 15);
    assertThat(fullPrecisionCount).isGreaterThanOrEqualTo(4);
  }

  @Test
  void streamsFollowZipfsLawAndHave12To20Bytes() {
    Workload workload = new Workload(JOB, 1, 0);
    Map<String, Long> counts =
        IntStream.range(0, workload.getRowCount())
            .mapToObj(row -> workload.viewRows(row, row + 1).getStreamNames().toStringUtf8())
            .collect(Collectors.groupingBy(name -> name, Collectors.counting()));
    assertThat(counts.keySet())
        .hasSize(10_000)
        .allMatch(name -> name.length() >= 12 && name.length() <= 20);
    List<Double> shares =
        counts.values().stream()
            .map(count -> (double) count / workload.getRowCount())
            .sorted()
            .toList()
            .reversed();
    assertThat(shares.get(0)).isCloseTo(0.1022, within(1e-4));
    assertThat(shares.get(9)).isCloseTo(0.01022, within(1e-4));
  }

  @Test
  void labelsHaveTheRequestedShareAndBothValues() {
    EventColumns events = EventGenerator.generateEvents(new Workload(JOB, 1, 0.02), 0, 500_000);
    double[] labels =
        Arrays.stream(decodeColumn(events.getLabels())).filter(Double::isFinite).toArray();
    assertThat(labels.length).isCloseTo(10_000, within(400));
    assertThat(Arrays.stream(labels).distinct().toArray()).containsExactlyInAnyOrder(0, 1);
  }

  private static double[] decodeColumn(ByteString column) {
    return LittleEndian.decodeDoubles(Columns.viewColumn(column));
  }
}
