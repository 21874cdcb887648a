package io.ecstream.server.admin;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.SkippedOffsets;
import io.ecstream.protocol.v1.OffsetRange;
import io.ecstream.protocol.v1.SkipLostEventsResponse;
import io.ecstream.server.metadata.order.BatchOrder;
import io.ecstream.server.wire.AppliedSkip;
import io.ecstream.server.wire.EntrySkip;
import io.ecstream.server.wire.MarkedEntries;
import io.ecstream.server.wire.OrderedBatch;
import io.ecstream.server.wire.SkipPlan;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/**
 * Decides how to mark the entries of the order, so that the sinks can pass all lost input and no
 * surviving result or model changes. A lost micro-batch keeps its results if they survive. Its
 * effect on the model is one of these:
 *
 * <ul>
 *   <li>It has no labels, or nothing that survives depends on it: it does not train.
 *   <li>Something depends on it, and a later model survives: the chain resumes with that model. The
 *       model of an import or a rollback always survives, since its entry has it.
 *   <li>Something depends on it, and no later model survives: the chain resumes after the last
 *       survivor, with the coefficients from before the loss and an unused version number.
 * </ul>
 *
 * <p>A micro-batch whose hashed weights are lost counts as a lost one with labels. Unless a later
 * model survives, they restart from zero.
 *
 * <p>In the last two cases, the entries up to the resumption have no exact model. One that has
 * input but no surviving results is <i>dependent</i>, and must be given up too.
 */
final class SkipPlanner {
  private final BatchOrder order;
  private final SurveyResults survey;
  private final NavigableMap<Long, EntrySkip.Builder> marksByBatch = new TreeMap<>();
  private final SkipLostEventsResponse.Builder outcome = SkipLostEventsResponse.newBuilder();
  private final OffsetRange.Builder dependentRange = OffsetRange.newBuilder();
  private long dependentCount;

  SkipPlanner(BatchOrder order, SurveyResults survey) {
    this.order = order;
    this.survey = survey;
    long batch = order.getCheckpoint().getNextBatch();
    while (batch < survey.getEndBatch()) {
      OrderedBatch entry = order.getBatch(batch);
      boolean losesTable = survey.lacksTable(entry);
      if (losesTable) {
        getMark(entry).setResetsHashedWeights(true);
      }
      boolean losesUpdate = losesTable || (survey.isLost(entry) && entry.getLabelledCount() > 0);
      if (losesUpdate && batch < survey.getFixedEndBatch()) {
        batch = markUntilResumption(batch);
        continue;
      }
      if (survey.isLost(entry)) {
        markEntry(entry);
      }
      if (losesTable) {
        addVersionIncrement(entry, 1);
      }
      if (losesUpdate) {
        recordChangedModel(entry.getFirstOffset());
      }
      batch++;
    }
  }

  /** Returns the reason to refuse a request without includes_dependent_events, if there is one. */
  Optional<String> describeDependentEvents() {
    if (dependentCount == 0) {
      return Optional.empty();
    }
    return Optional.of(
        "%d events among offsets %s have their input, but need a model that is lost, and later results or models that depend on it survive; give them up too with --include-dependent, and send them again"
            .formatted(dependentCount, SkippedOffsets.formatRange(dependentRange.build())));
  }

  SkipPlan createPlan(long token) {
    SkipPlan.Builder plan =
        SkipPlan.newBuilder()
            .setCheckpointBatch(order.getCheckpoint().getNextBatch())
            .setSkip(AppliedSkip.newBuilder().setToken(token).setOutcome(outcome));
    MarkedEntries.Builder last = null;
    for (Map.Entry<Long, EntrySkip.Builder> mark : marksByBatch.entrySet()) {
      EntrySkip skip = mark.getValue().build();
      if (last == null || last.getEndBatch() != mark.getKey() || !last.getSkip().equals(skip)) {
        last = plan.addMarkedEntriesBuilder().setFirstBatch(mark.getKey()).setSkip(skip);
      }
      last.setEndBatch(mark.getKey() + 1);
    }
    return plan.build();
  }

