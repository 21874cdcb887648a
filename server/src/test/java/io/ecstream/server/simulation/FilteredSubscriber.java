package io.ecstream.server.simulation;

import com.google.protobuf.ByteString;
import io.ecstream.config.NodeRole;
import io.ecstream.protocol.Columns;
import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.EventView;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.FilteredResults;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.StreamFilter;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.metadata.SubscriptionState;
import io.ecstream.server.results.ResultStore;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.verify.check.Invariant;
import io.grpc.Status;
import java.nio.LongBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * Creates and reads a subscription with a filter, and compares each response with the matching rows
 * of the reference run. It commits, and reopens at, only the offset after its last result.
 */
final class FilteredSubscriber {
  private static final long TICK_NANOS = 20_000_000;
  private static final long INACTIVITY_TIMEOUT_NANOS = 100_000_000;

  private record Row(
      long offset,
      long batch,
      long modelVersion,
      String stream,
      String id,
      double label,
      double servedPrediction,
      long predictionBits) {}

  private final SimulatedCluster cluster;
  private final CreateSubscriptionRequest options;
  private final SubscribeRequest.Builder request;
  private SimulatedNode sink;
  private @Nullable ClientCall<SubscribeResponse> call;
  private long durableOffset;
  private long committedOffset;
  private long lastHealthyNanos;
  private boolean isReading = true;
  private boolean mayPause;
  private boolean isExpired;

  FilteredSubscriber(
      SimulatedCluster cluster, String name, StreamFilter.Builder filter, long maxLag) {
    this.cluster = cluster;
    options =
        CreateSubscriptionRequest.newBuilder()
            .setName(name)
            .setFilter(filter)
            .setMaxLag(maxLag)
            .setStartAtEnd(maxLag > 0)
            .build();
    request =
        SubscribeRequest.newBuilder()
            .setSubscription(name)
            .setAcceptsFilteredResults(true)
            .setAcceptsTextIds(true);
    mayPause = maxLag > 0;
    sink = cluster.pickNode(NodeRole.SINK);
    runTick();
  }

  /**
   * Returns whether it was told of its expiry, or the position has reached the end of the order.
   */
  boolean isFinished() {
    long endOffset = cluster.history.getExpectedResults().getEndOffset();
    return isExpired
        || (request.hasFirstOffset()
            && request.getFirstOffset() == endOffset
            && getSubscription().getPosition() == endOffset);
  }

  /** Reads from now on, so that a pause of its own does not count toward a time limit. */
  void stopPausing() {
    mayPause = false;
    if (!isReading && call != null) {
      isReading = true;
      call.setClientReading(true);
    }
  }

  private void runTick() {
    if (isExpired) {
      return;
    }
    cluster.scheduler.schedule(TICK_NANOS, this::runTick);
    if (!request.hasFirstOffset()) {
      createSubscription();
      return;
    }
    if (mayPause && call != null && cluster.random.nextInt(40) == 0) {
      isReading = !isReading;
      call.setClientReading(isReading);
    }
    if (isReading
        && cluster.scheduler.getNowNanos() - lastHealthyNanos > INACTIVITY_TIMEOUT_NANOS) {
      switchSink();
    }
    if (isReading && durableOffset > committedOffset) {
      commitPosition();
    }
  }

  private void createSubscription() {
    ClientCall<Subscription> creation =
        new ClientCall<>(
            cluster,
            cluster.pickNode(NodeRole.SINK),
            response -> {
              if (!request.hasFirstOffset()) {
                durableOffset = response.getPosition() - response.getSkippedCount();
                request.setFirstOffset(durableOffset);
              }
            },
            this::handleFailure);
    creation.sendToServer(
        SinkRole.class, role -> role.getRequests().createSubscription(options, creation));
  }

  private void switchSink() {
    if (call != null) {
      call.cancel();
    }
    sink = cluster.getNextNode(sink);
    lastHealthyNanos = cluster.scheduler.getNowNanos();
    if (cluster.random.nextInt(4) == 0) {
      request.setFirstOffset(durableOffset);
    }
    SubscribeRequest message = request.build();
    ClientCall<SubscribeResponse> newCall =
        new ClientCall<>(cluster, sink, this::handleResponse, this::handleFailure);
    newCall.sendToServer(
        SinkRole.class,
        role -> role.getSubscriberRequests().subscribe(message, new ClientConnection(), newCall));
    call = newCall;
  }

