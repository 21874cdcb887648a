package io.ecstream.server.holder;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.server.dispatch.DispatchStages;
import io.ecstream.server.dispatch.SinkReports;
import io.ecstream.server.membership.ClusterView;
import io.ecstream.server.membership.MemberReporter;
import io.ecstream.server.metadata.replica.HistoryEnvironment;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryUse;
import io.ecstream.server.runtime.NodeLiveness;
import io.ecstream.server.runtime.NodeRemovedException;
import io.ecstream.server.runtime.PeerMonitor;
import io.ecstream.server.storage.NodeStorage;
import io.ecstream.server.tables.TableHolder;
import io.ecstream.server.wire.NodeMessage;
import io.micrometer.core.instrument.Gauge;
import java.util.List;
import java.util.function.BooleanSupplier;

/**
 * The components that every source and sink runs: metadata replica, payload holder, dispatches and
 * failure detectors.
 */
public final class NodeServices {

  private final Environment environment;
  private final NodeStorage storage;
  private final MetadataReplica replica;
  private final PayloadHolder holder;
  private final SinkReports sinkReports = new SinkReports();
  private final Environment nodeEnvironment;
  private final SurveyResponder surveyResponder;

  private final NodeLiveness liveness;
  private final HolderReplacer replacer;
  private final ClusterView view;
  private final MemberReporter reporter;
  private final CopyReports copyReports;
  private final CopyCounter copyCounter;
  private final InputLossDetector lossDetector;
  private final TableHolder tableHolder;
  private DispatchStages stages;

  public NodeServices(Environment nodeEnvironment, ClusterConfig config, NodeStorage storage) {
    this.storage = storage;
    replica = new MetadataReplica(nodeEnvironment, config, storage.historyLog());
    environment = new HistoryEnvironment(nodeEnvironment, replica);
    holder = new PayloadHolder(environment, replica, storage.payloadLog(), sinkReports);
    this.nodeEnvironment = nodeEnvironment;
    stages = createStages(config);
    surveyResponder = new SurveyResponder(environment.getNetwork(), replica, holder.getStore());
    liveness = new NodeLiveness(environment.getNetwork());
    view = new ClusterView(environment, config);
    copyReports = new CopyReports(environment, replica, liveness);
    copyReports.addContributor(holder::describeCopies);

    copyReports.addContributor(report -> report.setCanDispatch(stages.canDispatch()));
    copyCounter = new CopyCounter(environment, replica, view, copyReports);
    lossDetector = new InputLossDetector(environment, replica, holder, copyReports);
    replacer = new HolderReplacer(environment.getNodeId(), view, replica, liveness, copyReports);
    reporter =
        new MemberReporter(
            environment, replica, view, liveness, copyCounter::areResultsSafeWithoutLeavingSources);
    tableHolder =
        new TableHolder(
            environment, replica, storage.tableLog(), storage.diskBytes(), this::isUsableHolder);
    view.addListener(this::replaceConfig);
    replaceConfig(config);
    Gauge.builder(
            "ecstream.holder.missing.records",
            () -> Math.max(holder.getMissingCount(), Math.min(1, copyCounter.getEventCount())))
        .description(
            "Retained records that this node must copy; at least 1 until the cluster's repair is finished")
        .register(environment.getMeterRegistry());
    Gauge.builder("ecstream.controllers.reachable", () -> replica.isConnected() ? 1 : 0)
        .description("1 while this node follows a controller of a working quorum")
        .register(environment.getMeterRegistry());
  }

  /** Returns the environment through which the role must send its messages. */
  public Environment getEnvironment() {
    return environment;
  }

  public TableHolder getTableHolder() {
    return tableHolder;
  }

  public CopyReports getCopyReports() {
    return copyReports;
  }

  public InputLossDetector getLossDetector() {
    return lossDetector;
  }

  public SurveyResponder getSurveyResponder() {
    return surveyResponder;
  }

  public MetadataReplica getReplica() {
    return replica;
  }

