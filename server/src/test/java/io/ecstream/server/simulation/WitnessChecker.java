package io.ecstream.server.simulation;

import com.google.protobuf.ByteString;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.runtime.Witnesses;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.MetadataEntries;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.Proposal;
import io.ecstream.server.wire.WitnessList;
import io.ecstream.server.wire.WitnessReport;
import io.ecstream.verify.check.Invariant;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Checks that a controller could start at any moment, with any witness list that has ever existed,
 * and would not miss a released entry. It may do without any witnesses of which none is the backup
 * of another, unless all controllers have the entry. So the witnesses that have reported the entry
 * or received a later list must be more than that.
 *
 * <p>A list is exempt once a released entry confirms a later one and a member has proposed its end.
 * That entry has passed this check, and no earlier list admits a log that has it.
 */
final class WitnessChecker {
  private final CommittedHistory history;

  /** By the number of entries up to the one that created the list. */
  private final TreeMap<Long, WitnessList> lists = new TreeMap<>();

  private final Map<String, Long> reportedCounts = new HashMap<>();
  private final Map<String, Long> receivedCounts = new HashMap<>();
  private long unanimousCount;
  private long releasedCount;
  private long minCheckedEpoch;

  WitnessChecker(CommittedHistory history) {
    this.history = history;
    history.addMembershipListener(this::recordList);
  }

  void observeMessage(String senderId, String receiverId, NodeMessage message) {
    switch (message.getKindCase()) {
      case WITNESS_REPORT -> recordReport(senderId, message.getWitnessReport());
      case FOLLOW_METADATA ->
          recordReport(senderId, message.getFollowMetadata().getWitnessReport());
      case METADATA_SNAPSHOT ->
          checkRelease(receiverId, message.getMetadataSnapshot().getAppliedCount());
      case METADATA_ENTRIES -> {
        MetadataEntries entries = message.getMetadataEntries();
        if (entries.getProposalsCount() > 0) {
          checkRelease(receiverId, entries.getAppliedCount() + entries.getProposalsCount());
        }
      }
      case PROPOSE -> recordProposal(message.getPropose().getProposal());
      default -> {}
    }
  }

  private void recordList() {
    WitnessList latest =
        history.getState().getMembers().getMembership().getWitnessListsList().getLast();
    if (lists.isEmpty() || lists.lastEntry().getValue().getEpoch() < latest.getEpoch()) {
      lists.put(history.getState().getAppliedCount(), latest);
    }
  }

  private void recordProposal(ByteString proposal) {
    if (lists.size() < 2) {
      return;
    }
    long releasedEpoch = history.getConfirmedEpoch(releasedCount);
    for (Command command :
        Protobufs.parseMessage(Proposal.parser(), proposal).getCommandList().getCommandsList()) {
      long proposedEpoch = command.getMemberReport().getConfirmedEpoch();
      minCheckedEpoch = Math.max(minCheckedEpoch, Math.min(proposedEpoch, releasedEpoch));
    }
  }

  private void recordReport(String witnessId, WitnessReport report) {
    reportedCounts.merge(witnessId, report.getPosition().getEntryCount(), Math::max);
    unanimousCount = Math.max(unanimousCount, report.getUnanimousCount());
  }

  private void checkRelease(String receiverId, long entryCount) {
    if (entryCount > releasedCount) {
      releasedCount = entryCount;
      lists
          .headMap(entryCount, true)
          .forEach((count, list) -> checkList(list, lists.higherKey(count)));
    }
    receivedCounts.merge(receiverId, entryCount, Math::max);
  }

  private void checkList(WitnessList list, @Nullable Long nextListCount) {
    if (list.getEpoch() < minCheckedEpoch) {
      return;
    }
    List<String> informedIds =
        Witnesses.listIds(list).stream()
            .filter(
                id ->
                    reportedCounts.getOrDefault(id, 0L) >= releasedCount
                        || (nextListCount != null
                            && receivedCounts.getOrDefault(id, 0L) >= nextListCount))
            .toList();
    Invariant.ACKNOWLEDGED_EVENTS_ARE_SAVED.requireCondition(
        Witnesses.containsBackedWitness(list, informedIds)
            || (!informedIds.isEmpty() && unanimousCount >= releasedCount),
        () ->
            "entry %d is released, but of the witnesses %s only %s know it or a later list"
                .formatted(releasedCount, Witnesses.listIds(list), informedIds));
  }
}
