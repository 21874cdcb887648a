package io.ecstream.server.holder;

import io.ecstream.config.ClusterConfig;
import io.ecstream.server.metadata.HistoryEnvironment;
import io.ecstream.server.metadata.MetadataReplica;
import io.ecstream.server.runtime.Environment;

/**
 * A holder's planner, loader and dispatcher. They hold entries and models of one segment of the
 * history, so a skip of lost input replaces them.
 */
record DispatchStages(
    int skipCount, DispatchPlanner planner, DispatchLoader loader, Dispatcher dispatcher) {
  /** {@code nodeEnvironment} must not add the history position to messages itself. */
  static DispatchStages createStages(
      Environment nodeEnvironment,
      ClusterConfig config,
      MetadataReplica replica,
      PayloadStore store,
      SinkReports sinkReports) {
    Environment environment = HistoryEnvironment.createUntilNextSkip(nodeEnvironment, replica);
    Dispatcher dispatcher =
        new Dispatcher(environment, config, replica.getJobs(), () -> replica.getState().getOrder());
    DispatchLoader loader =
        new DispatchLoader(environment, config, replica, store, sinkReports, dispatcher);
    DispatchPlanner planner =
        new DispatchPlanner(
            environment.getNodeId(),
            environment.getNetwork(),
            config,
            replica,
            sinkReports,
            loader);
    int skipCount = replica.getState().getSkips().getHistory().getCount();
    return new DispatchStages(skipCount, planner, loader, dispatcher);
  }
}
