package io.ecstream.server.metadata;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.members.MemberTable;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.metadata.members.VersionTable;
import io.ecstream.server.metadata.models.JobTable;
import io.ecstream.server.metadata.models.ModelChanges;
import io.ecstream.server.metadata.models.ModelHistory;
import io.ecstream.server.metadata.models.TableRegistry;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.order.SkipTable;
import io.ecstream.server.metadata.producers.ProducerCharges;
import io.ecstream.server.metadata.producers.ProducerTable;
import io.ecstream.server.metadata.subscriptions.BackupLeases;
import io.ecstream.server.metadata.subscriptions.SubscriptionTable;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.Histories;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.wire.ClusterDefinition;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.CommandList;
import io.ecstream.server.wire.CommitRecord;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.LineageSegment;
import io.ecstream.server.wire.MetadataLimits;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.OpenSession;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.RecordId;
import io.ecstream.server.wire.ReportSinkProgress;
import io.ecstream.server.wire.SessionState;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.BiPredicate;
import java.util.function.ToLongFunction;

/**
 * The cluster's metadata, a deterministic function of the committed proposals. Controllers, sources
 * and sinks each run a copy.
 */
public final class MetadataState {
  /** The latest version of the stored proposals and snapshots. */
  public static final int FORMAT_VERSION = ClusterVersion.SUPPORTED.max();

  /**
   * The outcome of each command of a proposal; none if it opened a session or was a duplicate.
   *
   * @param producerCharges those of the state that applied it, which later proposals modify
   */
  public record AppliedProposal(
      String nodeId,
      long incarnation,
      List<Command> commands,
      List<Outcome> outcomes,
      ProducerCharges producerCharges) {}

  private final SessionTable sessions;
  private final ProducerTable producers;
  private final SubscriptionTable subscriptions;
  private final ProducerCharges producerCharges;
  private final BatchOrder order;
  private final SinkPairTable sinkPairs;
  private final MemberTable members;
  private final JobTable jobs;
  private final ModelChanges changes;
  private final ModelHistory modelHistory;
  private final Lineage lineage;
  private final SkipTable skips;
  private final VersionTable versions;
  private final BackupLeases backupLeases;
  private final TableRegistry tables;

  /** Its format_version is that of the first session; see {@link #getDefinition}. */
  private ClusterDefinition definition;

  private long appliedCount;
  private long historyHash;

  /** Creates the state before the first proposal. */
  public MetadataState() {
    this(MetadataSnapshot.getDefaultInstance());
  }

  private MetadataState(MetadataSnapshot snapshot) {
    sessions = new SessionTable(snapshot);
    producers = new ProducerTable(snapshot);
    subscriptions = new SubscriptionTable(snapshot);
    producerCharges = new ProducerCharges(snapshot);
    order = new BatchOrder(snapshot);
    sinkPairs = new SinkPairTable(snapshot);
    members = new MemberTable(snapshot);
    jobs = new JobTable(snapshot);
    tables = new TableRegistry(snapshot, members);
    changes = new ModelChanges(snapshot, order, jobs, tables);
    modelHistory = new ModelHistory(snapshot, jobs);
    lineage = new Lineage(snapshot);
    skips = new SkipTable(snapshot);
    versions = new VersionTable(snapshot, members);
    backupLeases = new BackupLeases(snapshot, subscriptions);
    definition = snapshot.getDefinition();
    appliedCount = snapshot.getAppliedCount();
    historyHash = snapshot.getHistoryHash();
  }

  /** Stops the node if {@code snapshot} has a cluster version that this build lacks. */
  public static MetadataState fromSnapshot(MetadataSnapshot snapshot) {
    ClusterVersion.requireSupported(snapshot.getDefinition().getFormatVersion(), "the log");
    return new MetadataState(snapshot);
  }

  /** Returns about the heap of the parts that can exceed 8 MiB. */
  public long estimateHeapBytes() {
    return order.estimateHeapBytes() + producers.getRegistry().getChargedBytes();
  }

