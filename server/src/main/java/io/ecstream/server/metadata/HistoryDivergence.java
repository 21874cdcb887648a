package io.ecstream.server.metadata;

import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.server.wire.LineageSegment;
import io.ecstream.server.wire.MetadataSnapshot;
import java.util.OptionalLong;

/** Finds the offset from which a client's results differ from the cluster's. */
public final class HistoryDivergence {
  /** Bounds the time of a refusal, since each comparison scans the lineage. */
  private static final int MAX_COMPARISON_COUNT = 64;

  private HistoryDivergence() {}

  /**
   * Returns the offset at which this history has left the segment of {@code token}. It is empty if
   * that segment is not of this history, as when it has started after a restored backup.
   */
  public static OptionalLong findOffset(MetadataState state, HistoryToken token) {
    MetadataSnapshot.Builder snapshot = MetadataSnapshot.newBuilder();
    state.getLineage().writeSnapshot(snapshot);
    OptionalLong resultToken = OptionalLong.of(token.getResultToken());
    return snapshot.getLineageList().reversed().stream()
        .mapToLong(LineageSegment::getFirstOffset)
        .filter(offset -> offset < token.getEndOffset())
        .distinct()
        .limit(MAX_COMPARISON_COUNT)
        .filter(offset -> state.findResultToken(offset).equals(resultToken))
        .findFirst();
  }
}
