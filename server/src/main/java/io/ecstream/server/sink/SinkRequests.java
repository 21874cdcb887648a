package io.ecstream.server.sink;

import io.ecstream.config.Names;
import io.ecstream.config.SubscriptionRequests;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.DeleteProducerRequest;
import io.ecstream.protocol.v1.DeleteProducerResponse;
import io.ecstream.protocol.v1.DeleteSubscriptionRequest;
import io.ecstream.protocol.v1.ListProducersRequest;
import io.ecstream.protocol.v1.ListProducersResponse;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.ProducerDescription;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.admin.CallGate;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.command.Outcome;
import io.ecstream.server.metadata.replica.MetadataReplica;
import io.ecstream.server.metadata.subscriptions.SubscriptionErrors;
import io.ecstream.server.metadata.subscriptions.SubscriptionState;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.wire.Command;
import java.util.List;
import java.util.Optional;

/** The calls that manage subscriptions and producer ids. Every method runs on the role thread. */
public final class SinkRequests {
  private final Environment environment;
  private final MetadataReplica replica;

  SinkRequests(Environment environment, MetadataReplica replica) {
    this.environment = environment;
    this.replica = replica;
  }

  public ShardRequests getShardRequests() {
    return new ShardRequests(replica);
  }

  public void listSubscriptions(Responder<ListSubscriptionsResponse> responder) {
    replica.readCurrentState(
        responder::fail,
        state ->
            responder.respond(
                ListSubscriptionsResponse.newBuilder()
                    .addAllSubscriptions(describeSubscriptions(state))
                    .setRetainedOffset(state.getSubscriptions().getRetainedOffset())
                    .setNextOffset(state.getOrder().getNextOffset())
                    .setNextBatch(state.getOrder().getNextBatch())
                    .setCreationCount(state.getSubscriptions().getCreationCount())
                    .setBacklogBytes(state.getBacklogBytes())
                    .build()));
  }

  public void createSubscription(
      CreateSubscriptionRequest request, Responder<Subscription> responder) {
    if (responder.validateRequest(() -> SubscriptionRequests.validateRequest(request))) {
      CallGate.runUnlessCancelled(
          replica, responder, state -> submitCreation(request, state, responder));
    }
  }

  public void deleteSubscription(
      DeleteSubscriptionRequest request, Responder<Subscription> responder) {
    if (responder.validateRequest(() -> Names.validateName("name", request.getName()))) {
      CallGate.runUnlessCancelled(
          replica, responder, state -> submitDeletion(request, state, responder));
    }
  }

  public void listProducers(
      ListProducersRequest request, Responder<ListProducersResponse> responder) {
    if (responder.validateRequest(
        () -> {
          validateOptionalName("prefix", request.getPrefix());
          validateOptionalName("after_id", request.getAfterId());
        })) {
      replica.readCurrentState(
          responder::fail,
          state -> responder.respond(state.getProducers().getRegistry().listProducers(request)));
    }
  }

  public void describeProducer(String producerId, Responder<ProducerDescription> responder) {
    if (responder.validateRequest(() -> Names.validateName("producer_id", producerId))) {
      replica.readCurrentState(
          responder::fail,
          state ->
              responder.respond(state.getProducers().getRegistry().describeProducer(producerId)));
    }
  }

  public void deleteProducer(
      DeleteProducerRequest request, Responder<DeleteProducerResponse> responder) {
    if (responder.validateRequest(
        () -> Names.validateName("producer_id", request.getProducerId()))) {
      CallGate.runUnlessCancelled(
          replica,
          responder,
          _ ->
              submitCommand(
                  Command.newBuilder().setDeleteProducer(request),
                  DeleteProducerResponse.class,
                  responder));
    }
  }

  private static List<Subscription> describeSubscriptions(MetadataState state) {
    long lostEndOffset = state.getSkips().getHistory().getEndOffset();
    return state.getSubscriptions().listSubscriptions().stream()
        .map(subscription -> subscription.toBuilder().setLostEndOffset(lostEndOffset).build())
        .toList();
  }

  private static void validateOptionalName(String field, String name) {
    if (!name.isEmpty()) {
      Names.validateName(field, name);
    }
  }

  private void submitCreation(
      CreateSubscriptionRequest request, MetadataState state, Responder<Subscription> responder) {
    CreateSubscriptionRequest.Builder creation = request.toBuilder();
    if (request.getCreationToken() == 0) {
      creation.setCreationToken(environment.getRandom().nextLong() | 1);
    }
    if (!request.hasMinCreationCount()) {
      creation.setMinCreationCount(state.getSubscriptions().getCreationCount());
    }
    // A token that this sink has chosen cannot arrive in another call.
    boolean lacksClientMinCount = request.getCreationToken() != 0 && !request.hasMinCreationCount();
    submitCommand(
        Command.newBuilder()
            .setCreateSubscription(creation)
            .setLacksClientMinCreationCount(lacksClientMinCount),
        Subscription.class,
        responder);
  }

  private void submitDeletion(
      DeleteSubscriptionRequest request, MetadataState state, Responder<Subscription> responder) {
    Optional<SubscriptionState> current =
        state.getSubscriptions().findSubscription(request.getName());
    if (current.isEmpty()) {
      responder.fail(SubscriptionErrors.createNotFoundStatus(request.getName()));
      return;
    }
    DeleteSubscriptionRequest.Builder deletion = request.toBuilder();
    if (!request.hasExpectedCreationToken()) {
      deletion.setExpectedCreationToken(current.get().getCreationToken());
    }
    submitCommand(
        Command.newBuilder().setDeleteSubscription(deletion), Subscription.class, responder);
  }

  private <T> void submitCommand(
      Command.Builder command, Class<T> responseType, Responder<T> responder) {
    replica.submitCommand(
        command, outcome -> Outcome.completeCall(outcome, responseType, responder));
  }
}
