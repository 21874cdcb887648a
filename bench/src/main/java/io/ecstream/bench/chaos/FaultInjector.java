package io.ecstream.bench.chaos;

import io.ecstream.bench.run.FaultSpec;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import java.io.IOException;
import java.util.List;
import java.util.concurrent.ExecutionException;

/** Maps each {@link FaultKind} to its actions. */
final class FaultInjector {
  private final FaultContext context;
  private final ProcessFaults processes;
  private final DiskFaults disks;
  private final ClientFaults clients;

  FaultInjector(FaultContext context) {
    this.context = context;
    processes = new ProcessFaults(context);
    disks = new DiskFaults(context, processes);
    clients = new ClientFaults(context);
  }

  /** Injects a fault and ends it; the cluster may still be recovering. */
  void injectFault(FaultKind kind) throws IOException, ExecutionException, InterruptedException {
    int parityCount = context.getConfig().parityPieceCount();
    boolean isKill =
        switch (kind) {
          case PAUSE_PROCESSORS, PAUSE_SOURCE, PAUSE_SINK, PAUSE_LEADER -> false;
          case EXCESS_PROCESSORS, ANY_NODE, SOURCE_AND_SINK -> context.random().nextBoolean();
          default -> true;
        };
    switch (kind) {
      case NONE -> context.sleepRandomly();
      case KILL_PROCESSORS, PAUSE_PROCESSORS ->
          processes.failTolerably(chooseProcessors(parityCount), isKill);
      case EXCESS_PROCESSORS ->
          processes.failTemporarily(chooseProcessors(parityCount + 1), isKill);
      case KILL_ALL_PROCESSORS ->
          processes.failTemporarily(context.getConfig().getNodeIds(NodeRole.PROCESSOR), isKill);
      case KILL_SOURCE, PAUSE_SOURCE ->
          processes.failTolerably(List.of(context.chooseNode(NodeRole.SOURCE)), isKill);
      case KILL_SINK, PAUSE_SINK ->
          processes.failTolerably(
              List.of(context.getConfig().getNodeIds(NodeRole.SINK).getFirst()), isKill);
      case KILL_LEADER, PAUSE_LEADER ->
          processes.failTolerably(List.of(context.probe().findLeader()), isKill);
      case ANY_NODE ->
          processes.failTolerably(
              List.of(context.chooseNode(context.chooseStatefulRole())), isKill);
      case SOURCE_AND_SINK ->
          processes.failTolerably(
              List.of(context.chooseNode(NodeRole.SOURCE), context.chooseNode(NodeRole.SINK)),
              isKill);
      case ROLLING_RESTART -> processes.restartInTurn();
      case PAUSE_ZONE -> new ZoneFaults(context, processes).pauseZone();
      case DESTROY_ZONE -> new ZoneFaults(context, processes).destroyZone();
      case KILL_CLUSTER ->
          processes.failTemporarily(
              context.getConfig().nodes().stream().map(NodeConfig::id).toList(), isKill);
      case EMPTY_DISK -> disks.loseDisk();
      case OLD_DISK -> disks.restoreOldDisk();
      case SUCCESSIVE_DISK_LOSS -> disks.loseDisksInTurn();
      case FLIPPED_BITS -> disks.flipBits();
      case STALLED_SUBSCRIBER -> clients.stallSubscriber();
      case FLOOD -> clients.floodSource();
      case DUPLICATE_PRODUCER_ID -> clients.fenceInstances();
      case MALFORMED_FRAMES -> new MalformedFrames(context).sendMalformedFrames();
    }
  }

  private List<String> chooseProcessors(int countPerGroup) {
    return FaultSpec.chooseProcessors(context.getConfig(), countPerGroup, context.random());
  }
}
