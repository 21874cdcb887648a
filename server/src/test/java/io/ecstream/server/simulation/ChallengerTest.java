package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import io.ecstream.core.model.Challenger;
import io.ecstream.core.model.Job;
import io.ecstream.core.model.Model;
import io.ecstream.core.model.OptimizerSettings;
import io.ecstream.core.plan.Plan;
import io.ecstream.protocol.v1.ChangeKind;
import io.ecstream.protocol.v1.ChangeResponse;
import io.ecstream.protocol.v1.FreezeModelRequest;
import io.ecstream.protocol.v1.PromoteModelRequest;
import io.ecstream.protocol.v1.RollBackModelRequest;
import io.ecstream.server.admin.ChangeRequests;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.wire.ChallengerLosses;
import io.ecstream.server.wire.ChallengerReport;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The subscriber checks the bits of every result, before and after a promotion. */
@SuppressWarnings("NullAway.Init") // Each test calls startRun first.
final class ChallengerTest {
  private static final List<Challenger> CHALLENGERS =
      List.of(
          new Challenger("fast", OptimizerSettings.createDefaults(OptimizerSettings.Type.ADAGRAD)),
          new Challenger("slow", OptimizerSettings.DEFAULTS));

  /** Longer than a sink waits for the reports of the others. */
  private static final int REPORT_TIMEOUT_MILLIS = 2100;

  private ScriptedRun run;

  @ParameterizedTest
  @CsvSource({
    "AUTO, 2, false",
    "CODED, 2, false",
    "HANDOFF, 2, false",
    "HANDOFF, 3, false",
    "LOOKAHEAD, 3, true",
    "AUTO, 2, true"
  })
  void promotesTheModelThatTheChallengersOptimizerWouldHaveTrained(
      Plan plan, int sourceCount, boolean isHashed) {
    Scenario scenario = ScriptedRun.createScenario(ScriptedRun.createNodes(sourceCount));
    startRun(isHashed ? scenario.withHashedColumns(new SplittableRandom(1)) : scenario, plan);
    run.finishInput();
    run.consumeAllResults();
    Job promotedJob = run.cluster.config.job().promoteChallenger("fast");
    ExpectedResults expected = run.cluster.history.getExpectedResults();
    // The history accepts a promotion of no other model.
    expected.addImportCandidate(
        expected.recomputeWithJob(promotedJob).getModel(run.getOrder().getNextBatch()));

    Object response = promoteModel("sink-1", "fast", 1);

    assertThat(response).isInstanceOf(ChangeResponse.class);
    assertThat(expected.getJobs().getLast()).isEqualTo(promotedJob);
    assertThat(promoteModel("sink-0", "fast", 1)).isEqualTo(response);
    sendMoreEvents();
    ChallengerReport report = findReport("sink-0").orElseThrow();
    assertThat(report.getFirstBatch()).isGreaterThan(((ChangeResponse) response).getBatch());
    assertThat(report.getCandidatesList())
        .extracting(ChallengerLosses::getName)
        .containsExactly("served", "slow");
  }

  @Test
  void survivesOnTheOtherTrainingSinkWhichAloneAcceptsThePromotion() {
    startRun(ScriptedRun.createScenario(ScriptedRun.createNodes(2)).withSinkPairs(2), Plan.AUTO);
    ChallengerReport before = findReport("sink-1").orElseThrow();
    restartSink("sink-0");
    run.finishInput();
    run.consumeAllResults();

    for (String sinkId : List.of("sink-0", "sink-2", "sink-3")) {
      ChallengerReport report = findReport(sinkId).orElseThrow();
      assertThat(report.getSinkId()).isEqualTo("sink-1");
      assertThat(report.getFirstBatch()).isEqualTo(before.getFirstBatch());
      assertThat(report.getLabelCount()).isGreaterThan(before.getLabelCount());
      assertThat(promoteModel(sinkId, "fast", 1)).isEqualTo(Status.Code.UNAVAILABLE);
    }
    acceptModel("sink-1", "fast");
    assertThat(promoteModel("sink-1", "fast", 1)).isInstanceOf(ChangeResponse.class);

    // The promoted model is as durable as any other.
    new NodeFaults(run.cluster).cutPower(run.cluster.getAllNodes()).repair().run();
    sendMoreEvents();
  }

