package io.ecstream.server.controller;

import static io.ecstream.server.runtime.Timeouts.BUSY_POLL_INTERVAL_NANOS;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.NodeExecutors;
import io.ecstream.server.runtime.ProcessEnvironment;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.storage.FileDisk;
import io.ecstream.server.storage.NodeStorage;
import io.ecstream.server.transport.NettyNetwork;
import io.ecstream.server.transport.TransportThreads;
import io.ecstream.server.wire.NodeMessage;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.stream.Stream;

/**
 * Measures the time from a proposal to its delivery. It stands in for the sources and sinks of a
 * scratch cluster of which only the controllers run. Arguments: cluster.yaml, seconds.
 */
final class ControllerBenchmark implements Role {
  private static final long PROPOSAL_PERIOD_NANOS = 8_000_000;
  private static final long SINK_PROPOSAL_PERIOD_NANOS = 50_000_000;
  private static final long REPORTED_STALL_NANOS = 50_000_000;
  private static final int COLD_PROPOSAL_COUNT = 1000;
  private static final Queue<Long> LATENCY_NANOS = new ConcurrentLinkedQueue<>();

  private final MetadataReplica replica;
  private final Interval proposalInterval;
  private boolean isProposalInFlight;

  private ControllerBenchmark(ClusterConfig config, NodeConfig node) {
    SimpleMeterRegistry registry = new SimpleMeterRegistry();
    Thread.UncaughtExceptionHandler handler = (_, failure) -> failure.printStackTrace();
    TransportThreads threads = TransportThreads.create(0, handler);
    NodeExecutors executors = NodeExecutors.createSingleThreaded(threads.mainLoop(), handler);
    MemoryAccount memory = MemoryAccount.createForProcess();
    NettyNetwork network =
        new NettyNetwork(config, node.id(), null, threads, executors.role(), registry, memory);
    Environment environment =
        new ProcessEnvironment(node.id(), executors, network, registry, memory);
    NodeStorage storage = NodeStorage.open(environment, new FileDisk(node.dataDirectory()));
    replica = new MetadataReplica(environment, config, storage.historyLog());
    proposalInterval =
        Interval.ofNanos(
            node.role() == NodeRole.SOURCE ? PROPOSAL_PERIOD_NANOS : SINK_PROPOSAL_PERIOD_NANOS);
    network.start(this::handleMessage);
    executors.role().start(this);
  }

  public static void main(String[] arguments) throws InterruptedException {
    ClusterConfig config = ClusterConfigFile.read(Path.of(arguments[0]));
    Stream.of(NodeRole.SOURCE, NodeRole.SINK)
        .flatMap(role -> config.getNodes(role).stream())
        .forEach(node -> new ControllerBenchmark(config, node));
    Thread.sleep(Long.parseLong(arguments[1]) * 1000);
    printLatencies("cold", LATENCY_NANOS.stream().limit(COLD_PROPOSAL_COUNT));
    printLatencies("warm", LATENCY_NANOS.stream().skip(COLD_PROPOSAL_COUNT));
    System.exit(0);
  }

  @Override
  public void handleMessage(String senderId, NodeMessage message) {
    if (message.hasCommitAnnouncement()) {
      replica.handleAnnouncement(senderId, message.getCommitAnnouncement());
    } else if (message.hasMetadataEntries()) {
      replica.handleEntries(senderId, message.getMetadataEntries());
    } else if (message.hasMetadataSnapshot()) {
      replica.handleSnapshot(message.getMetadataSnapshot());
    }
  }

  @Override
  public long poll() {
    long nowNanos = System.nanoTime();
    if (replica.isSessionOpen() && !isProposalInFlight && proposalInterval.tryRestart(nowNanos)) {
      isProposalInFlight = true;
      replica.readCurrentState(System.out::println, _ -> recordCommit(nowNanos));
    }
    replica.poll(nowNanos);
    return BUSY_POLL_INTERVAL_NANOS;
  }

  @Override
  public boolean isHealthy() {
    return true;
  }

  private static void printLatencies(String phase, Stream<Long> latencyNanos) {
    double[] millis = latencyNanos.mapToDouble(nanos -> nanos / 1e6).sorted().toArray();
    int count = millis.length;
    if (count == 0) {
      return;
    }
    System.out.printf(
        "%s, %d proposals: p50 %.2f ms, p99 %.1f ms, p99.9 %.1f ms, max %.1f ms%n",
        phase,
        count,
        millis[count / 2],
        millis[count * 99 / 100],
        millis[count * 999 / 1000],
        millis[count - 1]);
  }

  private void recordCommit(long proposedNanos) {
    isProposalInFlight = false;
    long latencyNanos = System.nanoTime() - proposedNanos;
    LATENCY_NANOS.add(latencyNanos);
    if (latencyNanos > REPORTED_STALL_NANOS) {
      System.out.printf(
          "entry %d took %d ms%n", replica.getState().getAppliedCount(), latencyNanos / 1_000_000);
    }
  }
}
