package io.ecstream.server.controller;

import static io.ecstream.server.runtime.Timeouts.PROPOSAL_DEDUPLICATION_TIMEOUT_NANOS;

import com.google.protobuf.ByteString;
import io.ecstream.server.consensus.Consensus;
import io.ecstream.server.runtime.Network;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.Propose;
import java.util.LinkedHashMap;
import java.util.List;

/** Submits proposals on the leader, without their repeats, and forwards them elsewhere. */
final class ProposalRouter {

  private final Consensus consensus;
  private final Network network;
  private final List<String> peerIds;

  /** The submit time of each recent proposal, oldest first. */
  private final LinkedHashMap<ByteString, Long> submitNanos = new LinkedHashMap<>();

  ProposalRouter(Consensus consensus, Network network, List<String> peerIds) {
    this.consensus = consensus;
    this.network = network;
    this.peerIds = peerIds;
  }

  void routeProposal(String senderId, Propose propose, long nowNanos) {
    if (consensus.isLeader()) {
      submitOnce(propose.getProposal(), nowNanos);
      return;
    }
    submitNanos.clear();
    if (!peerIds.contains(senderId)) {
      NodeMessage forwarded = NodeMessage.newBuilder().setPropose(propose).build();
      peerIds.forEach(peerId -> network.send(peerId, forwarded));
    }
  }

  private void submitOnce(ByteString proposal, long nowNanos) {
    while (!submitNanos.isEmpty()
        && nowNanos - submitNanos.firstEntry().getValue() >= PROPOSAL_DEDUPLICATION_TIMEOUT_NANOS) {
      submitNanos.pollFirstEntry();
    }
    if (submitNanos.putIfAbsent(proposal, nowNanos) == null) {
      consensus.submit(proposal);
    }
  }
}
