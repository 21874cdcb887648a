package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.runtime.NodeExecutors;
import io.ecstream.server.runtime.ProcessEnvironment;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.runtime.RoleThread;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.WitnessReport;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A real {@link RatisConsensus} on a role thread, whose state is the list of its entries. */
final class TestController implements Role, AutoCloseable {
  private final RecordedEntries entries = new RecordedEntries();
  private final RoleThread roleThread;
  private final RatisConsensus consensus;
  private volatile @Nullable FatalNodeException fatalException;
  private volatile boolean isFatalExceptionExpected;

  TestController(RaftSettings settings, Network network) {
    SimpleMeterRegistry registry = new SimpleMeterRegistry();
    roleThread = new RoleThread(Thread.ofPlatform().daemon().factory(), registry);
    Executor workers = Thread.ofPlatform().daemon()::start;
    NodeExecutors executors = new NodeExecutors(roleThread, workers, workers, workers);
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

  /**
   * Returns the exception that would have stopped the process, after which {@link #close} accepts
   * it.
   */
  Optional<FatalNodeException> findFatalException() {
    isFatalExceptionExpected = true;
    return Optional.ofNullable(fatalException);
  }

  void submitEntry(String entry) {
    roleThread.execute(() -> consensus.submit(ByteString.copyFromUtf8(entry)));
  }

  void recordWitness(String nodeId, WitnessReport report) {
    roleThread.execute(() -> consensus.recordWitness(nodeId, report));
  }

  @Override
  public void handleMessage(String senderId, NodeMessage message) {
    roleThread.execute(
        () -> consensus.handleControlMessage(senderId, message.getConsensusControl()));
  }

  @Override
  public long poll() {
    try {
      consensus.poll();
    } catch (FatalNodeException exception) {
      fatalException = exception;
    }
    return 10_000_000;
  }

  @Override
  public boolean isHealthy() {
    return isInQuorum() && !consensus.isDiskSlow();
  }

  @Override
  public void close() {
    consensus.close();
    roleThread.execute(() -> Thread.currentThread().interrupt());
    if (fatalException != null && !isFatalExceptionExpected) {
      throw new AssertionError("the controller failed unexpectedly", fatalException);
    }
  }

  private boolean callOnRoleThread(Function<Consensus, Boolean> query) {
    return CompletableFuture.supplyAsync(() -> query.apply(consensus), roleThread)
        .orTimeout(30, TimeUnit.SECONDS)
        .join();
  }
}
