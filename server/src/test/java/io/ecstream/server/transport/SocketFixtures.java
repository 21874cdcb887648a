package io.ecstream.server.transport;

import static org.awaitility.Awaitility.await;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import io.ecstream.server.security.NodeCertificates;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Locale;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Configurations on free loopback ports, for tests with real sockets. */
public final class SocketFixtures {
  public static final Duration TIMEOUT = Duration.ofSeconds(30);

  /** Generated certificates are valid for 10 years. */
  static final Instant AFTER_EXPIRY = Instant.parse("2200-01-01T00:00:00Z");

  public static final Job JOB = Job.withDefaults(List.of(new Feature("distance_km", 0, 1)));

  private SocketFixtures() {}

  /** Returns a node whose role is the prefix of {@code nodeId}, as in {@code sink-0}. */
  public static NodeConfig createNode(String nodeId, String address) {
    NodeRole role =
        NodeRole.valueOf(nodeId.substring(0, nodeId.indexOf('-')).toUpperCase(Locale.ROOT));
    return new NodeConfig(nodeId, role, address, null, null, Path.of(nodeId), null);
  }

  public static NodeConfig createNode(String nodeId) {
    return createNode(nodeId, LoopbackPorts.allocateAddress());
  }

  public static ClusterConfig createConfig(@Nullable Path tlsDirectory, NodeConfig... nodes) {
    return createConfig("test", JOB, tlsDirectory, nodes);
  }

  public static ClusterConfig createConfig(
      String clusterId, Job job, @Nullable Path tlsDirectory, NodeConfig... nodes) {
    return new ClusterConfig(
        clusterId, job, 1, 0, List.of("default"), Settings.DEFAULTS, tlsDirectory, List.of(nodes));
  }

  /**
   * Runs as many checks as the connection of a client can survive its certificate, and one more.
   */
  public static void expireCertificates(NodeCertificates certificates) {
    for (int count = 0; count < 5; count++) {
      certificates.checkCertificates(AFTER_EXPIRY);
    }
  }

  public static void waitUntil(String description, BooleanSupplier condition) {
    await(description)
        .atMost(TIMEOUT)
        .pollInSameThread()
        .dontCatchUncaughtExceptions()
        .pollDelay(Duration.ZERO)
        .pollInterval(Duration.ofMillis(1))
        .until(condition::getAsBoolean);
  }
}
