package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigValidator;
import io.ecstream.config.ConfigException;
import io.ecstream.config.EnumNames;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.Member;
import io.ecstream.protocol.v1.MemberList;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.EnumMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/**
 * The sources and sinks to add and to remove. It follows from the request, the file and the log
 * alone, so the plan of a repeated command is the rest of the interrupted one.
 */
final class MemberPlan {
  private static final List<NodeRole> ROLES = List.of(NodeRole.SOURCE, NodeRole.SINK);

  private final ClusterConfig config;
  private final Set<String> usedIds = new LinkedHashSet<>();
  private final Set<String> removedIds = new LinkedHashSet<>();
  private final Map<NodeRole, Integer> addedCounts = new EnumMap<>(NodeRole.class);

  /** Throws {@link ConfigException} if the change is invalid. */
  MemberPlan(ClusterConfig config, MemberList log, ResizeRequest request) {
    this.config = config;
    List<String> fileIds = Members.listMembers(config).stream().map(Member::getId).toList();
    usedIds.addAll(fileIds);
    usedIds.addAll(log.getRemovedIdsList());
    log.getMembersList().forEach(member -> usedIds.add(member.getId()));
    for (String nodeId : request.removedIds()) {
      if (!usedIds.contains(nodeId)) {
        throw new ConfigException(
            "--remove %s: the cluster has no such source or sink".formatted(nodeId));
      }
    }

    removedIds.addAll(request.removedIds());
    fileIds.stream().filter(log.getRemovedIdsList()::contains).forEach(removedIds::add);
    for (Member member : log.getMembersList()) {
      if (member.getState() == Member.State.STATE_LEAVING) {
        removedIds.add(member.getId());
      } else if (!fileIds.contains(member.getId()) && !removedIds.contains(member.getId())) {
        throw new ConfigException(
            "cluster.yaml lacks %s, which is a member of the cluster; use the current file, or pass --remove %s"
                .formatted(member.getId(), member.getId()));
      }
    }
    requireWholePairs();
    planCounts(request);
    if (countAddedNodes(NodeRole.SOURCE) + countAddedNodes(NodeRole.SINK) > 0
        || !log.getMembersList().stream().map(Member::getId).toList().containsAll(listKeptIds())) {
      log.getMembersList().forEach(this::requireRecordedZone);
    }
  }

  /** Returns the ids that are to leave, or have left, the log and the file. */
  List<String> getRemovedIds() {
    return List.copyOf(removedIds);
  }

  int countAddedNodes(NodeRole role) {
    return addedCounts.getOrDefault(role, 0);
  }

  /** Returns the configuration with the added nodes, which still has the removed ones. */
  ClusterConfig addNodes(NodePlacement placement) {
    List<NodeConfig> nodes = new ArrayList<>(config.nodes());
    for (NodeRole role : ROLES) {
      NodeConfig lastNode = config.getNodes(role).getLast();
      Path dataRoot = Objects.requireNonNull(lastNode.dataDirectory().getParent());
      int position = nodes.indexOf(lastNode) + 1;
      int firstIndex = findUnusedIndex(role);
      for (int step = 0; step < countAddedNodes(role); step++) {
        nodes.add(
            position + step,
            ConfigGenerator.createNode(role, firstIndex + step, null, placement, dataRoot));
      }
    }
    return config.withNodes(nodes);
  }

  private List<String> listKeptIds() {
    return Members.listMembers(config).stream()
        .map(Member::getId)
        .filter(id -> !removedIds.contains(id))
        .toList();
  }

  /** An added node gets its zone from the file, so one zone could otherwise have two names. */
  private void requireRecordedZone(Member member) {
    for (Member fileMember : Members.listMembers(config)) {
      if (fileMember.getId().equals(member.getId())
          && Members.getHost(fileMember).equals(Members.getHost(member))
          && !fileMember.getZone().equals(member.getZone())) {
        throw new ConfigException(
            "cluster.yaml has %s in zone '%s', but the cluster has recorded '%s'; use the recorded zones, or pass --record-zones to record those of this file"
                .formatted(member.getId(), fileMember.getZone(), member.getZone()));
      }
    }
  }

  private void requireWholePairs() {
    for (List<NodeConfig> pair : config.getSinkPairs()) {
      List<String> pairIds = pair.stream().map(NodeConfig::id).toList();
      if (!Collections.disjoint(pairIds, removedIds) && !removedIds.containsAll(pairIds)) {
        throw new ConfigException(
            "the sinks %s form a pair, so remove both or neither".formatted(pairIds));
      }
    }
  }

  private void planCounts(ResizeRequest request) {
    List<Integer> counts = new ArrayList<>();
    for (NodeRole role : ROLES) {
      List<String> keptIds =
          config.getNodeIds(role).stream().filter(id -> !removedIds.contains(id)).toList();
      int count = request.nodeCounts().getOrDefault(role, keptIds.size());
      counts.add(count);
      removedIds.addAll(keptIds.subList(Math.clamp(count, 0, keptIds.size()), keptIds.size()));
      addedCounts.put(role, Math.max(0, count - keptIds.size()));
    }
    ClusterConfigValidator.validateMemberCounts(counts.get(0), counts.get(1));
  }

  private int findUnusedIndex(NodeRole role) {
    Pattern pattern = Pattern.compile(EnumNames.format(role) + "-(\\d{1,9})");
    return Stream.concat(usedIds.stream(), config.nodes().stream().map(NodeConfig::id))
        .map(pattern::matcher)
        .filter(Matcher::matches)
        .mapToInt(matcher -> Integer.parseInt(matcher.group(1)) + 1)
        .max()
        .orElse(0);
  }
}
