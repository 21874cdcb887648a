package io.ecstream.config;

import io.ecstream.core.coding.ErasureCode;
import java.nio.charset.StandardCharsets;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.regex.Pattern;

/** Checks the rules that span several keys of a {@link ClusterConfig}. */
public final class ClusterConfigValidator {
  public static final int CONTROLLER_COUNT = 3;
  public static final int SINK_PAIR_SIZE = 2;
  public static final int MIN_SOURCE_COUNT = 2;

  private static final int MIN_BACKLOG_BATCH_COUNT = 4;

  /** Event id, label, sample weight, result and a short stream name. */
  private static final int EVENT_OVERHEAD_BYTES = 64;

  /** Ids are used in file names and in certificates. */
  private static final Pattern ID_PATTERN = Pattern.compile("[A-Za-z0-9][A-Za-z0-9._-]{0,62}");

  private static final Set<String> RESERVED_IDS = Set.of("ca", "client", "admin");

  private ClusterConfigValidator() {}

  /** Throws {@link ConfigException} for the first rule that {@code config} violates. */
  public static void validate(ClusterConfig config) {
    validateCode(config.dataPieceCount(), config.parityPieceCount());
    validateId("cluster_id", config.clusterId());
    validateNodes(config);
    validateRoleCounts(config);
    validateGroups(config);
    validateSubscriptions(config);
    validateBacklog(config);
    ZoneRules.findError(config)
        .ifPresent(
            error -> {
              throw new ConfigException(error);
            });
  }

  /** Throws {@link ConfigException} unless the k+r code is supported. */
  public static void validateCode(int dataPieceCount, int parityPieceCount) {
    requireCondition(
        dataPieceCount >= 1
            && dataPieceCount <= ErasureCode.MAX_DATA_PIECES
            && parityPieceCount >= 0
            && parityPieceCount <= ErasureCode.MAX_PARITY_PIECES,
        "code %d+%d is not supported: k must be 1 to %d, and r 0 to %d",
        dataPieceCount,
        parityPieceCount,
        ErasureCode.MAX_DATA_PIECES,
        ErasureCode.MAX_PARITY_PIECES);
  }

  /** {@code key} names {@code id} in the error. */
  public static void validateId(String key, String id) {
    requireCondition(
        ID_PATTERN.matcher(id).matches(),
        "%s '%s' must be 1 to 63 letters, digits, '.', '_' or '-', starting with a letter or digit",
        key,
        id);
  }

  /** Checks the ids, addresses and keys of the nodes, but not their numbers. */
  public static void validateNodes(ClusterConfig config) {
    Set<String> ids = new HashSet<>();
    Set<HostPort> addresses = new HashSet<>();
    Set<String> dataDirectories = new HashSet<>();
    for (NodeConfig node : config.nodes()) {
      String id = node.id();
      validateId("node id", id);
      requireCondition(
          !RESERVED_IDS.contains(id), "node id '%s' is reserved for a certificate file", id);
      requireCondition(ids.add(id), "node id '%s' is used twice", id);
      validateHosts(node, config.tlsDirectory() != null);
      if (node.zone() != null) {
        validateId("node " + id + ": zone", node.zone());
      }
      for (String address : node.getAddresses()) {
        requireCondition(
            addresses.add(HostPort.parse(address)), "node %s: %s is used twice", id, address);
      }
      requireCondition(
          dataDirectories.add(node.getHost() + ":" + node.dataDirectory()),
          "node %s: data_directory %s belongs to another node on the same host",
          id,
          node.dataDirectory());
      boolean hasApi = Members.isMemberRole(node.role());
      validatePresence(node, "api_address", node.apiAddress() != null, hasApi);
      validatePresence(node, "group", node.group() != null, node.role() == NodeRole.PROCESSOR);
    }
  }

  private static void validateHosts(NodeConfig node, boolean usesTls) {
    for (String address : node.getAddresses()) {
      boolean usesGrpc = address.equals(node.apiAddress());
      HostPort parsed = HostPort.parse(address);
      requireCondition(
          parsed.hasStandardHost() || !(usesGrpc || usesTls),
          "node %s: gRPC and TLS reject the host '%s'; use an IP address, or a name of letters, digits, '-' and '.' only",
          node.id(),
          parsed.host());
    }
    String listenHost = node.listenHost();
    if (listenHost != null) {
      requireCondition(
          !listenHost.isBlank() && new HostPort(listenHost, 1).hasStandardHost(),
          "node %s: listen_host '%s' must be a host name or an IP address without a port, such as 0.0.0.0",
          node.id(),
          listenHost);
    }
  }

