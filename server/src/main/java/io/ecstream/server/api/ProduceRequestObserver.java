package io.ecstream.server.api;

import static io.ecstream.server.runtime.Timeouts.BUSY_POLL_INTERVAL_NANOS;

import io.ecstream.protocol.EventPacker;
import io.ecstream.protocol.v1.ProduceRequest;
import io.ecstream.protocol.v1.ProduceResponse;
import io.ecstream.server.runtime.Environment;
import io.ecstream.server.runtime.MemoryBudget;
import io.ecstream.server.security.Caller;
import io.ecstream.server.source.ProduceCall;
import io.ecstream.server.source.RequestPreparer;
import io.ecstream.server.source.SourceRole;
import io.ecstream.server.source.ValidatedRequest;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;

/**
 * Prepares the requests of one Produce call on its gRPC thread and passes them to the role thread.
 * It reads on only as the role takes requests and the client reads responses, which bounds the
 * memory of a call. A call that would exceed the budget of all calls is ended.
 */
final class ProduceRequestObserver implements StreamObserver<ProduceRequest> {
  private static final int READ_AHEAD_REQUESTS = 32;
  private static final int RESPONSE_BUFFER_BYTES = 256 << 10;
  private static final int REQUEST_OVERHEAD_BYTES = 512;
  private static final int MAX_BUNDLED_REQUESTS = 31;

  /** The most requests that the client libraries send ahead of the responses. */
  private static final long MAX_PIPELINED_REQUESTS = 4096;

  private static final Status OVERLOADED =
      Status.RESOURCE_EXHAUSTED.withDescription(
          "the source is overloaded: too many requests wait; repeat the unanswered ones");

  private static final Status INVALID_BUNDLE =
      Status.INVALID_ARGUMENT.withDescription(
          "bundled_requests must hold at most %d requests, without bundled_requests of their own"
              .formatted(MAX_BUNDLED_REQUESTS));

  private final Caller caller = Caller.getCurrent();
  private final ProgressReporter progress = ProgressReporter.getCurrent();
  private final Environment environment;
  private final SourceRole source;
  private final RequestPreparer preparer;
  private final MemoryBudget byteBudget;
  private final ArrivalClock arrivals;
  private final WindowReservation window;
  private final ServerCallStreamObserver<ProduceResponse> observer;
  private final BundlingResponseStream responses;
  private final ProduceCall call;

  /** Requests taken by the role for which no further one was requested. Role thread only. */
  private int takenCount;

  /** Requests that gRPC may still deliver. At 0 it buffers the following ones. */
  private final AtomicInteger requestedCount = new AtomicInteger(READ_AHEAD_REQUESTS);

  /** gRPC thread only. */
  private boolean isDiscarding;

  ProduceRequestObserver(
      Environment environment,
      SourceRole source,
      RequestPreparer preparer,
      MemoryBudget byteBudget,
      ArrivalClock arrivals,
      ServerCallStreamObserver<ProduceResponse> observer) {
    this.environment = environment;
    this.source = source;
    this.preparer = preparer;
    this.byteBudget = byteBudget;
    this.arrivals = arrivals;
    window = new WindowReservation(byteBudget);
    this.observer = observer;
    responses =
        new BundlingResponseStream(
            new GrpcResponseStream<>(
                observer, RESPONSE_BUFFER_BYTES, () -> environment.execute(this::requestMore)),
            environment::execute);
    call = new ProduceCall(responses, HeartbeatModeInterceptor.IS_ON_DEMAND.get());
    if (HeartbeatModeInterceptor.ACCEPTS_PROGRESS.get()) {
      progress.addHandler(() -> environment.execute(this::reportProgress));
    }
    observer.disableAutoRequest();
    observer.request(READ_AHEAD_REQUESTS);
    environment.execute(() -> source.registerCall(call));
  }

