package io.ecstream.server.results;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.v1.SinkPair;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.wire.SinkPairState;
import io.grpc.Status;
import java.util.List;
import java.util.Objects;

/** Tells each subscriber which sink pairs it must read, or that it cannot read them. */
final class PairAnnouncer {
  /** The state of one call. */
  final class Call {
    private final boolean acceptsPairs;
    private final long firstOffset;
    private long sentVersion;

    private Call(boolean acceptsPairs, long firstOffset) {
      this.firstOffset = firstOffset;
      this.acceptsPairs = acceptsPairs;
    }

    /** Returns the error for a client at {@code offset} that would miss results of other pairs. */
    Status checkMergeable(long offset) {
      if (acceptsPairs || !hasOtherResults(offset)) {
        return Status.OK;
      }
      return Status.UNIMPLEMENTED.withDescription(
          "the results from offset %d on are spread over several sink pairs, and this subscriber did not set accepts_sink_pairs; upgrade its client to release 0.4.0 or later"
              .formatted(offset));
    }

    /** Returns whether another pair may have results at or after {@code offset}. */
    boolean hasOtherResults(long offset) {
      return offset < otherEndOffset;
    }

    boolean hasUnsentPairs() {
      return acceptsPairs && sentVersion != version;
    }

    /** Completes {@code response}, with the pairs if this call has not had the current ones. */
    SubscribeResponse buildResponse(SubscribeResponse.Builder response) {
      if (hasUnsentPairs()) {
        if (sentVersion == 0) {
          response.setStartOffset(firstOffset);
        }
        sentVersion = version;
        response.addAllSinkPairs(pairs).setSinkPair(ownNumber).setSinkPairsVersion(version);
      }
      return response.build();
    }
  }

  private ClusterConfig config;
  private List<SinkPairState> states = List.of();
  private List<SinkPair> pairs = List.of();
  private int ownNumber;
  private long version;
  private long otherEndOffset;
  private boolean hasAllAddresses;

  PairAnnouncer(ClusterConfig config) {
    this.config = config;
  }

  Call openCall(boolean acceptsPairs, long firstOffset) {
    return new Call(acceptsPairs, firstOffset);
  }

  void replaceConfig(ClusterConfig newConfig) {
    config = newConfig;
    states = List.of();
  }

  /** Returns false while the configuration lacks the address of a sink that subscribers need. */
  boolean tryUpdatePairs(SinkPairTable table, int newOwnNumber) {
    if (!states.equals(table.listPairs()) || ownNumber != newOwnNumber) {
      states = table.listPairs();
      ownNumber = newOwnNumber;
      pairs =
          states.stream().filter(SinkPairState::hasFirstOffset).map(this::describePair).toList();
      version = table.getVersion();
      otherEndOffset =
          pairs.stream()
              .filter(pair -> pair.getNumber() != ownNumber)
              .mapToLong(pair -> pair.hasEndOffset() ? pair.getEndOffset() : Long.MAX_VALUE)
              .reduce(0, Math::max);
      List<String> sinkIds = config.getNodeIds(NodeRole.SINK);
      hasAllAddresses =
          states.stream()
              .allMatch(
                  state -> !state.hasFirstOffset() || sinkIds.containsAll(state.getSinkIdsList()));
    }
    return hasAllAddresses;
  }

  private SinkPair describePair(SinkPairState state) {
    SinkPair.Builder pair =
        SinkPair.newBuilder().setNumber(state.getNumber()).setFirstOffset(state.getFirstOffset());
    if (state.hasEndOffset()) {
      pair.setEndOffset(state.getEndOffset());
    }
    for (NodeConfig node : config.nodes()) {
      if (state.getSinkIdsList().contains(node.id())) {
        pair.addAddresses(Objects.requireNonNullElse(node.apiAddress(), node.address()));
      }
    }
    return pair.build();
  }
}
