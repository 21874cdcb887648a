package io.ecstream.server.sink;

import io.ecstream.config.Names;
import io.ecstream.core.model.Learner;
import io.ecstream.core.model.Model;
import io.ecstream.protocol.CoefficientArrays;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.DeleteProducerRequest;
import io.ecstream.protocol.v1.DeleteProducerResponse;
import io.ecstream.protocol.v1.DeleteSubscriptionRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.ImportModelRequest;
import io.ecstream.protocol.v1.ImportModelResponse;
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
import io.ecstream.server.scoring.ModelCodec;
import io.ecstream.server.wire.Checkpoint;
import io.ecstream.server.wire.Command;
import io.ecstream.server.wire.ReadBarrier;
import io.grpc.Status;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.OptionalLong;
import java.util.function.Consumer;

/** The calls of the Results and Admin services. Every method runs on the role thread. */
public final class SinkRequests {
  private static final int MAX_WAITING_EXPORTS = 256;

  private record WaitingExport(long nextBatch, Responder<ExportModelResponse> responder) {}

  private final MetadataReplica replica;
  private final Learner learner;
  private final ResultServer resultServer;
  private final Deque<WaitingExport> waitingExports = new ArrayDeque<>();

  SinkRequests(MetadataReplica replica, Learner learner, ResultServer resultServer) {
    this.replica = replica;
    this.learner = learner;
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
    readCurrentState(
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
    readCurrentState(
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
      readCurrentState(
          responder::fail,
          state -> responder.respond(state.getProducers().getRegistry().listProducers(request)));
    }
  }

  public void describeProducer(String producerId, Responder<ProducerDescription> responder) {
    if (responder.validateRequest(() -> Names.validateName("producer_id", producerId))) {
      readCurrentState(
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

  public void importModel(ImportModelRequest request, Responder<ImportModelResponse> responder) {
    if (responder.validateRequest(() -> validateImport(request))) {
      submitCommand(
          Command.newBuilder().setImportModel(request), ImportModelResponse.class, responder);
    }
  }

  public void exportModel(Responder<ExportModelResponse> responder) {
    readCurrentState(
        responder::fail,
        state -> {
          waitingExports.addLast(new WaitingExport(state.getOrder().getNextBatch(), responder));
          if (waitingExports.size() > MAX_WAITING_EXPORTS) {
            waitingExports
                .removeFirst()
                .responder()
                .fail(Status.UNAVAILABLE.withDescription("scoring is behind the committed order"));
          }
        });
  }

  void answerExports(Checkpoint checkpoint) {
    while (!waitingExports.isEmpty()
        && waitingExports.getFirst().nextBatch() <= checkpoint.getNextBatch()) {
      Model model = ModelCodec.readModel(checkpoint, learner);
      waitingExports
          .removeFirst()
          .responder()
          .respond(
              ExportModelResponse.newBuilder()
                  .setCoefficients(CoefficientArrays.toMessage(model.getCoefficients()))
                  .setModelVersion(model.getVersion())
                  .setNextBatch(checkpoint.getNextBatch())
                  .build());
    }
  }

  private static void validateOptionalName(String field, String name) {
    if (!name.isEmpty()) {
      Names.validateName(field, name);
    }
  }

  private void validateImport(ImportModelRequest request) {
    if (request.getImportToken() == 0) {
      throw new IllegalArgumentException("import_token is 0; it must be random and nonzero");
    }
    learner.validateCoefficients(CoefficientArrays.toArray(request.getCoefficients()));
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

  /** Runs {@code reader} on a state that includes everything committed before this call. */
  private void readCurrentState(Consumer<Status> failure, Consumer<MetadataState> reader) {
    replica.submitCommand(
        Command.newBuilder().setReadBarrier(ReadBarrier.getDefaultInstance()),
        outcome -> {
          if (outcome instanceof Outcome.Failed failed) {
            failure.accept(failed.status());
          } else {
            reader.accept(replica.getState());
          }
        });
  }
}
