package io.ecstream.server.metadata.replica;

import static io.ecstream.server.runtime.Timeouts.CONTROLLER_TIMEOUT_NANOS;
import static io.ecstream.server.runtime.Timeouts.FOLLOW_INTERVAL_NANOS;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.JobFile;
import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Job;
import io.ecstream.server.metadata.JobCatalog;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.command.LimitSets;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.runtime.Histories;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.Witnesses;
import io.ecstream.server.storage.RecordLog;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.FollowMetadata;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.MetadataEntries;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.ReadBarrier;
import io.ecstream.server.wire.WitnessList;
import io.ecstream.server.wire.WitnessReport;
import io.grpc.Status;
import io.micrometer.core.instrument.Gauge;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.Queue;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A source's or sink's copy of the metadata. It takes each entry from whichever controller sends it
 * first, and asks all of them if the entries stop, so it needs no failover of its own.
 */
public final class MetadataReplica {
  private static final Logger LOGGER = LoggerFactory.getLogger(MetadataReplica.class);
  private static final int MAX_EARLY_MESSAGES = 16;

  /** A later answer may mean that the route to the controllers delays the proposal too. */
  private static final long MAX_ANSWER_DELAY_NANOS = 2 * FOLLOW_INTERVAL_NANOS;

  private static final long WARNING_DELAY_NANOS = 10_000_000_000L;

  private final long maxBacklogBytes;
  private final Environment environment;
  private final List<String> controllerIds;
  private final String jobFingerprint;
  private final int fileSinkCount;
  private final WitnessList fileWitnesses;
  private final JobCatalog jobs;
  private final HistoryGuard historyGuard;
  private final CommitWitness witness;
  private final CommandChannel commandChannel;
  private final FollowSchedule followSchedule;
  private final Interval warningInterval = Interval.ofMillis(30_000);

  /** Messages that overtook an earlier one. A controller repeats any that are dropped. */
  private final Queue<MetadataEntries> earlyEntries =
      new PriorityQueue<>(Comparator.comparingLong(MetadataEntries::getAppliedCount));

  private final Map<String, Long> repeatCountsByController = new HashMap<>();

  /** Volatile for the threads that use {@link #getJobs}. */
  private volatile MetadataState state = new MetadataState();

  private volatile HistoryPosition segmentPosition = HistoryPosition.getDefaultInstance();
  private Consumer<MetadataState.AppliedProposal> proposalListener;
  private boolean hasSnapshot;
  private long lastContactNanos;
  private long advanceNanos;

  /** When a controller last answered without an entry, within {@link #MAX_ANSWER_DELAY_NANOS}. */
  private long promptAnswerNanos;

  public MetadataReplica(Environment environment, ClusterConfig config, RecordLog historyLog) {
    maxBacklogBytes = config.settings().maxBacklogBytes();
    this.environment = environment;
    controllerIds = config.getNodeIds(NodeRole.CONTROLLER);
    jobFingerprint = config.job().computeFingerprint();
    fileSinkCount = config.getNodes(NodeRole.SINK).size();
    fileWitnesses = Witnesses.createInitialList(config);
    jobs = new JobCatalog(config.job(), () -> state);
    historyGuard = new HistoryGuard(historyLog);
    witness = new CommitWitness(controllerIds);
    followSchedule = new FollowSchedule(controllerIds);
    commandChannel =
        new CommandChannel(environment, config, historyGuard.getMarkedPosition().getRestoreId());
    proposalListener = commandChannel::handleAppliedProposal;
    lastContactNanos = environment.getNanoTime();
    Gauge.builder(
            "ecstream.producer.ids.usage.ratio",
            () ->
                (double) state.getProducers().getRegistry().getChargedBytes()
                    / LimitSets.MAX_PRODUCER_BYTES_AT_OPEN)
        .description("Size of the producer ids and cursors; a new id is refused at 1")
        .register(environment.getMeterRegistry());
    Gauge.builder("ecstream.backlog.bytes", () -> state.getBacklogBytes())
        .description("Retained input and results")
        .register(environment.getMeterRegistry());
  }

  /** Returns a prefix of the committed history, possibly empty. A snapshot replaces the object. */
  public MetadataState getState() {
    return state;
  }

  /** Returns the state's entry count, last segment token and skip count. Thread-safe. */
  HistoryPosition getSegmentPosition() {
    return segmentPosition;
  }

  public long getMaxBacklogBytes() {
    return maxBacklogBytes;
  }

  public JobCatalog getJobs() {
    return jobs;
  }

  /** Formats on a worker thread, since a wide job would pause the role thread. */
  public void formatJobFile(Job job, Consumer<String> completion) {
    environment.compute(() -> JobFile.format(job), completion);
  }

