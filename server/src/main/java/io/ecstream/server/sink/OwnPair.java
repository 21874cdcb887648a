package io.ecstream.server.sink;

import io.ecstream.server.holder.NodeServices;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.results.ResultKey;
import io.ecstream.server.runtime.FatalNodeException;
import io.ecstream.server.scoring.PairView;
import io.ecstream.server.storage.RecordLog.StoredRecord;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.SinkPairState;
import java.util.List;
import java.util.Objects;

/** This sink's pair, as of the last {@link #refreshState}. */
final class OwnPair implements PairView {
  /** No run has this pair. */
  private static final SinkPairState NO_PAIR = SinkPairState.newBuilder().setNumber(-1).build();

  private final String sinkId;
  private final NodeServices services;
  private final int[] storedNumbers;
  private SinkPairState pair = NO_PAIR;
  private long activeNextBatch = Long.MAX_VALUE;

  OwnPair(String sinkId, NodeServices services, List<StoredRecord> storedResults) {
    this.sinkId = sinkId;
    this.services = services;
    storedNumbers =
        storedResults.stream()
            .mapToInt(stored -> ResultKey.parseKey(stored.getKey()).sinkPair())
            .distinct()
            .toArray();
  }

  /** Stops the node if its disk is of another pair, whose placeholders would hide results. */
  void refreshState() {
    pair = Objects.requireNonNullElse(getMetadata().getSinkPairs().findPairOf(sinkId), NO_PAIR);
    for (int number : storedNumbers) {
      if (isMember() && number != pair.getNumber()) {
        throw new FatalNodeException(
            "the data_directory has results of sink pair %d, but %s is in pair %d; give it its own directory or an empty one"
                .formatted(number, sinkId, pair.getNumber()));
      }
    }
  }

  /** Returns false before the log has added this sink, and after it has removed it. */
  boolean isMember() {
    return pair.getSinkIdsCount() > 0;
  }

  boolean isActive() {
    return SinkPairTable.isActive(pair);
  }

  /** Requires {@link #isMember}. */
  String getPeerId() {
    return pair.getSinkIds(1 - pair.getSinkIdsList().indexOf(sinkId));
  }

  /** Returns an offset below which the pair has no results. */
  long getStartOffset() {
    return pair.hasFirstOffset() ? pair.getFirstOffset() : getMetadata().getOrder().getNextOffset();
  }

  /** The checkpoint does not wait for a retired pair, so a gap after its end is no damage. */
  long limitOffset(long offset) {
    return SinkPairTable.limitOffset(pair, offset);
  }

  /** Returns whether {@code nextBatch} is as far as every active pair was at the previous call. */
  boolean checkCurrent(long nextBatch, long nowNanos) {
    boolean isCurrent = nextBatch >= activeNextBatch;
    activeNextBatch =
        getMetadata().getSinkPairs().listPairs().stream()
            .filter(SinkPairTable::isActive)
            .mapToLong(
                active -> services.getSinkReports().findNextBatch(active.getNumber(), nowNanos))
            .min()
            .orElseThrow();
    return isCurrent;
  }

  /** Returns the other active pairs from which no current report has arrived. */
  List<Integer> listSilentPairs(long nowNanos) {
    return getMetadata().getSinkPairs().listPairs().stream()
        .filter(SinkPairTable::isActive)
        .map(SinkPairState::getNumber)
        .filter(
            number ->
                number != getNumber() && !services.getSinkReports().isReporting(number, nowNanos))
        .toList();
  }

  @Override
  public int getNumber() {
    return pair.getNumber();
  }

  @Override
  public int countActivePairs() {
    return getMetadata().getSinkPairs().countActivePairs();
  }

  @Override
  public boolean isInProgress(OrderedBatch entry, long nowNanos) {
    return services.getSinkReports().isInProgress(entry, nowNanos);
  }

  private MetadataState getMetadata() {
    return services.getReplica().getState();
  }
}
