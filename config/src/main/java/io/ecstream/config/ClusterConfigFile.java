package io.ecstream.config;

import io.ecstream.files.FileReplacement;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Reads and writes {@code cluster.yaml}, which docs/reference/configuration.md describes. */
public final class ClusterConfigFile {
  public static final List<String> DEFAULT_SUBSCRIPTIONS = List.of("default");

  private static final int FORMAT_VERSION = 1;
  private static final List<String> KEYS =
      List.of(
          "format_version",
          "cluster_id",
          "code",
          "subscriptions",
          "settings",
          "tls_directory",
          "allow_plaintext",
          "job",
          "nodes");
  private static final List<String> NODE_KEYS =
      List.of(
          "id",
          "role",
          "group",
          "zone",
          "address",
          "api_address",
          // Files of 0.3.0 and earlier have it. It is ignored.
          "raft_address",
          "http_address",
          "listen_host",
          "data_directory");

  private ClusterConfigFile() {}

  /**
   * Reads and validates a configuration. Its paths are absolute.
   *
   * @throws ConfigException if the file is unreadable or invalid
   */
  public static ClusterConfig read(Path file) {
    return parseConfig(YamlValue.read(file), file);
  }

  /** Like {@link #read}, as if {@code file} had the content {@code text}. */
  public static ClusterConfig parseText(String text, Path file) {
    return parseConfig(YamlValue.parseText(file.toString(), text), file);
  }

  private static ClusterConfig parseConfig(YamlValue document, Path file) {
    YamlMapping root = document.asMapping(KEYS);
    YamlValue version = root.getRequired("format_version");
    if (version.asInt() != FORMAT_VERSION) {
      throw version.createError(
          "this release reads version " + FORMAT_VERSION + ", found " + version.asInt());
    }
    YamlMapping code = root.getRequired("code").asMapping(List.of("data_pieces", "parity_pieces"));
    List<CreateSubscriptionRequest> subscriptions =
        root.getOptional("subscriptions").map(YamlValue::asList).orElse(List.of()).stream()
            .map(SubscriptionRequests::parseEntry)
            .toList();
    Map<String, CreateSubscriptionRequest> subscriptionOptions = new LinkedHashMap<>();
    subscriptions.stream()
        .filter(SubscriptionRequests::hasOptions)
        .forEach(request -> subscriptionOptions.put(request.getName(), request));
    ClusterConfig config =
        new ClusterConfig(
            root.getRequired("cluster_id").asText(),
            JobFile.parseJob(root.getRequired("job")),
            code.getRequired("data_pieces").asInt(),
            code.getRequired("parity_pieces").asInt(),
            subscriptions.isEmpty()
                ? DEFAULT_SUBSCRIPTIONS
                : subscriptions.stream().map(CreateSubscriptionRequest::getName).toList(),
            root.getOptional("settings")
                .map(ClusterConfigFile::parseSettings)
                .orElse(Settings.DEFAULTS),
            root.getOptional("tls_directory").map(YamlValue::asPath).orElse(null),
            parseNodes(root, YamlValue::asPath),
            subscriptionOptions);
    try {
      ClusterConfigValidator.validate(config);
    } catch (ConfigException e) {
      throw new ConfigException(file + ": " + e.getMessage(), e);
    }
    boolean allowsPlaintext =
        root.getOptional("allow_plaintext").map(YamlValue::asBoolean).orElse(false);
    Optional<String> exposedAddress = findExposedPlaintextAddress(config);
    if (exposedAddress.isPresent() && !allowsPlaintext) {
      throw new ConfigException(
          ("%s: %s is not a loopback address, so it requires mutual TLS: set tls_directory, or set"
                  + " 'allow_plaintext: true' to run without encryption and authentication")
              .formatted(file, exposedAddress.get()));
    }
    return config;
  }

  /**
   * Validates {@code config} and replaces {@code file} atomically and durably. Paths below the
   * file's directory are written relative to it, so that the directory can be moved. A
   * configuration with non-loopback addresses and no TLS is written with {@code allow_plaintext}.
   */
  public static void write(ClusterConfig config, Path file) {
    writeDocument(config, new PathFormatter(file, null, List.of()));
  }

  /** Like {@link #write}, but each absolute data directory of {@code config} stays absolute. */
  public static void writeWithAbsoluteDataDirectories(ClusterConfig config, Path file) {
    writeDocument(config, new PathFormatter(file, null, config.nodes()));
  }