  /**
   * Marks the entries from {@code firstBatch} on that have no exact model, and returns their end.
   */
  private long markUntilResumption(long firstBatch) {
    Map.Entry<Long, ByteString> model = findResumptionModel(firstBatch);
    long endBatch = model == null ? survey.getFixedEndBatch() : model.getKey();
    long lostUpdateCount = 0;
    for (long batch = firstBatch; batch < endBatch; batch++) {
      OrderedBatch entry = order.getBatch(batch);
      markEntry(entry);
      if (replacesModel(entry) && (model == null || batch + 1 < endBatch)) {
        // Only the version depends on the earlier updates, each of which added 1.
        addVersionIncrement(entry, lostUpdateCount);
        outcome.setMinReplayOffset(entry.getFirstOffset());
        return batch + 1;
      }
      lostUpdateCount += entry.getLabelledCount() > 0 ? 1 : 0;
    }
    OrderedBatch last = order.getBatch(endBatch - 1);
    long endOffset = last.getFirstOffset() + last.getEventCount();
    if (model == null) {
      // Each entry adds at most 1 to the version.
      addVersionIncrement(order.getBatch(firstBatch), endBatch - firstBatch + 1);
      recordChangedModel(endOffset);
    } else {
      getMark(last).setNextModel(model.getValue());
    }
    outcome.setMinReplayOffset(endOffset);
    return endBatch;
  }

  private static boolean replacesModel(OrderedBatch entry) {
    return entry.hasImportedModel() || !entry.getRestoredModel().isEmpty();
  }

  private void addVersionIncrement(OrderedBatch entry, long increment) {
    EntrySkip.Builder mark = getMark(entry);
    mark.setVersionIncrement(mark.getVersionIncrement() + increment);
  }

  /** Prefers the last model that the consecutive lost entries reach, since none depends on it. */
  private Map.@Nullable Entry<Long, ByteString> findResumptionModel(long firstBatch) {
    long lostEndBatch = firstBatch;
    while (lostEndBatch < survey.getEndBatch() && survey.isLost(order.getBatch(lostEndBatch))) {
      lostEndBatch++;
    }
    Map.Entry<Long, ByteString> reached =
        survey.getModels().subMap(firstBatch, false, lostEndBatch, true).lastEntry();
    return reached != null
        ? reached
        : survey
            .getModels()
            .subMap(firstBatch, false, survey.getFixedEndBatch(), true)
            .firstEntry();
  }

  private void markEntry(OrderedBatch entry) {
    EntrySkip.Builder mark = getMark(entry);
    if (!entry.hasRecord() || mark.getDropsResults() || survey.hasResults(entry)) {
      return;
    }
    mark.setDropsResults(true);
    long endOffset = entry.getFirstOffset() + entry.getEventCount();
    int lastIndex = outcome.getSkippedRangesCount() - 1;
    if (lastIndex >= 0
        && outcome.getSkippedRanges(lastIndex).getEndOffset() == entry.getFirstOffset()) {
      outcome.getSkippedRangesBuilder(lastIndex).setEndOffset(endOffset);
    } else {
      outcome
          .addSkippedRangesBuilder()
          .setFirstOffset(entry.getFirstOffset())
          .setEndOffset(endOffset);
    }
    if (!survey.isLost(entry)) {
      if (dependentCount == 0) {
        dependentRange.setFirstOffset(entry.getFirstOffset());
      }
      dependentRange.setEndOffset(endOffset);
      dependentCount += entry.getEventCount();
    }
  }

  /** A new mark continues that of an earlier skip. */
  private EntrySkip.Builder getMark(OrderedBatch entry) {
    return marksByBatch.computeIfAbsent(entry.getBatch(), _ -> entry.getSkip().toBuilder());
  }

  private void recordChangedModel(long offset) {
    if (!outcome.hasFirstChangedOffset()) {
      outcome.setFirstChangedOffset(offset);
    }
  }
}