  public MetadataSnapshot toSnapshot() {
    MetadataSnapshot.Builder snapshot =
        MetadataSnapshot.newBuilder()
            .setAppliedCount(appliedCount)
            .setHistoryHash(historyHash)
            .setDefinition(definition);
    sessions.writeSnapshot(snapshot);
    producers.writeSnapshot(snapshot);
    subscriptions.writeSnapshot(snapshot);
    producerCharges.writeSnapshot(snapshot);
    order.writeSnapshot(snapshot);
    sinkPairs.writeSnapshot(snapshot);
    members.writeSnapshot(snapshot);
    jobs.writeSnapshot(snapshot);
    changes.writeSnapshot(snapshot);
    modelHistory.writeSnapshot(snapshot);
    lineage.writeSnapshot(snapshot);
    skips.writeSnapshot(snapshot);
    versions.writeSnapshot(snapshot);
    backupLeases.writeSnapshot(snapshot);
    tables.writeSnapshot(snapshot);
    return snapshot.build();
  }

  public long getAppliedCount() {
    return appliedCount;
  }

  public long getHistoryHash() {
    return historyHash;
  }

  public Lineage getLineage() {
    return lineage;
  }

  /** Returns the position of this state, with the term that started its last segment. */
  public HistoryPosition getPosition() {
    return HistoryPosition.newBuilder()
        .setTerm(lineage.getLastSegment().getTerm())
        .setEntryCount(appliedCount)
        .setHistoryHash(historyHash)
        .setSegmentToken(lineage.getLastSegment().getToken())
        .build();
  }

  /** Returns a snapshot that is reduced to history id, count, hash and last lineage segment. */
  public MetadataSnapshot createHistoryMark() {
    return MetadataSnapshot.newBuilder()
        .setAppliedCount(appliedCount)
        .setHistoryHash(historyHash)
        .addLineage(lineage.getLastSegment())
        .setDefinition(ClusterDefinition.newBuilder().setHistoryId(definition.getHistoryId()))
        .build();
  }

  /** Returns whether the history up to {@code position} is a prefix of this state's. */
  public boolean containsPosition(HistoryPosition position) {
    return lineage.containsPosition(position, appliedCount)
        && (position.getEntryCount() < appliedCount || position.getHistoryHash() == historyHash);
  }

  /**
   * Returns a value that two histories share only if they have the same results below {@code
   * endOffset}. It is empty for 0, for an offset that is not ordered yet, and for an evicted
   * segment.
   */
  public OptionalLong findResultToken(long endOffset) {
    OptionalLong token =
        findToken(LineageSegment::getFirstOffset, endOffset, order.getNextOffset());
    return token.isEmpty()
        ? token
        : OptionalLong.of(skips.getHistory().extendToken(token.getAsLong(), endOffset));
  }

  /**
   * Returns whether a restore from a backup may have ended this history at or after {@code
   * startOffset} and below {@code endOffset}, and so replaced the later results. A restore starts a
   * segment there, and restarts the sources and sinks.
   */
  public boolean mayBeRestoredBetween(long startOffset, long endOffset) {
    return lineage.mayDivergeBetween(startOffset, endOffset) && sessions.hasEndedSession();
  }

  /** Like {@link #mayBeRestoredBetween}, but a controller's start does not count as a restore. */
  public boolean hasRestoreBetween(long startOffset, long endOffset) {
    return lineage.hasRestoreBetween(startOffset, endOffset);
  }

  /** Like {@link #findResultToken}, for the micro-batches and changes below {@code endBatch}. */
  public OptionalLong findBatchToken(long endBatch) {
    return findToken(LineageSegment::getFirstBatch, endBatch, order.getNextBatch());
  }

  private OptionalLong findToken(ToLongFunction<LineageSegment> start, long end, long orderedEnd) {
    OptionalLong token = end <= orderedEnd ? lineage.findToken(start, end) : OptionalLong.empty();
    return token.equals(OptionalLong.of(0)) ? OptionalLong.of(definition.getHistoryId()) : token;
  }

  /** Returns the definition, which is empty until the first session has opened. */
  public ClusterDefinition getDefinition() {
    return definition.toBuilder().setFormatVersion(getClusterVersion()).build();
  }

