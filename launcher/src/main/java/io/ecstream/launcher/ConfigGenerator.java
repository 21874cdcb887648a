package io.ecstream.launcher;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.ClusterConfigFile;
import io.ecstream.config.ClusterConfigValidator;
import io.ecstream.config.ConfigException;
import io.ecstream.config.EnumNames;
import io.ecstream.config.HostPort;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import io.ecstream.config.SettingsFormat;
import io.ecstream.config.certificates.CertificateGenerator;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.UUID;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** Generates the {@code cluster.yaml} and the certificates of a new cluster. */
public final class ConfigGenerator {
  private ConfigGenerator() {}

  /** Writes a configuration whose nodes all listen on free loopback ports. */
  static void writeLoopbackConfig(ClusterDirectory directory, ClusterSpec spec) throws IOException {
    try (LoopbackPlacement placement = new LoopbackPlacement(directory.getConfigFile())) {
      writeConfig(
          directory,
          spec,
          spec.zoneCount() == 0
              ? placement
              : new ZonePlacement(
                  placement,
                  ZonePlacement.listLoopbackLocations(spec.zoneCount()),
                  Map.of(),
                  spec.code(),
                  spec.processorCount()),
          null);
    }
  }

  /**
   * Writes a configuration whose nodes keep their data below {@code dataRoot}. If that is null,
   * they use {@code data} beside their own copy of the file.
   */
  public static ClusterConfig writeConfig(
      ClusterDirectory directory,
      ClusterSpec spec,
      NodePlacement placement,
      @Nullable Path dataRoot)
      throws IOException {
    if (directory.hasConfigFile()) {
      throw new ConfigException(
          directory.getConfigFile()
              + " already exists; choose another directory for a new cluster");
    }
    ClusterConfig config =
        new ClusterConfig(
            UUID.randomUUID().toString(),
            spec.job(),
            spec.code().dataPieceCount(),
            spec.code().parityPieceCount(),
            ClusterConfigFile.DEFAULT_SUBSCRIPTIONS,
            SettingsFormat.applyAssignments(Settings.DEFAULTS, spec.settings()),
            spec.usesTls() ? directory.getTlsDirectory() : null,
            createNodes(
                spec, placement, Objects.requireNonNullElse(dataRoot, directory.getDataRoot())));
    ClusterConfigValidator.validate(config);
    Files.createDirectories(directory.path());
    if (spec.usesTls()) {
      CertificateGenerator.writeCertificates(config);
    }
    if (dataRoot != null && dataRoot.isAbsolute()) {
      ClusterConfigFile.writeWithAbsoluteDataDirectories(config, directory.getConfigFile());
    } else {
      ClusterConfigFile.write(config, directory.getConfigFile());
    }
    return config;
  }

  private static List<NodeConfig> createNodes(
      ClusterSpec spec, NodePlacement placement, Path dataRoot) {
    List<NodeConfig> nodes = new ArrayList<>();
    for (NodeRole role :
        List.of(NodeRole.CONTROLLER, NodeRole.SOURCE, NodeRole.SINK, NodeRole.PROCESSOR)) {
      for (int index = 0; index < getNodeCount(spec, role); index++) {
        Integer group = role == NodeRole.PROCESSOR ? index / spec.code().getGroupSize() : null;
        nodes.add(createNode(role, index, group, placement, dataRoot));
      }
    }
    return nodes;
  }

  static String formatNodeId(NodeRole role, int index) {
    return EnumNames.format(role) + "-" + index;
  }

  static NodeConfig createNode(
      NodeRole role, int index, @Nullable Integer group, NodePlacement placement, Path dataRoot) {
    String id = formatNodeId(role, index);
    Location location = placement.assignLocation(role, index, group);
    String host = location.host();
    Supplier<String> addresses = () -> new HostPort(host, placement.allocatePort(host)).toString();
    String address = addresses.get();
    // A controller leaves this port unused, which keeps the documented numbering of a host's ports.
    String apiAddress = role == NodeRole.PROCESSOR ? null : addresses.get();
    return new NodeConfig(
        id,
        role,
        address,
        role == NodeRole.SOURCE || role == NodeRole.SINK ? apiAddress : null,
        addresses.get(),
        dataRoot.resolve(id),
        group,
        placement.getListenHost(),
        location.zone());
  }

  private static int getNodeCount(ClusterSpec spec, NodeRole role) {
    return switch (role) {
      case CONTROLLER -> ClusterConfigValidator.CONTROLLER_COUNT;
      case SOURCE -> spec.sourceCount();
      case SINK -> spec.sinkCount();
      case PROCESSOR -> spec.processorCount();
    };
  }
}
