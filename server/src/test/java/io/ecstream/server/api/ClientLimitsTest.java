package io.ecstream.server.api;

import static org.assertj.core.api.Assertions.assertThat;
import static org.awaitility.Awaitility.await;

import io.ecstream.protocol.ClientLimits;
import io.ecstream.protocol.HeartbeatHeader;
import io.ecstream.protocol.v1.CursorUpdate;
import io.ecstream.protocol.v1.IngestGrpc;
import io.ecstream.protocol.v1.OpenProducerRequest;
import io.ecstream.protocol.v1.OpenProducerResponse;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.transport.EventLoops;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.StreamObserver;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

/** A source with 12 file descriptors, which allow 6 connections, and 4 when a client opens. */
@Timeout(120)
class ClientLimitsTest {
  private static final OpenProducerRequest NEW_PRODUCER = OpenProducerRequest.getDefaultInstance();
  private static final OpenProducerRequest CURSOR_UPDATE =
      OpenProducerRequest.newBuilder().setCursorUpdate(CursorUpdate.getDefaultInstance()).build();

  private final EventLoopGroup group = EventLoops.createGroup("test", 1);
  private final List<ManagedChannel> channels = new ArrayList<>();
  private final MemoryAccount memory = new MemoryAccount(MemoryAccount.MIN_HEAP_BYTES);
  private final Server server;
  private volatile Executor roleExecutor = Runnable::run;

  ClientLimitsTest() throws IOException {
    ConnectionLimiter connections =
        new ConnectionLimiter(
            memory, /* reservedIndexBytes= */ 0, task -> roleExecutor.execute(task), 12);
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .channelFactory(connections::createListener)
            .bossEventLoopGroup(group)
            .workerEventLoopGroup(group)
            .directExecutor()
            .intercept(new CallLimiter(/* maxSubscribeCallCount= */ 0, connections))
            .addService(new AnsweringService())
            .build()
            .start();
  }

  @AfterEach
  void stopServer() {
    channels.forEach(ManagedChannel::shutdownNow);
    server.shutdownNow();
    var _ = group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
  }

  @Test
  void refusesNewProducersBeforeItClosesConnections() {
    for (int count = 0; count < 4; count++) {
      assertThat(openProducer(openChannel(), NEW_PRODUCER).isOk()).isTrue();
    }

    Status refusal = openProducer(openChannel(), NEW_PRODUCER);

    assertThat(refusal).matches(ClientLimits::isRefusal);
    assertThat(refusal.getDescription()).contains("12 file descriptors", "4 connections", "ulimit");
    assertThat(openProducer(openChannel(), CURSOR_UPDATE).isOk()).isTrue();
    assertThat(openProducer(openChannel(), CURSOR_UPDATE).getCode())
        .isEqualTo(Status.Code.UNAVAILABLE);
    channels.subList(4, 7).forEach(ManagedChannel::shutdownNow);
    await().until(() -> openProducer(channels.getFirst(), NEW_PRODUCER).isOk());
  }

  @Test
  void refusesNewProducersAndThenConnectionsThatTheHeapCannotHold() {
    MemoryBudget clients = memory.getBudget(MemoryUse.CLIENTS);
    ManagedChannel channel = openChannel();
    assertThat(openProducer(channel, NEW_PRODUCER).isOk()).isTrue();
    long allowanceBytes = memory.getCapacityBytes();
    clients.addBytes(allowanceBytes * 2 / 3);

    Status refusal = openProducer(channel, NEW_PRODUCER);

    assertThat(refusal).matches(ClientLimits::isRefusal);
    assertThat(refusal.getDescription()).contains("heap", "-Xmx");
    assertThat(openProducer(openChannel(), CURSOR_UPDATE).isOk()).isTrue();
    clients.addBytes(allowanceBytes / 3);
    assertThat(openProducer(openChannel(), CURSOR_UPDATE).getCode())
        .isEqualTo(Status.Code.UNAVAILABLE);
    channels.forEach(ManagedChannel::shutdownNow);
    await().until(() -> clients.getUsedBytes() == allowanceBytes * 2 / 3 + allowanceBytes / 3);
  }

