package io.ecstream.server.simulation;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.ecstream.config.NodeRole;
import io.ecstream.protocol.StreamShards;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.DivideSubscriptionRequest;
import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.protocol.v1.OpenShardsRequest;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.Shard;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.verify.check.Invariant;
import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Reads some shards of a subscription with successive readers, each of which continues after the
 * last stored result. A replaced reader keeps running until it is fenced, and tries to commit
 * results that nobody has stored. No call is cancelled, so old attempts arrive at any time.
 */
final class ShardSubscriber {
  private static final long TICK_NANOS = 20_000_000;

  private final SimulatedCluster cluster;
  private final CreateSubscriptionRequest options;
  private final int shardCount;
  private final List<Integer> shardIndexes;
  private final List<Reader> replacedReaders = new ArrayList<>();

  /** The latest answer to the creation or the division. */
  private @Nullable Subscription subscription;

  private @Nullable Reader reader;

  /** Above that of {@code reader} while the next one opens the shards. */
  private long readerToken;

  private long durableOffset;
  private HistoryToken durableToken = HistoryToken.getDefaultInstance();
  private long committedOffset;
  private boolean mayReplaceReader = true;

  /** Divides the subscription if {@code options} has no shards. */
  ShardSubscriber(
      SimulatedCluster cluster,
      CreateSubscriptionRequest.Builder options,
      int shardCount,
      Integer... shardIndexes) {
    this.cluster = cluster;
    this.options = options.build();
    this.shardCount = shardCount;
    this.shardIndexes = List.of(shardIndexes);
    readerToken = cluster.random.nextLong(1, Long.MAX_VALUE / 2);
    runTick();
  }

  /** Returns whether every replaced reader is fenced, and the position has reached the end. */
  boolean isFinished() {
    long endOffset = cluster.history.getExpectedResults().getEndOffset();
    return reader != null
        && reader.nextOffset == endOffset
        && replacedReaders.isEmpty()
        && cluster
                .history
                .getState()
                .getSubscriptions()
                .findSubscription(options.getName())
                .orElseThrow()
                .getProgress(shardIndexes)
                .position()
            == endOffset;
  }

  void stopReplacingReaders() {
    mayReplaceReader = false;
  }

  private void runTick() {
    cluster.scheduler.schedule(TICK_NANOS, this::runTick);
    if (subscription == null) {
      callSink(
          (role, call) -> role.getRequests().createSubscription(options, call),
          this::recordSubscription,
          () -> false);
    } else if (subscription.getShardsCount() == 0) {
      divideSubscription(subscription.getCreationToken());
    } else if (reader == null || reader.token != readerToken) {
      openShards(readerToken);
    } else if (mayReplaceReader && cluster.random.nextInt(60) == 0) {
      readerToken++;
    } else if (durableOffset > committedOffset) {
      long offset = durableOffset;
      reader.commitPosition(offset, _ -> committedOffset = Math.max(committedOffset, offset));
    }
  }

  private void recordSubscription(Subscription response) {
    if (subscription == null || response.getShardsCount() > 0) {
      subscription = response;
    }
  }

  private void divideSubscription(long creationToken) {
    DivideSubscriptionRequest request =
        DivideSubscriptionRequest.newBuilder()
            .setSubscription(options.getName())
            .setShardCount(shardCount)
            .setExpectedCreationToken(creationToken)
            .build();
    callSink(
        (role, call) -> role.getRequests().getShardRequests().divideSubscription(request, call),
        this::recordSubscription,
        () -> false);
  }

  private void openShards(long token) {
    OpenShardsRequest request =
        OpenShardsRequest.newBuilder()
            .setSubscription(options.getName())
            .addAllShardIndexes(shardIndexes)
            .setReaderToken(token)
            .build();
    callSink(
        (role, call) -> role.getRequests().getShardRequests().openShards(request, call),
        response -> {
          if (reader == null || reader.token < token) {
            replaceReader(token, response);
          }
        },
        () -> token < readerToken);
  }

