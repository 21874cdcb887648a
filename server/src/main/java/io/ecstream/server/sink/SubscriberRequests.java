package io.ecstream.server.sink;

import io.ecstream.config.Names;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.HistoryToken;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.admin.CallGate;
import io.ecstream.server.metadata.HistoryDivergence;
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
    Optional<SubscriptionState> subscription = findSubscription(request.getSubscription());
    List<Integer> shardIndexes = request.getShardIndexesList();
    if (subscription.isEmpty()) {
      return isCurrentHistory(request.getHistoryToken())
          ? Status.OK
          : SubscriptionErrors.createNotFoundStatus(request.getSubscription());
    }
    boolean hasOpened = connection.hasOpened(request.getSubscription());
    if (hasOpened && isCurrentHistory(request.getHistoryToken())) {
      return Status.OK;
    }
    Status status = subscription.get().checkShards(shardIndexes, 0);
    if (!status.isOk()) {
      return status;
    }
    SubscriptionProgress progress = subscription.get().getProgress(shardIndexes);
    HistoryToken token = request.getHistoryToken();
    return isCurrentHistory(token)
        ? validateSkippedResults(
            request.getSubscription(),
            progress,
            request.getNextOffset(),
            token,
            /* isReading= */ true)
        : createDivergedStatus(token, progress);
  }

  /**
   * Verifies that a client which continues at {@code offset} has read this history's results. The
   * valid {@code token} proves that up to its offset. Beyond, it holds unless a restore or a skip
   * of lost input may have replaced results there.
   *
   * @param isReading the client has been reading this subscription, so its last commit proves as
   *     much as a token. An offset that a client has stored may be older than that commit
   */
  private Status validateSkippedResults(
      String name,
      SubscriptionProgress progress,
      long offset,
      HistoryToken token,
      boolean isReading) {
    long position = progress.position();
    long lastCommit = progress.committedOffset();
    long verifiedOffset =
        Math.max(isReading || offset <= position ? lastCommit : 0, token.getEndOffset());
    long firstReadOffset = Math.max(lastCommit, verifiedOffset);
    SkipHistory skips = replica.getState().getSkips().getHistory();
    // The cluster advances a filter's position, also past the offsets of discarded results. It does
    // so between any reader's calls too, so only a recorded restore refuses an offset below it.
    boolean isStoredOffset =
        offset > position
            || (token.getEndOffset() == 0
                && !isReading
                && offset > lastCommit
                && offset < position);
    boolean mayBeRestored =
        offset > position
            ? replica.getState().mayBeRestoredBetween(verifiedOffset, offset)
            : replica.getState().hasRestoreBetween(verifiedOffset, offset);
    boolean mayBeReplaced = mayBeRestored || skips.divergesBetween(firstReadOffset, offset);
    if (!isStoredOffset || !mayBeReplaced || skips.containsOffsets(firstReadOffset, offset)) {
      return Status.OK;
    }
    return Status.INVALID_ARGUMENT.withDescription(
        "offset %1$d is past the last commit %2$d of subscription '%3$s', and no history_token names the results below it, which differ if the cluster was restored from a backup; pass the token that was stored with the offset, or discard the stored results from offset %2$d on and open the subscription there, or seek to skip those results"
            .formatted(offset, lastCommit, name));
  }

  private boolean isCurrentHistory(HistoryToken token) {
    return token.getEndOffset() == 0
        || replica
            .getState()
            .findResultToken(token.getEndOffset())
            .equals(OptionalLong.of(token.getResultToken()));
  }

  private Status createDivergedStatus(HistoryToken token, SubscriptionProgress progress) {
    long lastCommit = progress.committedOffset();
    OptionalLong divergence = HistoryDivergence.findOffset(replica.getState(), token);
    long discardedOffset = Math.min(divergence.orElse(lastCommit), lastCommit);
    return Status.INVALID_ARGUMENT.withDescription(
        "the cluster cannot confirm that its results below offset %d are those that history_token names, as after it was restored from a backup or skipped lost input. %s; discard the stored results from offset %d on, and open the subscription at its last commit, offset %d"
            .formatted(
                token.getEndOffset(),
                divergence.isEmpty()
                    ? "The token does not show where the histories diverge. Open with an earlier token to verify the results that you keep"
                    : "The histories diverge at offset " + divergence.getAsLong(),
                discardedOffset,
                lastCommit));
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
    SubscriptionProgress progress = current.getProgress(shardIndexes);
    if (!isCurrentHistory(request.getHistoryToken())) {
      return createDivergedStatus(request.getHistoryToken(), progress);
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
            name,
            progress,
            request.getFirstOffset(),
            request.getHistoryToken(),
            isContinuation(request));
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
