package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NodeChannelsTest {
  @Test
  void aPauseOfTheClientDoesNotCountAsInactivity() throws Exception {
    try (FakeSink sink = new FakeSink()) {
      sink.start();
      ClientConfig config = new ClientConfig(List.of(), List.of(sink.getAddress()));
      try (NodeChannels channels = new NodeChannels("sink", config.sinkAddresses(), config)) {
        List<Long> tickMillis = new CopyOnWriteArrayList<>();
        channels.setTickListener(
            () -> {
              tickMillis.add(channels.getClockMillis());
              if (tickMillis.size() == 2) {
                Uninterruptibles.sleepUninterruptibly(Duration.ofMillis(300));
              }
            });
        await().until(() -> tickMillis.size() > 2);

        assertThat(tickMillis.get(2) - tickMillis.get(1)).isBetween(1L, 35L);
      }
    }
  }
}
