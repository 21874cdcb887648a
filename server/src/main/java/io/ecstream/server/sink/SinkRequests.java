package io.ecstream.server.sink;

import io.ecstream.config.Names;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.DeleteProducerRequest;
import io.ecstream.protocol.v1.DeleteProducerResponse;
import io.ecstream.protocol.v1.DeleteSubscriptionRequest;
import io.ecstream.protocol.v1.ListProducersRequest;
import io.ecstream.protocol.v1.ListProducersResponse;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.ProducerDescription;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.metadata.MetadataReplica;
import io.ecstream.server.metadata.MetadataState;
import io.ecstream.server.metadata.Outcome;
import io.ecstream.server.metadata.SubscriptionTable;
import io.ecstream.server.results.ResultServer;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.runtime.ResponseStream;
import io.ecstream.server.wire.Command;
import io.grpc.Status;
import java.util.OptionalLong;

/** The calls about subscriptions and producer ids. Every method runs on the role thread. */
public final class SinkRequests {

  private final MetadataReplica replica;

  private final ResultServer resultServer;

  SinkRequests(MetadataReplica replica, ResultServer resultServer) {
    this.replica = replica;

    this.resultServer = resultServer;
  }

  public void subscribe(SubscribeRequest request, ResponseStream<SubscribeResponse> stream) {
    try {
      Names.validateName("subscription", request.getSubscription());
    } catch (IllegalArgumentException exception) {
      stream.close(Status.INVALID_ARGUMENT.withDescription(exception.getMessage()));
      return;
    }
    // A subscriber that switches sinks names a valid offset, and must not wait for a commit.
    if (request.hasFirstOffset() && validateSubscribe(request).isOk()) {
      resultServer.addFeed(request, request.getFirstOffset(), stream);
      return;
    }
    replica.readCurrentState(
        stream::close,
        state -> {
          Status status = validateSubscribe(request);
          if (!status.isOk()) {
            stream.close(status);
            return;
          }
          long position =
              state.getSubscriptions().findPosition(request.getSubscription()).orElseThrow();
          resultServer.addFeed(
              request, request.hasFirstOffset() ? request.getFirstOffset() : position, stream);
        });
  }

  public void commitPosition(CommitPositionRequest request, Responder<Subscription> responder) {
    if (responder.validateRequest(
        () -> Names.validateName("subscription", request.getSubscription()))) {
      submitCommand(Command.newBuilder().setCommitPosition(request), Subscription.class, responder);
    }
  }

  public void listSubscriptions(Responder<ListSubscriptionsResponse> responder) {
    replica.readCurrentState(
        responder::fail,
        state ->
            responder.respond(
                ListSubscriptionsResponse.newBuilder()
                    .addAllSubscriptions(state.getSubscriptions().listSubscriptions())
                    .setRetainedOffset(state.getSubscriptions().getRetainedOffset())
                    .setNextOffset(state.getOrder().getNextOffset())
                    .setBacklogBytes(state.getBacklogBytes())
                    .build()));
  }

  public void createSubscription(
      CreateSubscriptionRequest request, Responder<Subscription> responder) {
    if (responder.validateRequest(() -> Names.validateName("name", request.getName()))) {
      submitCommand(
          Command.newBuilder().setCreateSubscription(request), Subscription.class, responder);
    }
  }

  public void deleteSubscription(
      DeleteSubscriptionRequest request, Responder<Subscription> responder) {
    if (responder.validateRequest(() -> Names.validateName("name", request.getName()))) {
      submitCommand(
          Command.newBuilder().setDeleteSubscription(request), Subscription.class, responder);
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
      submitCommand(
          Command.newBuilder().setDeleteProducer(request), DeleteProducerResponse.class, responder);
    }
  }

  private static void validateOptionalName(String field, String name) {
    if (!name.isEmpty()) {
      Names.validateName(field, name);
    }
  }

  private Status validateSubscribe(SubscribeRequest request) {
    MetadataState state = replica.getState();
    OptionalLong position = state.getSubscriptions().findPosition(request.getSubscription());
    if (position.isEmpty()) {
      return SubscriptionTable.createNotFoundStatus(request.getSubscription());
    }
    if (Long.compareUnsigned(request.getFirstOffset(), state.getOrder().getNextOffset()) > 0) {
      return Status.OUT_OF_RANGE.withDescription(
          "first_offset %d is past the %d committed events"
              .formatted(request.getFirstOffset(), state.getOrder().getNextOffset()));
    }
    return Status.OK;
  }

  private <T> void submitCommand(
      Command.Builder command, Class<T> responseType, Responder<T> responder) {
    replica.submitCommand(
        command, outcome -> Outcome.completeCall(outcome, responseType, responder));
  }
}
