package io.ecstream.server.consensus;

import io.ecstream.server.config.ClusterConfig;
import io.ecstream.server.config.NodeRole;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.wire.ConsensusControl;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.RaftStatus;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Collects the reports that admit one {@link RaftMember}, and gives its status to the others. */
final class AdmissionExchange {
  private static final Logger LOGGER = LoggerFactory.getLogger(AdmissionExchange.class);

  private final Environment environment;
  private final RaftMember member;
  private final List<String> controllerIds;
  private final AdmissionRule rule;
  private final long startToken;
  private final Interval requestInterval = new Interval(20);
  private final Interval warningInterval = new Interval(10_000);

  /** The controllers for which a status is being read. */
  private final Set<String> requesterIds = new HashSet<>();

  private boolean isAdmitted;

  AdmissionExchange(Environment environment, ClusterConfig config, RaftMember member) {
    this.environment = environment;
    this.member = member;
    controllerIds = config.getNodeIds(NodeRole.CONTROLLER);
    List<String> witnessIds =
        Stream.of(NodeRole.SOURCE, NodeRole.SINK)
            .flatMap(role -> config.getNodeIds(role).stream())
            .toList();
    long nowNanos = environment.getNanoTime();
    rule = new AdmissionRule(environment.getNodeId(), controllerIds, witnessIds, nowNanos);
    startToken = environment.getRandom().nextLong();
    warningInterval.restart(nowNanos);
  }

  RaftMember getMember() {
    return member;
  }

  /** Returns whether the member has been shown not to be behind. */
  boolean isAdmitted() {
    return isAdmitted;
  }

  void recordWitness(String nodeId, long appliedCount) {
    rule.recordWitness(nodeId, appliedCount);
  }

  void handleMessage(String senderId, ConsensusControl message) {
    if (!message.hasStatus()) {
      answerRequest(senderId, message);
    } else if (message.getStartToken() == startToken && !isAdmitted) {
      recordStatus(senderId, message.getStatus());
    }
  }

  void poll() {
    long nowNanos = environment.getNanoTime();
    if (isAdmitted || !requestInterval.tryRestart(nowNanos)) {
      return;
    }
    ConsensusControl request = ConsensusControl.newBuilder().setStartToken(startToken).build();
    controllerIds.forEach(controllerId -> sendMessage(controllerId, request));
    if (warningInterval.tryRestart(nowNanos)) {
      LOGGER.warn("This controller is not in the quorum yet: {}", rule.describeWait());
    }
  }

  private void answerRequest(String requesterId, ConsensusControl request) {
    if (requesterIds.add(requesterId)) {
      environment.runBlocking(
          member::readStatus,
          result -> {
            requesterIds.remove(requesterId);
            result.ifPresent(
                status -> sendMessage(requesterId, request.toBuilder().setStatus(status).build()));
          });
    }
  }

  private void recordStatus(String controllerId, RaftStatus status) {
    rule.recordStatus(controllerId, status, environment.getNanoTime());
    rule.getFloor().ifPresent(member.getGate()::setFloor);
    isAdmitted = rule.isCaughtUp();
    if (isAdmitted) {
      LOGGER.info("Admitted to the quorum at {}", rule.getFloor().orElseThrow());
    }
  }

  private void sendMessage(String controllerId, ConsensusControl message) {
    if (controllerId.equals(environment.getNodeId())) {
      handleMessage(controllerId, message);
    } else {
      NodeMessage envelope =
          NodeMessage.newBuilder().setConsensusControl(message.toByteString()).build();
      environment.getNetwork().send(controllerId, envelope);
    }
  }
}
