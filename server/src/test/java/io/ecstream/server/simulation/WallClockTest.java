package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.config.NodeRole;
import io.ecstream.core.model.Learner;
import io.ecstream.protocol.v1.ActiveNodes;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.ModelSummary.Reason;
import io.ecstream.server.scoring.ModelCodec;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.SavedModel;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

/** The model history while the sinks' wall clocks are wrong. */
final class WallClockTest {
  private static final long INTERVAL_MILLIS = 10_000;

  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 100_000_000);

  @Test
  void wallClockNeitherExpiresNorAddsPeriodicVersions() {
    run.runForMillis(3 * INTERVAL_MILLIS);
    List<Checkpoint> versions = listPeriodicVersions();
    assertThat(versions).hasSize(3);

    for (Duration error : List.of(Duration.ofHours(2), Duration.ofDays(-1), Duration.ofDays(400))) {
      setClockError(error);
      run.runForMillis(INTERVAL_MILLIS);
    }
    assertThat(listPeriodicVersions()).hasSize(6).containsAll(versions);
  }

  @Test
  void restartedSinksContinueTheUptime() {
    run.runForMillis(INTERVAL_MILLIS + 5_000);
    streamSinks().forEach(SimulatedNode::crash);
    streamSinks().forEach(SimulatedNode::start);
    run.runForMillis(INTERVAL_MILLIS);

    assertThat(listPeriodicVersions()).hasSize(2);
  }

  @Test
  void selectionByTimeFailsIfALaterVersionHasAnEarlierTime() {
    run.runForMillis(2 * INTERVAL_MILLIS);
    Checkpoint first = listPeriodicVersions().getFirst();
    assertThat(exportModel(first.getTimeMillis())).isEqualTo(first.getNextBatch());

    setClockError(Duration.ofHours(-2));
    run.runForMillis(1_000);
    assertThat(exportModel(first.getTimeMillis()).toString()).contains("a sink's clock was wrong");
  }

  @Test
  void selectionByTimeFailsBetweenTheLastCorrectTimeAndABackwardJump() {
    run.runForMillis(INTERVAL_MILLIS + 3_000);
    long selectedMillis = run.getOrder().getCheckpoint().getTimeMillis();
    assertThat(listPeriodicVersions().getLast().getTimeMillis()).isLessThan(selectedMillis);

    setClockError(Duration.ofHours(-2));
    run.runForMillis(2_000);
    assertThat(exportModel(selectedMillis).toString()).contains("a sink's clock was wrong");
  }

  @Test
  void aTimeBeforeTheFirstEventSelectsTheInitialVersion() {
    run.runForMillis(2 * INTERVAL_MILLIS);

    assertThat(exportModel(listPeriodicVersions().getFirst().getTimeMillis() - 3_600_000))
        .isEqualTo(0L);
  }

  @Test
  void restartedSinksKeepTheTimeOfTheFirstEntry() {
    Checkpoint before = run.getOrder().getCheckpoint();
    streamSinks().forEach(SimulatedNode::crash);
    streamSinks().forEach(SimulatedNode::start);
    run.runForMillis(2_000);

    assertThat(before.getFirstTimeMillis()).isPositive().isLessThan(before.getTimeMillis());
    Checkpoint after = run.getOrder().getCheckpoint();
    assertThat(after.getNextBatch()).isGreaterThan(before.getNextBatch());
    assertThat(after.getFirstTimeMillis()).isEqualTo(before.getFirstTimeMillis());
  }

  @Test
  void selectionByTimeFailsAfterAClockThatWasAheadIsCorrected() {
    setClockError(Duration.ofHours(2));
    run.runForMillis(2 * INTERVAL_MILLIS);
    setClockError(Duration.ZERO);
    run.runForMillis(2 * INTERVAL_MILLIS);

    assertThat(exportModel(listPeriodicVersions().getLast().getTimeMillis() + 5_000).toString())
        .contains("a sink's clock was wrong");
  }

  @Test
  void anIdleClusterDoesNotHideItsLatestVersionAfterAClockThatWasAheadIsCorrected() {
    setClockError(Duration.ofSeconds(30));
    run.runForMillis(2 * INTERVAL_MILLIS + 1_000);
    setClockError(Duration.ZERO);
    run.runForMillis(1_000);
    run.finishInput();
    run.runForMillis(5_000);
    long idleMillis = run.getOrder().getCheckpoint().getTimeMillis() + 4_000;

    assertThat(exportModel(idleMillis).toString()).contains("a sink's clock was wrong");
    // From now on, no version has a future time.
    run.runForMillis(4 * INTERVAL_MILLIS);
    assertThat(exportModel(idleMillis).toString()).contains("a sink's clock was wrong");
  }

  @Test
  void aPastTimeSelectsAVersionWhileScoringIsStopped() {
    run.runForMillis(2 * INTERVAL_MILLIS);
    Checkpoint first = listPeriodicVersions().getFirst();
    Checkpoint last = stopScoring();

    assertThat(exportModel(first.getTimeMillis())).isEqualTo(first.getNextBatch());
    assertThat(exportModel(last.getTimeMillis() + 1_000).toString())
        .contains("INVALID_ARGUMENT", "scoring is behind", "by its number");
  }

  @Test
  void theLatestVersionIsSelectedByItsNumberWhileScoringIsStopped() {
    run.runForMillis(2 * INTERVAL_MILLIS);
    Checkpoint last = stopScoring();
    long version =
        ModelCodec.readModel(
                last, new Learner(run.cluster.history.getExpectedResults().getJobOfVersion(0)))
            .getVersion();

    assertThat(exportModel(ExportModelRequest.newBuilder().setModelVersion(version).build()))
        .isEqualTo(last.getNextBatch());
  }

  /** The kept times of such a clock are in order, so only a client can detect its error. */
  @Test
  void aSinkReportsAClockThatWasAlwaysSlow() {
    long correctMillis = readSinkClock();
    setClockError(Duration.ofHours(-1));

    assertThat(correctMillis - readSinkClock()).isBetween(3_599_000L, 3_600_000L);
  }

  private long readSinkClock() {
    List<Long> times = new ArrayList<>();
    ClientCall<ActiveNodes> call =
        new ClientCall<>(
            run.cluster,
            streamSinks().findFirst().orElseThrow(),
            response -> times.add(response.getSenderTimeMillis()),
            _ -> {});
    call.sendToServer(SinkRole.class, role -> role.getMemberRequests().listSinks(call));
    run.waitUntil("the list of sinks", () -> !times.isEmpty());
    return times.getFirst();
  }

  /** Crashes every processor, and returns the checkpoint, which unscored entries follow. */
  private Checkpoint stopScoring() {
    run.cluster.getAllNodes().stream()
        .filter(node -> node.config.role() == NodeRole.PROCESSOR)
        .forEach(SimulatedNode::crash);
    run.runForMillis(3_000);
    Checkpoint last = run.getOrder().getCheckpoint();
    assertThat(run.getOrder().getNextBatch()).isGreaterThan(last.getNextBatch());
    return last;
  }

  private Stream<SimulatedNode> streamSinks() {
    return run.cluster.getAllNodes().stream().filter(node -> node.config.role() == NodeRole.SINK);
  }

  private void setClockError(Duration error) {
    streamSinks()
        .map(sink -> sink.findInstance().orElseThrow().process())
        .forEach(process -> process.setWallClockErrorMillis(error.toMillis()));
  }

  private List<Checkpoint> listPeriodicVersions() {
    return run.cluster.history.getState().getModelHistory().listModels().stream()
        .filter(model -> model.getReason() == Reason.REASON_PERIODIC)
        .map(SavedModel::getState)
        .toList();
  }

  /** Returns the next_batch of the exported version, or the error. */
  private Object exportModel(long timeMillis) {
    return exportModel(ExportModelRequest.newBuilder().setTimeMillis(timeMillis).build());
  }

  private Object exportModel(ExportModelRequest request) {
    List<Object> outcomes = new ArrayList<>();
    ClientCall<ExportModelResponse> call =
        new ClientCall<>(
            run.cluster,
            run.cluster.pickNode(NodeRole.SINK),
            response -> outcomes.add(response.getNextBatch()),
            outcomes::add);
    call.sendToServer(SinkRole.class, role -> role.getHistoryRequests().exportModel(request, call));
    run.waitUntil("the export", () -> !outcomes.isEmpty());
    return outcomes.getFirst();
  }
}
