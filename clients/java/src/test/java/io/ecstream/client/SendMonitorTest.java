package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SendMonitorTest {
  private static final long SECOND_NANOS = 1_000_000_000;

  private final SendMonitor monitor = new SendMonitor();

  @Test
  void aLinkIsSlowOnlyWhileItTakesBytesOfAnOldBacklog() {
    monitor.recordWrite(1 << 20, false, 0);
    monitor.recordWrite(1 << 20, false, SECOND_NANOS / 10);
    assertThat(monitor.isLinkSlow(2 * SECOND_NANOS)).as("a paused peer").isFalse();

    monitor.recordWrite(1 << 20, false, 3 * SECOND_NANOS);

    assertThat(monitor.isLinkSlow(12 * SECOND_NANOS)).isTrue();
    assertThat(monitor.isLinkSlow(14 * SECOND_NANOS)).isFalse();
  }

  @Test
  void smallWritesThatTheKernelOnlyBuffersAreNoProgress() {
    monitor.recordWrite(100, true, 0);
    monitor.recordWrite(100, true, SECOND_NANOS);

    assertThat(monitor.getBulkWriteCount()).isZero();
    assertThat(monitor.isLinkSlow(SECOND_NANOS)).isFalse();
  }

  @Test
  void congestionEndsWhenTheSocketHasTakenEverything() {
    monitor.recordMessage(2 << 20);
    monitor.recordWrite(1 << 16, false, 0);
    assertThat(monitor.isCongested()).isTrue();

    monitor.recordWrite(1 << 16, true, 0);

    assertThat(monitor.isCongested()).isFalse();
  }
}
