package io.ecstream.server.api;

import static io.ecstream.server.transport.SocketFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.ClientLimits;
import io.ecstream.protocol.v1.FilteredResults;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.testing.ExpectedFailure;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Subscribe calls on a real gRPC server, which sends one response to each at its start. */
class SubscriberLimiterTest {
  /** 8 units, and a pool of 2.75 MiB. */
  private static final int BUDGET_BYTES = 11 << 20;

  private static final int WINDOW_BYTES = 64 << 10;
  private static final SubscribeRequest UNFILTERED = SubscribeRequest.getDefaultInstance();
  private static final SubscribeRequest FILTERED =
      SubscribeRequest.newBuilder().setAcceptsFilteredResults(true).build();

  private record OpenCall(GrpcResponseStream<SubscribeResponse> stream, SubscribeCall<?, ?> call) {}

  private final List<OpenCall> serverCalls = new CopyOnWriteArrayList<>();
  private final AtomicInteger responseCount = new AtomicInteger();
  private final Queue<Status> closeStatuses = new ConcurrentLinkedQueue<>();
  private final Server server;
  private final ManagedChannel channel;

  SubscriberLimiterTest() throws IOException {
    SubscriberLimiter limiter = new SubscriberLimiter(BUDGET_BYTES);
    server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .directExecutor()
            .intercept(limiter)
            .intercept(
                new CallLimiter(
                    limiter.getMaxCallCount(),
                    new ConnectionLimiter(
                        MemoryAccount.createForProcess(),
                        /* reservedIndexBytes= */ 0,
                        Runnable::run)))
            .addService(new RespondingService())
            .build()
            .start();
    channel =
        NettyChannelBuilder.forAddress(server.getListenSockets().getFirst())
            .usePlaintext()
            .directExecutor()
            .flowControlWindow(WINDOW_BYTES)
            .build();
  }

  @AfterEach
  void stopServer() {
    channel.shutdownNow();
    server.shutdownNow();
  }

  @Test
  void refusesUnfilteredSubscribersBeyondTheBudgetUntilOneLeaves() {
    ClientCall<?, ?> first = startCalls(UNFILTERED, 1);
    startCalls(UNFILTERED, 2);
    assertRefusal("2 subscribers without a filter");

    first.cancel("the subscriber leaves", null);
    waitUntil("the server has ended the call", () -> serverCalls.getFirst().stream().isClosed());
    startCalls(UNFILTERED, 1);
    assertThat(responseCount).hasValue(3);
  }

