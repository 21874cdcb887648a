package io.ecstream.config;

import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * Sources and sinks are the witnesses of the controllers' commits. A witness receives an entry only
 * after one of its backups has been notified of the commit, so a starting controller can ask the
 * backups instead.
 */
public final class Witnesses {
  private Witnesses() {}

  /** Maps each witness to the witnesses on other hosts or, if there are none, to all others. */
  public static Map<String, List<String>> findBackupIds(ClusterConfig config) {
    List<NodeConfig> witnesses =
        config.nodes().stream()
            .filter(node -> node.role() == NodeRole.SOURCE || node.role() == NodeRole.SINK)
            .toList();
    boolean isSingleHost = witnesses.stream().map(NodeConfig::getHost).distinct().count() == 1;
    Map<String, List<String>> backupIds = new LinkedHashMap<>();
    for (NodeConfig witness : witnesses) {
      backupIds.put(
          witness.id(),
          witnesses.stream()
              .filter(other -> !other.equals(witness))
              .filter(other -> isSingleHost || !other.getHost().equals(witness.getHost()))
              .map(NodeConfig::id)
              .toList());
    }
    return backupIds;
  }
}
