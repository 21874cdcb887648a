package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.ecstream.protocol.v1.BackupLeaseRequest;
import io.ecstream.protocol.v1.BackupLeaseRequest.Action;
import io.ecstream.protocol.v1.BackupLeaseResponse;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.results.ResultStore;
import io.ecstream.server.sink.SinkRole;
import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;

/** Online backups. {@link BackupAdministrator} compares each with the committed history. */
final class BackupTest {
  static LongStream listSeeds() {
    return LongStream.range(0, Long.getLong("backup.seed.count", 12));
  }

  @ParameterizedTest
  @MethodSource("listSeeds")
  void everyBackupIsConsistentUnderAnyFaults(long seed) {
    Simulation.createWithBackups(seed).run();
  }

  @Test
  void backupsCompleteUnderLoadWhileASinkAndAControllerAreDown() {
    ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 500_000);
    BackupAdministrator administrator = new BackupAdministrator(run.cluster);
    administrator.makeCalls();
    run.waitUntil("3 backups", () -> administrator.getCompletedCount() >= 3);

    run.cluster.getNode("sink-0").crash();
    run.cluster.getNode("controller-0").crash();

    run.waitUntil("3 further backups", () -> administrator.getCompletedCount() >= 6);
  }

  @Test
  void anAbandonedLeaseRetainsResultsUntilItExpires() {
    ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 20_000_000);
    openLease(run);
    run.runForMillis(500);
    run.cluster.getNode("sink-0").restart();
    run.finishInput();
    run.consumeAllResults();

    run.runForMillis(18_000);
    assertThat(run.cluster.history.getState().getBacklogBytes()).isPositive();

    run.waitUntil("the release of all space", run.retention::isAllSpaceReleased);
  }

  @Test
  void aFilterWithoutResultsAdvancesUrgentlyWhileALeaseRetainsEarlierResults() {
    long maxBacklogBytes = 16 << 20;
    Scenario scenario =
        ScriptedRun.createScenario(ScriptedRun.createNodes(2))
            .withLimits(maxBacklogBytes, Scenario.UNREACHED_QUEUE_BYTES);
    ScriptedRun run = new ScriptedRun(1, scenario, 10_000_000);
    var _ =
        new FilteredSubscriber(run.cluster, "idle", StreamFilter.newBuilder().addNames("none"), 0);
    openLease(run);
    MetadataState state = run.cluster.history.getState();
    run.waitUntil("an eighth of the backlog", () -> state.getBacklogBytes() > maxBacklogBytes / 7);

    for (int step = 0; step < 6; step++) {
      long endOffset = run.getOrder().getNextOffset();
      run.runForMillis(100);
      assertThat(state.getBackupLeases().listLeases()).hasSize(1);
      assertThat(state.getSubscriptions().findSubscription("idle").orElseThrow().getPosition())
          .isGreaterThanOrEqualTo(endOffset);
    }
  }

  @Test
  void aLeaseEndsBeforeItsMicroBatchesFillTheResultIndex() {
    ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 20_000_000);
    int capacityCount = 400;
    SimulatedNode sink = run.cluster.getNode("sink-1");
    sink.setMaxResultIndexBytes((long) capacityCount * ResultStore.INDEX_BYTES_PER_BATCH);
    sink.restart();
    openLease(run);
    MetadataState state = run.cluster.history.getState();
    run.waitUntil("the lease", () -> !state.getBackupLeases().listLeases().isEmpty());
    long startBatch = run.getOrder().getNextBatch();

    run.runForMillis(15_000);

    assertThat(run.getOrder().getNextBatch() - startBatch).isGreaterThan(capacityCount);
    assertThat(state.getBackupLeases().listLeases()).isEmpty();
  }

  private static void openLease(ScriptedRun run) {
    BackupLeaseRequest request =
        BackupLeaseRequest.newBuilder().setToken(1).setAction(Action.ACTION_OPEN).build();
    ClientCall<BackupLeaseResponse> call =
        new ClientCall<>(run.cluster, run.cluster.getNode("sink-0"), _ -> {}, _ -> {});
    call.sendToServer(SinkRole.class, role -> role.getBackupRequests().updateLease(request, call));
  }
}
