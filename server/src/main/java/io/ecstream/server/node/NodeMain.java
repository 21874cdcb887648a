package io.ecstream.server.node;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.DnsCache;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.consensus.ControllerDirectory;
import io.ecstream.server.runtime.NodeRemovedException;
import io.ecstream.server.runtime.Role;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Runs one node as a process. There is no orderly shutdown: a node has synced all that it has
 * acknowledged, so SIGTERM ends it at once, and every start is a crash recovery.
 */
public final class NodeMain {
  /** Starts the line on standard error that reports why a node has stopped. */
  public static final String FATAL_ERROR_PREFIX = "ecstream: ";

  /** Is in the {@code /health} response of a source or controller that cannot write its log. */
  public static final String DISK_FAILURE = Role.DISK_FAILURE;

  /** deploy/ecstream@.service does not restart a node after it. */
  public static final int REMOVED_EXIT_CODE = 3;

  // Created before any other thread logs, which SLF4J would report as a warning.
  private static final Logger LOGGER = LoggerFactory.getLogger(NodeMain.class);
  private static final int USAGE_EXIT_CODE = 2;

  private NodeMain() {}

  /** Returns whether {@code output} says that {@code nodeId} has stopped because it is removed. */
  public static boolean reportsRemoval(String output, String nodeId) {
    return output.contains(NodeRemovedException.formatMessage(nodeId));
  }

  /** Returns whether {@code node} opens no port at its start, because its disk is full. */
  public static boolean lacksSpaceToStart(NodeConfig node) throws IOException {
    return node.role() == NodeRole.CONTROLLER
        && ControllerDirectory.lacksSpace(node.dataDirectory());
  }

  public static void main(String[] arguments) {
    if (arguments.length != 2) {
      System.err.println("usage: NodeMain CONFIG_FILE NODE_ID");
      System.exit(USAGE_EXIT_CODE);
    }
    run(Path.of(arguments[0]), arguments[1]);
  }

  /** Starts the node and never returns. An uncaught exception on any thread halts the process. */
  public static void run(Path configFile, String nodeId) {
    DnsCache.limitTimeToLive();
    LogQueue log = LogQueue.replaceStandardError();
    FailureHandler failureHandler = new FailureHandler(log);
    Thread.setDefaultUncaughtExceptionHandler(failureHandler);
    LogRotator.startIfConfigured();
    ClusterConfig config = ClusterConfigFile.read(configFile);
    NodeConfig node = config.getNode(nodeId);
    if (node.role() != NodeRole.PROCESSOR) {
      ClusterConfigFile.requireUnambiguousDataDirectory(configFile, node);
    }
    CompletableFuture<Void> preparation = NodePreparation.startTasks(config, node);
    NodeProcess process = new NodeProcess(config, node, failureHandler);
    log.registerMeters(process.getEnvironment().getMeterRegistry());
    NodeAssembly.startNode(process, configFile, preparation);
    LOGGER.info(
        "{} of cluster {} listens on {}", nodeId, config.clusterId(), node.getListenAddresses());
    new Semaphore(0).acquireUninterruptibly();
  }
}
