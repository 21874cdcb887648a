package io.ecstream.server.consensus;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.Witnesses;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RaftStatus;
import io.ecstream.server.wire.StatusQuery;
import io.ecstream.server.wire.WitnessList;
import io.ecstream.server.wire.WitnessReport;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects the reports that admit one {@link RaftCore}, and gives its status to the others. */
final class AdmissionExchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdmissionExchange.class);

  /** The least distance from the highest reported term to a raised term. */
  private static final long MIN_TERM_GAP = 1000;

  /** The range of a raised term's random part, which is about a second of its clock part. */
  private static final long RANDOM_TERM_BOUND = 1 << 20;

  /** The time in which a fence normally arrives as the term of the controller that announced it. */
  private static final long UNUSED_FENCE_TIMEOUT_NANOS = 100_000_000;

  private final Environment environment;
  private final RaftCore core;
  private final RaftLog log;
  private final LogApplier applier;
  private final BiConsumer<String, StatusQuery> sender;
  private final List<String> controllerIds;
  private final AdmissionRule rule;
  private final long startToken;
  private final Interval requestInterval = Interval.ofMillis(20);
  private final Interval warningInterval = Interval.ofMillis(10_000);

  private boolean isAdmitted;
  private boolean hasRaisedTerm;

  /** The term that the witnesses must know before it is used, or 0. */
  private long fenceTerm;

  /** The highest fence that a witness has reported, and since when. */
  private long witnessedFenceTerm;

  private long witnessedFenceNanos;

  AdmissionExchange(
      Environment environment,
      ClusterConfig config,
      RaftCore core,
      RaftLog log,
      LogApplier applier,
      BiConsumer<String, StatusQuery> sender) {
    this.environment = environment;
    this.core = core;
    this.log = log;
    this.applier = applier;
    this.sender = sender;
    controllerIds = config.getNodeIds(NodeRole.CONTROLLER);
    long nowNanos = environment.getNanoTime();
    rule =
        new AdmissionRule(
            environment.getNodeId(), controllerIds, Witnesses.createInitialList(config), nowNanos);
    startToken = environment.getRandom().nextLong();
    warningInterval.restart(nowNanos);
  }

  /** Returns whether the member has been shown not to be behind. */
  boolean isAdmitted() {
    return isAdmitted;
  }

  boolean isWaitingForWitnesses() {
    return rule.isWaitingForWitnesses();
  }

  Optional<String> findRefusal() {
    return rule.findRefusal();
  }

  void declareLost(String controllerId) {
    if (isAdmitted) {
      LOGGER.info("Ignoring that {} is declared lost: this controller is admitted", controllerId);
    } else if (rule.declareLost(controllerId)) {
      LOGGER.warn("{} is declared lost, so this start does not wait for it", controllerId);
    } else {
      LOGGER.warn("Ignoring that {} is declared lost: it answers", controllerId);
    }
  }

  void recordWitness(String nodeId, WitnessReport report) {
    long nowNanos = environment.getNanoTime();
    if (report.getFenceTerm() > witnessedFenceTerm) {
      witnessedFenceTerm = report.getFenceTerm();
      witnessedFenceNanos = nowNanos;
    }
    if (!isAdmitted) {
      rule.recordWitness(nodeId, report, nowNanos);
    } else if (witnessedFenceTerm > log.getTerm()
        && nowNanos - witnessedFenceNanos > UNUSED_FENCE_TIMEOUT_NANOS) {
      // The witness ignores this term's commits, since a log of the fence's term may exist.
      core.raiseTerm(witnessedFenceTerm + MIN_TERM_GAP);
    }
  }

  void handleQuery(String senderId, StatusQuery query) {
    if (!query.hasStatus()) {
      answerRequest(senderId, query);
    } else if (query.getStartToken() == startToken && !isAdmitted) {
      recordReply(senderId, query);
    }
  }

  void poll() {
    long nowNanos = environment.getNanoTime();
    if (isAdmitted || !rule.isQueryAllowed(nowNanos) || !requestInterval.tryRestart(nowNanos)) {
      return;
    }
    StatusQuery request = rule.createQuery().setStartToken(startToken).build();
    controllerIds.forEach(controllerId -> sendMessage(controllerId, request));
    if (fenceTerm > 0 && !hasRaisedTerm) {
      announceFence();
    }
    if (warningInterval.tryRestart(nowNanos)) {
      LOGGER.warn("This controller is not in the quorum yet: {}", rule.describeWait());
    }
  }

  private void answerRequest(String requesterId, StatusQuery request) {
    LogPosition last = log.getLastPosition();
    Predicate<HistoryPosition> hasHistory = applier.createHistoryCheck();
    RaftStatus.Builder status =
        RaftStatus.newBuilder()
            .setCurrentTerm(log.getTerm())
            .setLastTerm(last.term())
            .setLastIndex(last.index())
            .setHasWitnessedHistory(hasHistory.test(request.getWitnessedPosition()))
            .setIsAdmitted(isAdmitted)
            .setIsBlank(log.isBlank())
            .setIsUnformatted(log.isUnformatted());
    WitnessList confirmedList = applier.findConfirmedList();
    if (confirmedList.getEpoch() > 0) {
      status.setConfirmedList(confirmedList);
    }
    request.getHistoryMarksMap().entrySet().stream()
        .filter(
            mark ->
                !hasHistory.test(mark.getValue())
                    || applier.continuesEarlierRestore(mark.getKey(), mark.getValue()))
        .forEach(mark -> status.addMissingMarkIds(mark.getKey()));
    long entryCount = applier.countLogEntries();
    request.getHistoryMarksMap().entrySet().stream()
        .filter(
            mark ->
                mark.getValue().getSyncedCountsOrDefault(environment.getNodeId(), 0) > entryCount)
        .forEach(mark -> status.addRollbackMarkIds(mark.getKey()));
    sendMessage(requesterId, request.toBuilder().setStatus(status).build());
  }

  private void recordReply(String controllerId, StatusQuery reply) {
    rule.recordReply(controllerId, reply, environment.getNanoTime());
    AdmissionFloor floor = rule.getFloor().orElse(null);
    if (rule.isFirstStart() && log.getTerm() == 0) {
      core.raiseTerm(1);
    }
    if (floor == null || !tryRaiseTerm(floor)) {
      return;
    }
    core.setFloor(floor);
    isAdmitted = rule.isCaughtUp();
    if (isAdmitted) {
      LOGGER.info("Admitted to the quorum at {}", floor);
    }
  }

  /**
   * Leaves the terms that another log may have used, where necessary.
   *
   * <p>A start without an admitted controller may follow a restore, and the discarded history must
   * share no position with the new one.
   *
   * <p>An unreachable controller may have won terms with a vote that this disk has lost, and its
   * log must not replace newer commits.
   *
   * <p>The witnesses record each such fence before it is used, so that later commits have higher
   * terms even if this disk is lost and the clock is set back.
   *
   * @return false while the witnesses have not recorded the fence
   */
  private boolean tryRaiseTerm(AdmissionFloor floor) {
    if (hasRaisedTerm || (rule.hasAdmittedController() && !rule.isFloorFromWitnesses())) {
      return true;
    }
    if (fenceTerm == 0) {
      // The wall clock makes a later history outrank one that a restore has discarded.
      long clockTerm = TimeUnit.MILLISECONDS.toMicros(environment.getUnixTimeMillis());
      long usedTerm = Math.max(floor.term(), witnessedFenceTerm + MIN_TERM_GAP);
      fenceTerm =
          Math.max(usedTerm + MIN_TERM_GAP, clockTerm)
              + environment.getRandom().nextLong(RANDOM_TERM_BOUND);
      announceFence();
    }
    hasRaisedTerm = rule.isFenceWitnessed(fenceTerm);
    if (hasRaisedTerm) {
      core.raiseTerm(fenceTerm);
    }
    return hasRaisedTerm;
  }

  private void announceFence() {
    NodeMessage message =
        NodeMessage.newBuilder()
            .setCommitAnnouncement(HistoryPosition.newBuilder().setTerm(fenceTerm).setIsFence(true))
            .build();
    rule.getReporterIds().forEach(witnessId -> environment.getNetwork().send(witnessId, message));
  }

  private void sendMessage(String controllerId, StatusQuery query) {
    if (controllerId.equals(environment.getNodeId())) {
      handleQuery(controllerId, query);
    } else {
      sender.accept(controllerId, query);
    }
  }
}