  /** Returns the committed {@link ClusterVersion}, or 0 before the first session has opened. */
  public int getClusterVersion() {
    return versions.getVersion();
  }

  public VersionTable getVersions() {
    return versions;
  }

  /** Stops the node if the cluster was started with another job. */
  public void verifyDefinition(String jobFingerprint) {
    if (isDefined() && !definition.getJobFingerprint().equals(jobFingerprint)) {
      throw new FatalNodeException(
          "the configured job (fingerprint %s) is not the job that this cluster recorded at its first start (%s); restore the job in cluster.yaml, then change it with 'ecstream job update'"
              .formatted(jobFingerprint, definition.getJobFingerprint()));
    }
  }

  public ProducerTable getProducers() {
    return producers;
  }

  public SubscriptionTable getSubscriptions() {
    return subscriptions;
  }

  public ProducerCharges getProducerCharges() {
    return producerCharges;
  }

  public BatchOrder getOrder() {
    return order;
  }

  public BackupLeases getBackupLeases() {
    return backupLeases;
  }

  public TableRegistry getTables() {
    return tables;
  }

  public SkipTable getSkips() {
    return skips;
  }

  public SinkPairTable getSinkPairs() {
    return sinkPairs;
  }

  public MemberTable getMembers() {
    return members;
  }

  public ModelChanges getChanges() {
    return changes;
  }

  public ModelHistory getModelHistory() {
    return modelHistory;
  }

  JobTable getJobs() {
    return jobs;
  }

  public SessionState getSession(String nodeId) {
    return sessions.getSession(nodeId);
  }

  /** Returns the charge of the retained payload and results. */
  public long getBacklogBytes() {
    return order.getChargedBytes() + subscriptions.getChargedBytes();
  }

  /**
   * Returns whether the record is released or can never be committed. That is permanent, so a
   * replica that lags errs only toward keeping the record.
   */
  public boolean isRecordObsolete(RecordId id) {
    SessionState session = getSession(id.getSourceId());
    boolean isDecided =
        id.getIncarnation() < session.getIncarnation()
            || (id.getIncarnation() == session.getIncarnation()
                && id.getIndex() < session.getNextRecordIndex());
    return isDecided && order.findRetainedRecord(id) == null;
  }

  /** Returns the offset below which {@code nodeId} has synced the results of {@code sinkPair}. */
  public long getSyncedOffset(String nodeId, int sinkPair) {
    return SyncedOffsets.readOffset(getSession(nodeId), sinkPair);
  }

  /** Returns whether every result below {@code offset} is consumed or synced in two zones. */
  public boolean areResultsSafe(long offset) {
    return areResultsSafe(offset, members::areSeparateResultCopies);
  }

  private boolean areResultsSafe(long offset, BiPredicate<String, String> areSeparateCopies) {
    return offset
        <= sinkPairs.findCommonOffset(
            pair ->
                Math.max(
                    subscriptions.getRetainedOffset(),
                    sessions.findSafeOffset(pair, areSeparateCopies)));
  }

  /** Applies the next committed proposal. */
  public AppliedProposal applyProposal(ByteString bytes) {
    historyHash = Histories.extendHash(historyHash, bytes);
    appliedCount++;

    // The state keeps cursors and models, and a view of one would retain its whole network frame.
    Proposal proposal = Protobufs.parseCopy(Proposal.parser(), bytes);
    String nodeId = proposal.getNodeId();
    if (proposal.hasOpenSession()) {
      openSession(nodeId, proposal.getOpenSession());
    } else if (proposal.hasStartSegment()) {
      lineage.appendSegment(
          LineageSegment.newBuilder()
              .setToken(proposal.getStartSegment().getToken())
              .setTerm(proposal.getStartSegment().getTerm())
              .setFirstEntry(appliedCount - 1)
              .setFirstOffset(order.getNextOffset())
              .setFirstBatch(order.getNextBatch())
              .build());
    } else if (proposal.hasVersionReport()) {
      versions.recordReport(nodeId, proposal.getVersionReport());
    }
    CommandList list = proposal.getCommandList();
    List<Outcome> outcomes = proposal.hasCommandList() ? applyCommands(nodeId, list) : List.of();
    return new AppliedProposal(
        nodeId, list.getIncarnation(), list.getCommandsList(), outcomes, producerCharges);
  }

