package io.ecstream.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import com.google.common.util.concurrent.Uninterruptibles;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.Metadata;
import io.grpc.Status;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(60)
class NodeChannelsTest {
  /** gRPC closes the listener only once it has released the buffers of the unread responses. */
  @Test
  void cancelsACallWithUnreadResponsesAfterItsConnectionHasClosed() throws Exception {
    try (FakeSink sink = new FakeSink()) {
      sink.endOffset = Long.MAX_VALUE;
      sink.start();
      ClientConfig config = new ClientConfig(List.of(), List.of(sink.getAddress()));
      try (NodeChannels channels = new NodeChannels("sink", config.sinkAddresses(), config)) {
        CompletableFuture<Status> closeStatus = new CompletableFuture<>();
        var call = channels.createCall(0, ResultsGrpc.getSubscribeMethod(), CallOptions.DEFAULT);
        call.start(
            new ClientCall.Listener<>() {
              @Override
              public void onClose(Status status, Metadata trailers) {
                closeStatus.complete(status);
              }
            },
            new Metadata());
        call.sendMessage(SubscribeRequest.newBuilder().setSubscription("default").build());
        call.halfClose();
        await().atMost(Duration.ofSeconds(30)).until(() -> sink.sentEventCount.get() >= 10_000);
        sink.kill();
        await().during(Duration.ofMillis(300)).until(() -> !channels.isConnected(0));

        channels.execute(() -> channels.cancelCall(call, "test"));

        assertThat(closeStatus).succeedsWithin(Duration.ofSeconds(20));
      }
    }
  }

  /** A producer would add the second index at each tick, and remove it at each list of sources. */
  @Test
  void aRepeatedAddressHasOneIndex() throws Exception {
    try (FakeSink sink = new FakeSink()) {
      sink.start();
      String address = sink.getAddress();
      ClientConfig config = new ClientConfig(List.of(), List.of(address, address));
      try (NodeChannels channels = new NodeChannels("sink", config.sinkAddresses(), config)) {
        assertThat(channels.listNodeIndexes()).containsExactly(channels.getNodeIndex(address));
      }
    }
  }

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
