package io.ecstream.server.node;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.ClusterConfigValidator;
import io.ecstream.config.ConfigException;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Detects changes to the processors in {@code cluster.yaml}. Not thread-safe. */
final class ProcessorListWatcher {
  private static final Logger LOGGER = LoggerFactory.getLogger(ProcessorListWatcher.class);

  private static final long CHECK_PERIOD_MILLIS = 500;

  private final Path configFile;
  private ClusterConfig config;
  private byte[] checkedContent = {};

  ProcessorListWatcher(Path configFile, ClusterConfig config) {
    this.configFile = configFile;
    this.config = config;
  }

  /** Calls {@code listener}, on a thread of its own, with each new list of processors. */
  @SuppressWarnings("FutureReturnValueIgnored") // The task never ends.
  void startWatching(Consumer<List<NodeConfig>> listener) {
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("config-reloader").daemon().factory())
        .scheduleWithFixedDelay(
            () -> findChange().ifPresent(listener), 0, CHECK_PERIOD_MILLIS, TimeUnit.MILLISECONDS);
  }

  /**
   * Returns the file's processors, if they have changed. An invalid file is logged once and
   * ignored.
   */
  Optional<List<NodeConfig>> findChange() {
    try {
      return hasContentChanged() ? reloadProcessors() : Optional.empty();
    } catch (IOException | RuntimeException e) {
      LOGGER.error("Ignoring {} and keeping the processors: {}", configFile, e.toString());
      return Optional.empty();
    }
  }

  private boolean hasContentChanged() throws IOException {
    byte[] previousContent = checkedContent;
    try {
      checkedContent = Files.readAllBytes(configFile);
    } catch (IOException e) {
      checkedContent = new byte[0];
      if (previousContent.length > 0) {
        throw e;
      }
    }
    return !Arrays.equals(checkedContent, previousContent);
  }

  private Optional<List<NodeConfig>> reloadProcessors() {
    ClusterConfig fileConfig = ClusterConfigFile.read(configFile);
    if (!fileConfig.clusterId().equals(config.clusterId())) {
      throw new ConfigException(
          "cluster_id is '%s', but this node belongs to '%s'"
              .formatted(fileConfig.clusterId(), config.clusterId()));
    }
    List<NodeConfig> processors = fileConfig.getNodes(NodeRole.PROCESSOR);
    // With this node's code, but the file's members: a processor may reuse a removed one's address.
    ClusterConfigValidator.validate(config.withNodes(fileConfig.nodes()));
    if (!selectFixedParts(config).equals(selectFixedParts(fileConfig))) {
      LOGGER.warn(
          "{} has changes other than processors, sources and sinks; they need a restart",
          configFile);
    }
    if (processors.equals(config.getNodes(NodeRole.PROCESSOR))) {
      return Optional.empty();
    }
    LOGGER.info("Reloaded {}: {} processors", configFile, processors.size());
    config = config.withProcessors(processors);
    return Optional.of(processors);
  }

  private static ClusterConfig selectFixedParts(ClusterConfig config) {
    return config.withNodes(config.getNodes(NodeRole.CONTROLLER));
  }
}
