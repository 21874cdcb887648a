package io.ecstream.server.api;

import io.ecstream.protocol.v1.ActiveNodes;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.DivideSubscriptionRequest;
import io.ecstream.protocol.v1.ListSinksRequest;
import io.ecstream.protocol.v1.ListSubscriptionsRequest;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.OpenShardsRequest;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.protocol.v1.Subscription;
import io.ecstream.server.admin.MemberRequests;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.Responder;
import io.ecstream.server.security.Caller;
import io.ecstream.server.sink.ClientConnection;
import io.ecstream.server.sink.ShardRequests;
import io.ecstream.server.sink.SinkRequests;
import io.ecstream.server.sink.SinkRole;
import io.ecstream.server.sink.SubscriberRequests;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.concurrent.Executor;
import java.util.concurrent.Executors;

/** The gRPC service through which a sink serves subscribers. */
public final class ResultsService extends ResultsGrpc.ResultsImplBase {
  private final Environment environment;
  private final SinkRequests requests;
  private final MemberRequests members;
  private final SubscriberRequests subscriberRequests;
  private final ShardRequests shardRequests;

  /** For the responses whose number or size grows with the subscriptions. */
  private final Executor responseExecutor =
      Executors.newSingleThreadExecutor(
          Thread.ofPlatform().name("api-responder").daemon().factory());

  public ResultsService(Environment environment, SinkRole sink) {
    this.environment = environment;
    requests = sink.getRequests();
    members = sink.getMemberRequests();
    subscriberRequests = sink.getSubscriberRequests();
    shardRequests = requests.getShardRequests();
  }

  @Override
  public void subscribe(SubscribeRequest request, StreamObserver<SubscribeResponse> observer) {
    if (!admitSubscription(request.getSubscription(), observer)) {
      return;
    }
    SubscribeCall<?, ?> call = SubscriberLimiter.getCall();
    // The empty task makes the role poll, which sends more results.
    Runnable wakeRole = () -> environment.execute(() -> {});
    call.setDrainHandler(wakeRole);
    GrpcResponseStream<SubscribeResponse> stream =
        new GrpcResponseStream<>(
            (ServerCallStreamObserver<SubscribeResponse>) observer,
            SubscriberBudget.Kind.LARGE_BUFFER.readyThresholdBytes,
            wakeRole) {
          @Override
          public int getMaxResponseBytes() {
            return call.getMaxResponseBytes();
          }
        };
    ClientConnection connection = ConnectionTracker.getConnection();
    environment.execute(() -> subscriberRequests.subscribe(request, connection, stream));
  }

  @Override
  public void commitPosition(CommitPositionRequest request, StreamObserver<Subscription> observer) {
    if (!admitSubscription(request.getSubscription(), observer)) {
      return;
    }
    ClientConnection connection = ConnectionTracker.getConnection();
    GrpcResponder.forwardCall(
        environment,
        observer,
        responder ->
            subscriberRequests.commitPosition(request, connection, offloadResponse(responder)));
  }

  @Override
  public void openShards(OpenShardsRequest request, StreamObserver<Subscription> observer) {
    if (admitSubscription(request.getSubscription(), observer)) {
      GrpcResponder.forwardCall(
          environment, observer, responder -> shardRequests.openShards(request, responder));
    }
  }

  @Override
  public void divideSubscription(
      DivideSubscriptionRequest request, StreamObserver<Subscription> observer) {
    if (admitSubscription(request.getSubscription(), observer)) {
      GrpcResponder.forwardCall(
          environment, observer, responder -> shardRequests.divideSubscription(request, responder));
    }
  }

  @Override
  public void listSubscriptions(
      ListSubscriptionsRequest request, StreamObserver<ListSubscriptionsResponse> observer) {
    Caller caller = Caller.getCurrent();
    GrpcResponder.forwardCall(
        environment,
        observer,
        responder ->
            requests.listSubscriptions(
                offloadResponse(
                    responder.convertResponse(listing -> filterSubscriptions(listing, caller)))));
  }

  @Override
  public void listSinks(ListSinksRequest request, StreamObserver<ActiveNodes> observer) {
    GrpcResponder.forwardCall(environment, observer, members::listSinks);
  }

  private <T> Responder<T> offloadResponse(Responder<T> responder) {
    return new OffloadedResponder<>(responder, responseExecutor);
  }

  private static boolean admitSubscription(String name, StreamObserver<?> observer) {
    return GrpcResponder.admitCall(Caller.getCurrent().checkSubscription(name), observer);
  }

  private static ListSubscriptionsResponse filterSubscriptions(
      ListSubscriptionsResponse listing, Caller caller) {
    return listing.toBuilder()
        .clearSubscriptions()
        .addAllSubscriptions(
            listing.getSubscriptionsList().stream()
                .filter(subscription -> caller.permitsSubscription(subscription.getName()))
                .toList())
        .build();
  }
}
