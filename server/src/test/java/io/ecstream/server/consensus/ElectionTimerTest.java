package io.ecstream.server.consensus;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ElectionTimerTest {
  private final ElectionTimer timer = new ElectionTimer(0);

  @Test
  void doublesTheTimeoutWithEachFurtherElectionAndHalvesItAfterASecond() {
    for (long expectedMillis : new long[] {30, 60, 120, 240, 480, 960, 960}) {
      timer.recordElection(0);

      assertThat(timer.getTimeoutNanos(0)).isEqualTo(expectedMillis * 1_000_000);
    }
    assertThat(timer.getTimeoutNanos(1_000_000_000)).isEqualTo(480_000_000);
  }
}