  private void replaceReader(long token, Subscription response) {
    if (reader == null) {
      Shard shard = response.getShards(shardIndexes.getFirst());
      durableOffset = shard.getPosition() - shard.getSkippedCount();
    } else {
      if (!reader.isFenced) {
        replacedReaders.add(reader);
      }
      reader.commitPosition(
          cluster.history.getExpectedResults().getEndOffset(),
          _ ->
              Invariant.RETENTION_FOLLOWS_POSITIONS.requireCondition(
                  false, () -> options.getName() + " accepted the commit of a fenced reader"));
    }
    reader = new Reader(token, response.getCreationToken());
  }

  private void callSink(
      BiConsumer<SinkRole, Responder<Subscription>> method,
      Consumer<Subscription> responseHandler,
      BooleanSupplier mayBeFenced) {
    ClientCall<Subscription> call =
        new ClientCall<>(
            cluster,
            cluster.pickNode(NodeRole.SINK),
            responseHandler,
            status -> {
              if (status.getCode() != Status.Code.UNAVAILABLE
                  && status.getCode() != Status.Code.ABORTED) {
                requireFencing(status, mayBeFenced.getAsBoolean());
              }
            });
    call.sendToServer(SinkRole.class, role -> method.accept(role, call));
  }

  private void requireFencing(Status status, boolean mayBeFenced) {
    Invariant.CLIENTS_SEE_NO_ERROR.requireCondition(
        mayBeFenced && status.getCode() == Status.Code.ALREADY_EXISTS,
        () -> "%s, shards %s, failed with %s".formatted(options.getName(), shardIndexes, status));
  }

  private boolean includesStream(String stream) {
    byte[] bytes = stream.getBytes(UTF_8);
    return (!options.hasFilter() || ResultRow.matchesFilter(options.getFilter(), stream))
        && shardIndexes.contains(StreamShards.computeShard(bytes, bytes.length, shardCount));
  }

  private final class Reader implements SimulatedReceiver.Reader {
    final long token;
    final long creationToken;
    final SimulatedReceiver receiver;
    long nextOffset = durableOffset;
    boolean isFenced;

    Reader(long token, long creationToken) {
      this.token = token;
      this.creationToken = creationToken;
      receiver =
          new SimulatedReceiver(
              cluster,
              SubscribeRequest.newBuilder()
                  .setSubscription(options.getName())
                  .addAllShardIndexes(shardIndexes)
                  .setReaderToken(token)
                  .setFirstOffset(nextOffset)
                  .setHistoryToken(durableToken)
                  .build(),
              this);
    }

    void commitPosition(long offset, Consumer<Subscription> responseHandler) {
      CommitPositionRequest request =
          CommitPositionRequest.newBuilder()
              .setSubscription(options.getName())
              .addAllShardIndexes(shardIndexes)
              .setReaderToken(token)
              .setNextOffset(offset)
              .setHistoryToken(createHistoryToken(offset))
              .setExpectedCreationToken(creationToken)
              .build();
      callSink(
          (role, call) ->
              role.getSubscriberRequests().commitPosition(request, new ClientConnection(), call),
          responseHandler,
          () -> token < readerToken);
    }

    @Override
    public void onAccepted(long firstOffset) {}

    @Override
    public void onResults(List<ResultBatch> runs, long endOffset) {
      List<ResultRow> actual = runs.stream().flatMap(ResultRow::streamRows).toList();
      List<ResultRow> expected =
          ResultRow.listExpectedRows(
              cluster, nextOffset, endOffset, ShardSubscriber.this::includesStream);
      Invariant.RESULTS_MATCH_EVENTS.requireCondition(
          actual.equals(expected),
          () ->
              "%s, shards %s, got %s, expected %s"
                  .formatted(options.getName(), shardIndexes, actual, expected));
      if (equals(reader) && !actual.isEmpty()) {
        durableOffset = actual.getLast().offset() + 1;
        durableToken = receiver.getHistoryToken();
      }
      nextOffset = endOffset;
    }

    @Override
    public void onStopped(Status status) {
      requireFencing(status, token < readerToken);
      isFenced = true;
      replacedReaders.remove(this);
    }

    /**
     * A replaced reader commits past its results, so it gets a token from the cluster's history.
     */
    private HistoryToken createHistoryToken(long offset) {
      if (offset <= durableOffset) {
        return durableToken;
      }
      return HistoryToken.newBuilder()
          .setEndOffset(offset)
          .setResultToken(cluster.history.getState().findResultToken(offset).orElseThrow())
          .build();
    }
  }
}
