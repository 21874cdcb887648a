package io.ecstream.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The cluster version in {@code cluster status}, and what the sinks' connected peers support. */
final class VersionStatus {
  private static final int MAX_LISTED_NODE_COUNT = 12;

  private final Map<String, JsonNode> rangesByNode = new LinkedHashMap<>();
  private int clusterVersion;

  VersionStatus(List<JsonNode> sinkStatuses) {
    for (JsonNode status : sinkStatuses) {
      clusterVersion = Math.max(clusterVersion, status.path("cluster_version").asInt());
      for (JsonNode node : status.path("nodes")) {
        if (node.path("supported_versions").isObject()) {
          rangesByNode.put(node.path("id").asText(), node.path("supported_versions"));
        }
      }
    }
  }

  /** Returns null if no sink knows it. */
  @Nullable Integer findClusterVersion() {
    return clusterVersion == 0 ? null : clusterVersion;
  }

  /** Returns an object with {@code min} and {@code max}, or null if no sink reaches the node. */
  @Nullable JsonNode findSupportedVersions(String nodeId) {
    return rangesByNode.get(nodeId);
  }

  void printVersions(PrintWriter output) {
    if (clusterVersion == 0) {
      return;
    }
    Map<String, List<String>> idsByRange = new TreeMap<>();
    rangesByNode.forEach(
        (id, range) ->
            idsByRange.computeIfAbsent(formatRange(range), _ -> new ArrayList<>()).add(id));
    boolean isUpgrading =
        rangesByNode.values().stream()
            .anyMatch(range -> range.path("max").asInt() > clusterVersion);
    output.printf(
        "%nCluster version: %d%s%n",
        clusterVersion,
        isUpgrading ? "; the upgrade awaits 'ecstream cluster finalize-upgrade'" : "");
    if (isUpgrading || idsByRange.size() > 1) {
      idsByRange.forEach((range, ids) -> output.printf("Supports %s: %s%n", range, formatIds(ids)));
    }
  }

  private static String formatRange(JsonNode range) {
    int min = range.path("min").asInt();
    int max = range.path("max").asInt();
    return min == max ? Integer.toString(min) : min + "-" + max;
  }

  private static String formatIds(List<String> ids) {
    return ids.size() > MAX_LISTED_NODE_COUNT ? ids.size() + " nodes" : String.join(", ", ids);
  }
}
