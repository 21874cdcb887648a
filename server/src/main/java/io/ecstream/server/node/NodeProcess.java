package io.ecstream.server.node;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.TargetHeader;
import io.ecstream.server.membership.ClusterView;
import io.ecstream.server.monitoring.AccessPolicy;
import io.ecstream.server.monitoring.HealthEndpoint;
import io.ecstream.server.monitoring.HttpEndpoint;
import io.ecstream.server.monitoring.MetricsEndpoint;
import io.ecstream.server.monitoring.MonitoringServer;
import io.ecstream.server.monitoring.ProcessMetrics;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryAccount;
import io.ecstream.server.runtime.NodeExecutors;
import io.ecstream.server.runtime.ProcessEnvironment;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.security.NodeCertificates;
import io.ecstream.server.transport.EventLoops;
import io.ecstream.server.transport.IoLoop;
import io.ecstream.server.transport.NettyNetwork;
import io.ecstream.server.transport.TransportThreads;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** What every role runs on: threads, network, metrics and the HTTP server. */
final class NodeProcess {
  private static final int MAX_BULK_LOOP_COUNT = 2;
  private static final int CORES_PER_BULK_LOOP = 4;

  private final ClusterConfig config;
  private final NodeConfig node;
  private final PrometheusMeterRegistry registry;
  private final @Nullable NodeCertificates certificates;
  private final TransportThreads transportThreads;
  private final NodeExecutors executors;
  private final NettyNetwork network;
  private final Environment environment;

  NodeProcess(
      ClusterConfig config, NodeConfig node, Thread.UncaughtExceptionHandler failureHandler) {
    this.config = config;
    this.node = node;
    registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    ProcessMetrics.registerMeters(registry);
    certificates = NodeCertificates.readIfConfigured(config, node.id());
    if (certificates != null) {
      certificates.registerMeters(registry);
      certificates.startWatching();
    }
    boolean isDataNode = node.role() == NodeRole.SOURCE || node.role() == NodeRole.SINK;
    transportThreads = TransportThreads.create(isDataNode ? getBulkLoopCount() : 0, failureHandler);
    IoLoop roleLoop = transportThreads.mainLoop();
    if (isDataNode) {
      executors = NodeExecutors.createPooled(roleLoop, failureHandler);
      FunctionCounter.builder("ecstream.role.busy", roleLoop, loop -> loop.getBusyNanos() / 1e9)
          .description("Time that the role thread spent in messages, tasks and polls")
          .baseUnit("seconds")
          .register(registry);
    } else {
      executors = NodeExecutors.createSingleThreaded(roleLoop, failureHandler);
    }
    MemoryAccount memory = MemoryAccount.createForProcess();
    network =
        new NettyNetwork(
            config, node.id(), certificates, transportThreads, roleLoop, registry, memory);
    environment = new ProcessEnvironment(node.id(), executors, network, registry, memory);
  }

  private static int getBulkLoopCount() {
    return Math.clamp(
        Runtime.getRuntime().availableProcessors() / CORES_PER_BULK_LOOP, 1, MAX_BULK_LOOP_COUNT);
  }

  ClusterConfig getConfig() {
    return config;
  }

  NodeConfig getNode() {
    return node;
  }

  NodeExecutors getExecutors() {
    return executors;
  }

  Environment getEnvironment() {
    return environment;
  }

  /** Returns null if the cluster runs without TLS. */
  @Nullable NodeCertificates getCertificates() {
    return certificates;
  }

  /**
   * Connects {@code nodeRole} to the other nodes, starts polling it, and reports its health.
   *
   * @param removedIds returns, on the role thread, the nodes that may not use the HTTP port, or
   *     null until the node has read the log
   * @param roleEndpoints further HTTP endpoints, keyed by path
   */
  void startRole(
      Role nodeRole,
      Supplier<@Nullable List<String>> removedIds,
      Map<String, HttpEndpoint> roleEndpoints) {
    RemovalObserver role = new RemovalObserver(nodeRole, config, removedIds);
    network.start(role::handleMessage);
    executors.role().start(role);
    String httpAddress = node.httpAddress();
    if (httpAddress != null) {
      startMonitoring(role, node.toListenAddress(httpAddress), roleEndpoints);
    }
  }

  /** Passes each change of the processors in {@code configFile} to {@code view}. */
  void watchProcessors(Path configFile, ClusterView view) {
    new ProcessorListWatcher(configFile, config)
        .startWatching(
            (processors, controllers) ->
                environment.execute(
                    () -> {
                      view.replaceControllers(controllers);
                      view.replaceProcessors(processors);
                    }));
  }

  private void startMonitoring(
      RemovalObserver role, String httpAddress, Map<String, HttpEndpoint> roleEndpoints) {
    Map<String, HttpEndpoint> endpoints = new HashMap<>(roleEndpoints);
    HealthEndpoint health = new HealthEndpoint(role, executors.role(), network::findRejection);
    endpoints.put("/health", health);
    endpoints.put("/live", HealthEndpoint.createLivenessEndpoint(executors.role()));
    endpoints.put("/metrics", new MetricsEndpoint(registry, health));
    MonitoringServer.start(
        // A scrape must not delay heartbeats, which a processor does not send.
        node.role() == NodeRole.PROCESSOR
            ? transportThreads.setupGroup()
            : EventLoops.createGroup("http", 1),
        httpAddress,
        certificates,
        new AccessPolicy(TargetHeader.formatValue(config.clusterId(), node.id()), role::isRemoved),
        endpoints);
  }
}
