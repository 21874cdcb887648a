package io.ecstream.server.sink;

import io.ecstream.config.Names;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.admin.CallGate;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.order.SkipHistory;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.metadata.subscriptions.SubscriptionErrors;
import io.ecstream.server.metadata.subscriptions.SubscriptionFilter;
import io.ecstream.server.metadata.subscriptions.SubscriptionProgress;
import io.ecstream.server.metadata.subscriptions.SubscriptionState;
import io.ecstream.server.results.ResultServer;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.runtime.ResponseStream;
import io.ecstream.server.wire.Command;
import io.grpc.Status;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;

/**
 * The calls of a subscriber. Each applies to the one subscription that the subscriber has opened,
 * and to no later one of that name. Every method runs on the role thread.
 */
public final class SubscriberRequests {
  private final MetadataReplica replica;
  private final ResultServer resultServer;

  SubscriberRequests(MetadataReplica replica, ResultServer resultServer) {
    this.replica = replica;
    this.resultServer = resultServer;
  }

  public void subscribe(
      SubscribeRequest request,
      ClientConnection connection,
      ResponseStream<SubscribeResponse> responses) {
    ResponseStream<SubscribeResponse> stream = new HistoryTokenStream(replica, responses);
    try {
      Names.validateName("subscription", request.getSubscription());
    } catch (IllegalArgumentException exception) {
      stream.close(Status.INVALID_ARGUMENT.withDescription(exception.getMessage()));
      return;
    }
    // A subscriber that switches sinks must not wait for a commit. Its token or filter_hash shows
    // that this replica, which may lag, has its subscription.
    if (isContinuation(request)
        && request.hasFirstOffset()
        && validateSubscribe(request, connection).isOk()) {
      resultServer.addFeed(request, request.getFirstOffset(), stream);
      recordOpening(request, connection);
      return;
    }
    replica.readCurrentState(
        stream::close,
        _ -> {
          Status status = validateSubscribe(request, connection);
          if (!status.isOk()) {
            stream.close(status);
            return;
          }
          recordOpening(request, connection);
          long position =
              findSubscription(request.getSubscription())
                  .orElseThrow()
                  .getProgress(request.getShardIndexesList())
                  .position();
          resultServer.addFeed(
              request, request.hasFirstOffset() ? request.getFirstOffset() : position, stream);
        });
  }

  public void commitPosition(
      CommitPositionRequest request,
      ClientConnection connection,
      Responder<Subscription> responder) {
    String name = request.getSubscription();
    if (!responder.validateRequest(() -> Names.validateName("subscription", name))) {
      return;
    }
    Optional<Long> token =
        request.hasExpectedCreationToken()
            ? Optional.of(request.getExpectedCreationToken())
            : connection.findToken(name);
    // This replica may lag. It can confirm the history of the offsets that it has, and only the
    // current state can show that a history is wrong.
    if (token.isPresent()
        && request.getNextOffset() <= replica.getState().getOrder().getNextOffset()
        && validateCommitHistory(request, connection).isOk()) {
      submitCommit(request, token.get(), responder);
      return;
    }
    CallGate.runUnlessCancelled(
        replica,
        responder,
        _ -> {
          Status status = validateCommitHistory(request, connection);
          if (!status.isOk()) {
            responder.fail(status);
          } else if (token.isEmpty() && hasCreationToken(name)) {
            // A client of 0.3.0 repeats the call at the other sink, from which it may be reading.
            responder.fail(
                Status.ABORTED.withDescription(
                    "expected_creation_token is absent, and this connection has not opened subscription '%s', so the commit may be meant for a deleted one; set it to the creation_token of the SubscribeResponse"
                        .formatted(name)));
          } else {
            submitCommit(request, token.orElse(0L), responder);
          }
        });
  }

  /** Without a token, the subscription is the first of its name: the configuration created it. */
  private boolean hasCreationToken(String name) {
    return findSubscription(name).filter(current -> current.getCreationToken() != 0).isPresent();
  }

  /** A restore closes every connection, so the results of an open one are of this history. */
  private Status validateCommitHistory(CommitPositionRequest request, ClientConnection connection) {
    Status status = validateHistoryToken(request.getHistoryToken());
    Optional<SubscriptionState> subscription = findSubscription(request.getSubscription());
    if (!status.isOk()
        || subscription.isEmpty()
        || connection.hasOpened(request.getSubscription())) {
      return status;
    }
    List<Integer> shardIndexes = request.getShardIndexesList();
    status = subscription.get().checkShards(shardIndexes, 0);
    return status.isOk()
        ? validateSkippedResults(
            subscription.get(), shardIndexes, request.getNextOffset(), request.getHistoryToken())
        : status;
  }