  /** Returns whether the configured job is known to be the cluster's job of epoch 0. */
  public boolean isDefinitionVerified() {
    return state.isDefined();
  }

  /** Runs {@code reader} on a state that includes everything committed before this call. */
  public void readCurrentState(Consumer<Status> failure, Consumer<MetadataState> reader) {
    submitCommand(
        Command.newBuilder().setReadBarrier(ReadBarrier.getDefaultInstance()),
        outcome -> {
          if (outcome instanceof Outcome.Failed failed) {
            failure.accept(failed.status());
          } else {
            reader.accept(state);
          }
        });
  }

  /** Returns this process's incarnation, or 0 until its session is open. */
  public long getIncarnation() {
    return commandChannel.getIncarnation();
  }

  /** Returns whether the state includes everything committed before this process started. */
  public boolean isSessionOpen() {
    return getIncarnation() != 0;
  }

  /** Returns whether the session is open and a controller of a working quorum answers. */
  public boolean isConnected() {
    return isSessionOpen()
        && environment.getNanoTime() - lastContactNanos < CONTROLLER_TIMEOUT_NANOS;
  }

  /**
   * Returns whether this node's proposal is late because the controllers commit nothing at all: one
   * has just answered promptly, a follow interval after the last entry, and none is known to be
   * ahead.
   */
  public boolean isLogStalled() {
    return commandChannel.isProposalLate()
        && promptAnswerNanos - advanceNanos > FOLLOW_INTERVAL_NANOS
        && environment.getNanoTime() - promptAnswerNanos < 2 * FOLLOW_INTERVAL_NANOS
        && witness.getHighestPosition().getEntryCount() <= state.getAppliedCount();
  }

  /**
   * Queues a command. Commands are applied at most once and in order; {@code completion} runs when
   * this replica has applied the command, or with {@link Outcome#UNKNOWN}.
   */
  public void submitCommand(Command.Builder command, Consumer<Outcome> completion) {
    commandChannel.submitCommand(command.build(), completion);
  }

  /** {@code listener} gets every node's proposals, except those that a snapshot skips. */
  public void addProposalListener(Consumer<MetadataState.AppliedProposal> listener) {
    proposalListener = proposalListener.andThen(listener);
  }

  /** Reports to {@code controllerId} only; the others get the report with the next request. */
  public void handleAnnouncement(String controllerId, HistoryPosition position) {
    if (controllerIds.contains(controllerId)) {
      var _ = recordAnnouncement(controllerId, position);
      long witnessEpoch = state.getMembers().getWitnessList().getEpoch();
      WitnessReport report = createReport(WitnessList.newBuilder().setEpoch(witnessEpoch).build());
      environment
          .getNetwork()
          .send(controllerId, NodeMessage.newBuilder().setWitnessReport(report).build());
    }
  }

  /** Returns false if {@code position} is below a fence. */
  private boolean recordAnnouncement(String controllerId, HistoryPosition position) {
    if (!position.getIsFence()) {
      HistoryGuard.verifyAnnouncement(position, getKnownPosition());
      HistoryPosition known = witness.getHighestPosition();
      if (Histories.POSITION_ORDER.compare(position, known) > 0) {
        // The leader applies an entry first, and announces it unasked.
        commandChannel.followLeader(controllerId, position.getTerm() > known.getTerm());
      }
    }
    return witness.tryRecordAnnouncement(controllerId, position);
  }

  public void handleEntries(String controllerId, MetadataEntries entries) {
    repeatCountsByController.put(controllerId, entries.getRepeatCount());
    historyGuard.verifyHash(entries.getAppliedCount(), entries.getHistoryHash());
    // A witness must report every entry that it has applied, so a fence refuses the entries too.
    boolean isRecorded = recordAnnouncement(controllerId, entries.getPosition());
    if (!hasSnapshot || (!isRecorded && entries.getProposalsCount() > 0)) {
      return;
    }
    earlyEntries.add(entries);
    while (!earlyEntries.isEmpty()
        && earlyEntries.element().getAppliedCount() <= state.getAppliedCount()) {
      applyEntries(earlyEntries.remove());
    }
    // Entries that this node has not received may still be discarded.
    historyGuard.recordSyncedCount(
        controllerId, Math.min(entries.getSyncedCount(), state.getAppliedCount()));
    if (earlyEntries.size() > MAX_EARLY_MESSAGES) {
      earlyEntries.clear();
    }
  }

