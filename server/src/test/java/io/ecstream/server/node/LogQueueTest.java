package io.ecstream.server.node;

import static io.ecstream.server.transport.SocketFixtures.TIMEOUT;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.ByteArrayOutputStream;
import java.io.OutputStream;
import java.io.PrintStream;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LogQueueTest {
  private static final int LINE_BYTES = 128;

  @Test
  void aBlockedLogDropsWholeLinesAndReportsTheirNumber() throws InterruptedException {
    CompletableFuture<Void> readerStart = new CompletableFuture<>();
    ByteArrayOutputStream written = new ByteArrayOutputStream();
    OutputStream log =
        new OutputStream() {
          @Override
          public void write(int value) {
            readerStart.join();
            written.write(value);
          }
        };
    LogQueue queue = LogQueue.startWriter(new PrintStream(log, false, UTF_8));
    MeterRegistry registry = new SimpleMeterRegistry();
    queue.registerMeters(registry);
    int queuedCount = LogQueue.CAPACITY_BYTES / LINE_BYTES;
    List<String> lines =
        IntStream.range(0, queuedCount + 7).mapToObj(index -> "%127d".formatted(index)).toList();

    lines.forEach(new PrintStream(queue, false, UTF_8)::println);
    queue.waitUntilWritten(Duration.ofMillis(1));

    assertThat(written.size()).isZero();
    assertThat(registry.get("ecstream.log.dropped.lines").functionCounter().count()).isEqualTo(7);

    readerStart.complete(null);
    queue.waitUntilWritten(TIMEOUT);

    assertThat(written.toString(UTF_8))
        .isEqualTo(
            String.join("\n", lines.subList(0, queuedCount))
                + "\nWARN Dropped 7 log lines, because standard error was not read\n");
  }
}
