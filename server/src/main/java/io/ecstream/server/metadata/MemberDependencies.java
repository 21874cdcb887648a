package io.ecstream.server.metadata;

import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.metadata.members.MemberTable;
import io.ecstream.server.metadata.models.TableRegistry;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.metadata.order.BatchSpan;
import io.ecstream.server.runtime.Witnesses;
import io.ecstream.server.wire.SinkPairState;
import java.util.Collections;
import java.util.List;
import java.util.Objects;
import java.util.Optional;

/** Finds what keeps a leaving member from being removed. */
public final class MemberDependencies {
  private MemberDependencies() {}

  /** Describes one dependency on {@code nodeId} or on the other sink of its pair, if any. */
  public static Optional<String> findDependency(MetadataState state, String nodeId) {
    List<String> nodeIds = listPairIds(state, nodeId);
    SinkPairState pair = state.getSinkPairs().findPairOf(nodeId);
    return (pair == null ? findResultCopies(state, nodeId) : findRetainedResults(state, pair))
        .or(() -> findRetainedPayload(state.getOrder(), nodeIds))
        .or(() -> findTableCopies(state.getTables(), nodeIds))
        .or(() -> findWitnessList(state.getMembers(), nodeIds));
  }

  /** Returns both sinks of the pair of {@code nodeId}, or only that id if it is no sink. */
  static List<String> listPairIds(MetadataState state, String nodeId) {
    SinkPairState pair = state.getSinkPairs().findPairOf(nodeId);
    return pair == null ? List.of(nodeId) : pair.getSinkIdsList();
  }

  private static Optional<String> findRetainedResults(MetadataState state, SinkPairState pair) {
    if (state.getSubscriptions().getRetainedOffset() < pair.getEndOffset()) {
      List<String> names =
          state.getSubscriptions().listSubscriptions().stream()
              .filter(
                  subscription ->
                      !subscription.getIsExpired()
                          && subscription.getPosition() < pair.getEndOffset())
              .map(Subscription::getName)
              .toList();
      return Optional.of(
          "the subscriptions %s have not consumed its results below offset %d; consume them, which needs one of its sinks, with an empty data_directory if its own is lost, or delete those subscriptions, which discards their results"
              .formatted(names, pair.getEndOffset()));
    }
    return state.getOrder().getCheckpoint().getNextOffset() < pair.getEndOffset()
        ? Optional.of(
            "the checkpoint has not reached offset %d; check that the processors and sinks are running"
                .formatted(pair.getEndOffset()))
        : Optional.empty();
  }

  /** A source's synced offset does not cover what precedes its start, so only sinks count. */
  private static Optional<String> findResultCopies(MetadataState state, String sourceId) {
    long safeOffset =
        state
            .getSinkPairs()
            .findCommonOffset(
                number ->
                    Math.max(
                        state.getSubscriptions().getRetainedOffset(),
                        Objects.requireNonNull(state.getSinkPairs().findPair(number))
                            .getSinkIdsList()
                            .stream()
                            .mapToLong(sinkId -> state.getSyncedOffset(sinkId, number))
                            .min()
                            .orElse(0)));
    long endOffset = state.getMembers().getMembership().getCopyEndOffsetsOrDefault(sourceId, 0);
    return safeOffset < endOffset
        ? Optional.of(
            "it may hold the second copy of results below offset %d; start the sinks that are down, or consume those results"
                .formatted(endOffset))
        : Optional.empty();
  }

  private static Optional<String> findRetainedPayload(BatchOrder order, List<String> nodeIds) {
    for (BatchSpan span : order.listSpans(0)) {
      List<String> holderIds = span.getFirst().getRecord().getHolderIdsList();
      if (!Collections.disjoint(holderIds, nodeIds)) {
        return Optional.of(
            "it holds events that await their results; check that the processors, the sinks and one of the holders %s are running"
                .formatted(holderIds.stream().sorted().toList()));
      }
    }
    return Optional.empty();
  }

  private static Optional<String> findTableCopies(TableRegistry tables, List<String> nodeIds) {
    return tables.dependsOn(nodeIds)
        ? Optional.of(
            "it holds hashed weights that the other members lack in two zones; start the sources and sinks that are down, with an empty data_directory if theirs is lost")
        : Optional.empty();
  }

  private static Optional<String> findWitnessList(MemberTable members, List<String> nodeIds) {
    return members.listEarlierLists().stream()
        .map(Witnesses::listIds)
        .filter(witnessIds -> !Collections.disjoint(witnessIds, nodeIds))
        .findFirst()
        .map(
            witnessIds -> "the earlier members %s are confirming the change".formatted(witnessIds));
  }
}
