package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.WitnessList;
import io.ecstream.server.wire.WitnessReport;
import java.util.List;
import java.util.Optional;

/** A replicated log among the controllers. All methods and callbacks run on the role thread. */
public interface Consensus {
  /** Starts the result of {@link #findRefusal}. */
  String NO_LOG_REFUSAL = "no controller has a log";

  /** The deterministic state that the log drives. */
  interface StateMachine {
    /** Applies the next committed entry. */
    void applyEntry(ByteString entry);

    ByteString createSnapshot();

    /** Replaces the state with a snapshot of any controller. An empty one is the initial state. */
    void restoreSnapshot(ByteString snapshot);

    /** Returns the hash of the applied entries. */
    long getHistoryHash();

    /** Returns whether the applied entries are verified to start with {@code position}. */
    boolean containsPosition(HistoryPosition position);

    /**
     * Returns whether {@code witnessId} has a session after the restore that wrote {@code mark}, or
     * opens one in {@code unappliedEntries}, and none has the id of that restore.
     */
    boolean hasSessionOfOtherRestore(
        String witnessId, HistoryPosition mark, List<ByteString> unappliedEntries);

    /** Returns the latest witness list that the applied entries confirm, or one of epoch 0. */
    WitnessList getConfirmedList();

    /** Returns the latest witness list that {@code entry} confirms, or one of epoch 0. */
    WitnessList readConfirmedList(ByteString entry);

    /** Returns the content, if any, of this controller's first entry as leader of {@code term}. */
    Optional<ByteString> createFirstEntry(long term);
  }

  /** Starts delivering committed entries. Does not block. */
  void start(StateMachine stateMachine);

  /** Returns whether this controller believes that it leads. */
  boolean isLeader();

  /** Returns whether this controller votes and is in contact with a leader. */
  boolean isInQuorum();

  /**
   * Returns whether this controller has the most up-to-date of all three logs, and its admission
   * waits only for sources and sinks to start.
   */
  boolean isWaitingForWitnesses();

  /** Returns the cause and the remedy if all controllers are empty and may not form a cluster. */
  Optional<String> findRefusal();

  /** Returns the leader of the current term, or "" if it is unknown. */
  String getLeaderId();

  /** Returns whether the log's syncs stall. */
  boolean isDiskSlow();

  /** Returns whether the last write of the log has failed, so this controller does not vote. */
  boolean hasWriteFailed();

  /** Returns the Raft term of the last log entry that the state machine includes. */
  long getAppliedTerm();

  /** Returns a lower bound of the number of applied entries that are synced on this disk. */
  long getSyncedEntryCount();

  /** Returns whether {@code entry} is in the log after the commit index. */
  boolean isUncommitted(ByteString entry);

  /** Tries to commit {@code entry}. There is no outcome: the proposer repeats a lost entry. */
  void submit(ByteString entry);

  /** Handles a {@code consensus_control} message of another controller. */
  void handleControlMessage(String senderId, ByteString message);

  /** Records the commits that source or sink {@code nodeId} knows of. */
  void recordWitness(String nodeId, WitnessReport report);

  /** Does timed work. The role calls it at least every CONTROLLER_POLL_INTERVAL_NANOS. */
  void poll();
}
