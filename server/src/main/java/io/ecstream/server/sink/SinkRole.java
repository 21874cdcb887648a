package io.ecstream.server.sink;

import static io.ecstream.server.runtime.Timeouts.BUSY_POLL_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.IDLE_POLL_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.RESULT_WRITE_DELAY_NANOS;

import io.ecstream.config.ClusterConfig;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.server.admin.ChangeRequests;
import io.ecstream.server.admin.HistoryRequests;
import io.ecstream.server.admin.MemberRequests;
import io.ecstream.server.admin.SkipRequests;
import io.ecstream.server.admin.UpgradeRequests;
import io.ecstream.server.backup.BackupRequests;
import io.ecstream.server.challengers.ChallengerTrainer;
import io.ecstream.server.holder.InputLoss;
import io.ecstream.server.holder.NodeServices;
import io.ecstream.server.membership.ClusterView;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.replica.HistoryFilter;
import io.ecstream.server.results.ResultChecksums;
import io.ecstream.server.results.ResultServer;
import io.ecstream.server.results.ResultStore;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.NodeLiveness;
import io.ecstream.server.runtime.Role;
import io.ecstream.server.scoring.ModelCodec;
import io.ecstream.server.storage.NodeStorage;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import io.ecstream.server.tables.SinkTables;
import io.ecstream.server.tables.TableLoader;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.CopyReport;
import io.ecstream.server.wire.NodeMessage;
import io.grpc.Status;
import java.util.List;
import java.util.Optional;
import java.util.function.ObjLongConsumer;

/**
 * Produces and serves results. {@link ResultProducer} fills the {@link ResultStore}, {@link
 * ResultServer} sends from it, and {@link CheckpointReporter} lets the cluster release payload.
 */
public final class SinkRole implements Role {

  private final Environment environment;

  private final JobCatalog jobs;
  private final NodeServices services;
  private final HistoryFilter historyFilter;
  private final OwnPair pair;
  private final ResultStore store;
  private final ResultServer resultServer;
  private final SinkTables tables;
  private final ChallengerTrainer challengers;
  private final ResultProducer producer;
  private final CheckpointReporter reporter;
  private final SinkRequests requests;
  private final SubscriberRequests subscriberRequests;
  private final HistoryRequests historyRequests;
  private final ChangeRequests changeRequests;
  private final MemberRequests memberRequests;
  private final SkipRequests skipRequests;
  private final UpgradeRequests upgradeRequests;
  private final BackupRequests backupRequests;

  /** Whether a message since the last poll needs one, whatever its content. */
  private boolean hasUrgentMessage;

  private boolean isHeapChecked;

  public SinkRole(Environment nodeEnvironment, ClusterConfig config, NodeStorage storage) {
    services = new NodeServices(nodeEnvironment, config, storage);
    environment = services.getEnvironment();
    historyFilter =
        new HistoryFilter(
            services.getReplica(), environment.getMaxQueueBytes(), this::handleAcceptedMessage);
    jobs = services.getReplica().getJobs();
    List<StoredRecord> storedResults = storage.resultLog().takeRecoveredRecords();
    pair = new OwnPair(environment.getNodeId(), services, storedResults);
    store =
        new ResultStore(
            storage.resultLog(),
            pair::getNumber,
            storedResults,
            environment.getMaxQueueBytes(),
            environment.getMemory(),
            RESULT_WRITE_DELAY_NANOS);
    resultServer = new ResultServer(environment, services, store, config);
    tables = SinkTables.create(environment, services.getReplica(), services.getTableHolder());
    challengers = new ChallengerTrainer(environment, services.getReplica());
    producer = new ResultProducer(environment, config, services, store, pair, tables, challengers);
    reporter = new CheckpointReporter(environment, services.getReplica(), tables.checkpoints());
    requests = new SinkRequests(environment, services.getReplica());
    subscriberRequests = new SubscriberRequests(services.getReplica(), resultServer);
    historyRequests = new HistoryRequests(environment, services.getReplica(), tables);
    changeRequests =
        new ChangeRequests(
            environment, services.getReplica(), historyRequests, tables, challengers);
    memberRequests =
        new MemberRequests(
            environment, services.getReplica(), services.getView(), services.getLossDetector());
    skipRequests =
        new SkipRequests(
            environment, services.getReplica(), services.getLossDetector(), tables.commands());
    upgradeRequests = new UpgradeRequests(environment, services.getReplica(), services.getView());
    backupRequests =
        new BackupRequests(environment, services.getReplica(), services.getView(), store, tables);
    services.getSurveyResponder().addContributor(producer::describeProgress);
    services.getCopyReports().addContributor(this::describeCopies);
    services.getView().addListener(producer::replaceConfig);
    services.getView().addListener(resultServer::replaceConfig);
  }

