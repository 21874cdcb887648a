package io.ecstream.server.admin;

import static io.ecstream.server.runtime.Timeouts.SURVEY_RETRY_INTERVAL_NANOS;
import static io.ecstream.server.runtime.Timeouts.SURVEY_TIMEOUT_NANOS;

import com.google.common.base.Preconditions;
import io.ecstream.protocol.SkippedOffsets;
import io.ecstream.protocol.v1.SkipLostEventsRequest;
import io.ecstream.protocol.v1.SkipLostEventsResponse;
import io.ecstream.server.holder.InputLoss;
import io.ecstream.server.holder.InputLossDetector;
import io.ecstream.server.holder.SurveyedNodes;
import io.ecstream.server.metadata.TableRules;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.order.SkipTable;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Interval;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.tables.TableCommands;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.NodeMessage;
import io.ecstream.server.wire.SkipInput;
import io.ecstream.server.wire.SkipPlan;
import io.ecstream.server.wire.SurveyAnswer;
import io.ecstream.server.wire.SurveyState;
import io.grpc.Status;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Serves SkipLostEvents in three steps. Every method runs on the role thread.
 *
 * <ol>
 *   <li>Open a survey in the log. Each sink stops computing when it applies that.
 *   <li>Ask every source and sink what it has. A node answers only once it has applied the survey.
 *   <li>Close the survey in the log, with the {@link SkipPlanner}'s plan or without one.
 * </ol>
 *
 * <p>The start of a node cancels the survey. So the plan is applied only if no result was computed
 * and no disk has returned since the answers.
 */
public final class SkipRequests {
  private static final Logger LOGGER = LoggerFactory.getLogger(SkipRequests.class);

  /** A call whose survey is open. */
  private record Attempt(
      SkipLostEventsRequest request,
      Responder<SkipLostEventsResponse> responder,
      InputLoss loss,
      long surveyToken,
      Map<String, SurveyAnswer> answersByNode) {}

  private final Environment environment;
  private final MetadataReplica replica;
  private final InputLossDetector lossDetector;
  private final TableCommands tableCommands;
  private final Interval requestInterval = Interval.ofNanos(SURVEY_RETRY_INTERVAL_NANOS);
  private @Nullable Attempt attempt;

  /** The latest survey that this sink has seen, whichever sink opened it. */
  private long observedToken;

  private long observedNanos;

  public SkipRequests(
      Environment environment,
      MetadataReplica replica,
      InputLossDetector lossDetector,
      TableCommands tableCommands) {
    this.tableCommands = tableCommands;
    this.environment = environment;
    this.replica = replica;
    this.lossDetector = lossDetector;
  }

  public void skipLostEvents(
      SkipLostEventsRequest request, Responder<SkipLostEventsResponse> responder) {
    if (responder.validateRequest(
        () -> Preconditions.checkArgument(request.getToken() != 0, "token must not be 0"))) {
      CallGate.runUnlessCancelled(
          replica, responder, state -> openSurvey(request, responder, state.getSkips()));
    }
  }

  public void handleAnswer(String senderId, SurveyAnswer answer) {
    if (attempt != null && attempt.surveyToken() == answer.getSurveyToken()) {
      attempt.answersByNode().putIfAbsent(senderId, answer);
    }
  }

  public void poll(long nowNanos) {
    SurveyState survey = replica.getState().getSkips().findSurvey();
    if (attempt != null && (survey == null || survey.getToken() != attempt.surveyToken())) {
      attempt.responder().fail(SkipTable.INTERRUPTED.status());
      attempt = null;
    }
    if (survey == null) {
      return;
    }
    if (survey.getToken() != observedToken) {
      observedToken = survey.getToken();
      observedNanos = nowNanos;
    }
    if (attempt != null) {
      advanceAttempt(attempt, survey, nowNanos);
    } else if (nowNanos - observedNanos > 2 * SURVEY_TIMEOUT_NANOS) {
      // The sink that opened the survey has failed, and a returning copy could not be scored.
      observedNanos = nowNanos;
      cancelSurvey(survey.getToken());
    }
  }