  private void applyEntries(MetadataEntries entries) {
    long skippedCount = state.getAppliedCount() - entries.getAppliedCount();
    if (skippedCount > entries.getProposalsCount()) {
      // A shorter log cannot be verified, so its controller does not count as a contact.
      return;
    }
    long historyHash = entries.getHistoryHash();
    for (int index = 0; index < skippedCount; index++) {
      historyHash = Histories.extendHash(historyHash, entries.getProposals(index));
    }
    if (historyHash != state.getHistoryHash()) {
      throw HistoryGuard.createContradiction(state.getAppliedCount());
    }
    recordContact();
    if (entries.hasRequestNanos()
        && lastContactNanos - entries.getRequestNanos() < MAX_ANSWER_DELAY_NANOS) {
      promptAnswerNanos = lastContactNanos;
    }
    for (long index = skippedCount; index < entries.getProposalsCount(); index++) {
      MetadataState.AppliedProposal applied =
          state.applyProposal(entries.getProposals((int) index));
      advanceNanos = lastContactNanos;
      publishPosition();
      proposalListener.accept(applied);
    }
    verifyConfig();
  }

  public void handleSnapshot(MetadataSnapshot snapshot) {
    long minimumCount = hasSnapshot ? state.getAppliedCount() + 1 : historyGuard.getRecordedCount();
    if (snapshot.getAppliedCount() >= minimumCount) {
      HistoryPosition known = getKnownPosition();
      state = MetadataState.fromSnapshot(snapshot);
      verifyConfig();
      historyGuard.verifyHistory(state, known);
      publishPosition();
      hasSnapshot = true;
      recordContact();
    }
  }

  public void poll(long nowNanos) {
    followControllers(nowNanos);
    if (hasSnapshot) {
      historyGuard.recordProgress(state, nowNanos);
      if (!historyGuard.hasRestoredMark()) {
        commandChannel.poll(state, nowNanos);
      }
    }
  }

  /** Call after each change of the state, before any other component reads it. */
  private void publishPosition() {
    environment.getNetwork().raiseClusterVersion(state.getClusterVersion());
    segmentPosition =
        HistoryPosition.newBuilder()
            .setEntryCount(state.getAppliedCount())
            .setSegmentToken(state.getLineage().getLastSegment().getToken())
            .setSkipCount(state.getSkips().getHistory().getCount())
            .build();
  }

  /** Returns the end of the history to which this node's data belongs. */
  private HistoryPosition getKnownPosition() {
    return hasSnapshot ? state.getPosition() : historyGuard.getMarkedPosition();
  }

  private WitnessReport createReport(WitnessList witnesses) {
    return witness.createReport(isSessionOpen(), witnesses, getKnownPosition());
  }

  private void verifyConfig() {
    state.verifyDefinition(jobFingerprint);
    if (!state.acceptsSinkCount(fileSinkCount)) {
      throw new FatalNodeException(
          "cluster.yaml has %d sinks, but an earlier release has run this cluster with two; start it once with only those, then add the others with 'ecstream cluster resize'"
              .formatted(fileSinkCount));
    }
  }

  private void recordContact() {
    lastContactNanos = environment.getNanoTime();
    followSchedule.recordContact();
  }

  private void followControllers(long nowNanos) {
    long appliedCount = hasSnapshot ? state.getAppliedCount() : historyGuard.getRecordedCount();
    boolean awaitsEntry =
        !isSessionOpen()
            || commandChannel.isProposalLate()
            || witness.getHighestPosition().getEntryCount() > appliedCount;
    List<String> dueIds = followSchedule.takeDueControllers(appliedCount, awaitsEntry, nowNanos);
    if (dueIds.isEmpty()) {
      return;
    }
    WitnessList witnesses = state.getMembers().getWitnessList();
    FollowMetadata.Builder request =
        FollowMetadata.newBuilder()
            .setAppliedCount(appliedCount)
            .setNeedsSnapshot(!hasSnapshot)
            .setSendNanos(nowNanos)
            .setWitnessReport(
                createReport(witnesses.getWitnessesCount() > 0 ? witnesses : fileWitnesses));
    for (String controllerId : dueIds) {
      request.setReceivedRepeatCount(repeatCountsByController.getOrDefault(controllerId, 0L));
      environment
          .getNetwork()
          .send(controllerId, NodeMessage.newBuilder().setFollowMetadata(request).build());
    }
    if (nowNanos - lastContactNanos > WARNING_DELAY_NANOS && warningInterval.tryRestart(nowNanos)) {
      LOGGER.warn(
          "No controller with a quorum and at least {} committed entries answers; check {}. They answer a new node only once 'ecstream cluster resize' has added it",
          appliedCount,
          controllerIds);
    }
  }
}