  public boolean isDefined() {
    return getClusterVersion() != 0;
  }

  SessionTable getSessions() {
    return sessions;
  }

  /** Returns whether a node with {@code sinkCount} sinks in its file may open a session. */
  public boolean acceptsSinkCount(int sinkCount) {
    // Earlier formats do not name the sinks, and only the file's first pair has their results.
    return !isDefined() || members.isNamed() || sinkCount <= SinkPairTable.SINKS_PER_PAIR;
  }

  private void openSession(String nodeId, OpenSession request) {
    int maxVersion = request.getDefinition().getFormatVersion();
    if (!acceptsSinkCount(request.getDefinition().getSinkIdsCount())
        || !versions.acceptsSession(maxVersion)) {
      return;
    }
    if (!isDefined()) {
      versions.initializeVersion(maxVersion);
      definition = request.getDefinition();
      for (String name : definition.getSubscriptionsList()) {
        subscriptions.createSubscription(
            definition.getSubscriptionOptionsOrDefault(
                name, CreateSubscriptionRequest.newBuilder().setName(name).build()),
            /* lacksClientMinCount= */ false,
            LimitSets.DEFINITION,
            0);
      }
    }
    if (request.getExpectedIncarnation() == getSession(nodeId).getIncarnation()
        && (!members.isNamed() || members.findMember(nodeId) != null)
        && request.getDefinition().getJobFingerprint().equals(definition.getJobFingerprint())) {
      Optional<String> error =
          new MemberChanges(this).findStartError(nodeId, request.getMembersList());
      if (error.isPresent()) {
        sessions.refuseSession(nodeId, request.getToken(), error.get());
        return;
      }
      versions.recordSession(nodeId, maxVersion);
      sinkPairs.initializePairs(request.getDefinition().getSinkIdsList(), order.getNextOffset());
      new MemberChanges(this).recordStart(nodeId, request.getMembersList());
      skips.cancelSurvey();
      tables.recordStart(nodeId);
      TableRules.releaseTables(this);
      sessions.openSession(nodeId, request.getToken(), request.getMaxResultIndexBytes());
      if (request.getRestoreId() != 0 && getClusterVersion() >= ClusterVersion.V6) {
        sessions.recordRestoreId(nodeId, request.getRestoreId());
      }
    }
  }

  private List<Outcome> applyCommands(String nodeId, CommandList list) {
    if (!sessions.tryAdvanceSequence(nodeId, list)) {
      return List.of();
    }
    List<Outcome> outcomes = new ArrayList<>(list.getCommandsCount());
    MetadataLimits limits = list.hasLimits() ? list.getLimits() : LimitSets.FORMAT_1;
    for (Command command : list.getCommandsList()) {
      outcomes.add(
          applyCommand(nodeId, LaterFields.omitFields(command, getClusterVersion()), limits));
    }
    if (!list.getCommandsList().stream().allMatch(Command::hasCommitRecord)) {
      backupLeases.endOversizedLeases();
      TableRules.releaseTables(this);
    }
    producerCharges.releaseCharges(
        order.getCheckpoint().getNextOffset(), subscriptions.getRetainedOffset());
    return outcomes;
  }

