package io.ecstream.server.backup;

import com.google.protobuf.ByteString;
import com.google.protobuf.InvalidProtocolBufferException;
import io.ecstream.protocol.v1.BackupLeaseRequest;
import io.ecstream.protocol.v1.BackupLeaseResponse;
import io.ecstream.protocol.v1.BackupResults;
import io.ecstream.protocol.v1.BackupResultsRequest;
import io.ecstream.protocol.v1.BackupState;
import io.ecstream.protocol.v1.BackupStateRequest;
import io.ecstream.protocol.v1.BackupTable;
import io.ecstream.protocol.v1.BackupTableRequest;
import io.ecstream.server.membership.ClusterView;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.results.ResultStore;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.tables.SinkTables;
import io.ecstream.server.tables.TableHolder;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.HistoryPosition;
import io.ecstream.server.wire.SinkPairState;
import io.grpc.Status;
import java.util.Optional;

/**
 * The calls of an online backup, whose order backups.proto describes. A sink keeps nothing between
 * two calls, so each can go to another sink. Every method runs on the role thread.
 */
public final class BackupRequests {
  private static final int MAX_TABLE_PART_BYTES = 1 << 20;

  private final String sinkId;
  private final MetadataReplica replica;
  private final ResultStore store;
  private final TableHolder tables;
  private final LeaseRequests leases;
  private final StateRequests states;

  public BackupRequests(
      Environment environment,
      MetadataReplica replica,
      ClusterView view,
      ResultStore store,
      SinkTables tables) {
    this.tables = tables.holder();
    sinkId = environment.getNodeId();
    this.replica = replica;
    this.store = store;
    leases = new LeaseRequests(replica);
    states = new StateRequests(environment, replica, view, tables);
  }

  public void updateLease(BackupLeaseRequest request, Responder<BackupLeaseResponse> responder) {
    leases.updateLease(request, responder);
  }

  public void readState(BackupStateRequest request, Responder<BackupState> responder) {
    states.readState(request, responder);
  }

  public void readTable(BackupTableRequest request, Responder<BackupTable> responder) {
    replica.readCurrentState(
        responder::fail,
        state -> {
          if (state.getTables().findTable(request.getTableId()) == null) {
            responder.fail(
                Status.OUT_OF_RANGE.withDescription(
                    "hashed weights of the backup are released, because it was suspended or fell behind the subscribers; repeat the backup"));
          } else {
            tables.readSnapshot(
                request.getTableId(), snapshot -> answerTableRead(request, snapshot, responder));
          }
        });
  }

  private static void answerTableRead(
      BackupTableRequest request, Optional<ByteString> snapshot, Responder<BackupTable> responder) {
    if (snapshot.isEmpty()) {
      responder.fail(
          Status.UNAVAILABLE.withDescription("no node that has these hashed weights answers"));
      return;
    }
    int totalBytes = snapshot.get().size();
    long offset = Integer.toUnsignedLong(request.getOffset());
    if (offset >= totalBytes) {
      responder.fail(
          Status.INVALID_ARGUMENT.withDescription(
              "offset is %d, but the table has %d bytes".formatted(offset, totalBytes)));
      return;
    }
    responder.respond(
        BackupTable.newBuilder()
            .setTableId(request.getTableId())
            .setTotalBytes(totalBytes)
            .setContent(
                snapshot
                    .get()
                    .substring(
                        (int) offset, (int) Math.min(totalBytes, offset + MAX_TABLE_PART_BYTES)))
            .build());
  }

  public void readResults(BackupResultsRequest request, Responder<BackupResults> responder) {
    Status status = checkReadable(request);
    if (!status.isOk()) {
      responder.fail(status);
      return;
    }
    store.readResults(
        request.getFirstOffset(),
        request.getEndOffset(),
        batches -> {
          if (batches.isEmpty()) {
            responder.fail(
                Status.UNAVAILABLE.withDescription(
                    "the result at offset %d is not scored yet, or is missing on this sink"
                        .formatted(request.getFirstOffset())));
            return;
          }
          BackupResults.Builder results =
              BackupResults.newBuilder()
                  .setSinkPair(request.getSinkPair())
                  .setNextOffset(ResultStore.getEndOffset(batches.getLast()));
          batches.forEach(batch -> results.addBatches(batch.toByteString()));
          responder.respond(results.build());
        });
  }

  /** Returns the micro-batch before which the sink's next step of scoring must end. */
  public long getStopBatch() {
    return states.getStopBatch();
  }

  /** Call after each step of scoring, with the sink's checkpoint. */
  public void poll(Checkpoint latest, long nowNanos) {
    states.poll(latest);
    leases.poll(nowNanos);
  }

  /** Ends the calls that wait for scoring with {@code status}. */
  public void failWaitingCalls(Status status) {
    states.failWaitingCalls(status);
  }

  private Status checkReadable(BackupResultsRequest request) {
    MetadataState state = replica.getState();
    SinkPairState pair = state.getSinkPairs().findPairOf(sinkId);
    // Until the session is open, the stored results are not known to belong to this history.
    if (!replica.isSessionOpen() || pair == null || pair.getNumber() != request.getSinkPair()) {
      return Status.UNAVAILABLE.withDescription(
          "this sink does not serve pair " + request.getSinkPair());
    }
    Status status;
    try {
      status =
          BackupPositions.checkPosition(state, HistoryPosition.parseFrom(request.getPosition()));
    } catch (InvalidProtocolBufferException e) {
      return Status.INVALID_ARGUMENT.withDescription("position is not that of a BackupState");
    }
    return !status.isOk()
            || request.getFirstOffset() >= state.getSubscriptions().getRetainedOffset()
        ? status
        : Status.OUT_OF_RANGE.withDescription(
            "the result at offset %d is released, because the backup was suspended or fell behind the subscribers by a quarter of the backlog's limit; repeat the backup, to a faster disk if it fails again"
                .formatted(request.getFirstOffset()));
  }
}
