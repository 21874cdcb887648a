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
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Detects changes to the processors, and to the controllers' zones, in {@code cluster.yaml}. Not
 * thread-safe.
 */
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

  /**
   * Calls {@code listener}, on a thread of its own, with the processors and the controllers after
   * each change.
   */
  @SuppressWarnings("FutureReturnValueIgnored") // The task never ends.
  void startWatching(BiConsumer<List<NodeConfig>, List<NodeConfig>> listener) {
    Executors.newSingleThreadScheduledExecutor(
            Thread.ofPlatform().name("config-reloader").daemon().factory())
        .scheduleWithFixedDelay(
            () ->
                findChange()
                    .ifPresent(processors -> listener.accept(processors, listControllers())),
            0,
            CHECK_PERIOD_MILLIS,
            TimeUnit.MILLISECONDS);
  }

  /**
   * Returns the file's processors, if they or a controller's zone have changed. An invalid file is
   * logged once and ignored.
   */
  Optional<List<NodeConfig>> findChange() {
    try {
      return hasContentChanged() ? reloadProcessors() : Optional.empty();
    } catch (IOException | RuntimeException e) {
      LOGGER.error("Ignoring {} and keeping the processors: {}", configFile, e.toString());
      return Optional.empty();
    }
  }

  List<NodeConfig> listControllers() {
    return config.getNodes(NodeRole.CONTROLLER);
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
    List<NodeConfig> previousControllers = listControllers();
    config =
        config.withNodes(
            config.nodes().stream().map(node -> copyControllerZone(node, fileConfig)).toList());
    if (!selectFixedParts(config).equals(selectFixedParts(fileConfig))) {
      LOGGER.warn(
          "{} has changes other than processors, sources and sinks; they need a restart",
          configFile);
    }
    if (processors.equals(config.getNodes(NodeRole.PROCESSOR))
        && previousControllers.equals(listControllers())) {
      return Optional.empty();
    }
    LOGGER.info("Reloaded {}: {} processors", configFile, processors.size());
    config = config.withProcessors(processors);
    return Optional.of(processors);
  }

  private static NodeConfig copyControllerZone(NodeConfig node, ClusterConfig fileConfig) {
    return fileConfig.getNodes(NodeRole.CONTROLLER).stream()
        .filter(fileNode -> fileNode.id().equals(node.id()))
        .map(NodeConfig::zone)
        .filter(Objects::nonNull)
        .findAny()
        .map(node::withZone)
        .orElse(node);
  }

  private static ClusterConfig selectFixedParts(ClusterConfig config) {
    return config.withNodes(config.getNodes(NodeRole.CONTROLLER));
  }
}
