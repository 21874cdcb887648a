package io.ecstream.server.controller;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.NodeRole;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.runtime.RoleThread;
import io.ecstream.server.transport.EventLoops;
import io.ecstream.server.transport.NettyNetwork;
import io.ecstream.server.wire.FollowMetadata;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.Propose;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.nio.file.Path;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.Stream;

/**
 * Measures the time from a proposal to its delivery. It stands in for the sources and sinks of a
 * scratch cluster of which only the controllers run. Arguments: cluster.yaml, seconds.
 */
final class ControllerBenchmark implements Role {
  private static final long PROPOSAL_PERIOD_NANOS = 4_000_000;
  private static final long REPORTED_STALL_NANOS = 50_000_000;
  private static final int COLD_PROPOSAL_COUNT = 1000;
  private static final Queue<Long> LATENCY_NANOS = new ConcurrentLinkedQueue<>();

  private final String nodeId;
  private final List<String> controllerIds;
  private final NettyNetwork network;
  private final Interval followInterval = Interval.ofMillis(20);
  private final Interval retryInterval = Interval.ofMillis(50);
  private ByteString proposal = ByteString.EMPTY;
  private long proposedNanos;
  private long appliedCount = -1;

  private ControllerBenchmark(ClusterConfig config, String nodeId) {
    this.nodeId = nodeId;
    controllerIds = config.getNodeIds(NodeRole.CONTROLLER);
    SimpleMeterRegistry registry = new SimpleMeterRegistry();
    RoleThread thread = new RoleThread(Thread.ofPlatform().daemon().factory(), registry);
    network = new NettyNetwork(config, nodeId, EventLoops.createGroup("io", 1), thread, registry);
    network.start(this::handleMessage);
    thread.start(this);
  }

  public static void main(String[] arguments) throws InterruptedException {
    ClusterConfig config = ClusterConfigFile.read(Path.of(arguments[0]));
    Stream.of(NodeRole.SOURCE, NodeRole.SINK)
        .flatMap(role -> config.getNodeIds(role).stream())
        .forEach(nodeId -> new ControllerBenchmark(config, nodeId));
    Thread.sleep(Long.parseLong(arguments[1]) * 1000);
    printLatencies("cold", LATENCY_NANOS.stream().limit(COLD_PROPOSAL_COUNT));
    printLatencies("warm", LATENCY_NANOS.stream().skip(COLD_PROPOSAL_COUNT));
    System.exit(0);
  }

  @Override
  public void handleMessage(String senderId, NodeMessage message) {
    if (message.hasMetadataSnapshot()) {
      appliedCount = Math.max(appliedCount, message.getMetadataSnapshot().getAppliedCount());
      return;
    }
    long firstCount = message.getMetadataEntries().getAppliedCount();
    List<ByteString> proposals = message.getMetadataEntries().getProposalsList();
    if (firstCount > appliedCount) {
      return;
    }
    appliedCount = Math.max(appliedCount, firstCount + proposals.size());
    if (proposals.contains(proposal)) {
      long latencyNanos = System.nanoTime() - proposedNanos;
      LATENCY_NANOS.add(latencyNanos);
      proposal = ByteString.EMPTY;
      if (latencyNanos > REPORTED_STALL_NANOS && nodeId.equals("source-0")) {
        System.out.printf("entry %d took %d ms%n", appliedCount, latencyNanos / 1_000_000);
      }
    }
  }

  @Override
  public long poll() {
    long nowNanos = System.nanoTime();
    if (followInterval.tryRestart(nowNanos)) {
      sendToControllers(
          NodeMessage.newBuilder()
              .setFollowMetadata(
                  FollowMetadata.newBuilder()
                      .setAppliedCount(Math.max(appliedCount, 0))
                      .setNeedsSnapshot(appliedCount < 0)));
    }
    if (!proposal.isEmpty()) {
      if (retryInterval.tryRestart(nowNanos)) {
        sendProposal(true);
      }
    } else if (appliedCount >= 0 && nowNanos - proposedNanos >= PROPOSAL_PERIOD_NANOS) {
      proposal = createProposal();
      proposedNanos = System.nanoTime();
      retryInterval.restart(nowNanos);
      sendProposal(false);
    }
    return 200_000;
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

  /** Returns a proposal without effect: 0.1 to 5 KB, and one in 2,000 of 200 KB. */
  private static ByteString createProposal() {
    ThreadLocalRandom random = ThreadLocalRandom.current();
    int paddingBytes = random.nextInt(2000) == 0 ? 200_000 : random.nextInt(100, 5000);
    return Proposal.newBuilder()
        .setNodeId(random.nextLong() + "x".repeat(paddingBytes))
        .build()
        .toByteString();
  }

  private void sendProposal(boolean isRetry) {
    sendToControllers(
        NodeMessage.newBuilder()
            .setPropose(Propose.newBuilder().setProposal(proposal).setIsRetry(isRetry)));
  }

  private void sendToControllers(NodeMessage.Builder builder) {
    NodeMessage message = builder.build();
    controllerIds.forEach(controllerId -> network.send(controllerId, message));
  }
}
