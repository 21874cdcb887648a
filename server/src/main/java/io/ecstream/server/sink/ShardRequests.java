package io.ecstream.server.sink;

import com.google.common.base.Preconditions;
import io.ecstream.config.Names;
import io.ecstream.config.SubscriptionRequests;
import io.ecstream.protocol.v1.DivideSubscriptionRequest;
import io.ecstream.protocol.v1.OpenShardsRequest;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.admin.CallGate;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.metadata.subscriptions.SubscriptionState;
import io.ecstream.server.metadata.subscriptions.SubscriptionTable;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.OpenShards;
import io.grpc.Status;

/** The calls that create shards and replace their readers. Every method runs on the role thread. */
public final class ShardRequests {
  private final MetadataReplica replica;

  ShardRequests(MetadataReplica replica) {
    this.replica = replica;
  }

  public void divideSubscription(
      DivideSubscriptionRequest request, Responder<Subscription> responder) {
    if (responder.validateRequest(
        () -> {
          Names.validateName("subscription", request.getSubscription());
          SubscriptionRequests.validateShardCount(request.getShardCount());
        })) {
      submitCommand(Command.newBuilder().setDivideSubscription(request), responder);
    }
  }

  public void openShards(OpenShardsRequest request, Responder<Subscription> responder) {
    if (responder.validateRequest(
        () -> {
          Names.validateName("subscription", request.getSubscription());
          Preconditions.checkArgument(request.getReaderToken() != 0, "reader_token must not be 0");
          Preconditions.checkArgument(
              request.getShardIndexesCount() > 0, "shard_indexes must not be empty");
        })) {
      CallGate.runUnlessCancelled(
          replica, responder, state -> submitOpening(request, state.getSubscriptions(), responder));
    }
  }

  /** The command names the readers that it replaces, so a delayed one cannot fence a later one. */
  private void submitOpening(
      OpenShardsRequest request, SubscriptionTable table, Responder<Subscription> responder) {
    Status status = table.checkShards(request.getSubscription(), request.getShardIndexesList(), 0);
    if (!status.isOk()) {
      responder.fail(status);
      return;
    }
    SubscriptionState current = table.findSubscription(request.getSubscription()).orElseThrow();
    OpenShardsRequest.Builder opening = request.toBuilder();
    if (!request.hasExpectedCreationToken()) {
      opening.setExpectedCreationToken(current.getCreationToken());
    }
    submitCommand(
        Command.newBuilder()
            .setOpenShards(
                OpenShards.newBuilder()
                    .setRequest(opening)
                    .addAllReplacedReaderTokens(
                        current.listReaderTokens(request.getShardIndexesList()))),
        responder);
  }

  private void submitCommand(Command.Builder command, Responder<Subscription> responder) {
    replica.submitCommand(
        command, outcome -> Outcome.completeCall(outcome, Subscription.class, responder));
  }
}