  public PayloadHolder getHolder() {
    return holder;
  }

  /** A skip of lost input replaces the result. */
  public DispatchStages getDispatchStages() {
    return stages;
  }

  public SinkReports getSinkReports() {
    return sinkReports;
  }

  public ClusterView getView() {
    return view;
  }

  /** Returns the liveness of the other sources and sinks. */
  public NodeLiveness getLiveness() {
    return liveness;
  }

  /** Takes every message that the role receives, and ignores the kinds that the role handles. */
  public void handleMessage(String senderId, NodeMessage message) {

    if (message.hasCopyReport()) {
      // Sent unasked, so it does not show that the sender receives this node's messages.
      copyReports.recordReport(senderId, message.getCopyReport(), environment.getNanoTime());
      return;
    }
    liveness.recordMessage(senderId, environment.getNanoTime());
    switch (message.getKindCase()) {
      case COMMIT_ANNOUNCEMENT ->
          replica.handleAnnouncement(senderId, message.getCommitAnnouncement());
      case METADATA_ENTRIES -> replica.handleEntries(senderId, message.getMetadataEntries());
      case METADATA_SNAPSHOT -> replica.handleSnapshot(message.getMetadataSnapshot());
      case REMOVAL_NOTICE -> throw new NodeRemovedException(environment.getNodeId());
      case STORE_RECORD -> holder.handleStoreRecord(senderId, message.getStoreRecord());
      case FETCH_RECORD -> holder.handleFetchRecord(senderId, message.getFetchRecord().getId());
      case FETCH_TABLE -> tableHolder.handleFetch(senderId, message.getFetchTable());
      case TABLE_PART -> tableHolder.handlePart(senderId, message.getTablePart());
      case SURVEY_REQUEST -> surveyResponder.handleRequest(senderId, message.getSurveyRequest());
      case PING -> environment.getNetwork().send(senderId, PeerMonitor.PONG);
      default -> stages.handleMessage(senderId, message);
    }
    view.followMembership(replica.getState().getMembers().getMembership());
    if (stages.getSkipCount() != replica.getState().getSkips().getHistory().getCount()) {
      stages = createStages(view.getConfig());
      lossDetector.clearLoss();
    }
  }

  /**
   * Call last in the role's poll, so that the commands and appends of that poll leave with it.
   *
   * @param canWork tells whether the role, if this node is joining, could take work now
   */
  public void poll(BooleanSupplier canWork, long nowNanos) {
    surveyResponder.poll();
    view.poll(nowNanos);
    reporter.poll(canWork, nowNanos);
    liveness.poll(nowNanos);
    if (storage.payloadLog().isWritable()) {
      replacer.poll(nowNanos);
    }
    stages.poll(nowNanos);
    tableHolder.poll(nowNanos);
    replica.poll(nowNanos);
    environment
        .getMemory()
        .getBudget(MemoryUse.METADATA)
        .setBytes(replica.getState().estimateHeapBytes());
    holder.poll(nowNanos);
    if (copyReports.poll(nowNanos)) {
      copyCounter.updateCount(nowNanos);
      lossDetector.evaluateReports(nowNanos);
    } else if (!replica.isConnected()) {
      copyCounter.clearCheckpoints();
    }

    storage.poll();
  }

  private DispatchStages createStages(ClusterConfig config) {
    return new DispatchStages(nodeEnvironment, config, replica, holder.getStore(), sinkReports);
  }

  private boolean isUsableHolder(String nodeId) {
    return environment.getNetwork().isConnected(nodeId)
        && copyReports.countsAsCopy(nodeId, environment.getNanoTime());
  }

  private void replaceConfig(ClusterConfig config) {
    stages.replaceConfig(config);
    List<NodeConfig> peers = CopyPlacement.listPeers(config, environment.getNodeId());
    liveness.replaceNodes(peers, environment.getNanoTime());
    copyReports.replacePeers(
        peers.stream().map(NodeConfig::id).toList(), environment.getNanoTime());
  }
}
