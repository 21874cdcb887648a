package io.ecstream.server.controller;

import com.google.protobuf.ByteString;
import io.ecstream.server.wire.MetadataEntries;
import java.util.OptionalLong;
import java.util.TreeMap;

/** The most recently applied proposals, bounded in bytes, with the history hash before each. */
final class ProposalTail {
  private static final int ENTRY_OVERHEAD_BYTES = 128;

  private record Entry(long precedingHash, ByteString proposal) {}

  private final long maxBytes;

  /** Keyed by the applied count before the proposal. */
  private final TreeMap<Long, Entry> entries = new TreeMap<>();

  private long chargedBytes;
  private long endCount;
  private long endHash;

  ProposalTail(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  /** Discards all proposals and continues from a snapshot's count and hash. */
  void restartAt(long appliedCount, long historyHash) {
    entries.clear();
    chargedBytes = 0;
    endCount = appliedCount;
    endHash = historyHash;
  }

  /** Appends the next proposal; {@code historyHash} is the hash after applying it. */
  void appendProposal(ByteString proposal, long historyHash) {
    entries.put(endCount++, new Entry(endHash, proposal));
    endHash = historyHash;
    chargedBytes += proposal.size() + ENTRY_OVERHEAD_BYTES;
    while (chargedBytes > maxBytes && entries.size() > 1) {
      chargedBytes -= entries.pollFirstEntry().getValue().proposal().size() + ENTRY_OVERHEAD_BYTES;
    }
  }

  long getStartCount() {
    return endCount - entries.size();
  }

  long getEndCount() {
    return endCount;
  }

  /** Returns the hash after {@code appliedCount} proposals, if that count is within the tail. */
  OptionalLong findHistoryHash(long appliedCount) {
    if (appliedCount == endCount) {
      return OptionalLong.of(endHash);
    }
    Entry next = entries.get(appliedCount);
    return next == null ? OptionalLong.empty() : OptionalLong.of(next.precedingHash());
  }

  /**
   * Returns the proposals after {@code appliedCount}, which is clamped to the tail, until the count
   * reaches {@code maxCount} or their size reaches {@code targetBytes}.
   */
  MetadataEntries readEntries(long appliedCount, long maxCount, int targetBytes) {
    long firstCount = Math.clamp(appliedCount, getStartCount(), endCount);
    MetadataEntries.Builder result =
        MetadataEntries.newBuilder()
            .setAppliedCount(firstCount)
            .setHistoryHash(findHistoryHash(firstCount).orElseThrow());
    long resultBytes = 0;
    for (Entry entry : entries.subMap(firstCount, Math.max(firstCount, maxCount)).values()) {
      if (resultBytes >= targetBytes) {
        break;
      }
      result.addProposals(entry.proposal());
      resultBytes += entry.proposal().size();
    }
    return result.build();
  }
}