  @Test
  void refusesAPromotionAfterBothSinksHaveRestartedUntilLabelsArrive() {
    startRun(ScriptedRun.createScenario(ScriptedRun.createNodes(2)), Plan.AUTO);
    run.finishInput();
    run.consumeAllResults();
    run.waitUntil("the checkpoint", () -> run.getOrder().getRetainedCount() == 0);
    assertThat(promoteModel("sink-0", "unknown", 1)).isEqualTo(Status.Code.INVALID_ARGUMENT);
    restartSink("sink-0");
    restartSink("sink-1");

    assertThat(findReport("sink-0")).isEmpty();
    assertThat(promoteModel("sink-0", "fast", 2)).isEqualTo(Status.Code.INVALID_ARGUMENT);

    sendMoreEvents();
    acceptModel("sink-0", "fast");
    assertThat(promoteModel("sink-0", "fast", 3)).isInstanceOf(ChangeResponse.class);
  }

  @Test
  void restartsAtARollbackAlsoOnASinkThatHasMissedIt() {
    startRun(ScriptedRun.createScenario(ScriptedRun.createNodes(2)), Plan.AUTO);
    Fault pause = new NodeFaults(run.cluster).pauseNode(run.cluster.getNode("sink-1"));
    run.runForMillis(500);
    RollBackModelRequest request = RollBackModelRequest.newBuilder().setChangeToken(1).build();
    ChangeResponse rollback =
        (ChangeResponse)
            callSink("sink-0", (changes, call) -> changes.rollBackModel(request, call));
    run.runForMillis(1500);
    run.finishInput();
    pause.repair().run();
    run.consumeAllResults();
    run.runForMillis(1000);

    // The paused sink had trained on more labels, and would lead with those.
    assertThat(findReport("sink-1")).isEqualTo(findReport("sink-0"));
    assertThat(findReport("sink-0").orElseThrow().getFirstBatch())
        .isGreaterThan(rollback.getBatch());
  }

  @Test
  void refusesAPromotionThatARollbackHasOvertaken() {
    startRun(ScriptedRun.createScenario(ScriptedRun.createNodes(2)), Plan.AUTO);
    run.finishInput();
    run.consumeAllResults();
    acceptModel("sink-0", "fast");
    // The copy of the challenger's model is a task of Environment.runBlocking.
    run.cluster
        .getNode("sink-0")
        .findInstance()
        .orElseThrow()
        .process()
        .setDiskDelayNanos(1_000_000_000);
    run.cluster.scheduler.schedule(
        300_000_000,
        () -> ModelChanges.sendChange(run.cluster, ChangeKind.CHANGE_KIND_ROLLBACK, 2));

    assertThat(promoteModel("sink-0", "fast", 1)).isEqualTo(Status.Code.UNAVAILABLE);

    assertThat(run.getOrder().getJobEpoch()).isZero();
    assertThat(promoteModel("sink-0", "fast", 1)).isEqualTo(Status.Code.INVALID_ARGUMENT);
  }

  @Test
  void restartsAtAMissedRollbackThatTheHistoryHasEvicted() {
    startRun(ScriptedRun.createScenario(ScriptedRun.createNodes(2)), Plan.AUTO);
    run.finishInput();
    Fault pause = new NodeFaults(run.cluster).pauseNode(run.cluster.getNode("sink-1"));
    run.runForMillis(500);
    RollBackModelRequest rollback = RollBackModelRequest.newBuilder().setChangeToken(1).build();
    var _ = callSink("sink-0", (changes, call) -> changes.rollBackModel(rollback, call));
    // The history keeps 2,048 versions around changes.
    for (int token = 2; token < 1100; token++) {
      FreezeModelRequest request = FreezeModelRequest.newBuilder().setChangeToken(token).build();
      var _ = callSink("sink-0", (changes, call) -> changes.freezeModel(request, call));
    }
    run.runForMillis(500);
    pause.repair().run();
    run.runForMillis(2 * REPORT_TIMEOUT_MILLIS);

    assertThat(findReport("sink-1")).isEmpty();
  }

  /** A waiting start would retain the served table's version, and so every later one. */
  @Test
  void restartsOnlyWhenItsThreadHasFinishedTheEarlierRows() {
    startRun(ScriptedRun.createScenario(ScriptedRun.createNodes(2)), Plan.AUTO);
    run.cluster
        .getNodes(NodeRole.SINK)
        .forEach(
            node -> node.findInstance().orElseThrow().process().setDiskDelayNanos(1_000_000_000));
    run.runForMillis(100);
    RollBackModelRequest request = RollBackModelRequest.newBuilder().setChangeToken(1).build();
    var _ = callSink("sink-0", (changes, call) -> changes.rollBackModel(request, call));

    run.runForMillis(500);
    assertThat(findReport("sink-0")).isEmpty();
    run.waitUntil("the restart", () -> findReport("sink-0").isPresent());
  }