  private static void validatePresence(
      NodeConfig node, String key, boolean isPresent, boolean isRequired) {
    requireCondition(
        isPresent == isRequired,
        "node %s: a %s must %shave the key %s",
        node.id(),
        EnumNames.format(node.role()),
        isRequired ? "" : "not ",
        key);
  }

  private static void validateRoleCounts(ClusterConfig config) {
    int controllerCount = config.getNodes(NodeRole.CONTROLLER).size();
    requireCondition(
        controllerCount == CONTROLLER_COUNT,
        "a cluster needs exactly %d controllers, found %d",
        CONTROLLER_COUNT,
        controllerCount);
    validateMemberCounts(
        config.getNodes(NodeRole.SOURCE).size(), config.getNodes(NodeRole.SINK).size());
  }

  /** Throws {@link ConfigException} unless a cluster can have these numbers of nodes. */
  public static void validateMemberCounts(int sourceCount, int sinkCount) {
    requireCondition(
        sourceCount >= MIN_SOURCE_COUNT,
        "a cluster needs at least %d sources, found %d",
        MIN_SOURCE_COUNT,
        sourceCount);
    requireCondition(
        sinkCount >= SINK_PAIR_SIZE && sinkCount % SINK_PAIR_SIZE == 0,
        "sinks work in pairs, so a cluster needs an even number of at least %d sinks, found %d",
        SINK_PAIR_SIZE,
        sinkCount);
  }

  private static void validateGroups(ClusterConfig config) {
    Map<Integer, List<String>> groups = config.getProcessorGroups();
    int expectedSize = config.getGroupSize();
    requireCondition(
        !groups.isEmpty(), "a cluster needs at least one group of %d processors", expectedSize);
    groups.forEach(
        (group, members) -> {
          requireCondition(group >= 0, "group %d must not be negative", group);
          requireCondition(
              members.size() == expectedSize,
              "group %d has %d processors, but code %d+%d needs %d in every group",
              group,
              members.size(),
              config.dataPieceCount(),
              config.parityPieceCount(),
              expectedSize);
        });
  }

  private static void validateSubscriptions(ClusterConfig config) {
    Set<String> names = new HashSet<>();
    for (String name : config.subscriptions()) {
      int byteCount = name.getBytes(StandardCharsets.UTF_8).length;
      requireCondition(
          byteCount >= 1 && byteCount <= Names.MAX_NAME_BYTES,
          "subscription name '%s' must have 1 to %d bytes",
          name,
          Names.MAX_NAME_BYTES);
      requireCondition(names.add(name), "subscription '%s' is listed twice", name);
    }
    long filterBytes =
        config.subscriptionOptions().values().stream()
            .mapToLong(
                options ->
                    SubscriptionRequests.computeCharge(options.getFilter())
                        * Math.max(1, options.getShardCount()))
            .sum();
    requireCondition(
        filterBytes <= SubscriptionRequests.MAX_FILTER_BYTES,
        "the filters of the subscriptions count %d bytes, but the limit is %d; use prefixes",
        filterBytes,
        SubscriptionRequests.MAX_FILTER_BYTES);
  }

  private static void validateBacklog(ClusterConfig config) {
    long eventBytes = (long) config.job().getFeatureCount() * Double.BYTES + EVENT_OVERHEAD_BYTES;
    long minimumBytes = MIN_BACKLOG_BATCH_COUNT * eventBytes * config.job().getBatchEventLimit();
    requireCondition(
        config.settings().maxBacklogBytes() >= minimumBytes,
        "%s is %d, but must be at least %d, the size of %d full micro-batches of this job",
        SettingsFormat.MAX_BACKLOG_BYTES,
        config.settings().maxBacklogBytes(),
        minimumBytes,
        MIN_BACKLOG_BATCH_COUNT);
  }

  @SuppressWarnings("AnnotateFormatMethod")
  private static void requireCondition(boolean condition, String format, Object... arguments) {
    if (!condition) {
      throw new ConfigException(format.formatted(arguments));
    }
  }
}
