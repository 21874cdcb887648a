package io.ecstream.bench.measure;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Test;

class NodeCountersTest {
  private static final String SERIES = "bytes_total";

  private final NodeCounters counters = new NodeCounters();

  @Test
  void sumsIncreasesOverARestart() {
    addValues(1000, 1400, 30, 50);
    assertThat(counters.getIncreases()).containsEntry(SERIES, 450.0);
  }

  @Test
  void rateCoversOnlyItsPeriod() {
    addValues(0, 900);
    counters.extendRatePeriod(1_000_000_000L);
    assertThat(counters.getRate(SERIES)).isNaN();
    addValues(1000);
    counters.extendRatePeriod(3_000_000_000L);
    addValues(5000);
    assertThat(counters.getRate(SERIES)).isEqualTo(50);
  }

  private void addValues(double... values) {
    for (double value : values) {
      counters.addSnapshot(new MetricsSnapshot(Map.of(SERIES, value)));
    }
  }
}
