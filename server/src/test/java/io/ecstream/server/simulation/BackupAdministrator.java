package io.ecstream.server.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import io.ecstream.config.NodeRole;
import io.ecstream.config.Settings;
import io.ecstream.protocol.v1.BackupLeaseRequest;
import io.ecstream.protocol.v1.BackupLeaseRequest.Action;
import io.ecstream.protocol.v1.BackupLeaseResponse;
import io.ecstream.protocol.v1.BackupResults;
import io.ecstream.protocol.v1.BackupResultsRequest;
import io.ecstream.protocol.v1.BackupState;
import io.ecstream.protocol.v1.BackupStateRequest;
import io.ecstream.protocol.v1.BackupTable;
import io.ecstream.protocol.v1.BackupTableRequest;
import io.ecstream.protocol.v1.ModelSummary.Reason;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.SinkPair;
import io.ecstream.server.backup.BackupRequests;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.runtime.Protobufs;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.tables.TableParts;
import io.ecstream.server.wire.BackupLease;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.ProducerState;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.TreeSet;
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/**
 * Takes one backup after another, and compares each with the committed history. It repeats the
 * current step on a random sink at intervals, so that calls overlap and arrive late.
 */
final class BackupAdministrator {
  private static final long MAX_CALL_GAP_NANOS = 100_000_000;

  private final SimulatedCluster cluster;
  private Backup current;
  private int completedCount;

  /** The progress of one backup. */
  private final class Backup {
    final long token = cluster.random.nextLong();
    final long acknowledgedBatch = cluster.history.getLastAcknowledgedBatch();
    final Deque<BackupResultsRequest> reads = new ArrayDeque<>();

    /** The first offsets of the micro-batches whose results have not been read. */
    final TreeSet<Long> missingOffsets = new TreeSet<>();

    /** The tables that have not been read. */
    final Deque<Long> tableIds = new ArrayDeque<>();

    boolean hasLease;
    boolean hasState;
  }

  BackupAdministrator(SimulatedCluster cluster) {
    this.cluster = cluster;
    current = new Backup();
  }

  int getCompletedCount() {
    return completedCount;
  }

  /** Makes the next calls now, and from then on at random intervals. */
  void makeCalls() {
    Backup backup = current;
    for (BackupLease lease : cluster.history.getState().getBackupLeases().listLeases()) {
      updateLease(
          lease.getToken(),
          lease.getToken() == backup.token ? Action.ACTION_RENEW : Action.ACTION_END,
          () -> {});
    }
    if (!backup.hasLease) {
      updateLease(backup.token, Action.ACTION_OPEN, () -> backup.hasLease = true);
    } else if (!backup.hasState) {
      BackupStateRequest request = BackupStateRequest.newBuilder().setToken(backup.token).build();
      this.<BackupState>startCall(
          (requests, call) -> requests.readState(request, call),
          state -> handleState(backup, state),
          status -> handleFailure(backup, status));
    } else if (!backup.tableIds.isEmpty()) {
      readTable(backup, backup.tableIds.getFirst());
    } else if (backup.reads.isEmpty()) {
      assertThat(backup.missingOffsets).isEmpty();
      completedCount++;
      current = new Backup();
    } else {
      readResults(backup, backup.reads.getFirst());
    }
    cluster.scheduler.schedule(cluster.random.nextLong(MAX_CALL_GAP_NANOS), this::makeCalls);
  }

  private void updateLease(long token, Action action, Runnable completion) {
    BackupLeaseRequest request =
        BackupLeaseRequest.newBuilder().setToken(token).setAction(action).build();
    this.<BackupLeaseResponse>startCall(
        (requests, call) -> requests.updateLease(request, call), _ -> completion.run(), _ -> {});
  }

  private void handleState(Backup backup, BackupState state) {
    MetadataSnapshot snapshot =
        Protobufs.parseMessage(MetadataSnapshot.parser(), state.getMetadata());
    verifyMetadata(snapshot, state, backup.acknowledgedBatch);
    if (backup.hasState) {
      return;
    }
    backup.hasState = true;
    backup.tableIds.addAll(state.getTableIdsList());
    cluster.history.getExpectedResults().getResultsFrom(state.getFirstOffset()).stream()
        .map(ResultBatch::getFirstOffset)
        .filter(_ -> state.getFirstOffset() < state.getEndOffset())
        .takeWhile(offset -> offset < state.getEndOffset())
        .forEach(backup.missingOffsets::add);
    for (SinkPair pair : state.getSinkPairsList()) {
      backup.reads.add(
          BackupResultsRequest.newBuilder()
              .setPosition(state.getPosition())
              .setSinkPair(pair.getNumber())
              .setFirstOffset(pair.getFirstOffset())
              .setEndOffset(pair.getEndOffset())
              .build());
    }
  }

