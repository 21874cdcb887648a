package io.ecstream.server.metadata.order;

import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.SkipInput;
import io.ecstream.server.wire.SkipPlan;
import io.ecstream.server.wire.SurveyState;
import io.grpc.Status;
import org.jspecify.annotations.Nullable;

/** The open survey, if any, and the applied skips of lost input. See {@link SkipInput}. */
public final class SkipTable {
  /** The outcome of a step that another survey, a node's start or a checkpoint has overtaken. */
  public static final Outcome.Failed INTERRUPTED =
      new Outcome.Failed(
          Status.UNAVAILABLE.withDescription(
              "another skip is in progress, or the cluster changed during this one; repeat the call"));

  private SkipHistory history;
  private @Nullable SurveyState survey;

  public SkipTable(MetadataSnapshot snapshot) {
    history = new SkipHistory(snapshot.getSkipsList());
    survey = snapshot.hasSurvey() ? snapshot.getSurvey() : null;
  }

  public void writeSnapshot(MetadataSnapshot.Builder snapshot) {
    snapshot.addAllSkips(history.listSkips());
    if (survey != null) {
      snapshot.setSurvey(survey);
    }
  }

  public SkipHistory getHistory() {
    return history;
  }

  /** Returns null unless a survey is open. */
  public @Nullable SurveyState findSurvey() {
    return survey;
  }

  public void cancelSurvey() {
    survey = null;
  }

  public Outcome applyStep(SkipInput command, BatchOrder order, long retainedOffset) {
    if (command.hasOpen() && survey == null) {
      survey =
          SurveyState.newBuilder()
              .setToken(command.getSurveyToken())
              .setEndBatch(order.getNextBatch())
              .build();
      return Outcome.APPLIED;
    }
    if (command.hasOpen() || survey == null || survey.getToken() != command.getSurveyToken()) {
      return INTERRUPTED;
    }
    survey = null;
    if (!command.hasPlan()) {
      return Outcome.APPLIED;
    }
    SkipPlan plan = command.getPlan();
    if (plan.getCheckpointBatch() != order.getCheckpoint().getNextBatch()
        || history.findOutcome(plan.getSkip().getToken()).isPresent()) {
      return INTERRUPTED;
    }
    plan.getMarkedEntriesList().forEach(order::markEntries);
    history = history.appendSkip(plan.getSkip(), retainedOffset);
    return new Outcome.Answered(plan.getSkip().getOutcome());
  }
}
