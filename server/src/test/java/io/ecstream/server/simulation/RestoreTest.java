package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.collect.Maps;
import io.ecstream.protocol.v1.BackupResults;
import io.ecstream.protocol.v1.BackupResultsRequest;
import io.ecstream.protocol.v1.BackupState;
import io.ecstream.protocol.v1.BackupStateRequest;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.backup.BackupRequests;
import io.ecstream.server.consensus.RaftConsensus;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.subscriptions.SubscriptionTable;
import io.ecstream.server.runtime.ClusterVersion;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.wire.MetadataSnapshot;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** Restores of one backup, beside nodes that were not restored. */
final class RestoreTest {
  private static final long START_MILLIS = 2000;

  private final ScriptedRun run = new ScriptedRun(1, ScriptedRun.createNodes(2), 20_000_000);
  private final List<BackupResults> results = new ArrayList<>();
  private BackupState backup = BackupState.getDefaultInstance();

  @BeforeEach
  void takeBackup() {
    run.subscriber.setReading(false);
    run.runForMillis(300);
    backup =
        callSink(
            (requests, call) -> requests.readState(BackupStateRequest.getDefaultInstance(), call));
    BackupResultsRequest request =
        BackupResultsRequest.newBuilder()
            .setPosition(backup.getPosition())
            .setFirstOffset(backup.getFirstOffset())
            .setEndOffset(backup.getEndOffset())
            .build();
    results.add(callSink((requests, call) -> requests.readResults(request, call)));
  }

  /** The node's history mark precedes the backup, so it says nothing about its later data. */
  @ParameterizedTest
  @ValueSource(strings = {"sink-1", "source-1"})
  void stopsANodeWhoseHistoryMarkPrecedesTheBackup(String nodeId) throws IOException {
    SimulatedDisk oldDisk = run.cluster.getNode(nodeId).getDisk().copySyncedContent();
    results.clear();
    takeBackup();
    RestoredCluster cluster = restoreBackup(RaftConsensus.DEFAULT_SNAPSHOT_INTERVAL);
    cluster.disks.put(nodeId, oldDisk);

    startCluster(cluster);

    assertThat(cluster.exitMessages).containsOnlyKeys(nodeId);
    assertThat(cluster.exitMessages.get(nodeId)).contains("from before the restore");
    assertThat(cluster.listJoinedSinkIds()).contains("sink-0");
  }

  /** The snapshot interval decides whether a controller has applied the earlier sessions. */
  @ParameterizedTest
  @CsvSource({
    "4096, controller-2",
    "4, controller-2",
    "4096, controller-1 controller-2",
    "4096, controller-0 controller-1 controller-2",
    "4096, controller-2 sink-1"
  })
  void continuesNoLogOfAnEarlierRestoreOfTheSameBackup(int snapshotInterval, String omittedIds)
      throws IOException {
    RestoredCluster cluster = restoreBackup(snapshotInterval);
    startCluster(cluster);
    assertThat(cluster.listJoinedSinkIds()).hasSize(2);
    cluster.losePower();

    cluster.restoreAllBut(omittedIds.split(" ", -1));
    startCluster(cluster);
    assertThat(cluster.listJoinedSinkIds()).isEmpty();

    cluster.restoreAllBut();
    startCluster(cluster);
    assertThat(cluster.listJoinedSinkIds()).hasSize(2);
  }

  @Test
  void stopsARestoredNodeBesideRunningControllersOfAnEarlierRestore() throws IOException {
    RestoredCluster cluster = restoreBackup(RaftConsensus.DEFAULT_SNAPSHOT_INTERVAL);
    startCluster(cluster);

    cluster.restoreAllBut("controller-0", "controller-1", "controller-2");
    startCluster(cluster);

    assertThat(cluster.exitMessages).hasSize(4);
    assertThat(cluster.exitMessages.values()).allMatch(text -> text.contains("an earlier restore"));
  }

  @ParameterizedTest
  @CsvSource({
    "4096, sink-0",
    "4096, controller-0 source-0 sink-0",
    "4, controller-0 source-0 sink-0"
  })
  void admitsADiskCopyFromJustAfterTheOnlyRestore(int snapshotInterval, String copiedIds)
      throws IOException {
    RestoredCluster cluster = restoreBackup(snapshotInterval);
    Map<String, SimulatedDisk> copies =
        Maps.toMap(
            List.of(copiedIds.split(" ", -1)), id -> cluster.getDisk(id).copySyncedContent());
    startCluster(cluster);
    cluster.losePower();
    cluster.disks.putAll(copies);

    startCluster(cluster);

    assertThat(cluster.exitMessages).isEmpty();
    assertThat(cluster.listJoinedSinkIds()).hasSize(2);
  }

