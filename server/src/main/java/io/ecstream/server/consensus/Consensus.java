package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;

/** A replicated log among the controllers. All methods and callbacks run on the role thread. */
public interface Consensus {
  /** The deterministic state that the log drives. */
  interface StateMachine {
    /** Applies the next committed entry. */
    void applyEntry(ByteString entry);

    ByteString createSnapshot();

    /** Replaces the state with a snapshot, of this or another controller. */
    void restoreSnapshot(ByteString snapshot);
  }

  /** Starts delivering committed entries. Does not block. */
  void start(StateMachine stateMachine);

  /** Returns whether this controller believes that it leads. */
  boolean isLeader();

  /** Returns whether this controller votes and is in contact with a leader. */
  boolean isInQuorum();

  /** Tries to commit {@code entry}. There is no outcome: the proposer repeats a lost entry. */
  void submit(ByteString entry);

  /** Handles a {@code consensus_control} message of another controller. */
  void handleControlMessage(String senderId, ByteString message);

  /** Reports that source or sink {@code nodeId} has seen {@code appliedCount} committed entries. */
  void recordWitness(String nodeId, long appliedCount);

  /** Does timed work. The role calls it at least every 20 ms. */
  void poll();
}
