package io.ecstream.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.ecstream.client.ClientConfig;
import io.ecstream.client.ClientException;
import io.ecstream.client.Event;
import io.ecstream.client.Producer;
import io.ecstream.client.Subscriber;
import io.ecstream.launcher.ClientConfigs;
import io.ecstream.protocol.v1.IngestGrpc;
import io.ecstream.protocol.v1.ProduceResponse;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Grpc;
import io.grpc.InsecureChannelCredentials;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CountDownLatch;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.extension.RegisterExtension;

/** A client beyond a limit fails when it opens, and the open ones keep working. */
@Timeout(120)
@Tag("process")
class ClientLimitsTest {
  /** Of producers without the heartbeat header, as those of 0.4.0. */
  private static final int MAX_PRODUCER_COUNT = 2048;

  private static final int CALLS_PER_CONNECTION = 512;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  @RegisterExtension private static final SmallCluster CLUSTER = new SmallCluster();

  /** Its timeout exceeds that of the tests, so a refusal that is retried fails them. */
  private final ClientConfig config =
      ClientConfigs.create(CLUSTER.getCluster().getConfig()).withTimeout(Duration.ofMinutes(10));

  @Test
  void refusesAProducerBeyondTheLimit() throws InterruptedException {
    List<ManagedChannel> channels = new ArrayList<>();
    try (Producer producer = Producer.open(config, "first")) {
      for (String address : config.sourceAddresses()) {
        for (int count = 0; count < MAX_PRODUCER_COUNT; count += CALLS_PER_CONNECTION) {
          channels.add(
              Grpc.newChannelBuilder(address, InsecureChannelCredentials.create()).build());
          openProduceCalls(channels.getLast());
        }
      }

      assertThatThrownBy(() -> Producer.open(config, "first"))
          .isInstanceOf(ClientException.class)
          .hasMessageContaining("a source allows 16384 open producers");

      channels.forEach(ManagedChannel::shutdownNow);
      assertThat(producer.send(Event.createUnlabelled("stream", 0, 1, 2))).succeedsWithin(TIMEOUT);
    } finally {
      channels.forEach(ManagedChannel::shutdownNow);
    }
  }

  @Test
  void refusesASubscriberBeyondTheLimit() {
    List<Subscriber> subscribers = new ArrayList<>();
    try {
      assertThatThrownBy(
              () -> {
                while (true) {
                  subscribers.add(Subscriber.open(config, "default"));
                }
              })
          .isInstanceOf(ClientException.class)
          .hasMessageMatching(".*allows \\d+ subscribers without a filter.*");
    } finally {
      subscribers.forEach(Subscriber::close);
    }
  }

  /** Returns once each call has a heartbeat. */
  private static void openProduceCalls(ManagedChannel channel) throws InterruptedException {
    CountDownLatch pendingCalls = new CountDownLatch(CALLS_PER_CONNECTION);
    for (int index = 0; index < CALLS_PER_CONNECTION; index++) {
      var call = channel.newCall(IngestGrpc.getProduceMethod(), CallOptions.DEFAULT);
      call.start(
          new ClientCall.Listener<>() {
            @Override
            public void onMessage(ProduceResponse response) {
              pendingCalls.countDown();
            }
          },
          new Metadata());
      call.request(1);
    }
    pendingCalls.await();
  }
}