  private void verifyMetadata(MetadataSnapshot snapshot, BackupState state, long minBatch) {
    ExpectedResults expected = cluster.history.getExpectedResults();
    MetadataState restored = MetadataState.fromSnapshot(snapshot);
    Checkpoint checkpoint = restored.getOrder().getCheckpoint();
    assertThat(checkpoint.getNextBatch())
        .isGreaterThan(minBatch)
        .isEqualTo(restored.getOrder().getNextBatch());
    assertThat(checkpoint.getNextOffset())
        .isEqualTo(state.getEndOffset())
        .isEqualTo(
            snapshot.getProducersMap().values().stream()
                .mapToLong(ProducerState::getCommittedSequence)
                .sum());
    if (checkpoint.getNextBatch() > 0) {
      assertThat(checkpoint.getModel())
          .isEqualTo(ByteString.copyFrom(expected.getModel(checkpoint.getNextBatch()).toBytes()));
    }
    long microBatchCount =
        expected.getResultsFrom(0).stream()
            .filter(batch -> batch.getFirstOffset() < state.getEndOffset())
            .count();
    assertThat(snapshot.getSavedModelsList())
        .filteredOn(model -> model.getReason() == Reason.REASON_AFTER_CHANGE)
        .hasSize((int) (checkpoint.getNextBatch() - microBatchCount));
    assertThat(state.getTableIdsList())
        .containsExactlyInAnyOrderElementsOf(TableChecker.listReferencedIds(restored));
    assertThat(restored.getBackupLeases().listLeases()).isEmpty();
    assertThat(restored.getSubscriptions().streamActive())
        .allMatch(subscription -> subscription.getPosition() >= state.getFirstOffset())
        .anyMatch(subscription -> subscription.getPosition() == state.getFirstOffset());
  }

  private void readResults(Backup backup, BackupResultsRequest request) {
    this.<BackupResults>startCall(
        (requests, call) -> requests.readResults(request, call),
        results -> {
          results.getBatchesList().forEach(bytes -> verifyBatch(backup, request, bytes));
          if (backup.reads.remove(request) && results.getNextOffset() < request.getEndOffset()) {
            backup.reads.add(request.toBuilder().setFirstOffset(results.getNextOffset()).build());
          }
        },
        status -> handleFailure(backup, status));
  }

  /** The simulation's tables fit one response. */
  private void readTable(Backup backup, long tableId) {
    BackupTableRequest request = BackupTableRequest.newBuilder().setTableId(tableId).build();
    this.<BackupTable>startCall(
        (requests, call) -> requests.readTable(request, call),
        table -> {
          assertThat(TableParts.isSnapshotOf(tableId, table.getContent())).isTrue();
          backup.tableIds.remove(tableId);
        },
        status -> handleFailure(backup, status));
  }

  private void handleFailure(Backup backup, Status status) {
    if (status.getCode() != Status.Code.UNAVAILABLE && backup.equals(current)) {
      // Only a small bound ends a lease that is renewed.
      assertThat(status.getCode()).isEqualTo(Status.Code.OUT_OF_RANGE);
      assertThat(cluster.config.settings().maxBacklogBytes())
          .isLessThan(Settings.DEFAULTS.maxBacklogBytes());
      current = new Backup();
    }
  }

  private void verifyBatch(Backup backup, BackupResultsRequest request, ByteString bytes) {
    ResultBatch batch = Protobufs.parseMessage(ResultBatch.parser(), bytes);
    assertThat(batch.getFirstOffset()).isLessThan(request.getEndOffset());
    if (cluster.history.getSinkPair(batch.getFirstOffset()) == request.getSinkPair()) {
      ResultBatch expected =
          cluster.history.getExpectedResults().getBatchAt(batch.getFirstOffset());
      assertThat(batch.getModelVersion()).isEqualTo(expected.getModelVersion());
      assertThat(batch.getPredictions()).isEqualTo(expected.getPredictions());
      backup.missingOffsets.remove(batch.getFirstOffset());
    }
  }

  private <T> void startCall(
      BiConsumer<BackupRequests, ClientCall<T>> method,
      Consumer<T> responseHandler,
      Consumer<Status> failureHandler) {
    ClientCall<T> call =
        new ClientCall<>(cluster, cluster.pickNode(NodeRole.SINK), responseHandler, failureHandler);
    call.sendToServer(SinkRole.class, role -> method.accept(role.getBackupRequests(), call));
  }
}
