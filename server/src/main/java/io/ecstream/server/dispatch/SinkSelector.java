package io.ecstream.server.dispatch;

import io.ecstream.server.metadata.MemberTable;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.SinkPairTable;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.SinkPairState;
import io.ecstream.server.wire.SinkProgress;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Selects the sinks of a dispatch. The order names the pair that decodes it. The pair that trains
 * on it is the first candidate that is able to, where the candidates are the active pairs by
 * number, those in two zones first. So all holders normally select one pair for all runs.
 *
 * <p>The holders need not agree. A sink trains on any rows that it receives, and follows the models
 * of any other sink, so a change of the training pair adds one network hop to the update chain.
 */
final class SinkSelector {
  private final Supplier<MetadataState> getMetadata;
  private final SinkReports reports;

  SinkSelector(Supplier<MetadataState> getMetadata, SinkReports reports) {
    this.getMetadata = getMetadata;
    this.reports = reports;
  }

  /** {@code first} is the dispatch's first micro-batch, and its pair must be in the metadata. */
  DispatchSinks selectSinks(
      OrderedBatch first, DispatchLoader.Purpose purpose, String requesterId, long nowNanos) {
    if (purpose == DispatchLoader.Purpose.FOREIGN_ROWS) {
      return new DispatchSinks(List.of(requesterId), List.of(), List.of(), List.of(requesterId));
    }
    SinkPairTable pairs = getMetadata.get().getSinkPairs();
    List<String> allIds = pairs.listSinkIds();
    List<String> decoderIds =
        Objects.requireNonNull(pairs.findPair(first.getSinkPair())).getSinkIdsList();
    if (purpose == DispatchLoader.Purpose.TRAINING_ROWS) {
      // Every sink sums the partial gradients, so any of them may lack one.
      return new DispatchSinks(allIds, decoderIds, List.of(), allIds);
    }
    List<String> trainerIds =
        listCandidates().stream()
            .filter(pair -> canTrain(pair.getNumber(), first, nowNanos))
            .findFirst()
            .map(pair -> List.copyOf(pair.getSinkIdsList()))
            .orElse(decoderIds);
    // The cause of a repair may be the training pair, so the decoders then get the rows too.
    List<String> rowRecipientIds =
        purpose == DispatchLoader.Purpose.REPAIR
            ? Stream.concat(trainerIds.stream(), decoderIds.stream()).distinct().toList()
            : trainerIds;
    return new DispatchSinks(allIds, decoderIds, trainerIds, rowRecipientIds);
  }

  private List<SinkPairState> listCandidates() {
    MetadataState state = getMetadata.get();
    MemberTable members = state.getMembers();
    return state.getSinkPairs().listPairs().stream()
        .filter(SinkPairTable::isActive)
        .sorted(
            Comparator.comparing(
                pair -> !members.areSeparateResultCopies(pair.getSinkIds(0), pair.getSinkIds(1))))
        .toList();
  }

  /**
   * A pair that has finished {@code first} no longer has its models, and one that is more than its
   * window behind the decoding pair would delay that pair.
   */
  private boolean canTrain(int sinkPair, OrderedBatch first, long nowNanos) {
    SinkProgress progress = reports.getPair(sinkPair).getFastest();
    return reports.getPair(sinkPair).isReporting(nowNanos)
        && progress.getNextBatch() <= first.getBatch()
        && progress.getNextBatch() + progress.getWindowBatches()
            >= reports.getPair(first.getSinkPair()).getFastest().getNextBatch();
  }
}
