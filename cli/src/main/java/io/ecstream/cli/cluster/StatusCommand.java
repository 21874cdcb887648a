package io.ecstream.cli.cluster;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.ecstream.config.EnumNames;
import io.ecstream.config.NodeConfig;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.launcher.NodeStatus;
import java.io.IOException;
import java.io.PrintWriter;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Option;
import picocli.CommandLine.Spec;

@Command(
    name = "status",
    description = {
      "Show each node's state: running, unhealthy, unreachable, paused or stopped.",
      "Also show the model's version, job epoch and last change, and whether it is frozen."
    })
final class StatusCommand implements Callable<Integer> {
  private static final String ROW_FORMAT = "%-15s %-11s %5s %-12s %8s  %-22s %s%n";

  @Spec private CommandSpec spec;
  @Mixin private ClusterSelection selection;

  @Option(names = "--json", description = "Print JSON instead of a table.")
  private boolean printsJson;

  @Option(names = "--wait", description = "First wait until every node is running, or fail.")
  private boolean waitsUntilServing;

  @Override
  public Integer call() throws IOException, InterruptedException {
    LocalCluster cluster = selection.openCluster();
    if (waitsUntilServing) {
      cluster.waitUntilServing(LocalCluster.SERVING_TIMEOUT, spec.commandLine().getErr()::println);
    }
    PrintWriter output = spec.commandLine().getOut();
    List<NodeStatus> statuses = cluster.getStatus();
    ObjectNode model = ModelStatus.fetchModel(cluster.getConfig(), statuses);
    if (printsJson) {
      output.println(createDocument(statuses).<ObjectNode>set("model", model).toPrettyString());
    } else {
      printTable(statuses, output);
      output.printf("%n%s%n", ModelStatus.formatModel(model));
    }
    return 0;
  }

  private static ObjectNode createDocument(List<NodeStatus> statuses) {
    ObjectNode root = JsonNodeFactory.instance.objectNode();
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
          .put("state", EnumNames.format(status.state()));
    }
    return root;
  }

  private static void printTable(List<NodeStatus> statuses, PrintWriter output) {
    output.printf(ROW_FORMAT, "ID", "ROLE", "GROUP", "STATE", "PID", "ADDRESS", "HTTP ADDRESS");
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
          Objects.toString(node.httpAddress(), "-"));
    }
  }
}
