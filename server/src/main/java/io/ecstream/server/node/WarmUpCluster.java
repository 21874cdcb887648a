package io.ecstream.server.node;

import com.google.common.io.Closer;
import io.ecstream.client.ClientConfig;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import io.ecstream.core.model.Job;
import io.ecstream.server.api.IngestService;
import io.ecstream.server.api.ResultsService;
import io.ecstream.server.controller.ControllerRole;
import io.ecstream.server.processor.ProcessorRole;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.NodeExecutors;
import io.ecstream.server.runtime.ProcessEnvironment;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.runtime.RoleThread;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.source.SourceRole;
import io.ecstream.server.status.ObservedSink;
import io.ecstream.server.status.ObservedSource;
import io.ecstream.server.storage.NodeStorage;
import io.ecstream.server.transport.EventLoops;
import io.ecstream.server.transport.NettyNetwork;
import io.grpc.BindableService;
import io.grpc.Server;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import io.netty.channel.EventLoopGroup;
import java.io.IOException;
import java.io.PrintStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.UUID;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.ThreadFactory;
import java.util.concurrent.TimeUnit;

/**
 * A temporary cluster inside this process: the real roles, transport and API on loopback ports,
 * without Raft or files. It shares no thread, data or configuration with the real node.
 */
final class WarmUpCluster implements AutoCloseable {
  /** The name of the only subscription, and the prefix of node ids and thread names. */
  static final String NAME = "warm-up";

  private static final String HOST = "127.0.0.1";
  private static final int DATA_PIECE_COUNT = 8;
  private static final int PARITY_PIECE_COUNT = 2;

  private final Queue<Throwable> failures = new ConcurrentLinkedQueue<>();
  private final ThreadGroup threads =
      new ThreadGroup(NAME) {
        @Override
        public void uncaughtException(Thread thread, Throwable failure) {
          failures.add(failure);
        }
      };
  private final ThreadFactory threadFactory =
      Thread.ofPlatform().group(threads).name(NAME + "-", 0).daemon().factory();
  private final ExecutorService workers = Executors.newFixedThreadPool(2, threadFactory);
  private final EventLoopGroup eventLoops = EventLoops.createGroup(NAME, 2);
  private final List<Server> apiServers = new ArrayList<>();
  private final Closer portReservations = Closer.create();
  private final PrintStream standardError = System.err;

  /** Starts the nodes, and returns the configuration of their clients. */
  ClientConfig startNodes(Job job) throws IOException {
    filterLogOutput();
    ClusterConfig config =
        new ClusterConfig(
            UUID.randomUUID().toString(),
            job,
            DATA_PIECE_COUNT,
            PARITY_PIECE_COUNT,
            List.of(NAME),
            Settings.DEFAULTS,
            /* tlsDirectory= */ null,
            createNodes());
    config.nodes().forEach(node -> startNode(config, node));
    return new ClientConfig(
            listApiAddresses(config, NodeRole.SOURCE), listApiAddresses(config, NodeRole.SINK))
        .withClusterId(config.clusterId());
  }

  /** Stops the nodes, and throws {@link IllegalStateException} if one of them had failed. */
  @Override
  public void close() throws IOException {
    Throwable failure = failures.peek();
    apiServers.forEach(Server::shutdownNow);
    threads.interrupt();
    workers.close();
    eventLoops.shutdownGracefully(100, 1000, TimeUnit.MILLISECONDS).awaitUninterruptibly();
    System.setErr(standardError);
    portReservations.close();
    if (failure != null) {
      throw new IllegalStateException("a temporary node failed", failure);
    }
  }

  /** Keeps the takeovers and closed connections of the temporary nodes out of the node's log. */
  private void filterLogOutput() {
    System.setErr(
        new PrintStream(standardError, /* autoFlush= */ true, standardError.charset()) {
          @Override
          public void write(byte[] bytes, int offset, int length) {
            if (!Thread.currentThread().getName().startsWith(NAME + "-")) {
              super.write(bytes, offset, length);
            }
          }
        });
  }

  private void startNode(ClusterConfig config, NodeConfig node) {
    MeterRegistry registry = new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
    NodeExecutors executors =
        node.apiAddress() == null
            ? NodeExecutors.createOnEventLoop(threads, eventLoops.next())
            : new NodeExecutors(new RoleThread(threadFactory, registry), workers, workers);
    NettyNetwork network =
        new NettyNetwork(config, node.id(), eventLoops, executors.role(), registry);
    Environment environment = new ProcessEnvironment(node.id(), executors, network, registry);
    Role role =
        switch (node.role()) {
          case CONTROLLER -> new ControllerRole(environment, config, new WarmUpConsensus());
          case PROCESSOR -> new ProcessorRole(environment);
          case SOURCE -> {
            SourceRole source = new SourceRole(environment, config, openStorage(environment));
            startApi(config, node, registry, new IngestService(environment, source));
            yield new ObservedSource(environment, config, source);
          }
          case SINK -> {
            SinkRole sink = new SinkRole(environment, config, openStorage(environment));
            startApi(config, node, registry, new ResultsService(environment, sink));
            yield new ObservedSink(environment, config, sink);
          }
        };
    network.start(role::handleMessage);
    executors.role().start(role);
  }

  private void startApi(
      ClusterConfig config, NodeConfig node, MeterRegistry registry, BindableService service) {
    String address = Objects.requireNonNull(node.apiAddress());
    apiServers.add(
        ApiServer.start(eventLoops, address, config.clusterId(), null, registry, List.of(service)));
  }

  private static NodeStorage openStorage(Environment environment) {
    return NodeStorage.open(environment, new WarmUpDisk());
  }

  private static List<String> listApiAddresses(ClusterConfig config, NodeRole role) {
    return config.getNodes(role).stream()
        .map(node -> Objects.requireNonNull(node.apiAddress()))
        .toList();
  }

  private List<NodeConfig> createNodes() throws IOException {
    List<NodeRole> roles =
        new ArrayList<>(
            Collections.nCopies(DATA_PIECE_COUNT + PARITY_PIECE_COUNT, NodeRole.PROCESSOR));
    Collections.addAll(
        roles, NodeRole.CONTROLLER, NodeRole.SOURCE, NodeRole.SOURCE, NodeRole.SINK, NodeRole.SINK);
    List<NodeConfig> nodes = new ArrayList<>();

    for (NodeRole role : roles) {
      boolean hasApi = role == NodeRole.SOURCE || role == NodeRole.SINK;
      nodes.add(
          new NodeConfig(
              NAME + "-" + nodes.size(),
              role,
              allocateAddress(),
              hasApi ? allocateAddress() : null,
              /* raftAddress= */ null,
              /* httpAddress= */ null,
              Path.of(NAME),
              role == NodeRole.PROCESSOR ? 0 : null));
    }
    return nodes;
  }

  /** A bound socket keeps the kernel from assigning its port again, but admits one listener. */
  private String allocateAddress() throws IOException {
    Socket reservation = portReservations.register(new Socket());
    reservation.setReuseAddress(true);
    reservation.bind(new InetSocketAddress(InetAddress.ofLiteral(HOST), 0));
    return HOST + ":" + reservation.getLocalPort();
  }
}
