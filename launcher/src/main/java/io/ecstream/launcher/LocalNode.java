package io.ecstream.launcher;

import io.ecstream.config.ConfigException;
import io.ecstream.config.HostPort;
import io.ecstream.config.Members;
import io.ecstream.config.NodeConfig;
import io.ecstream.launcher.process.DetachedProcess;
import io.ecstream.server.node.LogRotator;
import io.ecstream.server.node.NodeMain;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.net.ConnectException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/** One node with its pid file and log. It keeps no state, so any process can manage the node. */
record LocalNode(ClusterDirectory directory, NodeConfig config, MonitoringClient monitoring) {
  private static final String START_MARKER = "--- started at ";
  private static final String FATAL_ERROR_MARKER = "\n" + NodeMain.FATAL_ERROR_PREFIX;
  private static final int LOG_EXCERPT_BYTES = 3000;
  private static final int CONNECT_TIMEOUT_MS = 3000;

  String getId() {
    return config.id();
  }

  Optional<DetachedProcess> findProcess() {
    return DetachedProcess.find(directory.getPidFile(getId()));
  }

  void startProcess(List<String> command) throws IOException {
    if (config.httpAddress() == null) {
      throw new ConfigException(
          "node " + getId() + " needs an http_address, through which its start is observed");
    }
    // The other process's answers would be taken for a successful start.
    if (queryStatus().state() == NodeState.RUNNING) {
      throw new IOException(
          "cannot start node %s: a process that 'cluster start' did not start here answers on %s"
              .formatted(getId(), config.httpAddress()));
    }
    Path logFile = directory.getLogFile(getId());
    Files.createDirectories(logFile.getParent());
    Files.writeString(
        logFile,
        START_MARKER + Instant.now() + "\n",
        StandardOpenOption.CREATE,
        StandardOpenOption.APPEND);
    List<String> rotatingCommand = new ArrayList<>(command);
    rotatingCommand.add(1, "-D" + LogRotator.LOG_FILE_PROPERTY + "=" + logFile.toAbsolutePath());
    Path pidFile = directory.getPidFile(getId());
    if (AotCaches.isTraining()) {
      // bin/aot-caches.sh kills that group, which also reaches a node that has no pid file yet.
      DetachedProcess.startInCurrentGroup(rotatingCommand, logFile, pidFile);
    } else {
      DetachedProcess.start(rotatingCommand, logFile, pidFile);
    }
  }

  NodeStatus queryStatus() {
    Optional<DetachedProcess> process = findProcess();
    if (process.isEmpty()) {
      // The node may run without a pid file: under a service manager, or on another host.
      NodeState state = monitoring.queryHealth(config);
      boolean isStopped = state == NodeState.UNREACHABLE && config.isOnLoopback();
      if (isStopped) {
        state = hasBeenRemoved() ? NodeState.REMOVED : NodeState.STOPPED;
      }
      return new NodeStatus(config, null, state);
    }
    NodeState state = process.get().isPaused() ? NodeState.PAUSED : monitoring.queryHealth(config);
    return new NodeStatus(config, process.get().pid(), state);
  }

  boolean isWaitingForSpace() throws IOException {
    return NodeMain.lacksSpaceToStart(config)
        && monitoring.queryHealth(config) == NodeState.UNREACHABLE;
  }

  /**
   * Returns a line about this node, unless its address refuses connections. That needs no
   * certificate, and also finds a paused process.
   */
  Optional<String> describeListener() {
    HostPort address = HostPort.parse(config.address());
    try {
      probeAddress();
      return Optional.of("%s: a process listens on %s".formatted(getId(), address));
    } catch (ConnectException refusal) {
      return Optional.empty();
    } catch (IOException e) {
      return Optional.of("%s: cannot check %s (%s)".formatted(getId(), address, e));
    }
  }

  /** Returns whether the node has a process here, or its address accepts connections. */
  boolean isRunning() {
    try {
      probeAddress();
      return true;
    } catch (IOException unreachable) {
      return findProcess().isPresent();
    }
  }

  /**
   * Returns an exception with {@code problem} and the node's fatal error, or without one, the end
   * of its output since the last start.
   */
  IOException createFailure(String problem) throws IOException {
    Path logFile = directory.getLogFile(getId());
    String message = "node " + getId() + " " + problem;
    if (!Files.exists(logFile)) {
      return new IOException(message);
    }
    return new IOException(message + "; the end of " + logFile + ":\n" + readLastOutput(logFile));
  }

  /** Throws if this sink answers, and {@code nodeIds} are not all current or removed members. */
  void requireKnownNodes(List<String> nodeIds) throws IOException {
    List<String> knownIds = monitoring.listCurrentAndRemovedNodeIds(config);
    if (!knownIds.isEmpty() && !knownIds.containsAll(nodeIds)) {
      throw new IOException(
          "%s are in cluster.yaml, but are no members of the cluster; run 'ecstream cluster resize %s' to complete the change"
              .formatted(
                  nodeIds.stream().filter(id -> !knownIds.contains(id)).toList(),
                  directory.path()));
    }
  }

  private void probeAddress() throws IOException {
    HostAddresses.findListener(HostPort.parse(config.address()), CONNECT_TIMEOUT_MS);
  }

  private boolean hasBeenRemoved() {
    try {
      return Members.isMemberRole(config.role())
          && NodeMain.reportsRemoval(readLastOutput(directory.getLogFile(getId())), getId());
    } catch (IOException noLog) {
      return false;
    }
  }

  private static String readLastOutput(Path logFile) throws IOException {
    try (RandomAccessFile log = new RandomAccessFile(logFile.toFile(), "r")) {
      long length = log.length();
      byte[] tail = new byte[(int) Math.min(length, LOG_EXCERPT_BYTES)];
      log.seek(length - tail.length);
      log.readFully(tail);
      String text = new String(tail, StandardCharsets.UTF_8);
      int markerIndex =
          Math.max(text.lastIndexOf(START_MARKER), text.lastIndexOf(FATAL_ERROR_MARKER));
      // Without a marker, this drops the first line, which may be incomplete.
      return text.substring(text.indexOf('\n', markerIndex) + 1).strip();
    }
  }
}
