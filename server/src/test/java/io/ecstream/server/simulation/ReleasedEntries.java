package io.ecstream.server.simulation;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.server.consensus.Consensus;
import io.ecstream.server.consensus.RaftConsensus;
import io.ecstream.server.runtime.Histories;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.storage.Disk;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.MetadataEntries;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.WitnessList;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;

/**
 * Checks that all entries which reach a source or sink form one history, and passes each on before
 * it can have an effect. An entry that has only been applied may still be lost with a disk.
 */
final class ReleasedEntries {
  private record AppliedEntry(long precedingHash, ByteString content) {}

  private int snapshotInterval;
  private final Consumer<ByteString> listener;
  private final Map<Long, AppliedEntry> appliedEntriesByHash = new HashMap<>();

  /** The hash after each number of released entries. */
  private final List<Long> historyHashes = new ArrayList<>(List.of(0L));

  ReleasedEntries(RandomGenerator random, Consumer<ByteString> listener) {
    snapshotInterval = 4 << random.nextInt(8);
    this.listener = listener;
  }

  /** Applies to the controllers that start later. */
  void setSnapshotInterval(int snapshotInterval) {
    this.snapshotInterval = snapshotInterval;
  }

  /** Returns a real consensus whose applied entries are recorded. */
  RaftConsensus createConsensus(SimulatedProcess process, ClusterConfig config, Disk disk) {
    return new RaftConsensus(process, config, disk, snapshotInterval) {
      @Override
      public void start(StateMachine stateMachine) {
        super.start(new RecordingStateMachine(stateMachine));
      }
    };
  }

  /** Takes every message before its receiver handles it. */
  void observeMessage(NodeMessage message) {
    if (message.hasMetadataSnapshot()) {
      MetadataSnapshot snapshot = message.getMetadataSnapshot();
      releasePrefix(snapshot.getAppliedCount(), snapshot.getHistoryHash());
    } else if (message.getMetadataEntries().getProposalsCount() > 0) {
      MetadataEntries entries = message.getMetadataEntries();
      long historyHash = entries.getHistoryHash();
      for (ByteString proposal : entries.getProposalsList()) {
        historyHash = Histories.extendHash(historyHash, proposal);
      }
      releasePrefix(entries.getAppliedCount() + entries.getProposalsCount(), historyHash);
    }
  }

  private void releasePrefix(long entryCount, long historyHash) {
    List<ByteString> newEntries = new ArrayList<>();
    long count = entryCount;
    long hash = historyHash;
    for (; count >= historyHashes.size(); count--) {
      AppliedEntry entry = Objects.requireNonNull(appliedEntriesByHash.get(hash));
      newEntries.add(entry.content());
      hash = entry.precedingHash();
    }
    if (historyHashes.get((int) count) != hash) {
      throw new AssertionError("two different histories of " + count + " entries were released");
    }
    for (ByteString entry : newEntries.reversed()) {
      historyHashes.add(Histories.extendHash(historyHashes.getLast(), entry));
      listener.accept(entry);
    }
  }

  private final class RecordingStateMachine implements Consensus.StateMachine {
    private final Consensus.StateMachine target;
    private long historyHash;

    RecordingStateMachine(Consensus.StateMachine target) {
      this.target = target;
    }

    @Override
    public void applyEntry(ByteString entry) {
      AppliedEntry applied = new AppliedEntry(historyHash, entry);
      historyHash = Histories.extendHash(historyHash, entry);
      appliedEntriesByHash.put(historyHash, applied);
      target.applyEntry(entry);
    }

    @Override
    public ByteString createSnapshot() {
      return target.createSnapshot();
    }

    @Override
    public void restoreSnapshot(ByteString snapshot) {
      historyHash = Protobufs.parseMessage(MetadataSnapshot.parser(), snapshot).getHistoryHash();
      target.restoreSnapshot(snapshot);
    }

    @Override
    public long getHistoryHash() {
      return target.getHistoryHash();
    }

    @Override
    public boolean containsPosition(HistoryPosition position) {
      return target.containsPosition(position);
    }

    @Override
    public boolean hasSessionOfOtherRestore(
        String witnessId, HistoryPosition mark, List<ByteString> unappliedEntries) {
      return target.hasSessionOfOtherRestore(witnessId, mark, unappliedEntries);
    }

    @Override
    public WitnessList getConfirmedList() {
      return target.getConfirmedList();
    }

    @Override
    public WitnessList readConfirmedList(ByteString entry) {
      return target.readConfirmedList(entry);
    }

    @Override
    public Optional<ByteString> createFirstEntry(long term) {
      return target.createFirstEntry(term);
    }
  }
}