  /** Slow disks keep the marks of the restore while the controllers commit their first entries. */
  @ParameterizedTest
  @ValueSource(ints = {0, 10, 30, 60, 100, 200, 400, 600, 1000})
  void startsAfterAPowerLossDuringTheFirstStart(int uptimeMillis) throws IOException {
    RestoredCluster cluster = restoreBackup(RaftConsensus.DEFAULT_SNAPSHOT_INTERVAL);
    cluster.startAllBut();
    for (String nodeId : List.of("source-0", "source-1", "sink-0", "sink-1")) {
      cluster.getProcess(nodeId).setDiskDelayNanos(300_000_000);
    }
    cluster.runForMillis(uptimeMillis);
    cluster.losePower();

    startCluster(cluster);

    assertThat(cluster.exitMessages).isEmpty();
    assertThat(cluster.listJoinedSinkIds()).hasSize(2);
  }

  @Test
  void admitsARestoredNodeThatMissedTheFirstStart() throws IOException {
    RestoredCluster cluster = restoreBackup(RaftConsensus.DEFAULT_SNAPSHOT_INTERVAL);
    cluster.startAllBut("sink-1");
    cluster.runForMillis(START_MILLIS);
    assertThat(cluster.listJoinedSinkIds()).containsExactly("sink-0");
    cluster.losePower();

    startCluster(cluster);

    assertThat(cluster.listJoinedSinkIds()).hasSize(2);
  }

  @ParameterizedTest
  @ValueSource(ints = {ClusterVersion.V5, ClusterVersion.V6})
  void expiresNoSubscriptionForTheResultsOfTheBackup(int clusterVersion) throws IOException {
    assertThat(backup.getEndOffset() - backup.getFirstOffset()).isGreaterThan(1);
    MetadataSnapshot.Builder snapshot =
        MetadataSnapshot.parseFrom(backup.getMetadata()).toBuilder();
    snapshot.getDefinitionBuilder().setFormatVersion(clusterVersion);
    snapshot.addSubscriptionsWithOptions(
        Subscription.newBuilder()
            .setName("limited")
            .setPosition(backup.getFirstOffset())
            .setMaxLag(1));
    backup = backup.toBuilder().setMetadata(snapshot.build().toByteString()).build();
    RestoredCluster cluster = restoreBackup(RaftConsensus.DEFAULT_SNAPSHOT_INTERVAL);

    startCluster(cluster);

    MetadataState state = cluster.getSink("sink-0").getMetadata();
    assertThat(state.getSyncedOffset("sink-1", 0)).isEqualTo(backup.getEndOffset());
    SubscriptionTable subscriptions = state.getSubscriptions();
    assertThat(subscriptions.checkActive("limited").isOk()).isTrue();
    subscriptions.expireLaggingSubscriptions(backup.getEndOffset() + 2, backup.getEndOffset());
    assertThat(subscriptions.checkActive("limited").isOk()).isFalse();
  }

  @Test
  void keepsTheClusterVersionOfABackupWithoutALaggingSubscription() throws IOException {
    MetadataSnapshot.Builder snapshot =
        MetadataSnapshot.parseFrom(backup.getMetadata()).toBuilder();
    snapshot.getDefinitionBuilder().setFormatVersion(ClusterVersion.V5);
    backup = backup.toBuilder().setMetadata(snapshot.build().toByteString()).build();
    RestoredCluster cluster = restoreBackup(RaftConsensus.DEFAULT_SNAPSHOT_INTERVAL);

    startCluster(cluster);

    assertThat(cluster.getSink("sink-0").getMetadata().getClusterVersion())
        .isEqualTo(ClusterVersion.V5);
  }

  private RestoredCluster restoreBackup(int snapshotInterval) throws IOException {
    RestoredCluster cluster =
        new RestoredCluster(run.cluster.config, backup, results, snapshotInterval);
    cluster.restoreAllBut();
    return cluster;
  }

  private static void startCluster(RestoredCluster cluster) {
    cluster.startAllBut();
    cluster.runForMillis(START_MILLIS);
  }

  private <T> T callSink(BiConsumer<BackupRequests, ClientCall<T>> method) {
    List<T> responses = new ArrayList<>();
    ClientCall<T> call =
        new ClientCall<>(
            run.cluster,
            run.cluster.getNode("sink-0"),
            responses::add,
            status -> {
              throw status.asRuntimeException();
            });
    call.sendToServer(SinkRole.class, role -> method.accept(role.getBackupRequests(), call));
    run.waitUntil("the response", () -> !responses.isEmpty());
    return responses.getFirst();
  }
}