  @Test
  void admitsContinuingUnfilteredSubscribersBeyondTheBudgetUpToTheLimitOfCalls() {
    startCalls(UNFILTERED.toBuilder().setStripeCount(4).build(), 1);

    startCalls(UNFILTERED.toBuilder().setExpectedCreationToken(1).build(), 9);

    assertThat(responseCount).hasValue(9);
    assertRetryableRefusal();
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 4})
  void countsEachStripeAsAQuarterOfASubscriber(int stripeCallCount) {
    startCalls(UNFILTERED, 1);
    startCalls(UNFILTERED.toBuilder().setStripeCount(4).build(), stripeCallCount);

    startCalls(UNFILTERED, 1);

    assertThat(responseCount).hasValue(1 + stripeCallCount);
    assertRefusal("2 subscribers without a filter");
  }

  @Test
  void admitsAsManyFilteredSubscribersAsItsRefusalNamesBesideTheUnfilteredOnes() {
    startCalls(UNFILTERED, 2);
    startCalls(FILTERED, 4097);
    assertRefusal("4096 subscribers with a filter");

    startCalls(FILTERED.toBuilder().setExpectedCreationToken(1).build(), 513);

    assertThat(responseCount).hasValue(2 + 4096 + 512);
    assertRetryableRefusal();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void aFilteredSubscriberThatStopsReadingHoldsOneResponseUntilItReadsOrLeaves(boolean isLeaving) {
    ClientCall<?, ?> stalled = startCalls(FILTERED, 1);
    startCalls(FILTERED, 1).request(Integer.MAX_VALUE);
    GrpcResponseStream<SubscribeResponse> stalledStream = serverCalls.get(0).stream();
    GrpcResponseStream<SubscribeResponse> readStream = serverCalls.get(1).stream();
    SubscribeCall<?, ?> readCall = serverCalls.get(1).call();
    int initialMaxBytes = BUDGET_BYTES / 4 / 16;

    stalledStream.send(createFilteredResponse(BUDGET_BYTES / 4));
    for (int index = 0; index < 10; index++) {
      waitUntil("the other call is ready", readStream::isReady);
      readStream.send(createFilteredResponse(readCall.getMaxResponseBytes()));
    }

    waitUntil("the other call has its responses", () -> responseCount.get() == 2 + 10);
    assertThat(stalledStream.isReady()).isFalse();
    waitUntil(
        "the other call has its share",
        () -> readCall.getMaxResponseBytes() == BUDGET_BYTES / 4 / 20);
    if (isLeaving) {
      stalled.cancel("the subscriber leaves", null);
    } else {
      stalled.request(1);
      waitUntil("the stalled call is ready", stalledStream::isReady);
    }
    waitUntil("the pool is free", () -> readCall.getMaxResponseBytes() == initialMaxBytes);
  }

  @Test
  void stalledFilteredSubscribersLeaveAShareForAnother() {
    int stalledCount = 50;
    startCalls(FILTERED, stalledCount + 1);

    for (OpenCall stalled : serverCalls.subList(0, stalledCount)) {
      stalled.stream().send(createFilteredResponse(4 * WINDOW_BYTES));
    }

    assertThat(serverCalls.getLast().call().getMaxResponseBytes())
        .isGreaterThan(BUDGET_BYTES / 4 / (5 * stalledCount));
  }

  @Test
  @ExpectedFailure("stalled calls shrink the responses of a call that reads, and thus its rate")
  void stalledFilteredSubscribersLeaveFullResponsesForAnother() {
    int fullResponseBytes = 1 << 20;
    SubscriberBudget budget = new SubscriberBudget(128 << 20);

    for (int count = 0; count < 120; count++) {
      int maxBytes = budget.getMaxResponseBytes(SubscriberBudget.Kind.FILTERED);
      budget.replaceCharge(
          SubscriberBudget.Kind.FILTERED, 0, Math.min(maxBytes, fullResponseBytes));
    }

    assertThat(budget.getMaxResponseBytes(SubscriberBudget.Kind.FILTERED))
        .isGreaterThanOrEqualTo(fullResponseBytes);
  }

  @Test
  void aFilteredCallReportsWhenALargeResponseIsSent() {
    ClientCall<?, ?> clientCall = startCalls(FILTERED, 1);
    AtomicInteger drainCount = new AtomicInteger();
    serverCalls.getFirst().call().setDrainHandler(drainCount::incrementAndGet);

    serverCalls.getFirst().stream().send(createFilteredResponse(4 * WINDOW_BYTES));
    clientCall.request(1);

    waitUntil("the call reports that it is ready", () -> drainCount.get() == 1);
  }

  @Test
  void theNoticesOfShardsLeaveTheBuffersToUnfilteredSubscribers() {
    startCalls(UNFILTERED.toBuilder().setNoticesOnly(true).addShardIndexes(0).build(), 20);

    startCalls(UNFILTERED, 2);

    assertThat(closeStatuses).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void anUnsentLargeResponseLimitsOtherCallsToTheirBuffers(boolean isLeaving) {
    SubscribeRequest stripe = UNFILTERED.toBuilder().setStripeCount(4).build();
    ClientCall<?, ?> stalled = startCalls(stripe, 1);
    startCalls(stripe, 1);
    SubscribeCall<?, ?> otherCall = serverCalls.getLast().call();
    int initialMaxBytes = otherCall.getMaxResponseBytes();
    assertThat(initialMaxBytes).isGreaterThan(3 << 20);

    serverCalls.getFirst().stream().send(createFilteredResponse(initialMaxBytes));

    assertThat(otherCall.getMaxResponseBytes()).isEqualTo(768 << 10);
    if (isLeaving) {
      stalled.cancel("the subscriber leaves", null);
    } else {
      stalled.request(1);
    }
    waitUntil("the pool is free", () -> otherCall.getMaxResponseBytes() == initialMaxBytes);
  }

  private void assertRefusal(String description) {
    assertThat(closeStatuses).singleElement().matches(ClientLimits::isRefusal);
    assertThat(closeStatuses.remove().getDescription()).contains(description);
  }

  private void assertRetryableRefusal() {
    assertThat(closeStatuses).map(Status::getCode).containsExactly(Status.Code.RESOURCE_EXHAUSTED);
    assertThat(closeStatuses).noneMatch(ClientLimits::isRefusal);
  }

  /** Returns the last call once each has its first response or is refused. None reads further. */
  private ClientCall<?, ?> startCalls(SubscribeRequest request, int callCount) {
    int outcomeCount = responseCount.get() + closeStatuses.size() + callCount;
    ClientCall<?, ?> call = startCall(request);
    for (int index = 1; index < callCount; index++) {
      call = startCall(request);
    }
    waitUntil(
        "each call has an outcome",
        () -> responseCount.get() + closeStatuses.size() == outcomeCount);
    return call;
  }

  private ClientCall<?, ?> startCall(SubscribeRequest request) {
    var call = channel.newCall(ResultsGrpc.getSubscribeMethod(), CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(SubscribeResponse response) {
            responseCount.incrementAndGet();
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            if (status.getCode() != Status.Code.CANCELLED) {
              closeStatuses.add(status);
            }
          }
        },
        new Metadata());
    call.request(1);
    call.sendMessage(request);
    call.halfClose();
    return call;
  }

  private static SubscribeResponse createFilteredResponse(int byteCount) {
    return SubscribeResponse.newBuilder()
        .setFiltered(
            FilteredResults.newBuilder().setOffsets(ByteString.copyFrom(new byte[byteCount])))
        .build();
  }

  private final class RespondingService extends ResultsGrpc.ResultsImplBase {
    @Override
    public void subscribe(SubscribeRequest request, StreamObserver<SubscribeResponse> observer) {
      GrpcResponseStream<SubscribeResponse> stream =
          new GrpcResponseStream<>(
              (ServerCallStreamObserver<SubscribeResponse>) observer, 1 << 20, () -> {});
      serverCalls.add(new OpenCall(stream, SubscriberLimiter.getCall()));
      stream.send(
          request.getAcceptsFilteredResults()
              ? createFilteredResponse(0)
              : SubscribeResponse.newBuilder().setIsNotice(request.getNoticesOnly()).build());
    }
  }
}