  @Test
  void omitsMicroBatchesAndDelaysNoResultWhileItsThreadIsBlocked() {
    startRun(
        ScriptedRun.createScenario(ScriptedRun.createNodes(2))
            .withLimits(Settings.DEFAULTS.maxBacklogBytes(), 1 << 20),
        Plan.AUTO);
    // The simulation delays every task of Environment.runBlocking.
    run.cluster
        .getNodes(NodeRole.SINK)
        .forEach(
            node -> node.findInstance().orElseThrow().process().setDiskDelayNanos(1_000_000_000));

    for (int step = 0; step < 40; step++) {
      long committedOffset = run.getOrder().getNextOffset();
      run.runForMillis(50);
      assertThat(getSink("sink-0").getCheckpoint().getNextOffset())
          .isGreaterThanOrEqualTo(committedOffset);
    }

    ChallengerReport report = findReport("sink-0").orElseThrow();
    assertThat(report.getServedUpdateCount() - report.getUpdateCount()).isGreaterThan(100);
  }

  private void startRun(Scenario scenario, Plan plan) {
    ClusterConfig config = scenario.config();
    Settings settings = config.settings();
    ClusterConfig withChallengers =
        new ClusterConfig(
            config.clusterId(),
            config.job().withChallengers(CHALLENGERS),
            config.dataPieceCount(),
            config.parityPieceCount(),
            config.subscriptions(),
            new Settings(settings.maxBacklogBytes(), plan, settings.maxHedgeDelay()),
            null,
            config.nodes());
    run =
        new ScriptedRun(
            1, new Scenario(scenario.kind(), withChallengers, scenario.maxQueueBytes()), 2_000_000);
    run.runForMillis(REPORT_TIMEOUT_MILLIS);
  }

  private void restartSink(String sinkId) {
    run.cluster.getNode(sinkId).crash();
    run.cluster.getNode(sinkId).start();
    run.runForMillis(2 * REPORT_TIMEOUT_MILLIS);
  }

  private void sendMoreEvents() {
    long endOffset = run.getOrder().getNextOffset() + 500;
    EventGenerator generator = new EventGenerator(run.cluster.random, run.cluster.config.job());
    ModelProducer producer = new ModelProducer(run.cluster, "later", generator, run, 2_000_000);
    run.waitUntil("further events", () -> run.getOrder().getNextOffset() > endOffset);
    producer.stopGenerating();
    run.waitUntil("a response to every request", producer::isFinished);
    run.consumeAllResults();
    run.runForMillis(500);
  }

  /** Lets the history expect a promotion of the model that {@code sinkId} has now. */
  private void acceptModel(String sinkId, String name) {
    List<Model> models = new ArrayList<>();
    getSink(sinkId)
        .getChallengers()
        .readModel(
            0,
            name,
            status -> {
              throw new AssertionError(status);
            },
            (model, _) -> models.add(model));
    run.waitUntil("the model", () -> !models.isEmpty());
    run.cluster.history.getExpectedResults().addImportCandidate(models.getFirst());
  }

  private Optional<ChallengerReport> findReport(String sinkId) {
    return getSink(sinkId).getChallengers().findLeadingReport();
  }

  private SinkRole getSink(String sinkId) {
    return (SinkRole) run.cluster.getNode(sinkId).findInstance().orElseThrow().role();
  }

  private Object promoteModel(String sinkId, String name, long token) {
    PromoteModelRequest request =
        PromoteModelRequest.newBuilder().setChallenger(name).setChangeToken(token).build();
    return callSink(sinkId, (changes, call) -> changes.promoteModel(request, call));
  }

  /** Returns the response, or the status code of the failure. */
  private Object callSink(
      String sinkId, BiConsumer<ChangeRequests, Responder<ChangeResponse>> method) {
    List<Object> outcomes = new ArrayList<>();
    ClientCall<ChangeResponse> call =
        new ClientCall<>(
            run.cluster,
            run.cluster.getNode(sinkId),
            outcomes::add,
            status -> outcomes.add(status.getCode()));
    call.sendToServer(SinkRole.class, role -> method.accept(role.getChangeRequests(), call));
    run.waitUntil("the response", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }
}
