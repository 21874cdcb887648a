package io.ecstream.server.consensus;

import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.Histories;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.WitnessList;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;

/** A state machine whose state is the list of its entries, each one line of text. */
final class RecordedEntries implements Consensus.StateMachine {
  private final List<String> entries = new ArrayList<>();

  List<String> getEntries() {
    return Collections.unmodifiableList(entries);
  }

  static long computeHash(List<String> history) {
    long historyHash = 0;
    for (String entry : history) {
      historyHash = Histories.extendHash(historyHash, ByteString.copyFromUtf8(entry));
    }
    return historyHash;
  }

  @Override
  public long getHistoryHash() {
    return computeHash(entries);
  }

  @Override
  public boolean containsPosition(HistoryPosition position) {
    return computeHash(entries.subList(0, (int) position.getEntryCount()))
        == position.getHistoryHash();
  }

  @Override
  public boolean hasSessionOfOtherRestore(
      String witnessId, HistoryPosition mark, List<ByteString> unappliedEntries) {
    return false;
  }

  @Override
  public WitnessList getConfirmedList() {
    return WitnessList.getDefaultInstance();
  }

  @Override
  public WitnessList readConfirmedList(ByteString entry) {
    return WitnessList.getDefaultInstance();
  }

  @Override
  public Optional<ByteString> createFirstEntry(long term) {
    return Optional.empty();
  }

  @Override
  public void applyEntry(ByteString entry) {
    entries.add(entry.toStringUtf8());
  }

  @Override
  public ByteString createSnapshot() {
    return ByteString.copyFromUtf8(String.join("\n", entries));
  }

  @Override
  public void restoreSnapshot(ByteString snapshot) {
    entries.clear();
    entries.addAll(snapshot.toStringUtf8().lines().toList());
  }
}
