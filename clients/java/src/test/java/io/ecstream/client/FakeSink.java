package io.ecstream.client;

import io.ecstream.protocol.Columns;
import io.ecstream.protocol.SkippedOffsets;
import io.ecstream.protocol.v1.ActiveNodes;
import io.ecstream.protocol.v1.AdminGrpc;
import io.ecstream.protocol.v1.CommitPositionRequest;
import io.ecstream.protocol.v1.CreateSubscriptionRequest;
import io.ecstream.protocol.v1.DeleteSubscriptionRequest;
import io.ecstream.protocol.v1.EventColumns;
import io.ecstream.protocol.v1.ExportModelRequest;
import io.ecstream.protocol.v1.ExportModelResponse;
import io.ecstream.protocol.v1.ImportModelRequest;
import io.ecstream.protocol.v1.ImportModelResponse;
import io.ecstream.protocol.v1.ListSinksRequest;
import io.ecstream.protocol.v1.ListSubscriptionsRequest;
import io.ecstream.protocol.v1.ListSubscriptionsResponse;
import io.ecstream.protocol.v1.OffsetRange;
import io.ecstream.protocol.v1.ResultBatch;
import io.ecstream.protocol.v1.ResultsGrpc;
import io.ecstream.protocol.v1.SubscribeRequest;
import io.ecstream.protocol.v1.SubscribeResponse;
import io.ecstream.protocol.v1.Subscription;
import io.grpc.BindableService;
import io.grpc.Context;
import io.grpc.Deadline;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.LongStream;

/** Serves subscription "default" of a result sequence in which each event id equals its offset. */
final class FakeSink extends FakeNode {
  static final int BATCH_EVENTS = 100;
  static final long CREATION_TOKEN = 5;

  final List<SubscribeRequest> subscribeRequests = new CopyOnWriteArrayList<>();
  final List<Long> committedOffsets = new CopyOnWriteArrayList<>();
  final List<Long> creationTokens = new CopyOnWriteArrayList<>();
  volatile boolean ignoresImports;
  final List<Long> importTokens = new CopyOnWriteArrayList<>();
  final List<Context> importContexts = new CopyOnWriteArrayList<>();
  final AtomicLong sentEventCount = new AtomicLong();
  volatile long endOffset;

  /** As in release 0.3.0. */
  volatile boolean ignoresNoticesOnly;

  /** Without these, the sink is one of release 0.3.0, and is asked for no stripes. */
  volatile List<String> pairAddresses = List.of();

  volatile List<String> activeAddresses = List.of();
  volatile long clockErrorMillis;
  final AtomicLong listCallCount = new AtomicLong();
  volatile long position;

  /** Fails the commits, but ends no Subscribe call, as if its end followed unread responses. */
  volatile boolean isReaderFenced;

  volatile long retainedOffset;
  volatile long skippedOffset = -1;

  /** The micro-batches that are given up as lost. */
  volatile List<Long> lostBatches = List.of();

  volatile String stream = "Köln";

  @Override
  List<BindableService> createServices() {
    return List.of(new ResultsService(), new AdminService());
  }

  private ResultBatch createBatch(long firstOffset) {
    long batch = firstOffset / BATCH_EVENTS;
    long end = Math.min(endOffset, (batch + 1) * BATCH_EVENTS);
    EventColumnsBuilder builder = new EventColumnsBuilder();
    LongStream.range(firstOffset, end)
        .forEach(
            id -> builder.addEvent(Event.createLabelled(stream, id, 1, new double[] {id / 2.0})));
    EventColumns events = builder.takeColumns();
    return ResultBatch.newBuilder()
        .setBatch(batch)
        .setModelVersion(batch + 7)
        .setFirstOffset(firstOffset)
        .setEvents(events.toBuilder().clearFeatures())
        .setPredictions(events.getFeatures())
        .build();
  }

  private void sendResults(
      ServerCallStreamObserver<SubscribeResponse> responses,
      AtomicLong offset,
      SubscribeRequest request) {
    long batchNumber = offset.get() / BATCH_EVENTS;
    if (lostBatches.contains(batchNumber) && !request.getNoticesOnly()) {
      OffsetRange range =
          OffsetRange.newBuilder()
              .setFirstOffset(offset.get())
              .setEndOffset((batchNumber + 1) * BATCH_EVENTS)
              .build();
      if (responses.isReady()) {
        responses.onError(SkippedOffsets.createStatus(range).asException());
      }
      return;
    }
    var response =
        SubscribeResponse.newBuilder().setIsHealthy(isHealthy).setCreationToken(CREATION_TOKEN);
    if (!pairAddresses.isEmpty()) {
      response.setSinkPairsVersion(1).addSinkPairsBuilder().addAllAddresses(pairAddresses);
    }
    if (request.getNoticesOnly() && !ignoresNoticesOnly) {
      response.setIsNotice(true);
      offset.set(Math.max(offset.get(), endOffset));
    } else if (responses.isReady() && isHealthy && offset.get() < endOffset) {
      offset.compareAndSet(skippedOffset, skippedOffset + 1);
      ResultBatch batch = createBatch(offset.get());
      sentEventCount.addAndGet(Columns.countEvents(batch.getEvents()));
      offset.addAndGet(Columns.countEvents(batch.getEvents()));
      if (request.getStripeCount() == 0
          || batch.getFirstOffset() / request.getStripeWidth() % request.getStripeCount()
              == request.getStripeIndex()) {
        response.addBatches(batch).setEndOffset(endOffset);
      }
    }
    if (responses.isReady()) {
      responses.onNext(response.setNextOffset(offset.get()).build());
    }
  }

