package io.ecstream.server.transport;

import static org.awaitility.Awaitility.await;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import io.ecstream.core.model.Feature;
import io.ecstream.core.model.Job;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.BindException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** Configurations on free loopback ports, for tests with real sockets. */
public final class SocketFixtures {
  public static final Duration TIMEOUT = Duration.ofSeconds(30);
  public static final Job JOB = Job.withDefaults(List.of(new Feature("distance_km", 0, 1)));

  /** Below the ephemeral range, so that no outgoing connection takes a port before it is bound. */
  private static final AtomicInteger NEXT_PORT =
      new AtomicInteger(2_000 + (int) (ProcessHandle.current().pid() % 30) * 250);

  private SocketFixtures() {}

  public static String allocateAddress() {
    while (true) {
      int port = NEXT_PORT.getAndIncrement();
      try (ServerSocket socket = new ServerSocket(port, 1, InetAddress.getLoopbackAddress())) {
        return "127.0.0.1:" + socket.getLocalPort();
      } catch (BindException inUse) {
        // Try the next port.
      } catch (IOException e) {
        throw new UncheckedIOException(e);
      }
    }
  }

  /** Returns a node whose role is the prefix of {@code nodeId}, as in {@code sink-0}. */
  public static NodeConfig createNode(String nodeId, String address) {
    NodeRole role =
        NodeRole.valueOf(nodeId.substring(0, nodeId.indexOf('-')).toUpperCase(Locale.ROOT));
    return new NodeConfig(nodeId, role, address, null, null, null, Path.of(nodeId), null);
  }

  public static NodeConfig createNode(String nodeId) {
    return createNode(nodeId, allocateAddress());
  }

  public static ClusterConfig createConfig(@Nullable Path tlsDirectory, NodeConfig... nodes) {
    return createConfig("test", JOB, tlsDirectory, nodes);
  }

  public static ClusterConfig createConfig(
      String clusterId, Job job, @Nullable Path tlsDirectory, NodeConfig... nodes) {
    return new ClusterConfig(
        clusterId, job, 1, 0, List.of("default"), Settings.DEFAULTS, tlsDirectory, List.of(nodes));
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
