package io.ecstream.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.ZoneRules;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** The members' part of {@code cluster status}, as the sink with the longest order knows them. */
final class MemberStatus {
  private final Map<String, String> statesById = new LinkedHashMap<>();
  private final Map<String, String> zonesById = new HashMap<>();

  MemberStatus(List<JsonNode> sinkStatuses) {
    sinkStatuses.stream()
        .filter(status -> status.path("model").isObject())
        .max(
            Comparator.<JsonNode, Boolean>comparing(status -> status.path("is_healthy").asBoolean())
                .thenComparingLong(status -> status.path("committed_count").asLong()))
        .ifPresent(status -> status.path("nodes").forEach(this::recordNode));
  }

  /** Returns joining, active, leaving or none; null for another role, or if no sink knows. */
  @Nullable String findMembership(NodeConfig node) {
    return statesById.isEmpty() || !Members.isMemberRole(node.role())
        ? null
        : statesById.getOrDefault(node.id(), "none");
  }

  /** Returns the members that are not among {@code nodes}. */
  List<String> listUnlistedIds(List<NodeConfig> nodes) {
    List<String> listedIds = nodes.stream().map(NodeConfig::id).toList();
    return statesById.keySet().stream().filter(id -> !listedIds.contains(id)).toList();
  }

  /** Returns the members among {@code nodes} whose zone, or lack of one, differs in the log. */
  List<String> listIdsWithOtherZone(List<NodeConfig> nodes) {
    return nodes.stream()
        .filter(node -> statesById.containsKey(node.id()))
        .filter(node -> !Objects.toString(node.zone(), "").equals(zonesById.get(node.id())))
        .map(NodeConfig::id)
        .toList();
  }

  /**
   * Applies the zone rules to the pairs of the log, which the order of the file does not change.
   */
  Optional<String> findZoneError(List<NodeConfig> nodes) {
    List<NodeConfig> members =
        statesById.keySet().stream()
            .flatMap(id -> nodes.stream().filter(node -> node.id().equals(id)))
            .toList();
    return ZoneRules.declaresZones(members) && members.size() == statesById.size()
        ? ZoneRules.findMemberError(members)
        : Optional.empty();
  }

  private void recordNode(JsonNode node) {
    if (node.path("membership").isTextual()) {
      statesById.put(node.path("id").asText(), node.path("membership").asText());
      zonesById.put(node.path("id").asText(), node.path("zone").asText(""));
    }
  }
}
