package io.ecstream.server.controller;

import static io.ecstream.server.runtime.Timeouts.MAX_PROPOSAL_DEFERRAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.PROPOSAL_DEDUPLICATION_TIMEOUT_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.server.consensus.Consensus;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.Propose;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * Submits proposals on the leader, without their repeats. Elsewhere it forwards them, and keeps
 * each sender's last one in case this controller is elected.
 *
 * <p>While runs arrive, the leader defers a deferrable proposal until the next one, so that both
 * share their messages and syncs.
 */
final class ProposalRouter {
  private record HeldProposal(ByteString proposal, long receivedNanos) {}

  private final Consensus consensus;
  private final Network network;
  private final List<String> peerIds;

  /** The submit time of each recent proposal, oldest first. */
  private final LinkedHashMap<ByteString, Long> submitNanos = new LinkedHashMap<>();

  private final Map<String, HeldProposal> heldProposalsBySender = new LinkedHashMap<>();

  /** Oldest first. Their senders repeat them if this controller stops leading. */
  private final List<HeldProposal> deferredProposals = new ArrayList<>();

  private @Nullable Long lastUrgentNanos;

  ProposalRouter(Consensus consensus, Network network, List<String> peerIds) {
    this.consensus = consensus;
    this.network = network;
    this.peerIds = peerIds;
  }

  void routeProposal(String senderId, Propose propose, long nowNanos) {
    if (consensus.isLeader()) {
      if (!propose.getIsDeferrable()) {
        lastUrgentNanos = nowNanos;
      } else if (lastUrgentNanos != null
          && nowNanos - lastUrgentNanos < MAX_PROPOSAL_DEFERRAL_NANOS) {
        deferredProposals.add(new HeldProposal(propose.getProposal(), nowNanos));
        return;
      }
      submitDeferredProposals(nowNanos);
      submitOnce(propose.getProposal(), nowNanos);
      return;
    }
    if (!peerIds.contains(senderId)) {
      heldProposalsBySender.put(senderId, new HeldProposal(propose.getProposal(), nowNanos));
      NodeMessage forwarded = NodeMessage.newBuilder().setPropose(propose).build();
      String leaderId = consensus.getLeaderId();
      peerIds.stream()
          .filter(peerId -> leaderId.isEmpty() || peerId.equals(leaderId))
          .forEach(peerId -> network.send(peerId, forwarded));
    }
  }

  /** Submits the overdue deferred proposals, and the recent held ones after an election. */
  void poll(long nowNanos) {
    if (!consensus.isLeader()) {
      submitNanos.clear();
      deferredProposals.clear();
      return;
    }
    if (!deferredProposals.isEmpty()
        && nowNanos - deferredProposals.getFirst().receivedNanos() >= MAX_PROPOSAL_DEFERRAL_NANOS) {
      submitDeferredProposals(nowNanos);
    }
    for (HeldProposal held : heldProposalsBySender.values()) {
      if (nowNanos - held.receivedNanos() < PROPOSAL_DEDUPLICATION_TIMEOUT_NANOS) {
        submitOnce(held.proposal(), nowNanos);
      }
    }
    heldProposalsBySender.clear();
  }

  private void submitDeferredProposals(long nowNanos) {
    deferredProposals.forEach(deferred -> submitOnce(deferred.proposal(), nowNanos));
    deferredProposals.clear();
  }

  private void submitOnce(ByteString proposal, long nowNanos) {
    while (!submitNanos.isEmpty()
        && nowNanos - submitNanos.firstEntry().getValue() >= PROPOSAL_DEDUPLICATION_TIMEOUT_NANOS) {
      submitNanos.pollFirstEntry();
    }
    if (!consensus.isUncommitted(proposal) && submitNanos.putIfAbsent(proposal, nowNanos) == null) {
      consensus.submit(proposal);
    }
  }
}
