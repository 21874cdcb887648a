package io.ecstream.server.api;

import static io.ecstream.server.transport.SocketFixtures.TIMEOUT;
import static io.ecstream.server.transport.SocketFixtures.waitUntil;
import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.protocol.v1.IngestGrpc;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.runtime.NodeExecutors;
import io.ecstream.server.runtime.ProcessEnvironment;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.runtime.RoleExecutor;
import io.ecstream.server.simulation.Scheduler;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedNetwork;
import io.ecstream.server.source.SourceRole;
import io.ecstream.server.storage.NodeStorage;
import io.ecstream.server.transport.SocketFixtures;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Server;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.netty.NettyServerBuilder;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** Many calls on a real gRPC server, whose role thread runs only when the test says so. */
class ApiMemoryTest {
  private static final int BUDGET_BYTES = 11 << 20;

  private static final ProduceRequest REQUEST =
      ProduceRequest.newBuilder().setCursor(ByteString.copyFrom(new byte[64 << 10])).build();

  /** A call starts with two tasks, and 32 requests are read ahead. */
  private static final int STALLED_TASK_COUNT = 34;

  private final MemoryAccount memory = new MemoryAccount(4L * BUDGET_BYTES);
  private final MemoryBudget budget = memory.getBudget(MemoryUse.WAITING_REQUESTS);
  private final Queue<Runnable> roleTasks = new ConcurrentLinkedQueue<>();
  private final Queue<Status.Code> closeCodes = new ConcurrentLinkedQueue<>();
  private final Queue<Object> responses = new ConcurrentLinkedQueue<>();
  private final List<Runnable> cleanups = new ArrayList<>();

  @AfterEach
  void stopServer() {
    cleanups.forEach(Runnable::run);
  }

  @Test
  void endsTheCallsThatExceedTheBudgetAndThenRegainsAllOfIt() throws IOException {

    ManagedChannel channel = startServer(createIngestService());

    ClientCall<ProduceRequest, ?> first = startProducer(channel);
    waitUntil("the first call has stalled", () -> roleTasks.size() == STALLED_TASK_COUNT);
    long fittingCount = budget.getFreeBytes() / (REQUEST.getSerializedSize() + 512);
    for (int callIndex = 0; callIndex < 3; callIndex++) {
      startProducer(channel);
    }
    // Each of these calls also has two tasks that start it and one that ends it.
    waitUntil("all are read", () -> roleTasks.size() >= STALLED_TASK_COUNT + fittingCount + 3 * 3);

    waitUntil("three calls have ended", () -> runRoleTasks() && closeCodes.size() == 3);
    assertThat(closeCodes).containsOnly(Status.Code.RESOURCE_EXHAUSTED);
    first.halfClose();
    waitUntil("every call has ended", () -> runRoleTasks() && closeCodes.size() == 4);
    assertThat(closeCodes).last().isEqualTo(Status.Code.OK);
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void chargesOneWindowToACallThatStallsTwice() throws IOException {

    ClientCall<?, ?> call = startProducer(startServer(createIngestService()));
    waitUntil("the call has stalled", () -> roleTasks.size() == STALLED_TASK_COUNT);
    long stalledBudgetBytes = budget.getUsedBytes();

    // After the two start tasks, taking 8 requests lets the last 8 arrive.
    for (int taskIndex = 0; taskIndex < 2 + 8; taskIndex++) {
      roleTasks.remove().run();
    }
    waitUntil("the call has stalled again", () -> roleTasks.size() == STALLED_TASK_COUNT - 2);
    assertThat(budget.getUsedBytes()).isEqualTo(stalledBudgetBytes);

    call.halfClose();
    waitUntil("the call has ended", () -> runRoleTasks() && !closeCodes.isEmpty());
    assertThat(closeCodes).containsExactly(Status.Code.OK);
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void answersBundledRequestsInOrderWithOneMessage() throws IOException {

    sendAndAwaitClose(startServer(createIngestService()), createBundle(31).build());

    assertThat(closeCodes).containsExactly(Status.Code.OK);
    assertThat(responses).hasSize(1);
    assertThat(((ProduceResponse) responses.remove()).getBundledResponsesList())
        .map(ProduceResponse::getFirstSequence)
        .isEqualTo(LongStream.rangeClosed(1, 31).boxed().toList());
    assertThat(budget.getUsedBytes()).isZero();
  }

  @Test
  void endsACallWithAnOversizedOrNestedBundle() throws IOException {
    ManagedChannel channel = startServer(createIngestService());

    sendAndAwaitClose(channel, createBundle(32).build());
    sendAndAwaitClose(channel, createBundle(1).addBundledRequests(createBundle(1)).build());

    assertThat(closeCodes).containsOnly(Status.Code.INVALID_ARGUMENT);
    assertThat(responses).isEmpty();
  }

  private static ProduceRequest.Builder createBundle(int bundledCount) {
    ProduceRequest.Builder bundle = ProduceRequest.newBuilder();
    for (int sequence = 1; sequence <= bundledCount; sequence++) {
      bundle.addBundledRequestsBuilder().setFirstSequence(sequence);
    }
    return bundle;
  }

  private void sendAndAwaitClose(ManagedChannel channel, ProduceRequest request) {
    int closedCount = closeCodes.size();
    ClientCall<ProduceRequest, ?> call = startCall(channel, IngestGrpc.getProduceMethod());
    call.sendMessage(request);
    call.halfClose();
    waitUntil("the call has ended", () -> runRoleTasks() && closeCodes.size() > closedCount);
  }

  private boolean runRoleTasks() {
    while (!roleTasks.isEmpty()) {
      roleTasks.remove().run();
    }
    return true;
  }

  private ClientCall<ProduceRequest, ?> startProducer(ManagedChannel channel) {
    ClientCall<ProduceRequest, ?> call = startCall(channel, IngestGrpc.getProduceMethod());
    for (int requestIndex = 0; requestIndex < 40; requestIndex++) {
      call.sendMessage(REQUEST);
    }
    return call;
  }

  private <Q, R> ClientCall<Q, R> startCall(ManagedChannel channel, MethodDescriptor<Q, R> method) {
    ClientCall<Q, R> call = channel.newCall(method, CallOptions.DEFAULT.withDeadlineAfter(TIMEOUT));
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(R response) {
            responses.add(response);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            closeCodes.add(status.getCode());
          }
        },
        new Metadata());
    call.request(Integer.MAX_VALUE);
    return call;
  }

