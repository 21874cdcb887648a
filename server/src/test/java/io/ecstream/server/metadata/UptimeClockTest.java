package io.ecstream.server.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.wire.Checkpoint;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class UptimeClockTest {
  @Test
  void startsAtZeroInANewCluster() {
    assertThat(new UptimeClock().readMillis(Checkpoint.getDefaultInstance(), 0)).isZero();
  }

  /** Within the first 10 minutes, a time before every kept version would select version 0. */
  @Test
  void startsAfterTheFirstSaveIntervalAtACheckpointWithoutTime() {
    Checkpoint checkpoint = Checkpoint.newBuilder().setNextBatch(40).build();

    assertThat(new UptimeClock().readMillis(checkpoint, 0))
        .isGreaterThan(Duration.ofMinutes(10).toMillis());
  }
}
