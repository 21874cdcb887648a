package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class SendMonitorTest {
  private final SendMonitor monitor = new SendMonitor(Runnable::run);

  @Test
  void smallWritesThatTheKernelOnlyBuffersAreNoProgress() {
    monitor.recordWrite(100, true);
    monitor.recordWrite(100, true);

    assertThat(monitor.getBulkWriteCount()).isZero();
    assertThat(monitor.hasBacklog()).isFalse();
  }
}
