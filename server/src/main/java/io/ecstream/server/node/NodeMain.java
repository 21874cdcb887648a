package io.ecstream.server.node;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.DnsCache;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.consensus.Consensus;
import io.ecstream.server.consensus.ControllerDirectory;
import io.ecstream.server.runtime.NodeRemovedException;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.security.TlsContexts;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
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

  /** Is in the {@code /health} response of empty controllers that may not form a cluster. */
  public static final String NO_LOG_REFUSAL = Consensus.NO_LOG_REFUSAL;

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

  /** Returns whether {@code controller} has been formatted or started on this machine. */
  public static boolean hasLogDirectory(NodeConfig controller) {
    return Files.exists(ControllerDirectory.getLogDirectory(controller.dataDirectory()));
  }

  /** Allows {@code controllers} to form a new cluster once. Throws if one runs or has data. */
  public static void formatControllers(List<NodeConfig> controllers, String clusterId)
      throws IOException {
    ControllerDirectory.formatDirectories(
        controllers.stream().map(NodeConfig::dataDirectory).toList(), clusterId);
  }

  /** Tells the running process of {@code controller}, or else its next, that a peer is lost. */
  public static void declareLost(NodeConfig controller, String lostId) throws IOException {
    new LossDeclarations(controller).writeDeclaration(lostId);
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
    TlsContexts.disableSessionResumption();
    LogQueue log = LogQueue.replaceStandardError();
    FailureHandler failureHandler = new FailureHandler(log);
    Thread.setDefaultUncaughtExceptionHandler(failureHandler);
    LogRotator.startIfConfigured();
    ClusterConfig config = ClusterConfigFile.read(configFile);
    NodeConfig node = config.getNode(nodeId);
    CompletableFuture<Void> preparation = NodePreparation.startTasks(config, node);
    NodeProcess process = new NodeProcess(config, node, failureHandler);
    log.registerMeters(process.getEnvironment().getMeterRegistry());
    NodeAssembly.startNode(process, configFile, preparation);
    LOGGER.info(
        "{} of cluster {} listens on {}", nodeId, config.clusterId(), node.getListenAddresses());
    new Semaphore(0).acquireUninterruptibly();
  }
}
