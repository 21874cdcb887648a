package io.ecstream.server.consensus;

import static io.ecstream.server.runtime.Timeouts.CONTROLLER_POLL_INTERVAL_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.server.simulation.SimulatedDisk;
import io.ecstream.server.simulation.SimulatedProcess;
import io.ecstream.server.storage.Disk;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.WitnessReport;
import java.util.List;

/** One process of a {@link ControllerGroup}, whose state is the list of its entries. */
final class TestController {
  final SimulatedProcess process;
  final RaftConsensus consensus;
  private final RecordedEntries entries = new RecordedEntries();

  TestController(ControllerGroup group, String nodeId, Disk logDisk) {
    SimulatedDisk disk = group.getDisk(nodeId);
    process =
        new SimulatedProcess(
            nodeId, group.scheduler, group.random, group.network.getEndpoint(nodeId), disk);
    consensus =
        new RaftConsensus(
            process, ControllerGroup.CONFIG, logDisk, ControllerGroup.SNAPSHOT_INTERVAL);
    consensus.start(entries);
    process.startPolling(
        () -> {
          consensus.poll();
          return CONTROLLER_POLL_INTERVAL_NANOS;
        });
  }

  List<String> getEntries() {
    return entries.getEntries();
  }

  boolean isLeader() {
    return consensus.isLeader();
  }

  boolean isInQuorum() {
    return consensus.isInQuorum();
  }

  boolean isHealthy() {
    return isInQuorum() && !consensus.isDiskSlow();
  }

  void submitEntry(String entry) {
    process.execute(() -> consensus.submit(ByteString.copyFromUtf8(entry)));
  }

  void declareLost(String controllerId) {
    process.execute(() -> consensus.declareLost(controllerId));
  }

  void recordWitness(String nodeId, WitnessReport report) {
    process.execute(() -> consensus.recordWitness(nodeId, report));
  }

  void handleMessage(String senderId, NodeMessage message) {
    process.execute(() -> consensus.handleControlMessage(senderId, message.getConsensusControl()));
  }
}
