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
import io.ecstream.server.metadata.SubscriptionFilter;
import io.ecstream.server.metadata.SubscriptionState;
import io.ecstream.server.metadata.SubscriptionTable;
import io.ecstream.server.results.ResultServer;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.runtime.ResponseStream;
import io.ecstream.server.wire.Command;
import io.grpc.Status;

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
    // Its filter_hash shows that this replica does not have the filter of a deleted subscription.
    if (request.hasFirstOffset()
        && validateSubscribe(request).isOk()
        && getSubscription(request).getFilterHash() == request.getFilterHash()) {
      resultServer.addFeed(request, request.getFirstOffset(), stream);
      return;
    }
    replica.readCurrentState(
        stream::close,
        _ -> {
          Status status = validateSubscribe(request);
          if (!status.isOk()) {
            stream.close(status);
            return;
          }
          long position = getSubscription(request).getPosition();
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
                    .setNextBatch(state.getOrder().getNextBatch())
                    .setBacklogBytes(state.getBacklogBytes())
                    .build()));
  }

  public void createSubscription(
      CreateSubscriptionRequest request, Responder<Subscription> responder) {
    if (responder.validateRequest(() -> validateCreation(request))) {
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

  private static void validateCreation(CreateSubscriptionRequest request) {
    Names.validateName("name", request.getName());
    if (request.hasFilter()) {
      SubscriptionFilter.validateFilter(request.getFilter());
    }
    if (request.getMaxLag() < 0) {
      throw new IllegalArgumentException(
          "max_lag must be 0 to 2^63 - 1, found " + request.getMaxLag());
    }
  }

  private SubscriptionState getSubscription(SubscribeRequest request) {
    return replica
        .getState()
        .getSubscriptions()
        .findSubscription(request.getSubscription())
        .orElseThrow();
  }

  private Status validateSubscribe(SubscribeRequest request) {
    MetadataState state = replica.getState();
    Status status = state.getSubscriptions().checkActive(request.getSubscription());
    if (!status.isOk()) {
      return status;
    }
    long filterHash = getSubscription(request).getFilterHash();
    if (filterHash != 0 && !(request.getAcceptsFilteredResults() && request.getAcceptsTextIds())) {
      return Status.UNIMPLEMENTED.withDescription(
          "subscription '%s' has a stream filter, and this subscriber did not set both accepts_filtered_results and accepts_text_ids; upgrade its client"
              .formatted(request.getSubscription()));
    }
    if (request.hasFilterHash() && request.getFilterHash() != filterHash) {
      return SubscriptionTable.createReplacedStatus(request.getSubscription());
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
