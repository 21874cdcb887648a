package io.ecstream.client;

import com.google.protobuf.ByteString;
import io.ecstream.protocol.v1.AdminGrpc;
import io.ecstream.protocol.v1.BackupLeaseRequest;
import io.ecstream.protocol.v1.BackupLeaseRequest.Action;
import io.ecstream.protocol.v1.BackupResults;
import io.ecstream.protocol.v1.BackupResultsRequest;
import io.ecstream.protocol.v1.BackupState;
import io.ecstream.protocol.v1.BackupStateRequest;
import io.ecstream.protocol.v1.BackupTable;
import io.ecstream.protocol.v1.BackupTableRequest;
import io.ecstream.protocol.v1.SinkPair;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Reads one consistent backup of a running cluster, for {@code ecstream cluster backup}. Call
 * {@link #readState} once, {@link #readTable} for each of its tables, and then {@link #readResults}
 * until it returns empty. Each call fails over to another sink. Not thread-safe.
 */
public final class BackupReader implements AutoCloseable {
  private static final long RENEWAL_INTERVAL_MILLIS = 1_000;

  /** The cluster ends the lease by itself if this does not suffice. */
  private static final Duration END_TIMEOUT = Duration.ofSeconds(3);

  /** The part of one pair's results that is still to be read. */
  private static final class PairCursor {
    final NodeChannels channels;
    final UnaryCaller caller;
    final BackupResultsRequest.Builder request;

    PairCursor(ClientConfig config, BackupState state, SinkPair pair) {
      // The pair may be leaving, and then ListSinks omits it.
      channels = new NodeChannels("sink", pair.getAddressesList(), config);
      caller = new UnaryCaller(channels, config.timeout(), 0);
      request =
          BackupResultsRequest.newBuilder()
              .setPosition(state.getPosition())
              .setSinkPair(pair.getNumber())
              .setFirstOffset(pair.getFirstOffset())
              .setEndOffset(pair.getEndOffset());
    }
  }

  private final ClientConfig config;
  private final NodeChannels channels;
  private final UnaryCaller caller;
  private final long token = UnaryCaller.createToken();
  private final List<PairCursor> cursors = new ArrayList<>();
  private boolean hasLease;

  /** No result below this offset remains to be read. The I/O thread reads it. */
  private volatile long nextOffset;

  /** Confined to the I/O thread. */
  private CompletableFuture<?> renewal = CompletableFuture.completedFuture(null);

  public BackupReader(ClientConfig config) {
    this.config = config;
    channels = new NodeChannels("sink", config.sinkAddresses(), config);
    caller = new UnaryCaller(channels, config.timeout(), 0);
    SinkWatcher.startWatching(channels, channels::setNodes);
  }

  /**
   * Returns a state that has every event that was acknowledged before this call.
   *
   * @param scoringTimeout how long to wait until those events are scored
   */
  public BackupState readState(Duration scoringTimeout) throws InterruptedException {
    caller.callMethod(AdminGrpc.getUpdateBackupLeaseMethod(), createRequest(Action.ACTION_OPEN));
    hasLease = true;
    channels.schedulePeriodically(this::renewLease, RENEWAL_INTERVAL_MILLIS);
    BackupState state;
    try {
      state =
          new UnaryCaller(channels, scoringTimeout, 0)
              .callBulkMethod(
                  AdminGrpc.getReadBackupStateMethod(),
                  BackupStateRequest.newBuilder().setToken(token).build());
    } catch (UnknownOutcomeException e) {
      throw new ClientException(
          "no backup was taken: no sink scored the acknowledged events and stored their model within %d s; check that the processors and sinks are running, and that the disks have space. The last error: %s"
              .formatted(scoringTimeout.toSeconds(), e.getMessage()));
    }
    for (SinkPair pair : state.getSinkPairsList()) {
      cursors.add(new PairCursor(config, state, pair));
    }
    return state;
  }

  /** Returns a whole table of hashed weights. */
  public BackupTable readTable(long tableId) throws InterruptedException {
    BackupTableRequest.Builder request = BackupTableRequest.newBuilder().setTableId(tableId);
    ByteString content = ByteString.EMPTY;
    BackupTable part;
    do {
      part =
          caller.callBulkMethod(
              AdminGrpc.getReadBackupTableMethod(), request.setOffset(content.size()).build());
      content = content.concat(part.getContent());
    } while (content.size() < part.getTotalBytes());
    return part.toBuilder().setContent(content).build();
  }

  /** Returns the next results of the pair that is furthest behind, or empty after the last. */
  public Optional<BackupResults> readResults() throws InterruptedException {
    Optional<PairCursor> next =
        cursors.stream()
            .filter(cursor -> cursor.request.getFirstOffset() < cursor.request.getEndOffset())
            .min(Comparator.comparingLong(cursor -> cursor.request.getFirstOffset()));
    if (next.isEmpty()) {
      return Optional.empty();
    }
    PairCursor cursor = next.get();
    nextOffset = cursor.request.getFirstOffset();
    BackupResults results =
        cursor.caller.callBulkMethod(
            AdminGrpc.getReadBackupResultsMethod(), cursor.request.build());
    cursor.request.setFirstOffset(results.getNextOffset());
    return Optional.of(results);
  }

  /** Lets the cluster release the results that it has retained for this backup. */
  @Override
  public void close() {
    if (hasLease) {
      hasLease = false;
      new UnaryCaller(channels, END_TIMEOUT, 0)
          .callMethodAsync(AdminGrpc.getUpdateBackupLeaseMethod(), createRequest(Action.ACTION_END))
          .handle((response, failure) -> response)
          .join();
    }
    cursors.forEach(cursor -> cursor.channels.close());
    channels.close();
  }

  /** A failure needs no handling: if the lease has ended, a read of released results fails. */
  private void renewLease() {
    if (renewal.isDone()) {
      renewal =
          caller.callMethodAsync(
              AdminGrpc.getUpdateBackupLeaseMethod(), createRequest(Action.ACTION_RENEW));
    }
  }

  private BackupLeaseRequest createRequest(Action action) {
    return BackupLeaseRequest.newBuilder()
        .setToken(token)
        .setAction(action)
        .setNextOffset(nextOffset)
        .build();
  }
}
