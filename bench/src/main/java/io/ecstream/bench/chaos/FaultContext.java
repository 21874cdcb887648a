package io.ecstream.bench.chaos;

import io.ecstream.bench.run.FaultSpec;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.LocalCluster;
import io.ecstream.verify.check.Violations;
import java.util.List;
import java.util.Random;
import java.util.function.Consumer;

/** What a fault acts on. Every choice comes from {@code random}. */
record FaultContext(
    LocalCluster cluster,
    ClusterProbe probe,
    Clients clients,
    SinkAudit audit,
    Violations violations,
    Random random,
    Consumer<String> progress) {

  ClusterConfig getConfig() {
    return cluster.getConfig();
  }

  <T> T chooseElement(List<T> elements) {
    return elements.get(random.nextInt(elements.size()));
  }

  String chooseNode(NodeRole role) {
    return chooseElement(getConfig().getNodeIds(role));
  }

  NodeRole chooseStatefulRole() {
    return chooseElement(List.of(NodeRole.SOURCE, NodeRole.SINK, NodeRole.CONTROLLER));
  }

  /** Sleeps for 1 to 2.5 s. */
  void sleepRandomly() throws InterruptedException {
    Thread.sleep(random.nextInt(1000, 2500));
  }

  void reportAction(String action, List<String> nodeIds) {
    progress.accept("  " + action + " " + FaultSpec.describeNodes(nodeIds));
  }
}