  @Override
  public void onNext(ProduceRequest request) {
    progress.recordMessageEnd();
    if (isDiscarding) {
      return;
    }
    List<ProduceRequest> bundled = request.getBundledRequestsList();
    if (bundled.size() > MAX_BUNDLED_REQUESTS
        || bundled.stream().anyMatch(other -> other.getBundledRequestsCount() > 0)) {
      endCall(INVALID_BUNDLE);
      return;
    }
    Status permission = checkProducers(request);
    if (!permission.isOk()) {
      endCall(permission);
      return;
    }
    int requestBytes = request.getSerializedSize() + (1 + bundled.size()) * REQUEST_OVERHEAD_BYTES;
    if (!byteBudget.tryAddBytes(requestBytes)) {
      endCall(OVERLOADED);
      return;
    }
    boolean beginsStall = requestedCount.decrementAndGet() == 0;
    if (beginsStall && !window.tryBeginStall(estimateWindowBytes(request))) {
      byteBudget.addBytes(-requestBytes);
      endCall(OVERLOADED);
      return;
    }
    Runnable handler = bundled.isEmpty() ? prepareHandler(request) : prepareBundleHandler(request);
    environment.executeBy(
        recordArrival(),
        () -> {
          handler.run();
          byteBudget.addBytes(-requestBytes);
          if (beginsStall) {
            window.endStall();
          }
          takenCount++;
          requestMore();
        });
  }

  @Override
  public void onError(Throwable cause) {
    // The cancel handler has closed the response stream; accepted requests may still commit.
  }

  @Override
  public void onCompleted() {
    environment.execute(call::finishInput);
  }

  /** Returns whether the caller may use the producer ids of {@code first} and of its bundle. */
  private Status checkProducers(ProduceRequest first) {
    Status permission = caller.checkProducer(first.getProducerId());
    for (int index = 0; permission.isOk() && index < first.getBundledRequestsCount(); index++) {
      permission = caller.checkProducer(first.getBundledRequests(index).getProducerId());
    }
    return permission;
  }

  /**
   * Returns the time by which the role must take the request. One that closely follows another
   * waits for its run anyway, so it can wait for the next poll instead of waking the role thread.
   */
  private long recordArrival() {
    long arrivalNanos = environment.getNanoTime();
    boolean canWait =
        arrivals.recordArrival(arrivalNanos) && requestedCount.get() > READ_AHEAD_REQUESTS / 2;
    return canWait ? arrivalNanos + BUSY_POLL_INTERVAL_NANOS : arrivalNanos;
  }

  /** Only the role thread may end the call, and it is behind; until then, nothing is buffered. */
  private void endCall(Status status) {
    isDiscarding = true;
    observer.request(Integer.MAX_VALUE);
    environment.execute(() -> responses.close(status));
  }

  private static int estimateWindowBytes(ProduceRequest request) {
    return (int)
        Math.min(
            ApiLimits.FLOW_CONTROL_WINDOW_BYTES,
            request.getSerializedSize() * MAX_PIPELINED_REQUESTS);
  }

  /** Packing large plain requests on the gRPC thread alone would limit the rate of the call. */
  private Runnable prepareBundleHandler(ProduceRequest first) {
    Stream<ProduceRequest> requests =
        Stream.concat(Stream.of(first), first.getBundledRequestsList().stream());
    List<Runnable> handlers =
        (first.getEvents().getSerializedSize() > EventPacker.MAX_SMALL_REQUEST_BYTES
                ? requests.parallel()
                : requests)
            .map(this::prepareHandler)
            .toList();
    return () -> {
      responses.enableBundling();
      handlers.forEach(Runnable::run);
    };
  }

  private Runnable prepareHandler(ProduceRequest request) {
    try {
      ValidatedRequest prepared = preparer.prepareRequest(request);
      return () -> source.handleRequest(call, prepared);
    } catch (IllegalArgumentException exception) {
      ProduceResponse response =
          ProduceResponse.newBuilder()
              .setStatus(ProduceResponse.Status.STATUS_INVALID)
              .setFirstSequence(request.getFirstSequence())
              .setMessage(exception.getMessage())
              .build();
      return () -> responses.send(response);
    }
  }

  private void reportProgress() {
    if (responses.isReady()) {
      responses.send(
          ProduceResponse.newBuilder().setStatus(ProduceResponse.Status.STATUS_RECEIVING).build());
    }
  }

  private void requestMore() {
    if (responses.isReady() || responses.isClosed()) {
      window.releaseUnlessStalled();
    }
    if (takenCount >= READ_AHEAD_REQUESTS / 4 && responses.isReady()) {
      requestedCount.addAndGet(takenCount);
      observer.request(takenCount);
      takenCount = 0;
    }
  }
}
