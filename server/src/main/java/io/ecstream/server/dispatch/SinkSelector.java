package io.ecstream.server.dispatch;

import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.members.MemberTable;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.SinkPairState;
import io.ecstream.server.wire.SinkProgress;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Objects;
import java.util.Set;
import java.util.function.Supplier;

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
    SinkPairState decodingPair = Objects.requireNonNull(pairs.findPair(first.getSinkPair()));
    List<String> decoderIds = decodingPair.getSinkIdsList();
    if (purpose == DispatchLoader.Purpose.TRAINING_ROWS) {
      // Every sink sums the partial gradients, so any of them may lack one.
      return new DispatchSinks(allIds, decoderIds, List.of(), allIds);
    }
    // An early dispatch follows whatever a sink has finished.
    long firstBatch =
        purpose == DispatchLoader.Purpose.EARLY_DISPATCH ? Long.MAX_VALUE : first.getBatch();
    SinkPairState trainingPair =
        listCandidates().stream()
            .filter(pair -> canTrain(pair.getNumber(), firstBatch, first.getSinkPair(), nowNanos))
            .findFirst()
            .orElse(decodingPair);
    Set<String> rowRecipientIds = new LinkedHashSet<>(trainingPair.getSinkIdsList());
    // The cause of a repair may be the training pair, so the decoders then get the rows too.
    if (purpose == DispatchLoader.Purpose.REPAIR) {
      rowRecipientIds.addAll(decoderIds);
    }
    for (SinkPairState pair : pairs.listPairs()) {
      if (isCutOffFrom(pair.getNumber(), trainingPair.getNumber(), nowNanos)) {
        rowRecipientIds.addAll(pair.getSinkIdsList());
      }
    }
    return new DispatchSinks(
        allIds, decoderIds, trainingPair.getSinkIdsList(), List.copyOf(rowRecipientIds));
  }

  /** Such a pair would otherwise request the rows of each run after a timeout. */
  private boolean isCutOffFrom(int sinkPair, int trainingPair, long nowNanos) {
    PairReports pairReports = reports.getPair(sinkPair);
    return pairReports.isReporting(nowNanos)
        && pairReports.getFastest().getSilentPairsList().contains(trainingPair);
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
   * A pair that has finished {@code firstBatch} no longer has its models, and one that is more than
   * its window behind the decoding pair would delay that pair.
   */
  private boolean canTrain(int sinkPair, long firstBatch, int decodingPair, long nowNanos) {
    SinkProgress progress = reports.getPair(sinkPair).getFastest();
    return reports.getPair(sinkPair).isReporting(nowNanos)
        && progress.getNextBatch() <= firstBatch
        && progress.getNextBatch() + progress.getWindowBatches()
            >= reports.getPair(decodingPair).getFastest().getNextBatch();
  }
}