  /**
   * Verifies that a client which continues at {@code offset} has read this history's results from
   * the position on. The subscription's last commit and the valid {@code token} each prove that up
   * to their offset. Beyond both, it holds unless a restore or a skip of lost input may have
   * replaced results there.
   */
  private Status validateSkippedResults(
      SubscriptionState subscription, List<Integer> shardIndexes, long offset, HistoryToken token) {
    SubscriptionProgress progress = subscription.getProgress(shardIndexes);
    long position = progress.position();
    long verifiedOffset = Math.max(progress.committedOffset(), token.getEndOffset());
    SkipHistory skips = replica.getState().getSkips().getHistory();
    boolean mayBeReplaced =
        replica.getState().mayBeRestoredBetween(verifiedOffset, offset)
            || skips.divergesBetween(verifiedOffset, offset);
    if (offset <= position || !mayBeReplaced || skips.containsOffsets(verifiedOffset, offset)) {
      return Status.OK;
    }
    return Status.INVALID_ARGUMENT.withDescription(
        "offset %d is past the position %d of subscription '%s', and no history_token names the results between them, which differ if the cluster was restored from a backup; pass the token that was stored with the offset, or open the subscription at its position, or seek to skip those results"
            .formatted(offset, position, subscription.getName()));
  }

  private Status validateHistoryToken(HistoryToken token) {
    if (token.getEndOffset() == 0
        || replica
            .getState()
            .findResultToken(token.getEndOffset())
            .equals(OptionalLong.of(token.getResultToken()))) {
      return Status.OK;
    }
    return Status.INVALID_ARGUMENT.withDescription(
        "the cluster cannot confirm that its results below offset %d are those that history_token names, as after it was restored from a backup or skipped lost input; discard the stored results past the subscription's position, and open it at that position"
            .formatted(token.getEndOffset()));
  }

  private void submitCommit(
      CommitPositionRequest request, long creationToken, Responder<Subscription> responder) {
    replica.submitCommand(
        Command.newBuilder()
            .setCommitPosition(request.toBuilder().setExpectedCreationToken(creationToken)),
        outcome -> Outcome.completeCall(outcome, Subscription.class, responder));
  }

  /** A continuation keeps the token of the call that it continues. */
  private void recordOpening(SubscribeRequest request, ClientConnection connection) {
    String name = request.getSubscription();
    connection.recordOpening(
        name,
        findExpectedToken(request, connection).isEmpty()
            ? findSubscription(name).map(SubscriptionState::getCreationToken)
            : Optional.empty());
  }

  private Status validateSubscribe(SubscribeRequest request, ClientConnection connection) {
    String name = request.getSubscription();
    Status status = replica.getState().getSubscriptions().checkActive(name);
    if (!status.isOk()) {
      return status;
    }
    SubscriptionState current = findSubscription(name).orElseThrow();
    long token = current.getCreationToken();
    if (findExpectedToken(request, connection).orElse(token) != token) {
      return SubscriptionErrors.createReplacedStatus(name);
    }
    List<Integer> shardIndexes = request.getShardIndexesList();
    status = current.checkShards(shardIndexes, request.getReaderToken());
    if (!status.isOk()) {
      return status;
    }
    if (shardIndexes.size() > 1 && !request.hasFirstOffset()) {
      return Status.INVALID_ARGUMENT.withDescription(
          "a call with several shard_indexes needs first_offset, since their positions can differ");
    }
    SubscriptionFilter filter =
        replica.getState().getSubscriptions().createReader(request).filter();
    if (filter != null && !(request.getAcceptsFilteredResults() && request.getAcceptsTextIds())) {
      return Status.UNIMPLEMENTED.withDescription(
          "subscription '%s' has a stream filter or shards, and this subscriber did not set both accepts_filtered_results and accepts_text_ids; upgrade its client"
              .formatted(name));
    }
    if (request.hasFilterHash()
        && request.getFilterHash() != (filter == null ? 0 : filter.getHash())) {
      return SubscriptionErrors.createReplacedStatus(name);
    }
    if (isContinuation(request) && findExpectedToken(request, connection).isEmpty() && token != 0) {
      return Status.UNIMPLEMENTED.withDescription(
          "expected_creation_token is absent, and this connection has not opened subscription '%s', so the call may continue a deleted one; upgrade its client"
              .formatted(name));
    }
    Status historyStatus = validateHistoryToken(request.getHistoryToken());
    if (!historyStatus.isOk()) {
      return historyStatus;
    }
    long endOffset = replica.getState().getOrder().getNextOffset();
    if (Long.compareUnsigned(request.getFirstOffset(), endOffset) > 0) {
      return Status.OUT_OF_RANGE.withDescription(
          "first_offset %d is past the %d committed events"
              .formatted(request.getFirstOffset(), endOffset));
    }
    return request.getSeek()
        ? Status.OK
        : validateSkippedResults(
            current, shardIndexes, request.getFirstOffset(), request.getHistoryToken());
  }

  private Optional<SubscriptionState> findSubscription(String name) {
    return replica.getState().getSubscriptions().findSubscription(name);
  }

  private static Optional<Long> findExpectedToken(
      SubscribeRequest request, ClientConnection connection) {
    if (request.hasExpectedCreationToken()) {
      return Optional.of(request.getExpectedCreationToken());
    }
    return isContinuation(request)
        ? connection.findToken(request.getSubscription())
        : Optional.empty();
  }

  private static boolean isContinuation(SubscribeRequest request) {
    return request.hasExpectedCreationToken() || request.hasFilterHash();
  }
}
