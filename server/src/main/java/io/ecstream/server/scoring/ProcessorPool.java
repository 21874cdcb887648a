package io.ecstream.server.scoring;

import io.ecstream.server.config.ClusterConfig;
import io.ecstream.server.config.NodeRole;
import io.ecstream.server.runtime.PeerMonitor;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Chooses the processors of each dispatch. Groups take turns and rotate their parity. A suspected
 * member is replaced by a processor of another group, so that the code regains its slack.
 */
final class ProcessorPool {
  private final PeerMonitor peers;
  private final int dataPieceCount;
  private List<String> processorIds;
  private List<List<String>> groups;
  private long placementCount;
  private int spareIndex;

  ProcessorPool(ClusterConfig config, PeerMonitor peers) {
    this.peers = peers;
    dataPieceCount = config.dataPieceCount();
    replaceProcessors(config);
  }

  void replaceProcessors(ClusterConfig config) {
    processorIds = config.getNodeIds(NodeRole.PROCESSOR);
    groups = List.copyOf(config.getProcessorGroups().values());
  }

  int getGroupCount() {
    return groups.size();
  }

  /** Returns k+r distinct processors, or empty while fewer than k are available. */
  Optional<List<String>> selectProcessors(long nowNanos) {
    List<String> group = groups.get((int) (placementCount % groups.size()));
    long rotation = placementCount++ / groups.size();
    List<String> selected = new ArrayList<>(group.size());
    List<String> suspected = new ArrayList<>();
    for (int index = 0; index < group.size(); index++) {
      String memberId = group.get((int) ((index + rotation) % group.size()));
      (peers.isAvailable(memberId, nowNanos) ? selected : suspected).add(memberId);
    }
    for (int count = 0; count < processorIds.size() && selected.size() < group.size(); count++) {
      spareIndex = (spareIndex + 1) % processorIds.size();
      String spareId = processorIds.get(spareIndex);
      if (!group.contains(spareId) && peers.isAvailable(spareId, nowNanos)) {
        selected.add(spareId);
      }
    }
    if (selected.size() < dataPieceCount) {
      // A suspected processor may have recovered since its last ping.
      peers.requestUrgentPings();
      return Optional.empty();
    }
    // Suspected members get parity, whose loss costs no gradient and no decoding.
    selected.addAll(suspected.subList(0, group.size() - selected.size()));
    return Optional.of(selected);
  }
}