  public SinkRequests getRequests() {
    return requests;
  }

  public SubscriberRequests getSubscriberRequests() {
    return subscriberRequests;
  }

  public HistoryRequests getHistoryRequests() {
    return historyRequests;
  }

  public ChangeRequests getChangeRequests() {
    return changeRequests;
  }

  public MemberRequests getMemberRequests() {
    return memberRequests;
  }

  public SkipRequests getSkipRequests() {
    return skipRequests;
  }

  public UpgradeRequests getUpgradeRequests() {
    return upgradeRequests;
  }

  public BackupRequests getBackupRequests() {
    return backupRequests;
  }

  public ChallengerTrainer getChallengers() {
    return challengers;
  }

  public MetadataState getMetadata() {
    return services.getReplica().getState();
  }

  /** Returns the state after the latest result. */
  public Checkpoint getCheckpoint() {
    return producer.getCheckpoint();
  }

  public long getModelVersion() {
    return ModelCodec.readModel(producer.getCheckpoint(), jobs.getLearner(0)).getVersion();
  }

  /** Returns the number of this sink's pair, or -1 while the log does not list this sink. */
  public int getPairNumber() {
    return pair.getNumber();
  }

  public boolean isSessionOpen() {
    return services.getReplica().isSessionOpen();
  }

  /** {@code listener} receives each computed or received micro-batch, and the time in ns. */
  public void setResultListener(ObjLongConsumer<ResultBatch> listener) {
    store.setResultListener(listener);
  }

  public ClusterView getView() {
    return services.getView();
  }

  @Override
  public void handleMessage(String senderId, NodeMessage message) {
    historyFilter.handleMessage(senderId, message);
  }

  private void handleAcceptedMessage(String senderId, NodeMessage message) {
    hasUrgentMessage |= !message.hasPieceReplies() && !message.hasTrainedModels();
    services.handleMessage(senderId, message);
    producer.followSkips(getMetadata().getSkips().getHistory());
    if (message.hasSurveyAnswer()) {
      skipRequests.handleAnswer(senderId, message.getSurveyAnswer());
    } else if (message.hasChallengerReport()) {
      challengers.handleReport(message.getChallengerReport());
    }
    // Until the session is open, the stored results are not known to belong to this history.
    if (!services.getReplica().isSessionOpen()
        || !pair.isMember()
        || !ResultChecksums.verifyMessage(senderId, message)) {
      return;
    }
    long nowNanos = environment.getNanoTime();
    producer.handleMessage(senderId, message, nowNanos);
    resultServer.handleMessage(senderId, message, pair.getNumber(), pair.getPeerId(), nowNanos);
  }