  private ManagedChannel startServer(BindableService service) throws IOException {
    Server server =
        NettyServerBuilder.forAddress(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0))
            .directExecutor()
            .intercept(
                new CallLimiter(
                    /* maxSubscribeCallCount= */ 0,
                    new ConnectionLimiter(
                        MemoryAccount.createForProcess(),
                        /* reservedIndexBytes= */ 0,
                        Runnable::run)))
            .addService(service)
            .build()
            .start();
    ManagedChannel channel =
        NettyChannelBuilder.forAddress(server.getListenSockets().getFirst()).usePlaintext().build();
    cleanups.addAll(List.of(channel::shutdownNow, server::shutdownNow));
    return channel;
  }

  private IngestService createIngestService() {
    ClusterConfig config =
        SocketFixtures.createConfig(
            null,
            Stream.of("controller-0", "source-0", "source-1", "sink-0")
                .map(nodeId -> SocketFixtures.createNode(nodeId, "127.0.0.1:1"))
                .toArray(NodeConfig[]::new));
    Environment environment = createEnvironment();
    NodeStorage storage =
        NodeStorage.open(environment, new SimulatedDisk(new SplittableRandom(1), 1 << 30));
    return new IngestService(environment, new SourceRole(environment, config, storage));
  }

  private Environment createEnvironment() {
    RoleExecutor roleExecutor =
        new RoleExecutor() {
          @Override
          public void start(Role role) {}

          @Override
          public void execute(Runnable task) {
            roleTasks.add(task);
          }
        };
    return new ProcessEnvironment(
        "source-0",
        new NodeExecutors(roleExecutor, Runnable::run, Runnable::run, Runnable::run, Runnable::run),
        new SimulatedNetwork(new Scheduler(), new SplittableRandom(1)).getEndpoint("source-0"),
        new SimpleMeterRegistry(),
        memory);
  }
}