  private void commitPosition() {
    CommitPositionRequest message =
        CommitPositionRequest.newBuilder()
            .setSubscription(options.getName())
            .setNextOffset(durableOffset)
            .build();
    ClientCall<Subscription> commit =
        new ClientCall<>(
            cluster,
            sink,
            _ -> committedOffset = Math.max(committedOffset, message.getNextOffset()),
            this::handleFailure);
    commit.sendToServer(
        SinkRole.class,
        role ->
            role.getSubscriberRequests().commitPosition(message, new ClientConnection(), commit));
  }

  private void handleResponse(SubscribeResponse response) {
    if (response.getIsHealthy()) {
      lastHealthyNanos = cluster.scheduler.getNowNanos();
    }
    FilteredResults results = response.getFiltered();
    Invariant.OFFSETS_ARE_CONSECUTIVE.requireCondition(
        results.getStartOffset() == request.getFirstOffset() && response.getBatchesCount() == 0,
        () ->
            "%s got start_offset %d, expected %d"
                .formatted(options.getName(), results.getStartOffset(), request.getFirstOffset()));
    List<Row> actual = decodeRows(results);
    List<Row> expected = listExpectedRows(results.getStartOffset(), response.getNextOffset());
    Invariant.RESULTS_MATCH_EVENTS.requireCondition(
        actual.equals(expected),
        () -> "%s got %s, expected %s".formatted(options.getName(), actual, expected));
    request.setFirstOffset(response.getNextOffset()).setFilterHash(results.getFilterHash());
    if (!actual.isEmpty()) {
      durableOffset = actual.getLast().offset() + 1;
    }
  }

  private void handleFailure(Status status) {
    if (status.getCode() != Status.Code.UNAVAILABLE) {
      long lag =
          cluster.history.getState().getOrder().getCheckpoint().getNextOffset()
              - getSubscription().getPosition();
      Invariant.CLIENTS_SEE_NO_ERROR.requireCondition(
          options.getMaxLag() > 0
              && lag > options.getMaxLag()
              && String.valueOf(status.getDescription()).contains("expired"),
          () -> options.getName() + " failed with " + status);
      isExpired = true;
    }
  }

  private SubscriptionState getSubscription() {
    return cluster
        .history
        .getState()
        .getSubscriptions()
        .findSubscription(options.getName())
        .orElseThrow();
  }

  private List<Row> listExpectedRows(long startOffset, long endOffset) {
    List<Row> rows = new ArrayList<>();
    long offset = startOffset;
    while (offset < endOffset) {
      ResultBatch batch = cluster.history.getExpectedResults().getBatchAt(offset);
      EventView events = new EventView(batch.getEvents());
      for (; offset < Math.min(endOffset, ResultStore.getEndOffset(batch)); offset++) {
        int row = (int) (offset - batch.getFirstOffset());
        String stream = events.getStream(row);
        if (options.getFilter().getNamesList().contains(stream)
            || options.getFilter().getPrefixesList().stream().anyMatch(stream::startsWith)) {
          rows.add(readRow(batch, events, row, offset, batch.getBatch(), batch.getModelVersion()));
        }
      }
    }
    return rows;
  }

  private static List<Row> decodeRows(FilteredResults results) {
    if (!results.hasRows()) {
      return List.of();
    }
    int rowCount = Columns.countResults(results.getRows());
    LongBuffer offsets = unpackIntegers(results.getOffsets(), rowCount);
    LongBuffer batches = unpackIntegers(results.getBatches(), rowCount);
    LongBuffer versions = unpackIntegers(results.getModelVersions(), rowCount);
    EventView events = new EventView(results.getRows().getEvents());
    return IntStream.range(0, rowCount)
        .mapToObj(
            row ->
                readRow(
                    results.getRows(),
                    events,
                    row,
                    offsets.get(row),
                    batches.get(row),
                    versions.get(row)))
        .toList();
  }

  private static LongBuffer unpackIntegers(ByteString packed, int rowCount) {
    return Columns.viewColumn(EventPacker.unpackIntegers(packed, rowCount)).asLongBuffer();
  }

  private static Row readRow(
      ResultBatch rows, EventView events, int row, long offset, long batch, long modelVersion) {
    return new Row(
        offset,
        batch,
        modelVersion,
        events.getStream(row),
        events.formatId(row),
        events.getLabel(row),
        events.getServedPrediction(row),
        Columns.viewColumn(rows.getPredictions()).getLong(row * Long.BYTES));
  }
}