  private void openSurvey(
      SkipLostEventsRequest request, Responder<SkipLostEventsResponse> responder, SkipTable skips) {
    Optional<SkipLostEventsResponse> earlier = skips.getHistory().findOutcome(request.getToken());
    Optional<InputLoss> loss = lossDetector.findLoss();
    if (earlier.isPresent()) {
      responder.respond(earlier.get());
    } else if (skips.findSurvey() != null) {
      responder.fail(SkipTable.INTERRUPTED.status());
    } else if (loss.isEmpty()) {
      responder.fail(
          createRefusal(
              "the cluster reports no lost input. It reports a loss 3 s after both sinks of a pair have stopped at a record that all its holders lack, so start every node, with an empty data_directory if its own is lost"));
    } else {
      long surveyToken = environment.getRandom().nextLong() | 1;
      submitStep(
          SkipInput.newBuilder().setSurveyToken(surveyToken).setOpen(true),
          outcome -> {
            if (outcome instanceof Outcome.Failed failed) {
              responder.fail(failed.status());
            } else {
              attempt = new Attempt(request, responder, loss.get(), surveyToken, new TreeMap<>());
            }
          });
    }
  }

  private void advanceAttempt(Attempt current, SurveyState survey, long nowNanos) {
    List<String> silentIds =
        SurveyedNodes.listIds(replica.getState()).stream()
            .filter(nodeId -> !current.answersByNode().containsKey(nodeId))
            .toList();
    if (silentIds.isEmpty()) {
      submitPlan(current, new SurveyResults(replica.getState(), survey, current.answersByNode()));
    } else if (nowNanos - observedNanos > SURVEY_TIMEOUT_NANOS) {
      refuseAttempt(
          current,
          "the nodes %s have not answered, and may have input or results; start them, with an empty data_directory if theirs is lost"
              .formatted(silentIds));
    } else if (requestInterval.tryRestart(nowNanos)) {
      NodeMessage message = NodeMessage.newBuilder().setSurveyRequest(survey.getToken()).build();
      silentIds.forEach(nodeId -> environment.getNetwork().send(nodeId, message));
    }
  }

  private void submitPlan(Attempt current, SurveyResults results) {
    SkipPlanner planner = new SkipPlanner(replica.getState().getOrder(), results);
    Optional<String> refusalReason =
        results
            .findUnmetCondition(current.loss().entry().getBatch())
            .or(
                () ->
                    planner
                        .describeDependentEvents()
                        .filter(_ -> !current.request().getIncludesDependentEvents()));
    if (refusalReason.isPresent()) {
      refuseAttempt(current, refusalReason.get());
      return;
    }
    attempt = null;
    SkipPlan plan = planner.createPlan(current.request().getToken());
    if (current.request().getIsDryRun()) {
      cancelSurvey(current.surveyToken());
      current.responder().respond(plan.getSkip().getOutcome());
      return;
    }
    submitStep(
        SkipInput.newBuilder().setSurveyToken(current.surveyToken()).setPlan(plan),
        outcome -> {
          if (outcome instanceof Outcome.Answered) {
            LOGGER.warn(
                "Skipped the lost events at offsets {}",
                plan.getSkip().getOutcome().getSkippedRangesList().stream()
                    .map(SkippedOffsets::formatRange)
                    .toList());
          }
          Outcome.completeCall(outcome, SkipLostEventsResponse.class, current.responder());
        });
  }

  private void refuseAttempt(Attempt current, String reason) {
    attempt = null;
    cancelSurvey(current.surveyToken());
    current.responder().fail(createRefusal(reason));
  }

  private void cancelSurvey(long surveyToken) {
    submitStep(SkipInput.newBuilder().setSurveyToken(surveyToken).setCancel(true), _ -> {});
  }

  private void submitStep(SkipInput.Builder step, Consumer<Outcome> completion) {
    tableCommands.submitCommand(
        TableRules.streamModels(step.getPlan()).toList(),
        Command.newBuilder().setSkipInput(step),
        completion);
  }

  private static Status createRefusal(String reason) {
    // Clients would take FAILED_PRECONDITION for a node of another cluster, and retry.
    return Status.OUT_OF_RANGE.withDescription("nothing was skipped: " + reason);
  }
}
