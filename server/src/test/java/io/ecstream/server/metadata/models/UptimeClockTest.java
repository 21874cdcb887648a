package io.ecstream.server.metadata.models;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.wire.Checkpoint;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class UptimeClockTest {
  @Test
  void startsAtZeroInANewCluster() {
    assertThat(new UptimeClock().readMillis(Checkpoint.getDefaultInstance(), 0)).isZero();
  }

  /** Otherwise that checkpoint would not be saved as a periodic version. */
  @Test
  void startsAfterTheFirstSaveIntervalAtACheckpointWithoutTime() {
    Checkpoint checkpoint = Checkpoint.newBuilder().setNextBatch(40).build();

    assertThat(new UptimeClock().readMillis(checkpoint, 0))
        .isGreaterThan(Duration.ofMinutes(10).toMillis());
  }
}
