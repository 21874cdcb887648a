package io.ecstream.server.api;

import static io.ecstream.server.api.ProgressReporter.INTERVAL_NANOS;
import static io.ecstream.server.api.ProgressReporter.MIN_REPORTED_BYTES;
import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Context;
import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class ProgressReporterTest {
  private final List<String> reports = new ArrayList<>();
  private long nowNanos;
  private final ProgressReporter reporter = new ProgressReporter(() -> nowNanos);
  private final EmbeddedChannel channel = new EmbeddedChannel(reporter);

  @Test
  void reportsOncePerIntervalToTheOldestOpenCall() {
    Context.CancellableContext firstCall = Context.ROOT.withCancellation();
    firstCall.run(() -> reporter.addHandler(() -> reports.add("first")));
    reporter.addHandler(() -> reports.add("second"));

    receivePackets(5, MIN_REPORTED_BYTES);
    firstCall.close();
    receivePackets(2, MIN_REPORTED_BYTES);

    assertThat(reports).containsExactly("first", "first", "second");
  }

  @Test
  void reportsNeitherPromptMessagesNorPings() {
    reporter.addHandler(() -> reports.add("first"));

    for (int count = 0; count < 10; count++) {
      receivePackets(2, MIN_REPORTED_BYTES);
      reporter.recordMessageEnd();
    }
    receivePackets(20, 40);

    assertThat(reports).isEmpty();
  }

  private void receivePackets(int packetCount, int packetBytes) {
    for (int count = 0; count < packetCount; count++) {
      nowNanos += INTERVAL_NANOS / 2;
      channel.writeInbound(Unpooled.wrappedBuffer(new byte[packetBytes]));
    }
  }
}
