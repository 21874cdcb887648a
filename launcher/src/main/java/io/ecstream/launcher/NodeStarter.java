package io.ecstream.launcher;

import io.ecstream.launcher.process.ExclusiveFileLock;
import io.ecstream.server.config.ClusterConfig;
import io.ecstream.server.config.NodeRole;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.Queue;
import java.util.function.Consumer;

/** Starts node processes, a bounded number at a time, because a starting JVM saturates a core. */
final class NodeStarter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  private final ClusterDirectory directory;
  private final ClusterConfig config;

  NodeStarter(ClusterDirectory directory, ClusterConfig config) {
    this.directory = directory;
    this.config = config;
  }

  /**
   * Starts those of {@code nodes} that have no process, and returns when each answers on its health
   * endpoint. Only processors wait for {@code concurrency}, since the other roles need each other.
   *
   * @param progress receives the number of {@code nodes} that have been handled
   * @throws IOException if a node exits or does not answer in time
   */
  void startNodes(List<LocalNode> nodes, int concurrency, Consumer<Integer> progress)
      throws IOException, InterruptedException {
    Queue<LocalNode> waitingNodes =
        new ArrayDeque<>(
            nodes.stream().sorted(Comparator.comparing(NodeStarter::isProcessor)).toList());
    List<StartingNode> startingNodes = new ArrayList<>();
    while (true) {
      removeStartedNodes(startingNodes);
      while (!waitingNodes.isEmpty()
          && (startingNodes.size() < concurrency || !isProcessor(waitingNodes.element()))) {
        LocalNode node = waitingNodes.remove();
        startIfStopped(node);
        startingNodes.add(new StartingNode(node, System.nanoTime()));
      }
      progress.accept(nodes.size() - waitingNodes.size() - startingNodes.size());
      if (startingNodes.isEmpty()) {
        return;
      }
      Thread.sleep(POLL_INTERVAL);
    }
  }

  private void startIfStopped(LocalNode node) throws IOException {
    try (var _ = ExclusiveFileLock.acquire(directory.getLockFile())) {
      if (node.findProcess().isEmpty()) {
        node.startProcess(NodeCommandLine.create(directory.getConfigFile(), config, node.getId()));
      }
    }
  }

  private static void removeStartedNodes(List<StartingNode> startingNodes) throws IOException {
    for (Iterator<StartingNode> iterator = startingNodes.iterator(); iterator.hasNext(); ) {
      StartingNode starting = iterator.next();
      NodeStatus status = starting.node().queryStatus();
      if (status.pid() == null) {
        throw starting.node().createFailure("exited during its start");
      } else if (status.state() != NodeState.UNREACHABLE) {
        iterator.remove();
      } else if (System.nanoTime() - starting.startNanos() > START_TIMEOUT.toNanos()) {
        throw starting
            .node()
            .createFailure(
                "did not answer within " + START_TIMEOUT.toSeconds() + " s of its start");
      }
    }
  }

  private static boolean isProcessor(LocalNode node) {
    return node.config().role() == NodeRole.PROCESSOR;
  }

  private record StartingNode(LocalNode node, long startNanos) {}
}
