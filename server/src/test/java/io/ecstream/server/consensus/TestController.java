package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.runtime.NodeExecutors;
import io.ecstream.server.runtime.ProcessEnvironment;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.runtime.RoleThread;
import io.ecstream.server.wire.NodeMessage;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** A real {@link RatisConsensus} on a role thread, whose state is the list of its entries. */
final class TestController implements Role, AutoCloseable {
  private final RecordedEntries entries = new RecordedEntries();
  private final RoleThread roleThread;
  private final RatisConsensus consensus;

  TestController(RaftSettings settings, Network network) {
    SimpleMeterRegistry registry = new SimpleMeterRegistry();
    roleThread = new RoleThread(Thread.ofPlatform().daemon().factory(), registry);
    Executor workers = Thread.ofPlatform().daemon()::start;
    NodeExecutors executors = new NodeExecutors(roleThread, workers, workers);
    consensus =
        new RatisConsensus(
            new ProcessEnvironment(settings.nodeId(), executors, network, registry), settings);
    consensus.start(entries);
    roleThread.start(this);
  }

  List<String> getEntries() {
    return entries.getEntries();
  }

  boolean isLeader() {
    return callOnRoleThread(Consensus::isLeader);
  }

  boolean isInQuorum() {
    return callOnRoleThread(Consensus::isInQuorum);
  }

  void submitEntry(String entry) {
    roleThread.execute(() -> consensus.submit(ByteString.copyFromUtf8(entry)));
  }

  void recordWitness(String nodeId, long appliedCount) {
    roleThread.execute(() -> consensus.recordWitness(nodeId, appliedCount));
  }

  @Override
  public void handleMessage(String senderId, NodeMessage message) {
    roleThread.execute(
        () -> consensus.handleControlMessage(senderId, message.getConsensusControl()));
  }

  @Override
  public long poll() {
    consensus.poll();
    return 10_000_000;
  }

  @Override
  public boolean isHealthy() {
    return consensus.isInQuorum();
  }

  @Override
  public void close() {
    consensus.close();
    roleThread.execute(() -> Thread.currentThread().interrupt());
  }

  private boolean callOnRoleThread(Function<Consensus, Boolean> query) {
    return CompletableFuture.supplyAsync(() -> query.apply(consensus), roleThread)
        .orTimeout(30, TimeUnit.SECONDS)
        .join();
  }
}