  @Test
  void aGrownStateRefusesOnlyNewClientsBeyondTheGuaranteedSubscribers() {
    memory.getBudget(MemoryUse.TABLES).addBytes(memory.getCapacityBytes());
    memory.getBudget(MemoryUse.CLIENTS).addBytes(4096 * (15 << 10));
    assertThat(openProducer(openChannel(), NEW_PRODUCER).isOk()).isTrue();

    memory.getBudget(MemoryUse.CLIENTS).addBytes(32 << 20);

    assertThat(openProducer(openChannel(), NEW_PRODUCER)).matches(ClientLimits::isRefusal);
    assertThat(openProducer(openChannel(), CURSOR_UPDATE).isOk()).isTrue();
  }

  @Test
  void aCancelledCallAndItsConnectionStayChargedUntilAStalledRoleHasRunItsTasks() {
    Queue<Runnable> roleTasks = new ConcurrentLinkedQueue<>();
    roleExecutor = roleTasks::add;
    startCalls(openChannel(), 3, true);
    long usedBytes = memory.getUsedBytes();

    channels.getFirst().shutdownNow();

    await().until(() -> roleTasks.size() == 3 + 1);
    assertThat(memory.getUsedBytes()).isPositive().isEqualTo(usedBytes);
    roleTasks.forEach(Runnable::run);
    assertThat(memory.getUsedBytes()).isZero();
  }

  /** The 2,047 calls without the header count as eight each. */
  @Test
  void refusesANewProducerAt16384CallsButNotTheCallOfAnOpenOne() {
    ManagedChannel channel = openChannel();
    startCalls(channel, 2047, false);
    startCalls(channel, 7, true);
    assertThat(openProducer(channel, NEW_PRODUCER).isOk()).isTrue();
    startCalls(channel, 1, true);

    Status refusal = openProducer(channel, NEW_PRODUCER);

    assertThat(refusal).matches(ClientLimits::isRefusal);
    assertThat(refusal.getDescription()).contains("16384 open producers", "add sources");
    assertThat(openProducer(channel, CURSOR_UPDATE).isOk()).isTrue();
    startCalls(channel, 1, true);
  }

  private ManagedChannel openChannel() {
    channels.add(
        NettyChannelBuilder.forAddress(server.getListenSockets().getFirst())
            .usePlaintext()
            .build());
    return channels.getLast();
  }

  private static Status openProducer(ManagedChannel channel, OpenProducerRequest request) {
    try {
      var _ = IngestGrpc.newBlockingStub(channel).openProducer(request);
      return Status.OK;
    } catch (StatusRuntimeException e) {
      return e.getStatus();
    }
  }

  /** Starts Produce calls, and checks that each is accepted. */
  private static void startCalls(ManagedChannel channel, int callCount, boolean isOnDemand) {
    List<CompletableFuture<Status>> outcomes = new ArrayList<>();
    for (int index = 0; index < callCount; index++) {
      CompletableFuture<Status> outcome = new CompletableFuture<>();
      var call = channel.newCall(IngestGrpc.getProduceMethod(), CallOptions.DEFAULT);
      call.start(
          new ClientCall.Listener<>() {
            @Override
            public void onHeaders(Metadata headers) {
              outcome.complete(Status.OK);
            }

            @Override
            public void onClose(Status status, Metadata trailers) {
              outcome.complete(status);
            }
          },
          isOnDemand ? HeartbeatHeader.createOnDemandHeaders() : new Metadata());
      outcomes.add(outcome);
    }
    assertThat(outcomes).map(CompletableFuture::join).containsOnly(Status.OK);
  }

  private static final class AnsweringService extends IngestGrpc.IngestImplBase {
    @Override
    public void openProducer(
        OpenProducerRequest request, StreamObserver<OpenProducerResponse> responses) {
      responses.onNext(OpenProducerResponse.getDefaultInstance());
      responses.onCompleted();
    }

    @Override
    public StreamObserver<ProduceRequest> produce(StreamObserver<ProduceResponse> responses) {
      responses.onNext(ProduceResponse.getDefaultInstance());
      return new StreamObserver<>() {
        @Override
        public void onNext(ProduceRequest request) {}

        @Override
        public void onError(Throwable failure) {}

        @Override
        public void onCompleted() {}
      };
    }
  }
}
