package io.ecstream.cli.cluster;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.EnumNames;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.HostPlacement;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.MonitoringClient;
import io.ecstream.launcher.NodeState;
import io.ecstream.launcher.NodeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description = {
      "Show each node's state: running, unhealthy, unreachable, paused, stopped or removed, and whether a source or sink is joining, active or leaving.",
      "Also show the model's version, job epoch and last change, and whether it is frozen; and the cluster version, with the versions that the nodes support."
    })
final class StatusCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-15s %-11s %5s %-12s %8s  %-22s %-22s %-11s %s%n";

  @Spec private CommandSpec spec;
  @Mixin private ClusterSelection selection;

  @Option(names = "--json", description = "Print JSON instead of a table.")
  private boolean printsJson;

  @Option(
      names = "--wait",
      description =
          "First wait until every node is running and the sinks reach the processors, or fail.")
  private boolean waitsUntilServing;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster cluster = selection.openCluster();
    if (waitsUntilServing) {
      cluster.waitUntilServing(LocalCluster.SERVING_TIMEOUT, spec.commandLine().getErr()::println);
    }
    PrintWriter output = spec.commandLine().getOut();
    List<NodeStatus> statuses = cluster.getStatus();
    List<JsonNode> sinkStatuses = fetchSinkStatuses(cluster.getConfig(), statuses);
    ObjectNode model = ModelStatus.findModel(sinkStatuses);
    MemberStatus members = new MemberStatus(sinkStatuses);
    VersionStatus versions = new VersionStatus(sinkStatuses);
    if (printsJson) {
      output.println(
          createDocument(statuses, members, versions)
              .<ObjectNode>set("model", model)
              .toPrettyString());
    } else {
      printTable(statuses, members, output);
      printCounts(statuses, output);
      versions.printVersions(output);
      output.printf("%n%s%n", ModelStatus.formatModel(model));
    }
    listWarnings(cluster.getConfig(), members)
        .forEach(warning -> spec.commandLine().getErr().println("warning: " + warning));
    return 0;
  }

  private static List<String> listWarnings(ClusterConfig config, MemberStatus members) {
    List<String> warnings = new ArrayList<>();
    List<String> unlistedIds = members.listUnlistedIds(config.nodes());
    if (!unlistedIds.isEmpty()) {
      warnings.add("cluster.yaml is out of date; it lacks " + String.join(", ", unlistedIds));
    }
    List<String> mislabelledIds = members.listIdsWithOtherZone(config.nodes());
    if (mislabelledIds.isEmpty()) {
      HostPlacement.findZoneRisk(config).ifPresent(warnings::add);
    } else {
      warnings.add(
          "the cluster does not use the zones that cluster.yaml has for %s; if this file is current, run 'ecstream cluster resize DIR --record-zones', and copy it to every host"
              .formatted(String.join(", ", mislabelledIds)));
    }
    members.findZoneError(config.nodes()).ifPresent(warnings::add);
    return warnings;
  }

  private static List<JsonNode> fetchSinkStatuses(ClusterConfig config, List<NodeStatus> statuses) {
    MonitoringClient monitoring = new MonitoringClient(config);
    return statuses.stream()
        .filter(status -> status.node().role() == NodeRole.SINK)
        .filter(
            status -> status.state() == NodeState.RUNNING || status.state() == NodeState.UNHEALTHY)
        .map(status -> monitoring.fetchStatus(status.node()))
        .toList();
  }

  /** Follows the table, which can have a thousand rows. */
  private static void printCounts(List<NodeStatus> statuses, PrintWriter output) {
    output.println();
    for (NodeRole role : NodeRole.values()) {
      Map<NodeState, Long> counts =
          statuses.stream()
              .filter(status -> status.node().role() == role)
              .collect(
                  Collectors.groupingBy(NodeStatus::state, TreeMap::new, Collectors.counting()));
      if (!counts.isEmpty()) {
        output.printf(
            "%ss: %s%n",
            EnumNames.format(role),
            counts.entrySet().stream()
                .map(entry -> entry.getValue() + " " + EnumNames.format(entry.getKey()))
                .collect(Collectors.joining(", ")));
      }
    }
  }

  private static ObjectNode createDocument(
      List<NodeStatus> statuses, MemberStatus members, VersionStatus versions) {
    ObjectNode root =
        JsonNodeFactory.instance.objectNode().put("cluster_version", versions.findClusterVersion());
    ArrayNode nodes = root.putArray("nodes");
    for (NodeStatus status : statuses) {
      NodeConfig node = status.node();
      nodes
          .addObject()
          .put("id", node.id())
          .put("role", EnumNames.format(node.role()))
          .put("pid", status.pid())
          .put("address", node.address())
          .put("api_address", node.apiAddress())
          .put("http_address", node.httpAddress())
          .put("data_directory", node.dataDirectory().toString())
          .put("group", node.group())
          .put("zone", node.getZoneOrHost())
          .put("state", EnumNames.format(status.state()))
          .put("membership", members.findMembership(node))
          .set("supported_versions", versions.findSupportedVersions(node.id()));
    }
    return root;
  }

  private static void printTable(
      List<NodeStatus> statuses, MemberStatus members, PrintWriter output) {
    output.printf(
        ROW_FORMAT,
        "ID",
        "ROLE",
        "GROUP",
        "STATE",
        "PID",
        "ADDRESS",
        "HTTP ADDRESS",
        "MEMBERSHIP",
        "ZONE");
    for (NodeStatus status : statuses) {
      NodeConfig node = status.node();
      output.printf(
          ROW_FORMAT,
          node.id(),
          EnumNames.format(node.role()),
          Objects.toString(node.group(), "-"),
          EnumNames.format(status.state()),
          Objects.toString(status.pid(), "-"),
          node.address(),
          Objects.toString(node.httpAddress(), "-"),
          Objects.toString(members.findMembership(node), "-"),
          node.getZoneOrHost());
    }
  }
}
