package io.ecstream.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.simulation.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class SlowLinkDetectorTest {
  private static final List<String> NODE_IDS = List.of("a", "b", "c");

  private final Scheduler scheduler = new Scheduler();
  private final List<SlowLinkDetector> detectors = new ArrayList<>();

  @ParameterizedTest
  @CsvSource({
    "100, 1, 1, a",
    "1, 900, 20, b",
    "40, 1, 1, ''",
    "200, 200, 200, ''",
    "200, 200, 1, ''",
    "200, 1, 99000, ''"
  })
  void reportsOnlyTheControllerWithoutWhichAMajorityIsFaster(
      long firstDelayMillis, long secondDelayMillis, long thirdDelayMillis, String expectedId) {
    addDetector("a", firstDelayMillis);
    addDetector("b", secondDelayMillis);
    addDetector("c", thirdDelayMillis);
    Set<String> slowIds = new TreeSet<>();

    for (int step = 0; step < 300; step++) {
      for (int index = 0; index < detectors.size(); index++) {
        detectors.get(index).poll(scheduler.getNowNanos());
        if (detectors.get(index).isSlowerThanPeers()) {
          slowIds.add(NODE_IDS.get(index));
        }
      }
      scheduler.runFor(Duration.ofMillis(10));
    }

    assertThat(String.join("", slowIds)).isEqualTo(expectedId);
  }

  private void addDetector(String nodeId, long sendDelayMillis) {
    detectors.add(
        new SlowLinkDetector(
            NODE_IDS.stream().filter(id -> !id.equals(nodeId)).toList(),
            (peerId, probe) ->
                scheduler.schedule(
                    sendDelayMillis * 1_000_000,
                    () ->
                        detectors
                            .get(NODE_IDS.indexOf(peerId))
                            .handleProbe(nodeId, probe, scheduler.getNowNanos()))));
  }
}
