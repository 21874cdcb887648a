package io.ecstream.server.node;

import com.google.protobuf.ByteString;
import io.ecstream.server.consensus.Consensus;
import io.ecstream.server.wire.WitnessReport;
import java.util.function.Consumer;

/** The consensus of a {@link WarmUpCluster}'s only controller, which commits an entry at once. */
final class WarmUpConsensus implements Consensus {
  private Consumer<ByteString> entryConsumer = _ -> {};

  @Override
  public void start(Consensus.StateMachine stateMachine) {
    entryConsumer = stateMachine::applyEntry;
  }

  @Override
  public boolean isLeader() {
    return true;
  }

  @Override
  public boolean isInQuorum() {
    return true;
  }

  @Override
  public boolean isDiskSlow() {
    return false;
  }

  @Override
  public long getAppliedTerm() {
    return 1;
  }

  @Override
  public void submit(ByteString entry) {
    entryConsumer.accept(entry);
  }

  @Override
  public void handleControlMessage(String senderId, ByteString message) {}

  @Override
  public void recordWitness(String nodeId, WitnessReport report) {}

  @Override
  public void poll() {}
}
