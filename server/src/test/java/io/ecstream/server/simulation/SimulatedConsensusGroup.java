package io.ecstream.server.simulation;

import com.google.protobuf.ByteString;
import io.ecstream.server.consensus.Consensus;
import io.ecstream.server.wire.WitnessReport;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * What Raft looks like to the controllers: one log that never loses a committed entry, behind
 * elections, deposed leaders that still believe they lead, lost and late submissions, lagging
 * followers and snapshots. It follows the simulated crashes, pauses and partitions.
 */
final class SimulatedConsensusGroup {
  private static final long HEARTBEAT_NANOS = 20_000_000;
  private static final long MIN_ELECTION_NANOS = 150_000_000;
  private static final long MAX_ELECTION_NANOS = 600_000_000;
  private static final long CONTACT_TIMEOUT_NANOS = 300_000_000;
  private static final long MAX_SYNC_NANOS = 2_000_000;

  private record Snapshot(int appliedCount, ByteString content) {}

  private final Scheduler scheduler;
  private final RandomGenerator random;
  private final SimulatedNetwork network;
  private final int majorityCount;
  private final int snapshotSpacing;
  private final Consumer<ByteString> commitListener;
  private final List<ByteString> committedEntries = new ArrayList<>();
  private final Map<String, Member> members = new TreeMap<>();
  private final Map<String, Snapshot> storedSnapshots = new HashMap<>();

  /** Entries that a failed leader replicated in part, which its successor may commit. */
  private final List<ByteString> undecidedEntries = new ArrayList<>();

  private @Nullable Member leader;
  private long term;
  private long electionDueNanos;

  SimulatedConsensusGroup(
      Scheduler scheduler,
      RandomGenerator random,
      SimulatedNetwork network,
      int controllerCount,
      Consumer<ByteString> commitListener) {
    this.scheduler = scheduler;
    this.random = random;
    this.network = network;
    this.commitListener = commitListener;
    majorityCount = controllerCount / 2 + 1;
    snapshotSpacing = 4 << random.nextInt(8);
    runHeartbeat();
  }

  /** Returns the member for a new process of a controller. */
  Consensus createMember(SimulatedProcess process) {
    return new Member(process);
  }

  /** Makes a controller restart from nothing, as after the loss of its disk. */
  void eraseSnapshot(String nodeId) {
    storedSnapshots.remove(nodeId);
  }

  /** Starts an election, as a late heartbeat does. */
  void deposeLeader() {
    leader = null;
    electionDueNanos =
        scheduler.getNowNanos()
            + random.nextLong(MIN_ELECTION_NANOS, MAX_ELECTION_NANOS - 2 * HEARTBEAT_NANOS);
  }

  private void runHeartbeat() {
    if (leader != null && !hasQuorum(leader)) {
      deposeLeader();
    }
    if (leader == null && scheduler.getNowNanos() >= electionDueNanos) {
      electLeader();
    }
    replicateEntries();
    scheduler.schedule(HEARTBEAT_NANOS, this::runHeartbeat);
  }

  private void electLeader() {
    List<Member> candidates = members.values().stream().filter(this::hasQuorum).toList();
    if (!candidates.isEmpty()) {
      term++;
      leader = candidates.get(random.nextInt(candidates.size()));
      undecidedEntries
          .subList(0, random.nextInt(undecidedEntries.size() + 1))
          .forEach(this::commitEntry);
      undecidedEntries.clear();
    }
  }

  private boolean hasQuorum(Member candidate) {
    return members.values().stream().filter(member -> areLinked(candidate, member)).count()
        >= majorityCount;
  }

  private boolean areLinked(Member first, Member second) {
    return first.process.isRunning()
        && second.process.isRunning()
        && network.isReachable(first.getNodeId(), second.getNodeId())
        && network.isReachable(second.getNodeId(), first.getNodeId());
  }

  private void commitEntry(ByteString entry) {
    committedEntries.add(entry);
    commitListener.accept(entry);
  }

  private void replicateEntries() {
    Member sender = leader;
    long senderTerm = term;
    int committedCount = committedEntries.size();
    for (Member member : members.values()) {
      if (sender != null && areLinked(sender, member) && !network.drawLoss()) {
        scheduler.schedule(
            network.drawLatencyNanos(),
            () ->
                member.process.execute(
                    () -> member.learnCommit(sender, senderTerm, committedCount)));
      }
    }
  }

  private final class Member implements Consensus {
    private final SimulatedProcess process;
    private @Nullable StateMachine stateMachine;
    private int appliedCount;
    private long appliedTerm;
    private boolean wasLeader;
    private long contactEndNanos;

    Member(SimulatedProcess process) {
      this.process = process;
    }

    String getNodeId() {
      return process.getNodeId();
    }

    @Override
    public void start(StateMachine stateMachine) {
      this.stateMachine = stateMachine;
      members.put(getNodeId(), this);
      Snapshot snapshot = storedSnapshots.get(getNodeId());
      if (snapshot != null) {
        process.execute(() -> restoreSnapshot(stateMachine, snapshot));
      }
    }

    @Override
    public boolean isLeader() {
      return wasLeader && isInQuorum();
    }

    @Override
    public boolean isInQuorum() {
      return scheduler.getNowNanos() < contactEndNanos;
    }

    @Override
    public boolean isDiskSlow() {
      return false;
    }

    @Override
    public long getAppliedTerm() {
      return appliedTerm;
    }

    @Override
    public void submit(ByteString entry) {
      if (leader != this || network.drawLoss()) {
        return;
      }
      scheduler.schedule(
          network.drawLatencyNanos() + random.nextLong(MAX_SYNC_NANOS),
          () -> {
            if (leader == this && hasQuorum(this)) {
              commitEntry(entry);
              replicateEntries();
            } else {
              undecidedEntries.add(entry);
            }
          });
    }

    @Override
    public void handleControlMessage(String senderId, ByteString message) {
      throw new AssertionError(
          "Simulated consensus sends no control messages, but " + senderId + " did");
    }

    @Override
    public void recordWitness(String nodeId, WitnessReport report) {
      long appliedCount = report.getPosition().getEntryCount();
      if (appliedCount > committedEntries.size()) {
        throw new AssertionError(
            "%s has seen %d entries, but %d are committed"
                .formatted(nodeId, appliedCount, committedEntries.size()));
      }
    }

    @Override
    public void poll() {
      // The group's heartbeat does all timed work.
    }

    private void learnCommit(Member sender, long senderTerm, int committedCount) {
      StateMachine machine = Objects.requireNonNull(stateMachine);
      appliedTerm = Math.max(appliedTerm, senderTerm);
      wasLeader = sender == this;
      contactEndNanos = scheduler.getNowNanos() + CONTACT_TIMEOUT_NANOS;
      Snapshot leaderSnapshot = storedSnapshots.get(sender.getNodeId());
      if (leaderSnapshot != null
          && leaderSnapshot.appliedCount() > appliedCount + snapshotSpacing) {
        restoreSnapshot(machine, leaderSnapshot);
      }
      while (appliedCount < committedCount) {
        machine.applyEntry(committedEntries.get(appliedCount++));
        if (random.nextInt(snapshotSpacing) == 0) {
          storedSnapshots.put(getNodeId(), new Snapshot(appliedCount, machine.createSnapshot()));
        }
      }
    }

    private void restoreSnapshot(StateMachine machine, Snapshot snapshot) {
      machine.restoreSnapshot(snapshot.content());
      appliedCount = snapshot.appliedCount();
      storedSnapshots.put(getNodeId(), snapshot);
    }
  }
}