  /** Like {@link #write}, but each path of the existing {@code file} stays relative or absolute. */
  public static void rewriteFile(ClusterConfig config, Path file) {
    YamlMapping root = YamlValue.read(file).asMapping(KEYS);
    writeDocument(
        config,
        new PathFormatter(
            file,
            root.getOptional("tls_directory")
                .map(ClusterConfigFile::parseUnresolvedPath)
                .orElse(null),
            parseNodes(root, ClusterConfigFile::parseUnresolvedPath)));
  }

  private static Path parseUnresolvedPath(YamlValue value) {
    return Path.of(value.asText());
  }

  private static void writeDocument(ClusterConfig config, PathFormatter paths) {
    ClusterConfigValidator.validate(config);
    String text = YamlFormatter.format(toDocument(config, paths));
    try {
      FileReplacement.replaceText(paths.file(), text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static Optional<String> findExposedPlaintextAddress(ClusterConfig config) {
    if (config.tlsDirectory() != null) {
      return Optional.empty();
    }
    return config.nodes().stream()
        .flatMap(
            node -> Stream.concat(node.getAddresses().stream(), node.getListenAddresses().stream()))
        .filter(address -> !HostPort.parse(address).isLoopback())
        .findFirst();
  }

  private static Settings parseSettings(YamlValue mapping) {
    Settings settings = Settings.DEFAULTS;
    for (var entry : mapping.asMapping(SettingsFormat.KEYS).entries().entrySet()) {
      Settings previous = settings;
      YamlValue value = entry.getValue();
      settings =
          value.callWithLocation(
              () -> SettingsFormat.applyValue(previous, entry.getKey(), value.asText()));
    }
    return settings;
  }

  private static List<NodeConfig> parseNodes(
      YamlMapping root, Function<YamlValue, Path> parsePath) {
    return root.getRequired("nodes").asList().stream()
        .map(node -> parseNode(node, parsePath))
        .toList();
  }

  private static NodeConfig parseNode(YamlValue value, Function<YamlValue, Path> parsePath) {
    YamlMapping node = value.asMapping(NODE_KEYS);
    return new NodeConfig(
        node.getRequired("id").asText(),
        node.getRequired("role").asEnum(NodeRole.class),
        parseAddress(node.getRequired("address")),
        parseOptionalAddress(node, "api_address"),
        parseOptionalAddress(node, "http_address"),
        parsePath.apply(node.getRequired("data_directory")),
        node.getOptional("group").map(YamlValue::asInt).orElse(null),
        node.getOptional("listen_host").map(YamlValue::asText).orElse(null),
        node.getOptional("zone").map(YamlValue::asText).orElse(null));
  }

  private static @Nullable String parseOptionalAddress(YamlMapping node, String key) {
    return node.getOptional(key).map(ClusterConfigFile::parseAddress).orElse(null);
  }

  private static String parseAddress(YamlValue value) {
    return value.callWithLocation(() -> HostPort.parse(value.asText()).toString());
  }

  private static Map<String, Object> toDocument(ClusterConfig config, PathFormatter paths) {
    Map<String, Object> code = new LinkedHashMap<>();
    code.put("data_pieces", config.dataPieceCount());
    code.put("parity_pieces", config.parityPieceCount());
    Map<String, Object> document = new LinkedHashMap<>();
    document.put("format_version", FORMAT_VERSION);
    document.put("cluster_id", config.clusterId());
    document.put("code", code);
    document.put(
        "subscriptions",
        config.subscriptions().stream().map(name -> toSubscriptionEntry(config, name)).toList());
    document.put("settings", SettingsFormat.toDocument(config.settings()));
    if (config.tlsDirectory() != null) {
      document.put("tls_directory", paths.formatTlsDirectory(config.tlsDirectory()));
    }
    if (findExposedPlaintextAddress(config).isPresent()) {
      document.put("allow_plaintext", true);
    }
    document.put("job", JobFile.toDocument(config.job()));
    document.put("nodes", config.nodes().stream().map(node -> toEntry(node, paths)).toList());
    return document;
  }

  private static Object toSubscriptionEntry(ClusterConfig config, String name) {
    CreateSubscriptionRequest options = config.subscriptionOptions().get(name);
    return options == null ? name : SubscriptionRequests.toEntry(options);
  }

  private static Map<String, @Nullable Object> toEntry(NodeConfig node, PathFormatter paths) {
    Map<String, @Nullable Object> entry = new LinkedHashMap<>();
    entry.put("id", node.id());
    entry.put("role", EnumNames.format(node.role()));
    entry.put("group", node.group());
    entry.put("zone", node.zone());
    entry.put("address", node.address());
    entry.put("api_address", node.apiAddress());
    entry.put("http_address", node.httpAddress());
    entry.put("listen_host", node.listenHost());
    entry.put("data_directory", paths.formatDataDirectory(node));
    entry.values().removeIf(Objects::isNull);
    return entry;
  }
}
