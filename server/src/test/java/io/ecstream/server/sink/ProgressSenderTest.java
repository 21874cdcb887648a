package io.ecstream.server.sink;

import static io.ecstream.server.runtime.Timeouts.SINK_PROGRESS_INTERVAL_NANOS;
import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.server.runtime.RecordingNetwork;
import io.ecstream.server.wire.SinkProgress;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** The reports to a source of a cluster with 16 of them. */
final class ProgressSenderTest {
  private static final String SOURCE_ID = "source-0";

  private final RecordingNetwork network = new RecordingNetwork();
  private final ProgressSender sender = new ProgressSender(network, () -> List.of(SOURCE_ID));
  private final SinkProgress.Builder report = SinkProgress.newBuilder().setWindowBatches(100);
  private long nowNanos;

  @BeforeEach
  void becomeIdle() {
    sender.scaleInterval(16);
    sender.sendNow(report.build(), nowNanos);
    assertThat(pollSender(3, 0)).containsExactly(90, 300);
  }

  @Test
  void repeatsAnIdleReportEvery100Millis() {
    assertThat(pollSender(20, 0)).containsExactly(300, 300);
  }

  @Test
  void reportsWorkEvery30MillisWithAShorterTimeout() {
    assertThat(pollSender(9, 50)).containsExactly(90, 90, 90);
  }

  @Test
  void reportsAtOnceWhenHalfOfTheWindowIsUsed() {
    assertThat(pollSender(1, 51)).containsExactly(90);
  }

  @Test
  void reportsANewSuspicionAtOnce() {
    report.addSuspectedIds("processor-0");

    assertThat(pollSender(2, 0)).hasSize(1);
  }

  /** Returns the timeouts, in milliseconds, of the sent reports. */
  private List<Integer> pollSender(int intervalCount, long endBatch) {
    for (int index = 0; index < intervalCount; index++) {
      nowNanos += SINK_PROGRESS_INTERVAL_NANOS;
      sender.sendIfDue(report.build(), endBatch, nowNanos);
    }
    return network.takeMessages(SOURCE_ID).stream()
        .map(message -> message.getSinkProgress().getTimeoutMillis())
        .toList();
  }
}
