package io.ecstream.server.controller;

import com.google.protobuf.ByteString;
import io.ecstream.server.consensus.Consensus;
import io.ecstream.server.wire.WitnessReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A consensus whose state the test sets. */
final class ScriptedConsensus implements Consensus {
  final List<ByteString> submittedEntries = new ArrayList<>();
  final Map<String, Long> witnessedCounts = new HashMap<>();
  String leaderId = "";
  boolean isLeader;
  boolean isCommitStalled;
  boolean isDiskSlow;
  boolean hasWriteFailed;
  boolean isInQuorum = true;
  private @Nullable StateMachine stateMachine;

  StateMachine getStateMachine() {
    return Objects.requireNonNull(stateMachine);
  }

  @Override
  public void start(StateMachine stateMachine) {
    this.stateMachine = stateMachine;
  }

  @Override
  public boolean isLeader() {
    return isLeader;
  }

  @Override
  public boolean isInQuorum() {
    return isInQuorum;
  }

  @Override
  public boolean isWaitingForWitnesses() {
    return false;
  }

  @Override
  public Optional<String> findRefusal() {
    return Optional.empty();
  }

  @Override
  public String getLeaderId() {
    return leaderId;
  }

  @Override
  public boolean isDiskSlow() {
    return isDiskSlow;
  }

  @Override
  public boolean hasWriteFailed() {
    return hasWriteFailed;
  }

  @Override
  public long getAppliedTerm() {
    return 0;
  }

  @Override
  public long getSyncedEntryCount() {
    return 0;
  }

  @Override
  public boolean isUncommitted(ByteString entry) {
    return isCommitStalled && submittedEntries.contains(entry);
  }

  @Override
  public void submit(ByteString entry) {
    submittedEntries.add(entry);
  }

  @Override
  public void handleControlMessage(String senderId, ByteString message) {}

  @Override
  public void recordWitness(String nodeId, WitnessReport report) {
    witnessedCounts.put(nodeId, report.getPosition().getEntryCount());
  }

  @Override
  public void poll() {}
}