  @Override
  public long poll() {
    hasUrgentMessage = false;
    long nowNanos = environment.getNanoTime();
    MetadataState state = services.getReplica().getState();
    pair.refreshState();
    if (services.getReplica().isSessionOpen() && pair.isMember()) {
      requireHeapOnce();
      store.setOffsetRange(pair.getStartOffset(), state.getOrder().getNextOffset());
      store.poll(state.getSubscriptions().getRetainedOffset(), nowNanos);
      producer.poll(state.getOrder(), backupRequests.getStopBatch(), nowNanos);
      Checkpoint checkpoint = producer.getCheckpoint();
      tables.checkpoints().poll(checkpoint, nowNanos);
      resultServer.pollFeeds(
          pair.getNumber(), canProduceResults(), checkpoint.getNextOffset(), nowNanos);
      challengers.poll(checkpoint, nowNanos);
      historyRequests.poll(checkpoint);
      backupRequests.poll(checkpoint, nowNanos);
      findInputLoss().map(InputLoss::toStatus).ifPresent(this::failWaitingCalls);
      resultServer.repairGaps(
          pair.getNumber(),
          pair.getPeerId(),
          pair.limitOffset(producer.getComputedOffset()),
          nowNanos);
      reporter.poll(checkpoint, store, pair.getNumber(), nowNanos);
      skipRequests.poll(nowNanos);
      tables.poll(checkpoint, nowNanos);
      tables.loader().chargeTables(jobs.getLearner(jobs.getLatestEpoch()));
    }
    upgradeRequests.poll(nowNanos);
    services.poll(
        // A joining sink may be the remedy for a checkpoint that does not advance.
        () ->
            findResultFailure().isEmpty()
                && pair.checkCurrent(producer.getCheckpoint().getNextBatch(), nowNanos),
        nowNanos);
    return producer.getCheckpoint().getNextBatch() < state.getOrder().getNextBatch()
        ? BUSY_POLL_INTERVAL_NANOS
        : IDLE_POLL_INTERVAL_NANOS;
  }

  @Override
  public boolean needsPoll() {
    return hasUrgentMessage || producer.hasReadyInput();
  }

  @Override
  public boolean isHealthy() {
    return findFailure().isEmpty();
  }

  @Override
  public Optional<String> findFailure() {
    return findResultFailure().or(() -> reporter.findFailure(environment.getNanoTime()));
  }

  private Optional<String> findResultFailure() {
    if (findInputLoss().isPresent()) {
      return findInputLoss().map(InputLoss::describeLoss);
    }
    if (!services.getReplica().isConnected()) {
      return Optional.of("no controller with a quorum answers");
    }
    if (hasLostResults()) {
      return Optional.of("a retained result is missing on every running node");
    }
    if (!isReachable()) {
      return Optional.of("no source or sink of another zone reaches it");
    }
    return producer.isStalled(environment.getNanoTime())
        ? Optional.of(describeStall())
        : Optional.empty();
  }

  private String describeStall() {
    String cause;
    if (!store.hasCapacity()) {
      cause = "its disk does not take the earlier results";
    } else if (getMetadata().getSkips().findSurvey() != null) {
      cause = "'ecstream cluster skip-lost' has stopped the scoring";
    } else if (!services.getDispatchStages().canDispatch()) {
      cause = "it reaches too few processors";
    } else if (!tables.loader().isInMemory(getCheckpoint().getModel())) {
      cause = "it is loading the model's table";
    } else {
      cause = "it waits for a holder or the processors";
    }
    return "micro-batch %d has no results: %s".formatted(getCheckpoint().getNextBatch(), cause);
  }

  /** Returns whether a retained result is missing on every running node. */
  public boolean hasLostResults() {
    return resultServer.hasConfirmedLoss();
  }

  private void describeCopies(CopyReport.Builder report) {
    if (pair.isMember()) {
      report
          .putSyncedOffsets(pair.getNumber(), store.getSyncedOffset())
          .setNextBatch(producer.getCheckpoint().getNextBatch())
          .setIsStalled(producer.isStalled(environment.getNanoTime()));
    }
  }

  private void failWaitingCalls(Status status) {
    historyRequests.failWaitingCalls(status);
    backupRequests.failWaitingCalls(status);
  }

  private Optional<InputLoss> findInputLoss() {
    return services.getLossDetector().findLoss();
  }

  /** A later job update is checked against the heap that this sink's session records. */
  private void requireHeapOnce() {
    if (!isHeapChecked) {
      isHeapChecked = true;
      JobCatalog jobs = services.getReplica().getJobs();
      TableLoader.requireHeap(jobs.getLearner(jobs.getLatestEpoch()).getJob(), environment);
    }
  }

  /** Its input arrives on connections that the other members dial. */
  private boolean isReachable() {
    NodeLiveness liveness = services.getLiveness();
    return liveness.getNodes().stream()
        .anyMatch(node -> liveness.isReachableBothWays(node.id(), environment.getNanoTime()));
  }

  private boolean canProduceResults() {
    return services.getReplica().isConnected() && !producer.isStalled(environment.getNanoTime());
  }
}
