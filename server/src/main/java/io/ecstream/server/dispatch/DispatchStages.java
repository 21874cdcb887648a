package io.ecstream.server.dispatch;

import io.ecstream.config.ClusterConfig;
import io.ecstream.server.metadata.BatchMemory;
import io.ecstream.server.metadata.replica.HistoryEnvironment;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.wire.NodeMessage;
import java.util.Optional;

/**
 * A holder's planner, loader and dispatchers. They hold entries and models of one segment of the
 * history, so a skip of lost input replaces them.
 */
public final class DispatchStages {
  private final Environment environment;
  private final SinkReports sinkReports;
  private final int skipCount;
  private final Dispatcher dispatcher;
  private final DispatchLoader loader;
  private final EarlyDispatcher earlyDispatcher;
  private final DispatchPlanner planner;

  /** {@code nodeEnvironment} must not add the history position to messages itself. */
  public DispatchStages(
      Environment nodeEnvironment,
      ClusterConfig config,
      MetadataReplica replica,
      PayloadSource store,
      SinkReports sinkReports) {
    this.sinkReports = sinkReports;
    environment = HistoryEnvironment.createUntilNextSkip(nodeEnvironment, replica);
    skipCount = replica.getState().getSkips().getHistory().getCount();
    dispatcher =
        new Dispatcher(environment, config, replica.getJobs(), () -> replica.getState().getOrder());
    loader = new DispatchLoader(environment, config, replica, store, sinkReports, dispatcher);
    WindowScanner scanner =
        new WindowScanner(new BatchMemory(replica.getJobs(), config.dataPieceCount()));
    earlyDispatcher =
        new EarlyDispatcher(environment, config, replica, sinkReports, loader, scanner);
    planner =
        new DispatchPlanner(
            environment.getNodeId(),
            environment.getNetwork(),
            config,
            replica,
            sinkReports,
            loader,
            earlyDispatcher,
            scanner);
  }

  /** Returns the number of skips of lost input that preceded these stages. */
  public int getSkipCount() {
    return skipCount;
  }

  public void replaceConfig(ClusterConfig config) {
    loader.replaceConfig(config);
    earlyDispatcher.replaceConfig(config);
  }

  /**
   * Dispatches {@code run} before its commit, or returns empty if it must be dispatched after that.
   * In the first case {@code sendListener} runs later, once every message is sent.
   */
  public Optional<EarlyRun> tryDispatchEarly(UncommittedRun run, Runnable sendListener) {
    return earlyDispatcher.tryDispatchRun(run, sendListener);
  }

  /** Returns whether at least k processors are connected. */
  public boolean canDispatch() {
    return loader.hasProcessors(
        new ProcessorPool.Choice(environment.getNetwork()::isConnected, ""));
  }

  /** Returns whether labelled rows wait here for their model. */
  public boolean isUpdateChainBehind() {
    return dispatcher.isUpdateChainBehind(environment.getNanoTime());
  }

  /** Takes every message, and ignores the kinds that are not about dispatches. */
  public void handleMessage(String senderId, NodeMessage message) {
    switch (message.getKindCase()) {
      case SINK_PROGRESS ->
          sinkReports.recordProgress(
              senderId, message.getSinkProgress(), environment.getNanoTime());
      case DISPATCH_REQUEST ->
          planner.handleRequest(senderId, message.getDispatchRequest(), environment.getNanoTime());
      case MODEL_VERSIONS -> dispatcher.handleVersions(message.getModelVersions());
      case HANDOFF -> dispatcher.handleHandoff(message.getHandoff());
      default -> {}
    }
  }

  public void poll(long nowNanos) {
    earlyDispatcher.poll(nowNanos);
    planner.poll(nowNanos);
    dispatcher.poll(pair -> sinkReports.getPair(pair).getFastest().getNextBatch(), nowNanos);
  }
}