  private Outcome applyCommand(String nodeId, Command command, MetadataLimits limits) {
    return switch (command.getKindCase()) {
      case COMMIT_RECORD -> commitRecord(nodeId, command.getCommitRecord(), limits);
      case OPEN_PRODUCER -> producers.openProducer(command.getOpenProducer(), limits);
      case DELETE_PRODUCER ->
          producers.getRegistry().deleteProducer(command.getDeleteProducer(), limits);
      case COMMIT_POSITION -> subscriptions.commitPosition(command.getCommitPosition(), limits);
      case CREATE_SUBSCRIPTION ->
          subscriptions.createSubscription(
              command.getCreateSubscription(),
              command.getLacksClientMinCreationCount(),
              limits,
              order.getCheckpoint().getNextOffset());
      case SKIP_RESULTS -> subscriptions.skipResults(command.getSkipResults(), sinkPairs);
      case OPEN_SHARDS ->
          subscriptions.openShards(command.getOpenShards(), limits, getClusterVersion());
      case DIVIDE_SUBSCRIPTION ->
          subscriptions.divideSubscription(
              command.getDivideSubscription(), limits, getClusterVersion());
      case DELETE_SUBSCRIPTION -> subscriptions.deleteSubscription(command.getDeleteSubscription());
      case IMPORT_MODEL ->
          changes.changeModel(
              ModelChanges.convertImport(command.getImportModel()),
              getBacklogBytes(),
              limits,
              getClusterVersion());
      case CHANGE_MODEL ->
          changes.changeModel(
              command.getChangeModel(), getBacklogBytes(), limits, getClusterVersion());
      case SAVE_EXPORT -> TableRules.saveExport(this, command.getSaveExport(), limits);
      case REPORT_SINK_PROGRESS ->
          recordSinkProgress(nodeId, command.getReportSinkProgress(), limits);
      case ADD_HOLDER ->
          members.isWithdrawn(nodeId)
              ? Outcome.APPLIED
              : order.addHolder(nodeId, command.getAddHolder());
      case CHANGE_MEMBERS -> new MemberChanges(this).changeMembers(command.getChangeMembers());
      case MEMBER_REPORT -> new MemberChanges(this).applyReport(nodeId, command.getMemberReport());
      case SKIP_INPUT -> TableRules.applySkipStep(this, command.getSkipInput());
      case OPEN_VERSION_CHECK -> versions.openCheck(command.getOpenVersionCheck());
      case FINALIZE_VERSION -> versions.finalizeVersion(command.getFinalizeVersion().getVersion());
      case UPDATE_BACKUP_LEASE -> backupLeases.updateLease(command.getUpdateBackupLease());
      case EXPIRE_BACKUP_LEASE -> backupLeases.expireLease(command.getExpireBackupLease());
      case REPORT_TABLES -> TableRules.applyReport(this, nodeId, command.getReportTables());
      case RETAIN_BACKUP_TABLES ->
          TableRules.retainBackupTables(this, command.getRetainBackupTables());
      case READ_BARRIER -> Outcome.APPLIED;
      case KIND_NOT_SET ->
          throw new FatalNodeException(
              "node " + nodeId + " committed a command that this release lacks; upgrade it");
    };
  }

  private Outcome commitRecord(String sourceId, CommitRecord command, MetadataLimits limits) {
    RecordId id = command.getRecord().getId();
    boolean isObsolete = getClusterVersion() >= ClusterVersion.V6 && isRecordObsolete(id);
    if (!isObsolete) {
      sessions.setNextRecordIndex(sourceId, id.getIndex() + 1);
    }
    return new RunCommit(this, command, limits, isObsolete).orderRanges();
  }

  private BiPredicate<String, String> selectCopyRule(MetadataLimits limits) {
    if (getClusterVersion() >= ClusterVersion.V5) {
      return members::areSeparateResultCopies;
    }
    return limits.getCountsCopiesByHost()
        ? members::areSinksOrSeparateResultCopies
        : (_, _) -> true;
  }

  private Outcome recordSinkProgress(
      String sinkId, ReportSinkProgress report, MetadataLimits limits) {
    if (members.isWithdrawn(sinkId) && sinkPairs.findPairOf(sinkId) == null) {
      return Outcome.APPLIED;
    }
    sessions.recordSyncedOffset(sinkId, report);
    if (areResultsSafe(report.getCheckpoint().getNextOffset(), selectCopyRule(limits))
        && TableRules.areTablesSafe(this, report.getCheckpoint())) {
      modelHistory.recordCheckpoint(order.getCheckpoint(), report.getCheckpoint(), limits);
      order.advanceCheckpoint(report.getCheckpoint());
      subscriptions.expireLaggingSubscriptions(
          order.getCheckpoint().getNextOffset(),
          getClusterVersion() >= ClusterVersion.V6 ? lineage.getRestoredOffset() : 0);
    }
    return Outcome.APPLIED;
  }
}