  private <R> void sendResponse(StreamObserver<R> observer, R response) {
    if (!isUnresponsive) {
      observer.onNext(response);
      observer.onCompleted();
    }
  }

  private final class ResultsService extends ResultsGrpc.ResultsImplBase {
    @Override
    public void subscribe(SubscribeRequest request, StreamObserver<SubscribeResponse> responses) {
      subscribeRequests.add(request);
      AtomicLong offset =
          new AtomicLong(request.hasFirstOffset() ? request.getFirstOffset() : position);
      if (!request.getSubscription().equals("default")) {
        responses.onError(Status.NOT_FOUND.asException());
      } else if (offset.get() < retainedOffset) {
        responses.onError(
            Status.OUT_OF_RANGE
                .withDescription("first retained offset is " + retainedOffset)
                .asException());
      } else {
        repeatDuringCall(
            responses,
            1,
            () ->
                sendResults(
                    (ServerCallStreamObserver<SubscribeResponse>) responses, offset, request));
      }
    }

    @Override
    public void commitPosition(
        CommitPositionRequest request, StreamObserver<Subscription> response) {
      if (isReaderFenced) {
        response.onError(Status.ALREADY_EXISTS.asException());
        return;
      }
      if (request.getNextOffset() < retainedOffset) {
        response.onError(Status.OUT_OF_RANGE.withDescription("has expired").asException());
        return;
      }
      committedOffsets.add(request.getNextOffset());
      sendResponse(response, Subscription.getDefaultInstance());
    }

    @Override
    public void listSinks(ListSinksRequest request, StreamObserver<ActiveNodes> response) {
      ActiveNodes.Builder list =
          ActiveNodes.newBuilder()
              .setSenderId(getAddress())
              .setSenderTimeMillis(System.currentTimeMillis() + clockErrorMillis);
      for (String address : activeAddresses) {
        list.setEpoch(1).addNodesBuilder().setId(address).setApiAddress(address);
      }
      sendResponse(response, list.build());
      listCallCount.incrementAndGet();
    }

    @Override
    public void listSubscriptions(
        ListSubscriptionsRequest request, StreamObserver<ListSubscriptionsResponse> response) {
      sendResponse(
          response,
          ListSubscriptionsResponse.newBuilder()
              .addSubscriptions(
                  Subscription.newBuilder().setName("default").setCreationToken(CREATION_TOKEN))
              .setNextBatch(3)
              .build());
    }
  }

  private final class AdminService extends AdminGrpc.AdminImplBase {
    /** Answers as after an earlier attempt whose response was lost. */
    @Override
    public void deleteSubscription(
        DeleteSubscriptionRequest request, StreamObserver<Subscription> response) {
      creationTokens.add(request.getExpectedCreationToken());
      response.onError(Status.NOT_FOUND.asException());
    }

    @Override
    public void createSubscription(
        CreateSubscriptionRequest request, StreamObserver<Subscription> response) {
      creationTokens.add(request.getCreationToken());
      response.onError(
          Status.PERMISSION_DENIED.withDescription("not an administrator").asException());
    }

    /** Returns the seconds that the attempt may wait for scoring as the model version. */
    @Override
    public void exportModel(
        ExportModelRequest request, StreamObserver<ExportModelResponse> response) {
      Deadline deadline = Context.current().getDeadline();
      long remainingSeconds =
          deadline == null ? Long.MAX_VALUE : deadline.timeRemaining(TimeUnit.SECONDS);
      sendResponse(
          response, ExportModelResponse.newBuilder().setModelVersion(remainingSeconds).build());
    }

    @Override
    public void importModel(
        ImportModelRequest request, StreamObserver<ImportModelResponse> response) {
      importTokens.add(request.getImportToken());
      importContexts.add(Context.current());
      if (!ignoresImports) {
        sendResponse(
            response, ImportModelResponse.newBuilder().setBatch(request.getMinBatch()).build());
      }
    }
  }
}
