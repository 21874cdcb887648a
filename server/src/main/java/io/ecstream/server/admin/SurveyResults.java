package io.ecstream.server.admin;

import com.google.common.collect.Range;
import com.google.common.collect.RangeSet;
import com.google.common.collect.TreeRangeSet;
import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.OffsetRange;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.TableRules;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.wire.BatchRange;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.SavedModel;
import io.ecstream.server.wire.SinkPairState;
import io.ecstream.server.wire.StoredResults;
import io.ecstream.server.wire.SurveyAnswer;
import io.ecstream.server.wire.SurveyState;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;

/** What survives of the retained entries, from the answers of all nodes and from the metadata. */
final class SurveyResults {
  private final MetadataState state;
  private final BatchOrder order;
  private final long endBatch;
  private final Map<String, SurveyAnswer> answersByNode;
  private final RangeSet<Long> inputBatches = TreeRangeSet.create();
  private final Map<Integer, RangeSet<Long>> resultOffsetsByPair = new HashMap<>();
  private final NavigableMap<Long, ByteString> modelsByBatch = new TreeMap<>();
  private long fixedEndBatch;

  SurveyResults(MetadataState state, SurveyState survey, Map<String, SurveyAnswer> answersByNode) {
    this.state = state;
    this.answersByNode = answersByNode;
    order = state.getOrder();
    endBatch = survey.getEndBatch();
    answersByNode.values().forEach(this::addAnswer);
    for (SavedModel saved : state.getModelHistory().listModels()) {
      addVisibleModel(saved.getState().getNextBatch(), saved.getState().getModel());
    }
    for (long batch = order.getCheckpoint().getNextBatch(); batch < endBatch; batch++) {
      OrderedBatch entry = order.getBatch(batch);
      if (!entry.getSkip().getNextModel().isEmpty()) {
        addVisibleModel(batch + 1, entry.getSkip().getNextModel());
      }
      if (hasStoredResults(entry)) {
        fixedEndBatch = Math.max(fixedEndBatch, batch + 1);
      }
    }
  }

  long getEndBatch() {
    return endBatch;
  }

  /**
   * Returns the end of the entries on which a surviving result, a sink's latest model or a saved
   * model depends. No skip may change what the entries below it compute.
   */
  long getFixedEndBatch() {
    return fixedEndBatch;
  }

  /** Returns the surviving models, by the entry that each scores. */
  NavigableMap<Long, ByteString> getModels() {
    return modelsByBatch;
  }

  /** Returns whether {@code entry} is a micro-batch that the sinks cannot pass without a skip. */
  boolean isLost(OrderedBatch entry) {
    if (!entry.hasRecord() || entry.getSkip().getDropsResults()) {
      return false;
    }
    return entry.hasSkip()
        ? !hasResults(entry)
        : !inputBatches.contains(entry.getBatch()) || lacksTable(entry);
  }

  /** Returns whether the hashed weights that score {@code entry} are lost. */
  boolean lacksTable(OrderedBatch entry) {
    return TableRules.lacksTable(state, entry);
  }

  /** Returns whether a node has the results of {@code entry}, or no subscription needs them. */
  boolean hasResults(OrderedBatch entry) {
    boolean isConsumed =
        entry.getFirstOffset() + entry.getEventCount()
            <= state.getSubscriptions().getRetainedOffset();
    return hasStoredResults(entry) || (isConsumed && entry.getBatch() < fixedEndBatch);
  }

  /** Returns why the cluster has not stopped at the reported {@code lostBatch}, if it has not. */
  Optional<String> findUnmetCondition(long lostBatch) {
    if (!isLost(lostBatch)) {
      return Optional.of("a copy of the lost input has returned");
    }
    for (SinkPairState pair : state.getSinkPairs().listPairs()) {
      long nextBatch =
          pair.getSinkIdsList().stream()
              .map(sinkId -> answersByNode.getOrDefault(sinkId, SurveyAnswer.getDefaultInstance()))
              .mapToLong(SurveyAnswer::getNextBatch)
              .max()
              .orElseThrow();
      if (SinkPairTable.isActive(pair) && nextBatch < lostBatch && !isLost(nextBatch)) {
        return Optional.of(
            "the sinks %s have not reached the lost events; check that the processors are running, and repeat the command"
                .formatted(pair.getSinkIdsList()));
      }
    }
    return Optional.empty();
  }

  private boolean isLost(long batch) {
    return batch >= order.getCheckpoint().getNextBatch()
        && batch < endBatch
        && isLost(order.getBatch(batch));
  }

  private boolean hasStoredResults(OrderedBatch entry) {
    RangeSet<Long> offsets = resultOffsetsByPair.get(entry.getSinkPair());
    return entry.hasRecord()
        && !entry.getSkip().getDropsResults()
        && offsets != null
        && offsets.contains(entry.getFirstOffset());
  }

  private void addAnswer(SurveyAnswer answer) {
    for (BatchRange range : answer.getInputsList()) {
      inputBatches.add(Range.closedOpen(range.getFirstBatch(), range.getEndBatch()));
    }
    for (StoredResults results : answer.getResultsList()) {
      OffsetRange range = results.getRange();
      resultOffsetsByPair
          .computeIfAbsent(results.getSinkPair(), _ -> TreeRangeSet.create())
          .add(Range.closedOpen(range.getFirstOffset(), range.getEndOffset()));
    }
    // No client has seen a model that a sink has computed ahead of its results, so it fixes
    // nothing.
    modelsByBatch.putAll(answer.getModelsMap());
    fixedEndBatch = Math.max(fixedEndBatch, answer.getMaxNextBatch());
  }

  private void addVisibleModel(long batch, ByteString model) {
    if (!state.getTables().isLost(model)) {
      modelsByBatch.put(batch, model);
    }
    fixedEndBatch = Math.max(fixedEndBatch, batch);
  }
}
