package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.process.DetachedProcess;
import io.ecstream.launcher.process.ExclusiveFileLock;
import io.ecstream.launcher.process.IdleThreads;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Starts a list of nodes, a bounded number at a time, because a starting JVM occupies two cores.
 */
final class NodeStarter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final Duration PROGRESS_INTERVAL = Duration.ofSeconds(2);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  /** Beside nodes that may be under load, one JVM starts at a time per this many cores. */
  private static final int CORES_PER_RESTART = 8;

  private final ClusterDirectory directory;
  private final ClusterConfig config;
  private final List<LocalNode> nodes;
  private final Consumer<String> progress;
  private final List<StartingNode> startingNodes = new ArrayList<>();
  private long lastProgressNanos = System.nanoTime();

  /** {@code progress} receives a status line every 2 s. */
  NodeStarter(
      ClusterDirectory directory,
      ClusterConfig config,
      List<LocalNode> nodes,
      Consumer<String> progress) {
    this.directory = directory;
    this.config = config;
    this.nodes = nodes;
    this.progress = progress;
  }

  /**
   * Starts the nodes that have no process, and returns when each answers on its health endpoint.
   *
   * @throws IOException if a node exits or does not answer in time
   */
  void startNodes(boolean mayBeUnderLoad) throws IOException, InterruptedException {
    List<LocalNode> processors = new ArrayList<>();
    for (LocalNode node : nodes) {
      if (node.config().role() == NodeRole.PROCESSOR) {
        processors.add(node);
      } else {
        // Not throttled, because these roles wait for each other.
        startIfStopped(node, createCommand(node));
      }
    }

    int coreCount = Runtime.getRuntime().availableProcessors();
    int concurrency = mayBeUnderLoad ? Math.max(1, coreCount / CORES_PER_RESTART) : coreCount;
    for (int index = 0; index < processors.size(); index++) {
      waitForStartingCount(concurrency - 1);
      startIfStopped(processors.get(index), createCommand(processors.get(index)));
      reportProgress("starting processor " + (index + 1) + " of " + processors.size());
    }
    waitForStartingCount(0);
  }

  private void reportProgress(String line) {
    if (System.nanoTime() - lastProgressNanos >= PROGRESS_INTERVAL.toNanos()) {
      lastProgressNanos = System.nanoTime();
      progress.accept(line);
    }
  }

  private List<String> createCommand(LocalNode node) {
    return NodeCommandLine.create(directory.getConfigFile(), config, node.getId());
  }

  private void startIfStopped(LocalNode node, List<String> command) throws IOException {
    try (var _ = ExclusiveFileLock.acquire(directory.getLockFile())) {
      if (node.findProcess().isEmpty()) {
        node.startProcess(command);
      }
    }
    startingNodes.add(new StartingNode(node, System.nanoTime()));
  }

  private void waitForStartingCount(int maxCount) throws IOException, InterruptedException {
    while (startingNodes.size() > maxCount) {
      Thread.sleep(POLL_INTERVAL);
      for (Iterator<StartingNode> iterator = startingNodes.iterator(); iterator.hasNext(); ) {
        StartingNode starting = iterator.next();
        if (starting.hasAnswered()) {
          iterator.remove();
          pinIdleThreads(starting.node());
        }
      }
    }
  }

  private void pinIdleThreads(LocalNode node) throws IOException {
    Optional<DetachedProcess> process = node.findProcess();
    if (process.isPresent() && JvmOptions.isSharingCores(config, node.config())) {
      IdleThreads.pinThreads(process.get());
    }
  }

  private record StartingNode(LocalNode node, long startNanos) {
    boolean hasAnswered() throws IOException {
      NodeStatus status = node.queryStatus();
      if (status.pid() == null) {
        throw node.createFailure("exited during its start");
      }
      boolean hasAnswered = status.state() != NodeState.UNREACHABLE;
      if (!hasAnswered && System.nanoTime() - startNanos > START_TIMEOUT.toNanos()) {
        throw node.createFailure("did not answer within " + START_TIMEOUT.toSeconds() + " s");
      }
      return hasAnswered;
    }
  }
}
