package io.ecstream.server.node;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.api.AdminService;
import io.ecstream.server.api.IngestService;
import io.ecstream.server.api.ResultsService;
import io.ecstream.server.consensus.ControllerDirectory;
import io.ecstream.server.consensus.RaftConsensus;
import io.ecstream.server.controller.ControllerRole;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.monitoring.Dashboard;
import io.ecstream.server.monitoring.HttpEndpoint;
import io.ecstream.server.processor.ProcessorRole;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.source.SourceRole;
import io.ecstream.server.status.ObservedSink;
import io.ecstream.server.status.ObservedSource;
import io.ecstream.server.storage.CopyOnWriteCheck;
import io.ecstream.server.storage.Disk;
import io.ecstream.server.storage.DiskWatcher;
import io.ecstream.server.storage.FileDisk;
import io.ecstream.server.storage.NodeStorage;
import io.ecstream.server.storage.SparseFiles;
import io.ecstream.server.tables.TableLoader;
import io.ecstream.server.transport.EventLoops;
import io.grpc.BindableService;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.jspecify.annotations.Nullable;

/** Builds the role of a node, and starts it once its {@link NodePreparation} is complete. */
final class NodeAssembly {
  private static final int MAX_API_THREAD_COUNT = 4;

  private final NodeProcess process;
  private final ClusterConfig config;
  private final NodeConfig node;
  private final Environment environment;
  private final CompletableFuture<Void> preparation;

  NodeAssembly(NodeProcess process, CompletableFuture<Void> preparation) {
    this.preparation = preparation;
    this.process = process;
    this.config = process.getConfig();
    this.node = process.getNode();
    this.environment = process.getEnvironment();
  }

  static void startNode(NodeProcess process, Path configFile, CompletableFuture<Void> preparation) {
    NodeAssembly assembly = new NodeAssembly(process, preparation);
    switch (process.getNode().role()) {
      case CONTROLLER -> assembly.startController(UnaryOperator.identity());
      case SOURCE -> assembly.startSource(configFile);
      case PROCESSOR -> assembly.startProcessor(configFile);
      case SINK -> assembly.startSink(configFile);
    }
  }

  /** Tests inject faults of the log's disk through {@code diskDecorator}. */
  void startController(UnaryOperator<Disk> diskDecorator) {
    FileDisk disk = ControllerDirectory.openDisk(node.dataDirectory(), config.clusterId());
    ControllerDirectory.reserveSpace(disk);
    CopyOnWriteCheck.checkDirectory(disk.getDirectory());
    RaftConsensus consensus =
        new RaftConsensus(
            environment,
            config,
            diskDecorator.apply(disk),
            RaftConsensus.DEFAULT_SNAPSHOT_INTERVAL);
    DiskWatcher.startWatching(disk, () -> environment.execute(consensus::rewriteLog));
    JobUpdateWarmUp.warmUpJobUpdates();
    preparation.join();
    ControllerRole controller = new ControllerRole(environment, config, consensus);
    process.startRole(controller, () -> listRemovedIds(controller.getState()), Map.of());
    new LossDeclarations(node)
        .startWatching(
            config, node.id(), lostId -> environment.execute(() -> consensus.declareLost(lostId)));
  }

  private void startSource(Path configFile) {
    SourceRole source = new SourceRole(environment, config, openStorage());
    startApi(List.of(new IngestService(environment, source)));
    preparation.join();
    process.startRole(
        new ObservedSource(environment, source),
        () -> listRemovedIds(source.getReplica().getState()),
        Map.of());
    process.watchProcessors(configFile, source.getView());
  }

  private void startProcessor(Path configFile) {
    ClusterDirectoryWatcher.startIfLaunched(
        configFile, config.getNodeIds(NodeRole.PROCESSOR).size());
    preparation.join();
    ProcessorWarmUp.warmUpMessagePath(config, process.getExecutors());
    ProcessorRole processor = new ProcessorRole(environment);
    process.startRole(processor, processor::getRemovedIds, Map.of());
  }

  private void startSink(Path configFile) {
    TableLoader.requireHeap(config.job(), environment);
    SinkRole sink = new SinkRole(environment, config, openStorage());
    startApi(List.of(new ResultsService(environment, sink), new AdminService(environment, sink)));
    ObservedSink observedSink = new ObservedSink(environment, config, sink);
    Map<String, HttpEndpoint> endpoints = Dashboard.createEndpoints(observedSink::getStatus);
    preparation.join();
    process.startRole(observedSink, () -> listRemovedIds(sink.getMetadata()), endpoints);
    process.watchProcessors(configFile, sink.getView());
  }

  private static @Nullable List<String> listRemovedIds(MetadataState state) {
    return state.getAppliedCount() == 0
        ? null
        : state.getMembers().getMembership().getRemovedIdsList();
  }

  private NodeStorage openStorage() {
    FileDisk disk = new FileDisk(node.dataDirectory());
    SparseFiles.allocateHistorySegments(disk);
    CopyOnWriteCheck.checkDirectory(disk.getDirectory());
    NodeStorage storage = NodeStorage.open(environment, disk);
    DiskWatcher.startWatching(disk, /* deletionHandler= */ null);
    JobUpdateWarmUp.warmUpJobUpdates();
    return storage;
  }

  private void startApi(List<BindableService> services) {
    ApiServer.start(
        EventLoops.createGroup(
            "api",
            Math.clamp(Runtime.getRuntime().availableProcessors() / 2, 1, MAX_API_THREAD_COUNT)),
        node.toListenAddress(Objects.requireNonNull(node.apiAddress())),
        config.clusterId(),
        process.getCertificates(),
        environment.getMeterRegistry(),
        environment.getMemory(),
        environment::execute,
        services);
  }
}
