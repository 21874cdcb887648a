package io.ecstream.server.backup;

import com.google.protobuf.ByteString;
import io.ecstream.config.ClusterConfig;
import io.ecstream.config.NodeConfig;
import io.ecstream.protocol.v1.BackupState;
import io.ecstream.protocol.v1.BackupStateRequest;
import io.ecstream.protocol.v1.Member;
import io.ecstream.protocol.v1.SinkPair;
import io.ecstream.server.admin.CallGate;
import io.ecstream.server.membership.ClusterView;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.RestorePoint;
import io.ecstream.server.metadata.TableRules;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.members.SinkPairTable;
import io.ecstream.server.metadata.models.TableRegistry;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.metadata.subscriptions.BackupLeases;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.scoring.ModelCodec;
import io.ecstream.server.tables.SinkTables;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.MetadataSnapshot;
import io.ecstream.server.wire.RetainBackupTables;
import io.ecstream.server.wire.SinkPairState;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.Objects;
import java.util.Set;

/**
 * Answers a call with the metadata after one entry of the log, and the model after exactly the
 * micro-batches of that metadata. The sink takes the snapshot at once, and then ends a step of its
 * scoring at {@link #getStopBatch}, which yields the checkpoint there. If it adopts a later
 * checkpoint of another sink instead, the call fails, and the client repeats it for a later entry.
 */
final class StateRequests {
  private record WaitingCall(
      MetadataSnapshot snapshot,
      HistoryPosition position,
      long endBatch,
      long leaseToken,
      Responder<BackupState> responder) {}

  private final Environment environment;
  private final MetadataReplica replica;
  private final ClusterView view;
  private final SinkTables tables;

  /** By ascending {@code endBatch}. */
  private final Deque<WaitingCall> waitingCalls = new ArrayDeque<>();

  StateRequests(
      Environment environment, MetadataReplica replica, ClusterView view, SinkTables tables) {
    this.tables = tables;
    this.environment = environment;
    this.replica = replica;
    this.view = view;
  }

  void readState(BackupStateRequest request, Responder<BackupState> responder) {
    CallGate.runUnlessCancelled(
        replica,
        responder,
        state -> {
          waitingCalls.addLast(
              new WaitingCall(
                  state.toSnapshot(),
                  BackupPositions.createPosition(state),
                  state.getOrder().getNextBatch(),
                  request.getToken(),
                  responder));
          if (waitingCalls.size() > BackupLeases.MAX_LEASE_COUNT) {
            failFirstCall(Status.UNAVAILABLE.withDescription("too many backups wait for scoring"));
          }
        });
  }

  long getStopBatch() {
    return waitingCalls.isEmpty() ? Long.MAX_VALUE : waitingCalls.getFirst().endBatch();
  }

  void poll(Checkpoint latest) {
    while (!waitingCalls.isEmpty()) {
      WaitingCall call = waitingCalls.getFirst();
      if (call.responder().isCancelled()) {
        failFirstCall(Status.CANCELLED);
      } else if (latest.getNextBatch() > call.endBatch()) {
        failFirstCall(
            Status.UNAVAILABLE.withDescription("another sink has scored the backup's entry"));
      } else if (latest.getNextBatch() == call.endBatch()) {
        waitingCalls.removeFirst();
        retainTables(call, tables.checkpoints().omitUnavailableVersions(latest));
      } else {
        return;
      }
    }
  }

  void failWaitingCalls(Status status) {
    while (!waitingCalls.isEmpty()) {
      failFirstCall(status);
    }
  }

  private void failFirstCall(Status status) {
    waitingCalls.removeFirst().responder().fail(status);
  }

  /** Has the backup's lease retain its tables, if there are any, and then answers the call. */
  private void retainTables(WaitingCall call, Checkpoint checkpoint) {
    MetadataState state = replica.getState();
    List<ByteString> models =
        TableRules.streamModels(checkpoint, state.getOrder().getCheckpoint()).toList();
    Set<Long> ids = TableRegistry.listTableIds(models.stream());
    if (ids.isEmpty() && state.getTables().listTables().isEmpty()) {
      replica.readCurrentState(
          call.responder()::fail, current -> answerCall(call, checkpoint, current));
      return;
    }
    RetainBackupTables.Builder command =
        RetainBackupTables.newBuilder().setToken(call.leaseToken()).addAllTableIds(ids);
    tables
        .commands()
        .submitCommand(
            models,
            Command.newBuilder().setRetainBackupTables(command),
            outcome -> {
              if (outcome instanceof Outcome.Failed failed) {
                call.responder().fail(failed.status());
              } else {
                answerCall(call, checkpoint, replica.getState());
              }
            });
  }

  /** {@code current} was read after {@code checkpoint} was computed. */
  private void answerCall(WaitingCall call, Checkpoint checkpoint, MetadataState current) {
    Status status = BackupPositions.checkPosition(current, call.position());
    if (!status.isOk()) {
      call.responder().fail(status);
      return;
    }
    RestorePoint point =
        new RestorePoint(
            call.snapshot(),
            checkpoint,
            current.getOrder().getCheckpoint(),
            current.getModelHistory().listModels().stream()
                .filter(saved -> !current.getTables().isLost(saved.getState().getModel()))
                .toList());
    Set<Long> retainedIds = current.getBackupLeases().listTableIds(call.leaseToken());
    long segmentToken = environment.getRandom().nextLong() | 1;
    long timeMillis = environment.getUnixTimeMillis();
    long modelVersion =
        ModelCodec.readModel(checkpoint, replica.getJobs().getLearner(0)).getVersion();
    ClusterConfig config = view.getConfig();
    environment.compute(
        () ->
            describeState(point.createState(segmentToken, timeMillis), config)
                .setPosition(call.position().toByteString())
                .setModelVersion(modelVersion)
                .build(),
        state -> {
          if (retainedIds.containsAll(state.getTableIdsList())) {
            call.responder().respond(state);
          } else {
            call.responder()
                .fail(
                    Status.UNAVAILABLE.withDescription(
                        "the model history changed during the call"));
          }
        });
  }

  private static BackupState.Builder describeState(MetadataState state, ClusterConfig config) {
    long firstOffset = state.getSubscriptions().getRetainedOffset();
    long endOffset = state.getOrder().getNextOffset();
    BackupState.Builder description =
        BackupState.newBuilder()
            .setMetadata(state.toSnapshot().toByteString())
            .setFirstOffset(firstOffset)
            .setEndOffset(endOffset)
            .setJobFingerprint(state.getDefinition().getJobFingerprint());
    state.getTables().listTables().forEach(table -> description.addTableIds(table.getId()));
    for (Member member : state.getMembers().getMembership().getMembersList()) {
      description.addMemberIds(member.getId());
    }
    for (SinkPairState pair : state.getSinkPairs().listPairs()) {
      SinkPair.Builder range =
          SinkPair.newBuilder()
              .setNumber(pair.getNumber())
              .setFirstOffset(Math.max(firstOffset, pair.getFirstOffset()))
              .setEndOffset(SinkPairTable.limitOffset(pair, endOffset));
      if (pair.hasFirstOffset() && range.getFirstOffset() < range.getEndOffset()) {
        for (NodeConfig node : config.nodes()) {
          if (pair.getSinkIdsList().contains(node.id())) {
            range.addAddresses(Objects.requireNonNullElse(node.apiAddress(), node.address()));
          }
        }
        description.addSinkPairs(range);
      }
    }
    return description;
  }
}
