package io.ecstream.launcher;

import com.sun.management.OperatingSystemMXBean;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.launcher.process.DetachedProcess;
import io.ecstream.launcher.process.ExclusiveFileLock;
import io.ecstream.launcher.process.IdleThreads;
import java.io.IOException;
import java.lang.management.ManagementFactory;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.ListIterator;
import java.util.Optional;
import java.util.function.Consumer;

/**
 * Starts a list of nodes, a bounded number at a time, because a starting JVM occupies two cores.
 */
final class NodeStarter {
  private static final Duration POLL_INTERVAL = Duration.ofMillis(25);
  private static final Duration START_TIMEOUT = Duration.ofMinutes(3);

  /** Beside nodes that may be under load, one JVM starts at a time per this many cores. */
  private static final int CORES_PER_RESTART = 8;

  /** Above this share of busy cores, only one JVM starts at a time beside nodes under load. */
  private static final double MAX_CPU_LOAD = 0.6;

  private final ClusterDirectory directory;
  private final ClusterConfig config;
  private final List<LocalNode> nodes;
  private final StartProgress progress;
  private final List<StartingNode> startingNodes = new ArrayList<>();

  NodeStarter(
      ClusterDirectory directory,
      ClusterConfig config,
      List<LocalNode> nodes,
      Consumer<String> progress) {
    this.directory = directory;
    this.config = config;
    this.nodes = nodes;
    this.progress = new StartProgress(progress);
  }

  /**
   * Starts the nodes that have no process or whose earlier process exits, and returns when each
   * answers on its health endpoint, or waits for disk space.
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
        startingNodes.add(startIfStopped(node));
      }
    }

    for (int index = 0; index < processors.size(); index++) {
      waitForStartingCount(computeConcurrency(mayBeUnderLoad) - 1);
      startingNodes.add(startIfStopped(processors.get(index)));
      progress.reportLine("starting processor " + (index + 1) + " of " + processors.size());
    }
    waitForStartingCount(0);
  }

  private static int computeConcurrency(boolean mayBeUnderLoad) {
    int coreCount = Runtime.getRuntime().availableProcessors();
    if (!mayBeUnderLoad) {
      return coreCount;
    }
    double cpuLoad = ManagementFactory.getPlatformMXBean(OperatingSystemMXBean.class).getCpuLoad();
    return cpuLoad > MAX_CPU_LOAD ? 1 : Math.max(1, coreCount / CORES_PER_RESTART);
  }

  private StartingNode startIfStopped(LocalNode node) throws IOException {
    List<String> command = NodeCommandLine.create(directory.getConfigFile(), config, node.getId());
    try (var _ = ExclusiveFileLock.acquire(directory.getLockFile())) {
      boolean isStopped = node.findProcess().isEmpty();
      if (isStopped) {
        node.startProcess(command);
      }
      return new StartingNode(node, System.nanoTime(), isStopped);
    }
  }

  private void waitForStartingCount(int maxCount) throws IOException, InterruptedException {
    while (startingNodes.size() > maxCount) {
      Thread.sleep(POLL_INTERVAL);
      List<NodeStatus> pendingStatuses = new ArrayList<>();
      for (ListIterator<StartingNode> iterator = startingNodes.listIterator();
          iterator.hasNext(); ) {
        StartingNode starting = iterator.next();
        NodeStatus status = starting.node().queryStatus();
        if (status.pid() == null && !starting.isNewProcess()) {
          iterator.set(startIfStopped(starting.node()));
        } else if (starting.hasAnswered(status)) {
          iterator.remove();
          pinIdleThreads(starting.node());
        } else if (starting.node().isWaitingForSpace()) {
          iterator.remove();
        } else {
          pendingStatuses.add(status);
        }
      }
      progress.reportPendingNodes(pendingStatuses);
    }
  }

  private void pinIdleThreads(LocalNode node) throws IOException {
    Optional<DetachedProcess> process = node.findProcess();
    if (process.isPresent()
        && JvmOptions.isSharingCores(config, node.config(), ResourceLimits.readCurrent())) {
      IdleThreads.pinThreads(process.get());
    }
  }

  /** {@code isNewProcess} is false for a process that already existed, and may be exiting. */
  private record StartingNode(LocalNode node, long startNanos, boolean isNewProcess) {
    boolean hasAnswered(NodeStatus status) throws IOException {
      if (status.pid() == null && status.state() != NodeState.REMOVED) {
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
