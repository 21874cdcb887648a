package io.ecstream.bench.run;

import static java.util.concurrent.TimeUnit.NANOSECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;
import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class FaultScheduleTest {
  /** The first failure is at 1 s of 13 s. */
  @ParameterizedTest
  @CsvSource({
    "    ,     , 0, fail#0@1",
    "PT3S,     , 0, fail#0@1 rejoin@3",
    "PT3S, PT4S, 0, fail#0@1 rejoin@3 fail#1@5 rejoin@7 fail#2@9 rejoin@11",
    "PT3S, PT5S, 0, fail#0@1 rejoin@3 fail#1@6 rejoin@8",
    "PT3S, PT4S, 3, fail#0@1 rejoin@3 fail#1@7 rejoin@9",
    "PT3S, PT4S, 7, fail#0@1 rejoin@3"
  })
  void repeatsAFailureAfterItsPeriodAndTheReconnection(
      @Nullable Duration rejoinTime,
      @Nullable Duration period,
      int rejoinSeconds,
      String expectedActions)
      throws Exception {
    List<String> actions = new ArrayList<>();
    FaultSchedule.runFaults(
        new FaultSpec(
            FaultSpec.Kind.PAUSE, 1, List.of(), Duration.ofSeconds(1), rejoinTime, period),
        Duration.ofSeconds(13),
        new FaultSchedule.Target() {
          @Override
          public void failNodesAt(long timeNanos, int failureIndex) {
            actions.add("fail#" + failureIndex + "@" + NANOSECONDS.toSeconds(timeNanos));
          }

          @Override
          public long rejoinNodesAt(long timeNanos) {
            actions.add("rejoin@" + NANOSECONDS.toSeconds(timeNanos));
            return timeNanos + SECONDS.toNanos(rejoinSeconds);
          }
        });

    assertThat(String.join(" ", actions)).isEqualTo(expectedActions);
  }
}
